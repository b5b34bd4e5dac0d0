// Lets each bucket of a number learn from the rows of its neighbours too.
//
// Fine buckets can follow a sharp edge, but each has few rows to learn a gentle slope from. Adding
// the neighbours' gradients makes slopes quick to learn, and edges only slower. It changes how the
// optimum is reached, not where it is. See journal/deep-quality.md.
#pragma once

#include <span>
#include <vector>

#include "learn/models/deep/step_features.h"

namespace nightjar {

class NumberSmoother {
 public:
  // The share of a gradient that goes on to the next bucket, and from there to the next.
  static constexpr float kPassedOn = 0.8F;

  NumberSmoother(const pb::InputSpec& input, size_t row_width);

  // Finds the buckets of a sealed step.
  void Find(const StepFeatures& features);
  // Among the ids of this range. `gradients` has a row for every id.
  void Smooth(uint32_t first_id, uint32_t end_id, std::span<float> gradients);

 private:
  struct NumberBucket {
    int64_t place;  // Neighbours differ by 1, and columns lie far apart.
    uint32_t id;
  };

  size_t width_;
  std::vector<std::pair<int, uint64_t>> columns_;  // With their seeds.
  std::vector<NumberBucket> buckets_;              // By place.
  std::vector<NumberBucket> chosen_;               // These three are scratch space.
  std::vector<float> own_;
  std::vector<float> carried_;
};

}  // namespace nightjar
