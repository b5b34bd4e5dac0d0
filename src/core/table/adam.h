// Adam, with one update for each window. Like the rules of arithmetic.h, it gives the same bits on
// every processor.
#pragma once

#include <span>

#include "core/table/matrix_spec.h"

namespace nightjar {

// A row's state is its values, the running means of its squared sums and of its sums, and then the
// weight that each of those two means has gathered. The weights start at 0, so a row that is first
// pushed to late gets its own correction for a short history.
class Adam {
 public:
  explicit Adam(const pb::MatrixSpec& matrix);

  static constexpr size_t StateValues(size_t width) { return 3 * width + 2; }
  // Whether the rule could have produced this state.
  static bool IsPossible(std::span<const float> state);

  // Sets the rate to that of the matrix's schedule, once the job has applied this many rows.
  void SetJobRows(uint64_t rows);
  // Takes in one row's sums. If they cover only a `share` of a window, the step and the fading of
  // the means shrink to that share.
  void Fold(const float* sums, float share, float* state) const;

 private:
  size_t width_;
  float epsilon_;
  float full_rate_;
  pb::RateSchedule schedule_;
  float rate_ = 0;
};

}  // namespace nightjar
