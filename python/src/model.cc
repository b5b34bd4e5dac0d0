// Scoring an exported model in this process.
#include <absl/cleanup/cleanup.h>
#include <pybind11/stl/filesystem.h>

#include <charconv>
#include <future>
#include <variant>

#include "base/storage_progress.h"
#include "binding.h"
#include "core/session/routing.h"
#include "io/os/logins.h"
#include "learn/client/throwing.h"
#include "named_values.h"
#include "scored_files.h"
#include "serving/predict/live_model.h"
#include "serving/predict/score_files.h"
#include "serving/predict/storage_call.h"
#include "serving/predict/stored_keys.h"

namespace nightjar::python {
namespace {

using namespace pybind11::literals;
using Path = std::filesystem::path;

void LogWarning(const std::string& text) {
  const py::object logger = py::module_::import("logging").attr("getLogger")("nightjar");
  logger.attr("warning")("%s", py::bytes(text).attr("decode")("utf-8", "replace"));
}

// A model as Python holds it.
struct LoadedModel {
  explicit LoadedModel(std::unique_ptr<LiveModel> model) : live(std::move(model)) {}
  LoadedModel(const LoadedModel&) = delete;
  LoadedModel& operator=(const LoadedModel&) = delete;
  ~LoadedModel() {
    const WithoutGil gil;  // Its polling thread may be waiting for storage.
    live.reset();
  }

  // Logs why a new version is not in use, once for each reason. Needs the GIL.
  void WarnIfStale() {
    const absl::Status status = live->status();
    if (std::exchange(seen, status) == status || status.ok()) return;
    // Callers with different columns may end and renew a reason with every call.
    if (status == logged && Time::clock::now() < logged_at + 1min) return;
    logged = status;
    logged_at = Time::clock::now();
    LogWarning(std::string(status.message()));
  }

  // Logs it only once. Needs the GIL.
  void WarnOfLackedFolders(const NamedValues& values) {
    if (has_warned_of_folders) return;
    const std::string warning = LackedFoldersWarning(values.model().job().input(), values.places());
    has_warned_of_folders = !warning.empty();
    if (has_warned_of_folders) LogWarning(warning);
  }

  std::unique_ptr<LiveModel> live;
  bool has_warned_of_folders = false;
  absl::Status seen;
  absl::Status logged;
  Time logged_at;
};

Array<float> ToArray(std::vector<float> values) {
  auto owned = std::make_unique<std::vector<float>>(std::move(values));
  const py::capsule owner(owned.get(), [](void* vector) {
    std::default_delete<std::vector<float>>()(static_cast<std::vector<float>*>(vector));
  });
  return Borrow(*owned.release(), owner);
}

Array<float> PredictRows(const Model& model, const EncodedRows& rows) {
  std::vector<float> predictions;
  {
    const WithoutGil gil;
    ThrowIfError(CheckPredicts(model.job()));
    ThrowIfError(CheckSameEncoding(*rows.input, model.job().input()));
    Scorer scorer(model);
    const std::span<const float> own = ValueOrThrow(scorer.Predict(rows));
    predictions.assign(own.begin(), own.end());
  }
  return ToArray(std::move(predictions));
}

// SciPy's own tocsr adds up the entries that a COO matrix repeats.
py::object CompressWithRepeats(const py::object& matrix) {
  if (!py::getattr(matrix, "format", py::none()).equal(py::str("coo")))
    return matrix.attr("tocsr")();
  const py::module_ numpy = py::module_::import("numpy");
  const py::object order = numpy.attr("argsort")(matrix.attr("row"), "kind"_a = "stable");
  const auto rows = matrix.attr("shape")[py::int_(0)].cast<size_t>();
  return py::module_::import("types").attr("SimpleNamespace")(
      "indptr"_a =
          numpy.attr("searchsorted")(matrix.attr("row")[order], numpy.attr("arange")(rows + 1)),
      "indices"_a = matrix.attr("col")[order], "data"_a = matrix.attr("data")[order]);
}

// A SciPy matrix, whose column numbers are the LIBSVM indices.
class SparseMatrix {
 public:
  SparseMatrix(const py::object& matrix, const pb::InputSpec& input)
      : compressed_(input.repeats() == pb::InputSpec::ONCE ? CompressWithRepeats(matrix)
                                                           : matrix.attr("tocsr")()),
        starts_(py::object(compressed_.attr("indptr"))),
        indices_(py::object(compressed_.attr("indices"))),
        values_(py::object(compressed_.attr("data"))) {
    const auto entries = static_cast<uint64_t>(std::min(indices_.size(), values_.size()));
    const std::span<const uint64_t> starts = View(starts_);
    if (starts.empty() || !std::ranges::is_sorted(starts) || starts.back() > entries) {
      throw Error("the sparse matrix is malformed");
    }
  }

