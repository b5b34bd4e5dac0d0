#include "predict/scorer.h"

#include "input/column_encoder.h"

namespace nightjar {
namespace {

constexpr size_t kScoredRows = 4096;  // At a time, so that the batch stays in cache.

template <typename T>
std::vector<T> Between(const std::vector<T>& all, size_t begin, size_t end) {
  return {all.data() + begin, all.data() + end};
}

// Leaves out the example weights, which scoring does not read.
Rows RowsBetween(const Rows& rows, size_t begin, size_t end) {
  Rows some{.labels = Between(rows.labels, begin, end)};
  for (const auto& column : rows.columns) some.columns.push_back(Between(column, begin, end));
  if (rows.row_ends.empty()) return some;
  const uint32_t first = begin == 0 ? 0 : rows.row_ends[begin - 1];
  for (size_t row = begin; row < end; ++row) some.row_ends.push_back(rows.row_ends[row] - first);
  some.features = Between(rows.features, first, rows.row_ends[end - 1]);
  some.values = Between(rows.values, first, rows.row_ends[end - 1]);
  return some;
}

}  // namespace

bool IsWellFormed(const Rows& rows, const pb::JobSpec& job) {
  const auto whole = [&](const auto& column) { return column.size() == rows.size(); };
  if (std::cmp_not_equal(rows.columns.size(), job.input().columns_size())) return false;
  if (job.input().format() != pb::InputSpec::LIBSVM) {
    if (rows.columns.empty() || !std::ranges::all_of(rows.columns, whole)) return false;
    if (!HasLists(job.input())) return rows.row_ends.empty();
  }
  return whole(rows.row_ends) && std::ranges::is_sorted(rows.row_ends) &&
         (rows.size() == 0 ||
          rows.row_ends.back() <= std::min(rows.features.size(), rows.values.size()));
}

Scorer::Scorer(const Model& model)
    : model_(model),
      type_(KindOf(model.job().model()).traits().score.value_or(ScoreType::kLogOdds)),
      batch_(NewBatch(model.job())) {}

absl::StatusOr<std::vector<float>> Scorer::Score(const Rows& rows) {
  std::vector<float> scores;
  if (rows.size() == 0) return scores;
  if (!IsWellFormed(rows, model_.job())) {
    return absl::InvalidArgumentError("the rows do not have the model's columns");
  }
  if (rows.size() <= kScoredRows) {
    Append(rows, scores);
    return scores;
  }
  for (size_t begin = 0; begin < rows.size(); begin += kScoredRows) {
    Append(RowsBetween(rows, begin, std::min(begin + kScoredRows, rows.size())), scores);
  }
  return scores;
}

absl::StatusOr<std::vector<float>> Scorer::Predict(const Rows& rows) {
  NJ_ASSIGN_OR_RETURN(std::vector<float> scores, Score(rows));
  for (float& score : scores) score = PredictionOf(type_, score);
  return scores;
}

void Scorer::Append(const Rows& rows, std::vector<float>& scores) {
  for (const KeyedValues& part : batch_->Hold(rows)) model_.Fill(part);
  const std::span<const float> more = batch_->Score();
  scores.insert(scores.end(), more.begin(), more.end());
}

}  // namespace nightjar
