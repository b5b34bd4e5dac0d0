// Held-out scores for each value of a column.
#pragma once

#include <absl/container/flat_hash_map.h>

#include "base/status.h"
#include "registry/model_io/metrics.h"

namespace nightjar {

struct GroupMetrics {
  std::string value;
  Metrics metrics;
};

// Add and Merge refuse a column with over a million values.
class GroupedSums {
 public:
  // `input` must outlive it.
  GroupedSums(const pb::InputSpec& input, ScoreType type) : input_(input), type_(type) {}

  // `texts` are for KeptText. They have one for each row, and `scores` for each output too.
  absl::Status Add(std::span<const Feature> texts, const Rows& rows, std::span<const float> scores);
  absl::Status Merge(GroupedSums other);
  // By value, with day_2 before day_10.
  std::vector<GroupMetrics> Finish() &&;

 private:
  struct Scored {
    float score;
    float label;
    float weight;
  };
  // Sums take 64 KB, so a group keeps its rows until they take about as much.
  struct Group {
    std::vector<Scored> rows;  // [row][output]
    std::unique_ptr<pb::EvalSums> sums;
  };
  static constexpr size_t kMostKeptRows = 4096;

  void Fold(Group& group) const;
  absl::Status CheckSize() const;

  const pb::InputSpec& input_;
  ScoreType type_;
  absl::flat_hash_map<Feature, Group> groups_;
};

}  // namespace nightjar
