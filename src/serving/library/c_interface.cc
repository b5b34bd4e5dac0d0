// Implements nightjar/model.h.
#include <map>

#include "io/blob/blob.h"
#include "nightjar/model.h"
#include "serving/predict/live_model.h"

// NOLINTBEGIN(readability-identifier-naming)
struct nightjar_model {
  std::unique_ptr<nightjar::LiveModel> live;
  // Every list of columns that was handed out.
  mutable std::mutex mutex;
  mutable std::map<nightjar::Names, std::vector<const char*>> columns;
};

struct nightjar_scorer {
  std::unique_ptr<nightjar::LiveScorer> live;
  std::vector<uint8_t> is_shared;  // For each column, during nightjar_score_shared.
  nightjar::Explanation explanation;
  std::vector<nightjar_effect> effects;
};
// NOLINTEND(readability-identifier-naming)

namespace nightjar {
namespace {

thread_local std::string latest_error;

// Runs `call`, and turns its error or exception into `failure`.
template <typename Result>
Result Guard(Result failure, auto call) noexcept {
  try {
    const absl::StatusOr<Result> result = call();
    if (result.ok()) return *result;
    latest_error = std::string(result.status().message());
  } catch (const std::exception& error) {
    latest_error = error.what();
  }
  return failure;
}

const char* const* LastingNames(const nightjar_model* model, Names (*list)(const pb::InputSpec&)) {
  return Guard<const char* const*>(nullptr, [&] {
    const std::lock_guard lock(model->mutex);
    auto& [names, pointers] =
        *model->columns.try_emplace(list(model->live->current()->job().input())).first;
    if (pointers.empty()) {
      for (const std::string& name : names) pointers.push_back(name.c_str());
      pointers.push_back(nullptr);
    }
    return pointers.data();
  });
}

std::string_view TextOf(nightjar_value value) {
  return value.size == 0 ? "" : std::string_view(value.data, value.size);
}

auto ValuesAt(const nightjar_scorer* scorer, const nightjar_value* values) {
  return [values, width = scorer->live->names()](size_t row, size_t place) {
    return TextOf(values[row * width + place]);
  };
}

// `predict` gets the ValueScorer of the version in use.
int64_t CountMisfits(nightjar_scorer* scorer, auto predict) {
  return Guard<int64_t>(-1, [&]() -> absl::StatusOr<int64_t> {
    NJ_ASSIGN_OR_RETURN(const Misfits misfits, scorer->live->Use(predict));
    if (misfits.rows > 0) latest_error = std::string(misfits.first.message());
    return misfits.rows;
  });
}

int64_t Predict(nightjar_scorer* scorer, const auto& source, size_t rows, float* predictions,
                bool all_outputs = false) {
  return CountMisfits(scorer, [&](ValueScorer& own) {
    const size_t width = all_outputs ? own.outputs() : 1;
    return own.Predict(source, {predictions, rows * width}, width);
  });
}

int64_t Explain(nightjar_scorer* scorer, const auto& source, const nightjar_effect** effects) {
  return Guard<int64_t>(-1, [&]() -> absl::StatusOr<int64_t> {
    NJ_ASSIGN_OR_RETURN(scorer->explanation,
                        scorer->live->Use([&](ValueScorer& own) { return own.Explain(source); }));
    scorer->effects.clear();
    for (const ValueEffect& line : scorer->explanation) {
      scorer->effects.push_back({line.column.c_str(), line.value.c_str(), line.effect});
    }
    *effects = scorer->effects.data();
    return scorer->effects.size();
  });
}

}  // namespace
}  // namespace nightjar

using nightjar::Guard;

const char* nightjar_error() { return nightjar::latest_error.c_str(); }

nightjar_model* nightjar_model_open(const char* path, double poll_seconds) {
  return Guard<nightjar_model*>(nullptr, [&]() -> absl::StatusOr<nightjar_model*> {
    if (nightjar::IsRemoteUrl(path)) {
      return absl::InvalidArgumentError(
          "this library reads paths: copy or mount the model's folder");
    }
    NJ_ASSIGN_OR_RETURN(auto live, nightjar::LiveModel::Open(path, poll_seconds));
    NJ_RETURN_IF_ERROR(nightjar::CheckPredicts(live->current()->job()));
    return new nightjar_model{std::move(live)};
  });
}

