// What the parts of the Python module share.
#pragma once

#include <pybind11/numpy.h>
#include <pybind11/pybind11.h>
#include <pybind11/stl.h>

#include <span>
#include <vector>

namespace nightjar::python {

namespace py = pybind11;

// Converting to this copies only an array of another type or layout.
template <typename T>
using Array = py::array_t<T, py::array::c_style | py::array::forcecast>;

template <typename T>
std::span<const T> View(const Array<T>& array) {
  return {array.data(), static_cast<size_t>(array.size())};
}

// An array over `items`, which `owner` keeps alive.
template <typename T>
Array<T> Borrow(const std::vector<T>& items, py::handle owner) {
  return Array<T>(static_cast<py::ssize_t>(items.size()), items.data(), owner);
}

void BindTypes(py::module_& module);
void BindTask(py::module_& module);
void BindModel(py::module_& module);

// Raises what a signal's handler raises, such as KeyboardInterrupt. Takes the GIL.
inline void CheckSignals() {
  const py::gil_scoped_acquire gil;
  if (PyErr_CheckSignals() != 0) throw py::error_already_set();
}

}  // namespace nightjar::python
