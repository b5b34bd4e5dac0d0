// The labels and example weights of a step's rows.
#pragma once

#include <vector>

#include "nightjar/rows.h"

namespace nightjar {

struct Targets {
  std::vector<float> labels;
  std::vector<float> weights;
  std::vector<std::vector<float>> further_labels = {};  // As in Rows. Scored rows may lack them.

  size_t size() const { return labels.size(); }
  void Clear() {
    labels.clear();
    weights.clear();
    for (std::vector<float>& own : further_labels) own.clear();
  }
  void Add(const Rows& rows) {
    labels.insert(labels.end(), rows.labels.begin(), rows.labels.end());
    weights.insert(weights.end(), rows.weights.begin(), rows.weights.end());
    weights.resize(labels.size(), 1);
    further_labels.resize(rows.further_labels.size());
    for (size_t i = 0; const std::vector<float>& more : rows.further_labels) {
      std::vector<float>& own = further_labels[i++];
      own.insert(own.end(), more.begin(), more.end());
    }
  }
};

}  // namespace nightjar
