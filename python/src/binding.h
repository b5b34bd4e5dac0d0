// What the parts of the Python module share.
#pragma once

#include <cxxabi.h>
#include <pybind11/numpy.h>
#include <pybind11/pybind11.h>
#include <pybind11/stl.h>
#include <unistd.h>

#include <span>
#include <vector>

#include "job/job.pb.h"
#include "nightjar/rows.h"
#include "nightjar/types.h"

namespace nightjar {
class Model;
}

namespace nightjar::python {

namespace py = pybind11;

// Lets other Python threads run while it lives.
class WithoutGil {
 public:
  WithoutGil() = default;
  WithoutGil(const WithoutGil&) = delete;
  WithoutGil& operator=(const WithoutGil&) = delete;
  // An interpreter that is shutting down unwinds a daemon thread that asks for the GIL, which
  // would abort the process from a destructor. The thread waits for the exit instead.
  ~WithoutGil() {
    try {
      PyEval_RestoreThread(state_);
    } catch (const abi::__forced_unwind&) {
      while (true) pause();
    }
  }

 private:
  PyThreadState* state_ = PyEval_SaveThread();
};

// Rows as Python holds them. Their features mean something only under the schema that made them.
struct EncodedRows : Rows {
  std::shared_ptr<const pb::InputSpec> input;
  std::shared_ptr<const Model> version = nullptr;  // That encoded them, unless a task read them.
};

// The job of a PyTorch module.
struct ModuleJob {
  pb::JobSpec spec;
};

// Converting to this copies only an array of another type or layout.
template <typename T>
using Array = py::array_t<T, py::array::c_style | py::array::forcecast>;

template <typename T>
std::span<const T> View(const Array<T>& array) {
  return {array.data(), static_cast<size_t>(array.size())};
}

// Make every array here. Before 2.12, pybind11's other constructors read an item's size from a
// struct that NumPy 2 has rearranged, and so give the array strides of 0. Avoid py::array::itemsize
// and nbytes for the same reason.
template <typename T>
Array<T> NewArray(const std::vector<size_t>& shape, const T* items = nullptr,
                  py::handle owner = {}) {
  return Array<T>(py::array::ShapeContainer(shape), items, owner);
}

// An array over `items`, which `owner` keeps alive.
template <typename T>
Array<T> Borrow(const std::vector<T>& items, py::handle owner) {
  return NewArray({items.size()}, items.data(), owner);
}

// `kinds` are NumPy's letters. Checking them keeps a cast from dropping fractions silently.
inline py::array ArrayOfKind(const py::object& object, std::string_view kinds, const char* demand) {
  const auto array = py::array::ensure(object);
  if (!array || (array.size() > 0 && kinds.find(array.dtype().kind()) == std::string_view::npos)) {
    throw py::type_error(demand);
  }
  return array;
}

inline Array<Key> ToKeys(const py::object& object) {
  py::array given =
      ArrayOfKind(object, "iu", "keys must be integers; use dtype uint64 beyond 2^63");
  if (given.ndim() != 1) throw Error("keys must have one dimension");
  if (py::isinstance<py::array_t<int64_t>>(given)) given = given.attr("view")("uint64");
  return given;
}

void BindTypes(py::module_& module);
void BindTask(py::module_& module);
void BindModel(py::module_& module);
void BindTorch(py::module_& module);
void BindTorchScoring(py::module_& module);

// Raises what a signal's handler raises, such as KeyboardInterrupt. Takes the GIL.
inline void CheckSignals() {
  const py::gil_scoped_acquire gil;
  if (PyErr_CheckSignals() != 0) throw py::error_already_set();
}

}  // namespace nightjar::python
