#include "serving/predict/evaluation.h"

#include <absl/strings/str_join.h>

#include <nlohmann/json.hpp>
#include <numeric>

#include "io/blob/parallel.h"
#include "job/outputs.h"

namespace nightjar {
namespace {

using EvaluationTree = nlohmann::ordered_json;

bool HasAuc(const pb::InputSpec& input, ScoreType type, int output) {
  return type == ScoreType::kLogOdds && !IsAmount(OutputOf(input, output));
}

Metrics MetricsOf(const ScoredData& data, std::span<const uint32_t> records) {
  constexpr size_t kRecordsAtOnce = 4096;
  const ScoredRecords& all = data.records;
  pb::EvalSums sums;
  Rows rows;
  rows.further_labels.resize(all.labels.size() - 1);
  rows.excesses.resize(all.labels.size());
  std::vector<float> scores;
  for (size_t first = 0; first < records.size(); first += kRecordsAtOnce) {
    rows.clear();
    scores.clear();
    for (size_t output = 0; output < all.labels.size(); ++output) {
      std::vector<float>& labels = output == 0 ? rows.labels : rows.further_labels[output - 1];
      for (const uint32_t record :
           records.subspan(first, std::min(kRecordsAtOnce, records.size() - first))) {
        if (!all.Teaches(record, 0)) continue;
        labels.push_back(all.labels[output][record]);
        scores.push_back(all.scores[output][record]);
        const auto excess = all.excesses[output].find(record);
        rows.excesses[output].push_back(excess == all.excesses[output].end() ? 0 : excess->second);
        if (output == 0) rows.weights.push_back(all.weights[record]);
      }
    }
    AddOutputScores(data.input, data.type, rows, scores, sums);
  }
  return Summarize(sums);
}

struct RankedRow {
  uint64_t group;
  float score;
  float positive;  // These two add up to its weight.
  float negative;
};

struct AucSum {
  double sum = 0;
  uint64_t groups = 0;
};

// A pair of equal scores counts as half in order.
AucSum SumAucs(std::vector<RankedRow> rows) {
  std::ranges::sort(rows, {}, [](const RankedRow& row) { return std::pair(row.group, row.score); });
  AucSum total;
  for (auto row = rows.begin(); row != rows.end();) {
    double positives = 0;
    double negatives = 0;
    double ordered_pairs = 0;
    for (const uint64_t group = row->group; row != rows.end() && row->group == group;) {
      double tied_positives = 0;
      double tied_negatives = 0;
      for (const float score = row->score;
           row != rows.end() && row->group == group && row->score == score; ++row) {
        tied_positives += row->positive;
        tied_negatives += row->negative;
      }
      ordered_pairs += tied_positives * (negatives + tied_negatives / 2);
      positives += tied_positives;
      negatives += tied_negatives;
    }
    if (positives == 0 || negatives == 0) continue;
    total.sum += ordered_pairs / (positives * negatives);
    ++total.groups;
  }
  return total;
}

// Many records are sorted in parts, each of which has whole groups.
RecordScores RankGroups(const ScoredRecords& all, int output, std::span<const uint32_t> records,
                        std::span<const uint64_t> groups) {
  constexpr size_t kRecordsOfOneThread = 1 << 16;
  std::vector<std::vector<RankedRow>> parts(records.size() / kRecordsOfOneThread + 1);
  for (const uint32_t record : records) {
    const float score = all.scores[output][record];
    if (groups[record] == kNoGroup || !all.Teaches(record, output) || std::isnan(score)) continue;
    const float positive = all.weights[record] * all.labels[output][record];
    parts[groups[record] % parts.size()].push_back(
        {groups[record], score, positive, all.weights[record] - positive});
  }
  std::vector<AucSum> sums(parts.size());
  ForEachInParallel(parts.size(), [&](size_t part) {
    sums[part] = SumAucs(std::move(parts[part]));
    return absl::OkStatus();
  }).IgnoreError();
  RecordScores scores;
  double total = 0;
  for (const AucSum& own : sums) {
    total += own.sum;
    scores.ranked_groups += own.groups;
  }
  if (scores.ranked_groups > 0)
    scores.group_auc = total / static_cast<double>(scores.ranked_groups);
  return scores;
}

std::vector<RecordScores> RankOutputs(const ScoredData& data, std::span<const uint32_t> records,
                                      std::span<const uint64_t> groups) {
  std::vector<RecordScores> outputs(OutputCount(data.input));
  for (int output = 0; !groups.empty() && output < OutputCount(data.input); ++output) {
    if (!HasAuc(data.input, data.type, output)) continue;
    outputs[output] = RankGroups(data.records, output, records, groups);
  }
  return outputs;
}

void AddRecordScores(const RecordScores& scores, EvaluationTree& json) {
  if (scores.group_auc) {
    json["group_auc"] = *scores.group_auc;
    json["ranked_groups"] = scores.ranked_groups;
  }
  if (scores.difference) {
    json["difference"] = scores.difference->loss;
    json["standard_error"] = scores.difference->standard_error;
  }
}

EvaluationTree TreeOf(const SliceScores& scores) {
  EvaluationTree json = EvaluationTree::parse(ToJson(scores.metrics));
  AddRecordScores(scores.outputs[0], json);
  for (size_t output = 0; json.contains("outputs") && output < json["outputs"].size(); ++output) {
    AddRecordScores(scores.outputs[output], json["outputs"][output]);
  }
  return json;
}

}  // namespace

Names Breakdown::Columns() const {
  Names columns = by;
  if (!group.empty()) columns.push_back(group);
  return columns;
}

absl::Status CheckBreakdown(const Breakdown& breakdown, const pb::InputSpec& input,
                            ScoreType type) {
  bool can_rank = breakdown.group.empty();
  for (int output = 0; output < OutputCount(input); ++output)
    can_rank |= HasAuc(input, type, output);
  if (can_rank) return absl::OkStatus();
  return absl::InvalidArgumentError("--group gives an AUC, which ratings and amounts do not have");
}

Evaluation Evaluate(const ScoredData& data, std::span<const RecordSlice> slices,
                    std::span<const uint64_t> groups) {
  std::vector<uint32_t> all(groups.size());
  std::iota(all.begin(), all.end(), 0);
  Evaluation evaluation{{data.metrics, RankOutputs(data, all, groups)},
                        std::vector<SliceScores>(slices.size())};
  ForEachInBatches(slices.size(), [&](size_t slice) {
    const std::span<const uint32_t> records = slices[slice].records;
    evaluation.slices[slice] = {MetricsOf(data, records), RankOutputs(data, records, groups)};
    return absl::OkStatus();
  }).IgnoreError();
  return evaluation;
}

std::string EvaluationJson(const Evaluation& evaluation, const Breakdown& breakdown,
                           std::span<const RecordSlice> slices) {
  EvaluationTree json = TreeOf(evaluation.all);
  if (!breakdown.by.empty()) json["by"] = absl::StrJoin(breakdown.by, ",");
  for (size_t i = 0; i < slices.size(); ++i) {
    const Metrics& metrics = evaluation.slices[i].metrics;
    EvaluationTree slice = {{"value", absl::StrJoin(slices[i].values, ",")}};
    slice["values"] = slices[i].values;
    if (metrics.label_mean && !metrics.amounts) slice["label_mean"] = *metrics.label_mean;
    slice.update(TreeOf(evaluation.slices[i]));
    slice.erase("rows_skipped");  // A damaged row has no value to go by.
    json["groups"].push_back(std::move(slice));
  }
  // Values need not be UTF-8.
  return json.dump(-1, ' ', false, EvaluationTree::error_handler_t::replace);
}

}  // namespace nightjar
