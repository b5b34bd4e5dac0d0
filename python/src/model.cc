// Scoring an exported model in this process.
#include "predict/model.h"

#include <absl/cleanup/cleanup.h>
#include <pybind11/stl/filesystem.h>

#include <charconv>
#include <future>

#include "binding.h"
#include "client/throwing.h"
#include "input/feature_hash.h"
#include "input/file_layout.h"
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
      return PredictFiles(model, {paths.begin(), paths.end()}, [&](std::string_view lines) {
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

Feature HashNumeric(uint64_t seed, const std::string& column, py::handle value) {
  const bool empty = value.is_none() || (py::isinstance<py::str>(value) && py::len(value) == 0);
  const double number = empty ? NAN : double{py::float_(py::reinterpret_borrow<py::object>(value))};
  if (!empty && !std::isfinite(number)) {
    throw Error("column " + column + " has a number that is not finite; None marks a missing one");
  }
  return empty ? HashText(seed, "") : HashNumber(seed, number);
}

Feature HashCategory(uint64_t seed, const std::string& column, py::handle value) {
  if (value.is_none()) return HashText(seed, "");
  if (py::isinstance<py::bytes>(value)) return HashText(seed, value.cast<std::string>());
  // 7.0 would silently name another category than the 7 in the training files.
  if (!py::isinstance<py::str>(value) && PyIndex_Check(value.ptr()) == 0) {
    throw py::type_error("column " + column + " takes strings, integers or None");
  }
  return HashText(seed, std::string(py::str(value)));
}

Array<float> PredictColumns(const Model& model, const py::dict& columns) {
  const pb::InputSpec& spec = model.job().input();
  if (spec.columns().empty()) throw Error("this model's input has no columns: give it files");
  Rows rows;
  for (const std::string& name : spec.columns()) {
    if (!columns.contains(name)) throw Error("the column " + name + " is missing");
    const py::object values = columns[name.c_str()];
    if (py::isinstance<py::str>(values)) throw py::type_error("a column is a sequence of values");
    const auto hash = IsNumericColumn(spec, rows.columns.size()) ? HashNumeric : HashCategory;
    const uint64_t seed = ColumnSeed(name);
    std::vector<Feature>& features = rows.columns.emplace_back();
    for (const py::handle value : values) features.push_back(hash(seed, name, value));
    if (features.size() != rows.columns[0].size()) throw Error("the columns differ in length");
  }
  rows.labels.resize(rows.columns[0].size());
  return PredictRows(model, rows);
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
  const auto columns = [](const Model& model) {
    const auto& names = model.job().input().columns();
    return std::vector<std::string>(names.begin(), names.end());
  };
  const auto predict_file = [](const Model& m, const Path& path) {
    return PredictPaths(m, {path});
  };
  py::class_<Model>(module, "Model")
      .def_property_readonly("columns", columns)
      .def("predict", PredictRows, "data"_a)
      .def("predict", PredictColumns, "data"_a)
      .def("predict", predict_file, "data"_a)
      .def("predict", PredictPaths, "data"_a)
      .def("lookup", Lookup, "matrix"_a, "keys"_a);
  module.def(
      "load", [](const Path& model) { return ValueOrThrow(Model::Load(model.string())); },
      "model"_a, py::call_guard<py::gil_scoped_release>());
}

}  // namespace nightjar::python
