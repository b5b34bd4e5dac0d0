// The labels and example weights of a step's rows.
#pragma once

#include <vector>

#include "nightjar/rows.h"

namespace nightjar {

struct Targets {
  std::vector<float> labels;
  std::vector<float> weights;

  size_t size() const { return labels.size(); }
  void Clear() {
    labels.clear();
    weights.clear();
  }
  void Add(const Rows& rows) {
    labels.insert(labels.end(), rows.labels.begin(), rows.labels.end());
    weights.insert(weights.end(), rows.weights.begin(), rows.weights.end());
    weights.resize(labels.size(), 1);
  }
};

}  // namespace nightjar
