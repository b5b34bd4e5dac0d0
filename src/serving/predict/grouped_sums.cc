#include "serving/predict/grouped_sums.h"

#include "data/input/encode/kept_text.h"
#include "io/blob/backend.h"

namespace nightjar {

absl::Status GroupedSums::Add(std::span<const Feature> texts, const Rows& rows,
                              std::span<const float> scores) {
  for (size_t row = 0; row < rows.size(); ++row) {
    Group& group = groups_[texts[row]];
    group.rows.push_back(
        {scores[row], rows.labels[row], rows.weights.empty() ? 1 : rows.weights[row]});
    if (group.rows.size() == kMostKeptRows) Fold(group);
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
  Rows rows;
  std::vector<float> scores;
  for (const Scored& row : group.rows) {
    scores.push_back(row.score);
    rows.labels.push_back(row.label);
    rows.weights.push_back(row.weight);
  }
  if (!group.sums) group.sums = std::make_unique<pb::EvalSums>();
  AddScores(type_, rows, scores, *group.sums);
  group.rows.clear();
}

absl::Status GroupedSums::CheckSize() const {
  if (groups_.size() <= 1'000'000) return absl::OkStatus();
  return absl::InvalidArgumentError("the column of --by has over a million different values");
}

}  // namespace nightjar
