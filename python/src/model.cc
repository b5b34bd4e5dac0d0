// Scoring an exported model in this process.
#include <absl/cleanup/cleanup.h>
#include <absl/strings/str_split.h>
#include <pybind11/stl/filesystem.h>

#include <charconv>
#include <future>
#include <variant>

#include "base/storage_progress.h"
#include "binding.h"
#include "core/session/routing.h"
#include "io/os/logins.h"
#include "learn/client/throwing.h"
#include "loaded_model.h"
#include "scored_files.h"
#include "serving/predict/column_embeddings.h"
#include "serving/predict/live_model.h"
#include "serving/predict/score_files.h"
#include "serving/predict/storage_call.h"
#include "serving/predict/stored_keys.h"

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

Array<float> PredictRows(const Model& model, const EncodedRows& rows) {
  std::vector<float> predictions;
  {
    const WithoutGil gil;
    ThrowIfError(model.CheckScores());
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
    if constexpr (std::is_same_v<decltype(source), const NamedValues&>) {
      ThrowIfError(
          ValueOrThrow(scorer.Predict(source, predictions, scorer.outputs(), source.is_shared()))
              .first);
    } else {
      ThrowIfError(ValueOrThrow(scorer.Predict(source, predictions, scorer.outputs())).first);
    }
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
void ScoreFiles(LoadedModel& loaded, absl::FunctionRef<absl::Status(const Model&)> score) {
  {
    const WithoutGil gil;
    ThrowIfError(StorageCall::CheckIsSafe());  // ScoreFiles checks too, but on the new thread.
    const StorageCall call;
    std::stop_source interrupt;
    auto done = std::async(std::launch::async, [&] {
      const StoppableStorage stoppable(interrupt.get_token());
      return loaded.live->ScoreFiles(score);
    });
    const absl::Cleanup stop = [&] { interrupt.request_stop(); };
    while (done.wait_for(std::chrono::milliseconds(100)) != std::future_status::ready) {
      CheckSignals();
    }
    ThrowIfError(done.get());
  }
  loaded.WarnIfStale();
}

Array<float> PredictPaths(LoadedModel& loaded, const ScoredFiles& files) {
  std::vector<float> predictions;
  ScoreFiles(loaded, [&](const Model& model) {
    predictions.clear();
    return PredictFiles(model, files, [&](std::string_view lines) {
      ParseLines(lines, predictions);
      return absl::OkStatus();
    });
  });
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
  const py::ssize_t outputs = std::ssize(ScoredLabels(loaded.live->current()->job()));
  return outputs == 1 ? predictions : predictions.reshape({predictions.size() / outputs, outputs});
}

py::object EvaluatePaths(LoadedModel& loaded, const py::object& data,
                         const std::variant<std::string, Names>& by,
                         const std::optional<std::string>& group, std::optional<double> max_damaged,
                         const FileColumns& columns, const FileHeader& header,
                         const std::optional<std::string>& quote) {
  std::optional<ScoredFiles> files = FilesOf(data, columns, header, quote);
  if (!files) throw py::type_error("evaluate takes the paths of labelled files");
  files->max_damaged_share = max_damaged;
  const Names* names = std::get_if<Names>(&by);
  const Breakdown breakdown{
      names != nullptr ? *names
                       : Names(absl::StrSplit(std::get<std::string>(by), ',', absl::SkipEmpty())),
      group.value_or("")};
  std::string json;
  ScoreFiles(loaded, [&](const Model& model) -> absl::Status {
    NJ_ASSIGN_OR_RETURN(const ScoredData scored, EvaluateFiles(model, *files, breakdown));
    NJ_ASSIGN_OR_RETURN(const auto slices, SliceRecords(scored, breakdown.by));
    json = EvaluationJson(Evaluate(scored, slices, scored.records.groups), breakdown, slices);
    return absl::OkStatus();
  });
  return py::module_::import("json").attr("loads")(json);
}

EncodedRows Encode(LoadedModel& loaded, const py::object& data) {
  if (!NamedValues::Takes(data)) {
    throw py::type_error("encode takes a dict of columns, a data frame or an Arrow table");
  }
  const NamedValues values(*loaded.live, data);
  loaded.WarnIfStale();
  const WithoutGil gil;
  const pb::InputSpec& input = values.model().job().input();
  return {ValueOrThrow(EncodeValuesFor(values.model(), values.names(), values, values.rows())),
          std::make_shared<pb::InputSpec>(input), values.version()};
}

py::array EmbeddingsOf(LoadedModel& loaded, const std::string& column, const py::object& values,
                       const std::optional<std::string>& table) {
  loaded.WarnIfStale();
  const std::shared_ptr<const Model> model = loaded.live->current();
  ThrowIfError(model->CheckScores());
  const auto embeddings = ValueOrThrow(ColumnEmbeddings::Find(*model, column, table.value_or("")));
  TextColumn given(embeddings.encoding());
  AddValues(values, given);
  std::vector<float> vectors;
  {
    const WithoutGil gil;
    std::vector<std::string_view> texts(given.size());
    for (size_t row = 0; row < texts.size(); ++row) texts[row] = given[row];
    vectors = ValueOrThrow(embeddings.Read(texts));
  }
  return ToArray(std::move(vectors)).reshape({given.size(), embeddings.width()});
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
      .def_property_readonly(
          "outputs",
          [](const LoadedModel& loaded) { return ScoredLabels(loaded.live->current()->job()); })
      .def_property_readonly("version",
                             [](const LoadedModel& loaded) { return loaded.live->version(); })
      .def_property_readonly("matrices",
                             [](const LoadedModel& loaded) { return loaded.live->matrix_names(); })
      .def("predict", Predict, "data"_a, py::kw_only(), "columns"_a = py::none(),
           "header"_a = py::none(), "quote"_a = py::none())
      .def("evaluate", EvaluatePaths, "data"_a, py::kw_only(), "by"_a = Names(),
           "group"_a = py::none(), "max_damaged"_a = py::none(), "columns"_a = py::none(),
           "header"_a = py::none(), "quote"_a = py::none())
      .def("explain", Explain, "row"_a)
      .def("check", [](const LoadedModel& loaded) { ThrowIfError(loaded.live->status()); })
      .def("encode", Encode, "data"_a)
      .def("embeddings", EmbeddingsOf, "column"_a, "values"_a, py::kw_only(),
           "table"_a = py::none())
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
