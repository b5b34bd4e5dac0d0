#include "predict/score_files.h"

#include <absl/strings/str_format.h>

#include <charconv>

#include "predict/grouped_sums.h"
#include "predict/scorer.h"

namespace nightjar {
namespace {

constexpr size_t kHeldTextBytes = size_t{16} << 20;

void AppendLines(std::span<const float> predictions, std::span<const DamagedRecord> damaged,
                 std::string& text) {
  for (size_t row = 0; row <= predictions.size(); ++row) {
    for (; !damaged.empty() && damaged[0].before_row == row; damaged = damaged.subspan(1)) {
      text += "nan\n";
    }
    if (row == predictions.size()) break;
    char digits[32];
    text.append(digits, std::to_chars(digits, std::end(digits), predictions[row]).ptr);
    text += '\n';
  }
}

absl::Status WritePredictions(const Model& model, OrderedScan& scan, const LineWriter& write) {
  return scan.Run([&](size_t split) -> absl::Status {
    Scorer scorer(model);
    std::string text;
    const auto flush = [&]() -> absl::Status {
      NJ_RETURN_IF_ERROR(scan.AwaitTurn(split));
      return write(std::exchange(text, {}));
    };
    NJ_RETURN_IF_ERROR(scan.Read(split, [&](const ScannedRows& batch) -> absl::Status {
      NJ_ASSIGN_OR_RETURN(const std::span<const float> predictions, scorer.Predict(batch.rows));
      AppendLines(predictions, batch.damaged, text);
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
  GroupedSums all_groups(ScoreTypeOf(model->job()));
  NJ_RETURN_IF_ERROR(scan.Run([&](size_t split) -> absl::Status {
    Scorer scorer(*model);
    pb::EvalSums sums;
    GroupedSums groups(scorer.type());
    NJ_RETURN_IF_ERROR(scan.Read(split, [&](const ScannedRows& batch) -> absl::Status {
      NJ_ASSIGN_OR_RETURN(const std::span<const float> scores, scorer.Score(batch.rows));
      AddScores(scorer.type(), batch.rows, scores, sums);
      return by.empty() ? absl::OkStatus() : groups.Add(batch.texts[0], batch.rows, scores);
    }));
    NJ_RETURN_IF_ERROR(scan.AwaitTurn(split));
    MergeSums(sums, total);
    return all_groups.Merge(std::move(groups));
  }));
  const Metrics metrics = Summarize(total);
  if (!metrics.loss()) return absl::InvalidArgumentError("the data has no rows to score");
  const double limit = files.max_damaged_share.value_or(model->job().input().max_damaged_share());
  const uint64_t lines = metrics.rows + metrics.rows_skipped;
  if (static_cast<double>(metrics.rows_skipped) >
      std::max(limit * static_cast<double>(lines), 1.0)) {
    return absl::InvalidArgumentError(
        absl::StrFormat("%d of %d lines are damaged, more than the %g%% that --max-damaged allows",
                        metrics.rows_skipped, lines, 100 * limit));
  }
  return Evaluation{metrics, std::move(all_groups).Finish()};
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
  return WritePredictions(model, scan, write);
}

}  // namespace nightjar
