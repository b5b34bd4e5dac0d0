// Scoring an exported model in this process.
#include "predict/model.h"

#include <absl/cleanup/cleanup.h>
#include <pybind11/stl/filesystem.h>

#include <charconv>
#include <future>

#include "binding.h"
#include "client/throwing.h"
#include "named_values.h"
#include "os/logins.h"
#include "predict/score_files.h"
#include "session/routing.h"

namespace nightjar::python {
namespace {

using namespace pybind11::literals;
using Path = std::filesystem::path;

Array<float> ToArray(std::vector<float> values) {
  auto owned = std::make_unique<std::vector<float>>(std::move(values));
  const py::capsule owner(owned.get(), [](void* vector) {
    std::default_delete<std::vector<float>>()(static_cast<std::vector<float>*>(vector));
  });
  return Borrow(*owned.release(), owner);
}

Array<float> PredictRows(const Model& model, const Rows& rows) {
  std::vector<float> predictions;
  {
    const py::gil_scoped_release gil;
    predictions = ValueOrThrow(model.Predict(rows));
  }
  return ToArray(std::move(predictions));
}

// The lines are in the shortest form that reads back as the same float.
void ParseLines(std::string_view text, std::vector<float>& numbers) {
  for (const char* next = text.data(); next != text.data() + text.size();) {
    next = std::from_chars(next, text.data() + text.size(), numbers.emplace_back()).ptr + 1;
  }
}

// The files are read on other threads, while this one watches for Ctrl-C.
Array<float> PredictPaths(const Model& model, const std::vector<Path>& paths) {
  std::vector<float> predictions;
  {
    const py::gil_scoped_release gil;
    std::atomic<bool> interrupted = false;
    auto done = std::async(std::launch::async, [&] {
      return PredictFiles(model, {.paths = {paths.begin(), paths.end()}},
                          [&](std::string_view lines) {
                            ParseLines(lines, predictions);
                            return interrupted ? absl::CancelledError() : absl::OkStatus();
                          });
    });
    const absl::Cleanup stop = [&] { interrupted = true; };
    while (done.wait_for(std::chrono::milliseconds(100)) != std::future_status::ready) {
      CheckSignals();
    }
    ThrowIfError(done.get());
  }
  return ToArray(std::move(predictions));
}

Array<float> Predict(const Model& model, const py::object& data) {
  if (py::isinstance<Rows>(data)) return PredictRows(model, data.cast<const Rows&>());
  if (py::hasattr(data, "keys"))
    return PredictRows(model, EncodeColumns(model.job().input(), data));
  try {
    const bool is_one = py::isinstance<py::str>(data) || !py::isinstance<py::sequence>(data);
    return PredictPaths(model,
                        is_one ? std::vector{data.cast<Path>()} : data.cast<std::vector<Path>>());
  } catch (const py::cast_error&) {
    throw py::type_error("predict takes paths, a dict or a data frame of columns, or Rows");
  }
}

py::array Lookup(const Model& model, MatrixId matrix, const py::object& object) {
  ThrowIfError(CheckMatrix(model.job(), matrix));
  const pb::MatrixSpec& spec = model.job().matrices(static_cast<int>(matrix));
  const Array<Key> keys = ToKeys(object);
  const std::vector<size_t> shape{View(keys).size(), spec.width()};
  py::array values = ExactEncoding(spec) == Encoding::kInt64 ? py::array(NewArray<int64_t>(shape))
                                                             : py::array(NewArray<float>(shape));
  auto* out = static_cast<char*>(values.mutable_data());
  for (const Key key : View(keys)) out = std::ranges::copy(model.Row(matrix, key), out).out;
  return values;
}

}  // namespace

void BindModel(py::module_& module) {
  const auto columns = [](const Model& model) { return SourceColumns(model.job().input()); };
  py::class_<Model>(module, "Model")
      .def_property_readonly("columns", columns)
      .def("predict", Predict, "data"_a)
      .def("lookup", Lookup, "matrix"_a, "keys"_a);
  module.def(
      "load",
      [](const Path& model) { return ValueOrThrow(Model::Load(TakeLogin(model.string()))); },
      "model"_a, py::call_guard<py::gil_scoped_release>());
}

}  // namespace nightjar::python
