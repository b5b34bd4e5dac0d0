// A step reports its loss before its push, so no step of a job shows what the last pushes did. The
// *final check* therefore runs a custom worker's own steps once more, on the final weights: a new
// attempt gets a sample of the training rows as its only split, and its session drops every step.
#pragma once

#include <algorithm>
#include <array>
#include <cmath>
#include <vector>

#include "job/job.pb.h"
#include "learn/client/label_sums.h"

namespace nightjar {

// The losses of those steps. The result is the median of five means, so that one row with a huge
// loss, which a sample may hold by chance, cannot refuse a sound model.
class FinalLosses {
 public:
  void Add(const StepSummary& step, const LabelSums& labels) {
    if (step.rows == 0) return;
    Group& group = groups_.at(steps_++ % groups_.size());
    group.rows += step.rows;
    group.loss += std::isfinite(step.loss) ? step.loss : INFINITY;
    AddLabels(labels, labels_);
  }

  pb::FinalCheck Result() const {
    std::vector<double> means;
    for (const Group& group : groups_) {
      if (group.loss != 0) means.push_back(group.loss / group.rows);
    }
    std::ranges::sort(means);
    pb::FinalCheck result;
    if (!means.empty()) result.set_loss(means[(means.size() - 1) / 2]);
    if (labels_.weight > 0) result.set_label_mean(labels_.labels / labels_.weight);
    return result;
  }

 private:
  struct Group {
    double rows = 0;
    double loss = 0;
  };

  std::array<Group, 5> groups_;  // Steps are dealt to them in turn.
  size_t steps_ = 0;
  LabelSums labels_;
};

}  // namespace nightjar
