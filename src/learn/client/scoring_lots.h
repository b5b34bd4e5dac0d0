// Decides how many rows are scored at once. The master hears nothing from a worker during a lot,
// and gives it a step's time, so lots start small and grow only while they are quick and light.
#pragma once

#include <algorithm>
#include <bit>

#include "base/time.h"

namespace nightjar {

class ScoringLots {
 public:
  static constexpr size_t kMostRows = 32768;

  explicit ScoringLots(size_t fewest_rows) : fewest_rows_(fewest_rows), rows_(fewest_rows) {}

  size_t rows() const { return rows_; }

  // `bytes` are those of the lot's embeddings. Sizes are powers of two, since PyTorch compiles its
  // kernels anew for each.
  void Observe(size_t rows, Duration time, size_t bytes = 0) {
    const double load = std::max(std::chrono::duration<double>(time) / kLongestLot,
                                 static_cast<double>(bytes) / kMostBytes);
    const auto most = static_cast<double>(std::min(kMostGrowth * rows_, kMostRows));
    const double fitting = load > 0 ? std::min(static_cast<double>(rows) / load, most) : most;
    rows_ = std::max(std::bit_floor(static_cast<size_t>(fitting)), fewest_rows_);
  }

 private:
  static constexpr Duration kLongestLot = 4s;
  static constexpr double kMostBytes = 128 << 20;
  static constexpr size_t kMostGrowth = 8;

  size_t fewest_rows_;
  size_t rows_;
};

}  // namespace nightjar
