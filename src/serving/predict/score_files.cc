#include "serving/predict/score_files.h"

#include <absl/strings/str_format.h>

#include <charconv>
#include <cmath>

#include "data/input/encode/kept_text.h"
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

// As in PostgreSQL's text format, so that no value adds a column or a line.
void AppendEscaped(std::string_view value, std::string& text) {
  constexpr std::string_view kSpecial = "\t\n\r\\";
  for (size_t at = 0; (at = value.find_first_of(kSpecial)) != value.npos;) {
    text.append(value.substr(0, at)).append({'\\', "tnr\\"[kSpecial.find(value[at])]});
    value.remove_prefix(at + 1);
  }
  text += value;
}

void AppendLines(const ScannedRows& batch, std::span<const float> predictions, size_t outputs,
                 std::string& text) {
  ForEachRecord(batch, [&](std::optional<size_t> row) {
    for (const std::vector<Feature>& column : batch.texts) {
      if (row) AppendEscaped(KeptText(column[*row]), text);
      text += '\t';
    }
    for (size_t output = 0; output < outputs; ++output) {
      const float prediction = row ? predictions[*row * outputs + output] : NAN;
      char digits[32];
      text.append(digits, std::to_chars(digits, std::end(digits), prediction).ptr);
      text += output + 1 < outputs ? '\t' : '\n';
    }
  });
}

// The texts are those of the columns to slice by, and then that of the groups, if any.
void AppendRecords(const ScannedRows& batch, std::span<const float> scores,
                   ScoredRecords& records) {
  const Rows& rows = batch.rows;
  ForEachRecord(batch, [&](std::optional<size_t> row) {
    records.weights.push_back(!row ? NAN : rows.weights.empty() ? 1 : rows.weights[*row]);
    for (int output = 0; output < std::ssize(records.scores); ++output) {
      records.labels[output].push_back(row ? RatesOf(rows, output)[*row] : NAN);
      if (const float excess = row ? ExcessOf(rows, output, *row) : 0; excess != 0) {
        records.excesses[output][records.size() - 1] = excess;
      }
      records.scores[output].push_back(row ? OfOutput(scores, rows.size(), output)[*row] : NAN);
    }
    const auto text = [&](size_t column) { return row ? KeptText(batch.texts[column][*row]) : ""; };
    for (size_t column = 0; column < records.by.size(); ++column) {
      records.by[column].Add(text(column));
    }
    if (batch.texts.size() > records.by.size()) {
      records.groups.push_back(GroupOfText(text(records.by.size())));
    }
  });
}

absl::Status WritePredictions(const Model& model, OrderedScan& scan, const LineWriter& write) {
  return scan.Run([&](size_t split) -> absl::Status {
    std::string held;
    const auto flush = [&]() -> absl::Status {
      NJ_RETURN_IF_ERROR(scan.AwaitEarlierSplits(split));
      return write(std::exchange(held, {}));
    };
    const auto work = [&](const ScannedRows& batch) -> absl::StatusOr<OrderedScan::InOrder> {
      Scorer scorer(model);
      NJ_ASSIGN_OR_RETURN(const std::span<const float> predictions, scorer.Predict(batch.rows));
      std::string lines;
      AppendLines(batch, predictions, scorer.outputs(), lines);
      return [&, lines = std::move(lines)] {
        held += lines;
        return held.size() < kHeldTextBytes ? absl::OkStatus() : flush();
      };
    };
    NJ_RETURN_IF_ERROR(scan.Read(split, work));
    return flush();
  });
}

absl::Status CheckScoredRows(const Metrics& metrics, double most_damaged_share) {
  if (!metrics.loss()) return absl::InvalidArgumentError("the data has no rows to score");
  const uint64_t lines = metrics.rows + metrics.rows_skipped;
  if (static_cast<double>(metrics.rows_skipped) <=
      most_damaged_share * static_cast<double>(lines)) {
    return absl::OkStatus();
  }
  return absl::InvalidArgumentError(
      absl::StrFormat("%d of %d lines are damaged, more than the %g%% that --max-damaged allows",
                      metrics.rows_skipped, lines, 100 * most_damaged_share));
}

absl::StatusOr<ScoredData> ScoreLabelled(const Model& model, OrderedScan& scan,
                                         const ScoredFiles& files, const Breakdown& breakdown,
                                         bool keeps_records) {
  const pb::InputSpec& input = model.job().input();
  const ScoreType type = ScoreTypeOf(model.job());
  NJ_RETURN_IF_ERROR(CheckBreakdown(breakdown, input, type));
  keeps_records = keeps_records || !breakdown.Columns().empty();
  pb::EvalSums total;
  ScoredRecords all(OutputCount(input), breakdown.by.size());
  NJ_RETURN_IF_ERROR(scan.Run([&](size_t split) -> absl::Status {
    pb::EvalSums sums;
    ScoredRecords records(OutputCount(input), breakdown.by.size());
    const auto work = [&](const ScannedRows& batch) -> absl::StatusOr<OrderedScan::InOrder> {
      Scorer scorer(model);
      NJ_ASSIGN_OR_RETURN(const std::span<const float> own, scorer.Score(batch.rows));
      return [&, scores = std::vector(own.begin(), own.end())] {
        AddOutputScores(input, type, batch.rows, scores, sums);
        if (keeps_records) AppendRecords(batch, scores, records);
        return absl::OkStatus();
      };
    };
    NJ_RETURN_IF_ERROR(scan.Read(split, work));
    NJ_RETURN_IF_ERROR(scan.AwaitEarlierSplits(split));
    MergeSums(sums, total);
    return all.Append(records);
  }));
  const Metrics metrics = Summarize(total);
  NJ_RETURN_IF_ERROR(
      CheckScoredRows(metrics, files.max_damaged_share.value_or(input.max_damaged_share())));
  return ScoredData{input, type, metrics, std::move(all)};
}

}  // namespace

absl::StatusOr<ScoredData> EvaluateFiles(const Model& model, const ScoredFiles& files,
                                         const Breakdown& breakdown) {
  OrderedScan scan(Labels::kRequired, breakdown.Columns());
  NJ_RETURN_IF_ERROR(scan.PlanFor(model, files));
  return ScoreLabelled(model, scan, files, breakdown, /*keeps_records=*/false);
}

absl::StatusOr<ScoredData> EvaluateFiles(const std::string& url, const ScoredFiles& files,
                                         const Breakdown& breakdown, bool keeps_records) {
  OrderedScan scan(Labels::kRequired, breakdown.Columns());
  NJ_ASSIGN_OR_RETURN(const auto model, scan.PlanAndLoad(url, files));
  return ScoreLabelled(*model, scan, files, breakdown, keeps_records);
}

absl::Status PredictFiles(const std::string& url, const ScoredFiles& files, const Names& with,
                          const LineWriter& write) {
  OrderedScan scan(Labels::kIgnored, with);
  NJ_ASSIGN_OR_RETURN(const auto model, scan.PlanAndLoad(url, files));
  return WritePredictions(*model, scan, write);
}

absl::Status PredictFiles(const Model& model, const ScoredFiles& files, const LineWriter& write) {
  OrderedScan scan(Labels::kIgnored);
  NJ_RETURN_IF_ERROR(scan.PlanFor(model, files));
  return WritePredictions(model, scan, write);
}

}  // namespace nightjar
