#include "serving/predict/grouped_sums.h"

#include "data/input/encode/kept_text.h"
#include "io/blob/backend.h"
#include "job/outputs.h"

namespace nightjar {

absl::Status GroupedSums::Add(std::span<const Feature> texts, const Rows& rows,
                              std::span<const float> scores) {
  for (size_t row = 0; row < rows.size(); ++row) {
    Group& group = groups_[texts[row]];
    for (int output = 0; output < OutputCount(input_); ++output) {
      group.rows.push_back({OfOutput(scores, rows.size(), output)[row], RatesOf(rows, output)[row],
                            rows.weights.empty() ? 1 : rows.weights[row]});
    }
    if (group.rows.size() >= kMostKeptRows) Fold(group);
  }
  return CheckSize();
}

absl::Status GroupedSums::Merge(GroupedSums other) {
  for (const auto& [text, from] : other.groups_) {
    Group& group = groups_[text];
    group.rows.insert(group.rows.end(), from.rows.begin(), from.rows.end());
    if (from.sums || group.rows.size() >= kMostKeptRows) Fold(group);
    if (from.sums) MergeSums(*from.sums, *group.sums);
  }
  return CheckSize();
}

std::vector<GroupMetrics> GroupedSums::Finish() && {
  std::vector<GroupMetrics> all;
  for (auto& [text, group] : groups_) {
    Fold(group);
    all.push_back({std::string(KeptText(text)), Summarize(*group.sums)});
    group = {};
  }
  std::ranges::sort(all, IsNaturallyBefore, &GroupMetrics::value);
  return all;
}

void GroupedSums::Fold(Group& group) const {
  const size_t outputs = OutputCount(input_);
  Rows rows;
  rows.further_labels.resize(outputs - 1);
  std::vector<float> scores;
  for (size_t output = 0; output < outputs; ++output) {
    for (size_t at = output; at < group.rows.size(); at += outputs) {
      scores.push_back(group.rows[at].score);
      (output == 0 ? rows.labels : rows.further_labels[output - 1]).push_back(group.rows[at].label);
      if (output == 0) rows.weights.push_back(group.rows[at].weight);
    }
  }
  if (!group.sums) group.sums = std::make_unique<pb::EvalSums>();
  AddOutputScores(input_, type_, rows, scores, *group.sums);
  group.rows.clear();
}

absl::Status GroupedSums::CheckSize() const {
  if (groups_.size() <= 1'000'000) return absl::OkStatus();
  return absl::InvalidArgumentError("the column of --by has over a million different values");
}

}  // namespace nightjar
