#include "serving/predict/score_files.h"

#include <absl/strings/str_format.h>

#include <charconv>
#include <cmath>

#include "learn/models/model_kind.h"
#include "serving/predict/grouped_sums.h"
#include "serving/predict/scorer.h"

namespace nightjar {
namespace {

constexpr size_t kHeldTextBytes = size_t{16} << 20;

// Calls `visit` for each record in order: with its row, or with nothing if it is damaged.
void ForEachRecord(const ScannedRows& batch, auto visit) {
  std::span damaged = batch.damaged;
  for (size_t row = 0; row <= batch.rows.size(); ++row) {
    for (; !damaged.empty() && damaged[0].before_row == row; damaged = damaged.subspan(1)) {
      visit(std::optional<size_t>());
    }
    if (row < batch.rows.size()) visit(std::optional(row));
  }
}

void AppendLines(const ScannedRows& batch, std::span<const float> predictions, size_t outputs,
                 std::string& text) {
  ForEachRecord(batch, [&](std::optional<size_t> row) {
    for (size_t output = 0; output < outputs; ++output) {
      const float prediction = row ? predictions[*row * outputs + output] : NAN;
      char digits[32];
      text.append(digits, std::to_chars(digits, std::end(digits), prediction).ptr);
      text += output + 1 < outputs ? '\t' : '\n';
    }
  });
}

void AppendRecords(const ScannedRows& batch, std::span<const float> scores,
                   std::vector<ScoredRecord>& records) {
  const Rows& rows = batch.rows;
  ForEachRecord(batch, [&](std::optional<size_t> row) {
    records.emplace_back();
    if (!row) return;
    records.back() = {rows.weights.empty() ? 1 : rows.weights[*row], rows.labels[*row],
                      scores[*row]};
  });
}

absl::Status WritePredictions(const Model& model, OrderedScan& scan, const LineWriter& write) {
  return scan.Run([&](size_t split) -> absl::Status {
    Scorer scorer(model);
    std::string text;
    const auto flush = [&]() -> absl::Status {
      NJ_RETURN_IF_ERROR(scan.AwaitEarlierSplits(split));
      return write(std::exchange(text, {}));
    };
    NJ_RETURN_IF_ERROR(scan.Read(split, [&](const ScannedRows& batch) -> absl::Status {
      NJ_ASSIGN_OR_RETURN(const std::span<const float> predictions, scorer.Predict(batch.rows));
      AppendLines(batch, predictions, scorer.outputs(), text);
      return text.size() < kHeldTextBytes ? absl::OkStatus() : flush();
    }));
    return flush();
  });
}

}  // namespace

absl::StatusOr<Evaluation> EvaluateFiles(const std::string& url, const ScoredFiles& files,
                                         const std::string& by) {
  OrderedScan scan(Labels::kRequired, by);
  NJ_ASSIGN_OR_RETURN(const auto model, scan.PlanAndLoad(url, files));
  pb::EvalSums total;
  std::vector<ScoredRecord> all_records;
  GroupedSums all_groups(model->job().input(), ScoreTypeOf(model->job()));
  NJ_RETURN_IF_ERROR(scan.Run([&](size_t split) -> absl::Status {
    Scorer scorer(*model);
    pb::EvalSums sums;
    std::vector<ScoredRecord> records;
    GroupedSums groups(model->job().input(), scorer.type());
    NJ_RETURN_IF_ERROR(scan.Read(split, [&](const ScannedRows& batch) -> absl::Status {
      NJ_ASSIGN_OR_RETURN(const std::span<const float> scores, scorer.Score(batch.rows));
      AddOutputScores(model->job().input(), scorer.type(), batch.rows, scores, sums);
      if (files.keeps_records) AppendRecords(batch, scores, records);
      return by.empty() ? absl::OkStatus() : groups.Add(batch.texts[0], batch.rows, scores);
    }));
    NJ_RETURN_IF_ERROR(scan.AwaitEarlierSplits(split));
    MergeSums(sums, total);
    all_records.insert(all_records.end(), records.begin(), records.end());
    return all_groups.Merge(std::move(groups));
  }));
  const Metrics metrics = Summarize(total);
  if (!metrics.loss()) return absl::InvalidArgumentError("the data has no rows to score");
  const double limit = files.max_damaged_share.value_or(model->job().input().max_damaged_share());
  const uint64_t lines = metrics.rows + metrics.rows_skipped;
  if (static_cast<double>(metrics.rows_skipped) > limit * static_cast<double>(lines)) {
    return absl::InvalidArgumentError(
        absl::StrFormat("%d of %d lines are damaged, more than the %g%% that --max-damaged allows",
                        metrics.rows_skipped, lines, 100 * limit));
  }
  return Evaluation{ScoreTypeOf(model->job()), metrics, std::move(all_groups).Finish(),
                    std::move(all_records)};
}

absl::Status PredictFiles(const std::string& url, const ScoredFiles& files,
                          const LineWriter& write) {
  OrderedScan scan(Labels::kIgnored);
  NJ_ASSIGN_OR_RETURN(const auto model, scan.PlanAndLoad(url, files));
  return WritePredictions(*model, scan, write);
}

absl::Status PredictFiles(const Model& model, const ScoredFiles& files, const LineWriter& write) {
  OrderedScan scan(Labels::kIgnored);
  NJ_RETURN_IF_ERROR(scan.Plan(model.job(), files));
  if (scan.needs_all_rows()) NJ_RETURN_IF_ERROR(scan.CheckReadings(model, *NewBatch(model.job())));
  return WritePredictions(model, scan, write);
}

}  // namespace nightjar