void nightjar_model_close(nightjar_model* model) { delete model; }

int nightjar_model_refresh(nightjar_model* model) {
  return Guard(-1, [&]() -> absl::StatusOr<int> {
    NJ_ASSIGN_OR_RETURN(const bool moved, model->live->Refresh());
    return moved ? 1 : 0;
  });
}

int nightjar_model_check(const nightjar_model* model) {
  return Guard(-1, [&]() -> absl::StatusOr<int> {
    NJ_RETURN_IF_ERROR(model->live->status());
    return 0;
  });
}

uint32_t nightjar_model_version(const nightjar_model* model) { return model->live->version(); }

const char* const* nightjar_model_columns(const nightjar_model* model) {
  return nightjar::LastingNames(model, nightjar::SourceColumns);
}

const char* const* nightjar_model_outputs(const nightjar_model* model) {
  return nightjar::LastingNames(model, nightjar::LabelsOfOutputs);
}

nightjar_scorer* nightjar_scorer_create(nightjar_model* model, const char* const* columns,
                                        size_t count) {
  return Guard<nightjar_scorer*>(nullptr, [&]() -> absl::StatusOr<nightjar_scorer*> {
    NJ_ASSIGN_OR_RETURN(auto live,
                        nightjar::LiveScorer::Create(*model->live, {columns, columns + count}));
    return new nightjar_scorer{std::move(live)};
  });
}

void nightjar_scorer_destroy(nightjar_scorer* scorer) { delete scorer; }

int64_t nightjar_score(nightjar_scorer* scorer, const nightjar_value* values, size_t rows,
                       float* predictions) {
  return nightjar::Predict(scorer, nightjar::ValuesAt(scorer, values), rows, predictions);
}

int64_t nightjar_score_outputs(nightjar_scorer* scorer, const nightjar_value* values, size_t rows,
                               float* predictions) {
  return nightjar::Predict(scorer, nightjar::ValuesAt(scorer, values), rows, predictions,
                           /*all_outputs=*/true);
}

int64_t nightjar_score_shared(nightjar_scorer* scorer, const nightjar_value* shared,
                              size_t shared_count, const nightjar_value* values, size_t rows,
                              float* predictions) {
  using nightjar::Misfits;
  const size_t columns = scorer->live->names();
  const auto value_of = [&](size_t row, size_t place) {
    return nightjar::TextOf(place < shared_count
                                ? shared[place]
                                : values[row * (columns - shared_count) + place - shared_count]);
  };
  return nightjar::CountMisfits(scorer, [&](nightjar::ValueScorer& own) -> absl::StatusOr<Misfits> {
    if (shared_count > columns) {
      return absl::InvalidArgumentError("there are more shared values than the scorer has columns");
    }
    scorer->is_shared.assign(shared_count, 1);
    scorer->is_shared.resize(columns, 0);
    return own.Predict(value_of, {predictions, rows * own.outputs()}, own.outputs(),
                       scorer->is_shared);
  });
}

int64_t nightjar_score_sparse(nightjar_scorer* scorer, const uint64_t* row_starts,
                              const uint64_t* indices, const float* values, size_t rows,
                              float* predictions) {
  return nightjar::Predict(scorer, nightjar::SparseRows{row_starts, indices, values}, rows,
                           predictions);
}

int64_t nightjar_explain(nightjar_scorer* scorer, const nightjar_value* values,
                         const nightjar_effect** effects) {
  return nightjar::Explain(scorer, nightjar::ValuesAt(scorer, values), effects);
}

int64_t nightjar_explain_sparse(nightjar_scorer* scorer, const uint64_t* indices,
                                const float* values, size_t count,
                                const nightjar_effect** effects) {
  const std::array<uint64_t, 2> starts{0, count};
  return nightjar::Explain(scorer, nightjar::SparseRows{starts.data(), indices, values}, effects);
}
