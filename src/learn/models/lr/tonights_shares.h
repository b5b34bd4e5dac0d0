// After a warm start, a weight's squares hold earlier nights' rows too. Those rows no longer wear
// away what a row of tonight adds to it. The sample shows how much of such squares is tonight's.
#pragma once

#include <array>

#include "learn/models/lr/leave_one_out.h"

namespace nightjar {

class TonightsShares {
 public:
  TonightsShares() { shares_.fill(1); }
  // The arguments are those of LeaveOneOut, and `sample` has residuals.
  TonightsShares(const pb::JobSpec& job, const DesignMatrix& design,
                 std::span<const LearntWeight> weights, const Rows& sample);

  // For a weight whose other rows have these squares.
  float Of(float squares) const { return shares_[BinOf(squares)]; }

 private:
  static constexpr size_t kBins = 64;  // One for every four powers of two.
  static size_t BinOf(float squares) { return (std::bit_cast<uint32_t>(squares) >> 25) % kBins; }

  std::array<float, kBins> shares_{};
};

}  // namespace nightjar
