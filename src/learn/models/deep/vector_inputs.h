// The inputs that a deep model's network takes from vectors. Part of the model format.
#pragma once

#include "data/input/encode/vector_columns.h"

namespace nightjar {

// Whatever the user's unit, a number counts by its distance from its mean, in deviations, up to
// this many. A missing one counts as the mean.
inline constexpr float kMostDeviations = 8;

// Immutable, so threads may share one.
class VectorInputs {
 public:
  explicit VectorInputs(const pb::InputSpec& input);

  // These are for all vectors, in the order of their columns.
  size_t width() const { return means_.size(); }
  std::span<const float> means() const { return means_; }
  std::span<const float> inverse_deviations() const { return inverse_deviations_; }
  std::span<const float> gains() const { return gains_; }  // The input at one deviation.

  // Writes the inputs of `count` rows from `first` on, each row `step` behind the one before.
  void Write(const Rows& rows, size_t first, size_t count, float* to, size_t step) const;

 private:
  std::vector<VectorColumn> columns_;
  std::vector<float> means_;
  std::vector<float> inverse_deviations_;
  std::vector<float> gains_;
};

}  // namespace nightjar
