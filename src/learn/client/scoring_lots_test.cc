#include "learn/client/scoring_lots.h"

#include <gtest/gtest.h>

namespace nightjar {
namespace {

size_t LargestLot(Duration row_time, size_t row_bytes) {
  ScoringLots lots(256);
  size_t largest = 0;
  for (int lot = 0; lot < 10; ++lot) {
    const size_t rows = lots.rows();
    largest = std::max(largest, rows);
    lots.Observe(rows, static_cast<int64_t>(rows) * row_time, rows * row_bytes);
  }
  return largest;
}

TEST(ScoringLots, GrowOnlyWhileTheyAreQuickAndLight) {
  EXPECT_EQ(LargestLot(1us, 500), ScoringLots::kMostRows);
  EXPECT_EQ(LargestLot(800us, 500), 4096);
  EXPECT_EQ(LargestLot(1us, 16'640), 4096);
  EXPECT_EQ(LargestLot(50ms, 500), 256);
}

}  // namespace
}  // namespace nightjar