  size_t rows() const { return starts_.size() - 1; }
  SparseRows view() const { return {starts_.data(), indices_.data(), values_.data()}; }

 private:
  py::object compressed_;
  Array<uint64_t> starts_;
  Array<uint64_t> indices_;
  Array<float> values_;
};

// Returns `use(scorer, source, rows)` for values in memory. It runs without the GIL.
auto WithValues(LoadedModel& loaded, const py::object& data, auto use) {
  if (TypeHas(data, "tocsr")) {
    const std::shared_ptr<const Model> model = loaded.live->current();
    const SparseMatrix matrix(data, model->job().input());
    const WithoutGil gil;
    return use(*ValueOrThrow(ValueScorer::Create(*model, SourceColumns(model->job().input()))),
               matrix.view(), matrix.rows());
  }
  const NamedValues values(*loaded.live, data);
  loaded.WarnIfStale();
  loaded.WarnOfLackedFolders(values);
  const WithoutGil gil;
  return use(*ValueOrThrow(ValueScorer::AtPlaces(values.model(), values.places())), values,
             values.rows());
}

Array<float> PredictValues(LoadedModel& loaded, const py::object& data) {
  return ToArray(WithValues(loaded, data, [](ValueScorer& scorer, const auto& source, size_t rows) {
    std::vector<float> predictions(rows * scorer.outputs());
    ThrowIfError(ValueOrThrow(scorer.Predict(source, predictions, scorer.outputs())).first);
    return predictions;
  }));
}

// `row` maps each name to one value, or is a sparse matrix of one row.
py::list Explain(LoadedModel& loaded, py::object row) {
  if (!py::hasattr(row, "tocsr")) {
    if (!py::hasattr(row, "keys")) throw py::type_error("explain takes a dict of one row's values");
    py::dict columns;
    for (const py::handle name : row.attr("keys")()) columns[name] = py::make_tuple(row[name]);
    row = columns;
  }
  const Explanation explanation =
      WithValues(loaded, row, [](ValueScorer& scorer, const auto& source, size_t rows) {
        if (rows != 1) throw Error("explain takes one row");
        return ValueOrThrow(scorer.Explain(source));
      });
  py::list lines;
  for (const auto& [column, value, effect] : explanation) {
    lines.append(
        py::make_tuple(column, py::bytes(value).attr("decode")("utf-8", "replace"), effect));
  }
  return lines;
}

// The lines are in the shortest form that reads back as the same float.
void ParseLines(std::string_view text, std::vector<float>& numbers) {
  for (const char* next = text.data(); next != text.data() + text.size();) {
    next = std::from_chars(next, text.data() + text.size(), numbers.emplace_back()).ptr + 1;
  }
}

// The files are read on other threads, while this one watches for Ctrl-C.
Array<float> PredictPaths(LoadedModel& loaded, const ScoredFiles& files) {
  std::vector<float> predictions;
  {
    const WithoutGil gil;
    ThrowIfError(StorageCall::CheckIsSafe());  // ScoreFiles checks too, but on the new thread.
    const StorageCall call;
    std::stop_source interrupt;
    const auto score = [&](const Model& model) {
      const StoppableStorage stoppable(interrupt.get_token());
      predictions.clear();
      return PredictFiles(model, files, [&](std::string_view lines) {
        ParseLines(lines, predictions);
        return interrupt.stop_requested() ? absl::CancelledError() : absl::OkStatus();
      });
    };
    auto done = std::async(std::launch::async, [&] { return loaded.live->ScoreFiles(score); });
    const absl::Cleanup stop = [&] { interrupt.request_stop(); };
    while (done.wait_for(std::chrono::milliseconds(100)) != std::future_status::ready) {
      CheckSignals();
    }
    ThrowIfError(done.get());
  }
  loaded.WarnIfStale();
  return ToArray(std::move(predictions));
}

Array<float> PredictAny(LoadedModel& loaded, const py::object& data, const FileColumns& columns,
                        const FileHeader& header, const std::optional<std::string>& quote) {
  loaded.WarnIfStale();
  const bool has_values = TypeHas(data, "tocsr") || NamedValues::Takes(data);
  if ((columns || header || quote) && (has_values || py::isinstance<EncodedRows>(data))) {
    throw py::type_error(kOnlyForFiles);
  }
  if (has_values) return PredictValues(loaded, data);
  if (py::isinstance<EncodedRows>(data)) {
    return PredictRows(*loaded.live->current(), data.cast<const EncodedRows&>());
  }
  if (const auto files = FilesOf(data, columns, header, quote)) return PredictPaths(loaded, *files);
  throw py::type_error(
      "predict takes paths, a dict of columns, a data frame, an Arrow table, a sparse matrix or "
      "Rows");
}

// All versions that a model takes up have the same outputs.
py::array Predict(LoadedModel& loaded, const py::object& data, const FileColumns& columns,
                  const FileHeader& header, const std::optional<std::string>& quote) {
  py::array predictions = PredictAny(loaded, data, columns, header, quote);
  const py::ssize_t outputs = OutputCount(loaded.live->current()->job().input());
  return outputs == 1 ? predictions : predictions.reshape({predictions.size() / outputs, outputs});
}

EncodedRows Encode(LoadedModel& loaded, const py::object& data) {
  if (!NamedValues::Takes(data)) {
    throw py::type_error("encode takes a dict of columns, a data frame or an Arrow table");
  }
  const NamedValues values(*loaded.live, data);
  loaded.WarnIfStale();
  const WithoutGil gil;
  const pb::InputSpec& input = values.model().job().input();
  return {ValueOrThrow(EncodeValues(input, values.names(), values, values.rows())),
          std::make_shared<pb::InputSpec>(input), values.version()};
}

py::array Lookup(LoadedModel& loaded, const std::variant<MatrixId, std::string>& wanted,
                 const py::object& object, const EncodedRows* as_of) {
  if (as_of != nullptr && as_of->version == nullptr) throw Error("as_of takes rows from encode");
  loaded.WarnIfStale();
  const std::shared_ptr<const Model> version =
      as_of != nullptr ? as_of->version : loaded.live->current();
  const Model& model = *version;
  const MatrixId matrix = ValueOrThrow(
      std::visit([&](const auto& id) { return loaded.live->PlaceOf(model, id); }, wanted));
  const pb::MatrixSpec& spec = model.job().matrices(static_cast<int>(matrix));
  const Array<Key> keys = ToKeys(object);
  const std::vector<size_t> shape{View(keys).size(), spec.width()};
  py::array values = ExactEncoding(spec) == Encoding::kInt64 ? py::array(NewArray<int64_t>(shape))
                                                             : py::array(NewArray<float>(shape));
  const std::span out(static_cast<float*>(values.mutable_data()), values.nbytes() / sizeof(float));
  ThrowIfError(
      model.Read([&] { model.matrix(matrix).Copy(StoredKeys(model, matrix, View(keys)), out); }));
  return values;
}

}  // namespace

void BindModel(py::module_& module) {
  const py::call_guard<WithoutGil> without_gil;
  py::module_::import("os").attr("register_at_fork")(
      "before"_a = py::cpp_function(LiveModel::AnnounceFork, without_gil),
      "after_in_parent"_a = py::cpp_function(LiveModel::EndFork));
  const auto columns = [](const LoadedModel& loaded) {
    return SourceColumns(loaded.live->current()->job().input());
  };
  py::class_<LoadedModel>(module, "Model")
      .def_property_readonly("columns", columns)
      .def_property_readonly("outputs",
                             [](const LoadedModel& loaded) {
                               return LabelsOfOutputs(loaded.live->current()->job().input());
                             })
      .def_property_readonly("version",
                             [](const LoadedModel& loaded) { return loaded.live->version(); })
      .def_property_readonly("matrices",
                             [](const LoadedModel& loaded) { return loaded.live->matrix_names(); })
      .def("predict", Predict, "data"_a, py::kw_only(), "columns"_a = py::none(),
           "header"_a = py::none(), "quote"_a = py::none())
      .def("explain", Explain, "row"_a)
      .def("check", [](const LoadedModel& loaded) { ThrowIfError(loaded.live->status()); })
      .def("encode", Encode, "data"_a)
      .def("lookup", Lookup, "matrix"_a, "keys"_a, "as_of"_a = nullptr)
      .def(
          "refresh", [](LoadedModel& loaded) { return ValueOrThrow(loaded.live->Refresh()); },
          without_gil);
  module.def(
      "load",
      [](const Path& model, double poll_seconds) {
        return std::make_unique<LoadedModel>(ValueOrThrow(LiveModel::Open(
            TakeLogin(model.string()), poll_seconds, LiveModel::Columns::kOfEachCall)));
      },
      "model"_a, "poll_seconds"_a = 0.0, without_gil);
}

}  // namespace nightjar::python
