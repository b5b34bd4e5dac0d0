// Two models' scores of the same rows, for each output that both have.
#pragma once

#include "job/outputs.h"
#include "learn/train/paired_losses.h"

namespace nightjar {

// One of some scored rows. `scores` has those of each output: see OfOutput.
struct ScoredRow {
  const Rows& rows;
  std::span<const float> scores;
  size_t row;
};

class OutputPairs {
 public:
  // Both must outlive it, and have the same first label.
  OutputPairs(const pb::InputSpec& input, const pb::InputSpec& previous);

  // Only the rows of `own` need their further labels.
  void Add(ScoredRow own, ScoredRow previous);
  pb::Comparison Compare(ScoreType type) const;

 private:
  const pb::InputSpec& input_;
  const pb::InputSpec& previous_;
  std::vector<std::optional<int>> previous_places_;  // These three are by output.
  // A model of another series has another range of amounts. Both are held to the wider one, or the
  // model that cannot predict large amounts would be excused from them.
  std::vector<pb::Output> in_wider_range_;
  std::vector<std::vector<PairedRow>> pairs_;
};

}  // namespace nightjar
