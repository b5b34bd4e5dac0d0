#include "learn/calibration/odd_stretches.h"

#include <gtest/gtest.h>

#include <vector>

namespace nightjar {
namespace {

// Of 128 chunks of 1,000 rows that click at 5%, but for the last few.
bool EndIsOdd(size_t last, double rate, Gauge gauge = {}) {
  std::vector<Stretch> chunks(128 - last, {1000, 50});
  chunks.resize(128, {1000, 1000 * rate});
  return HasOddStretch(chunks, gauge);
}

TEST(OddStretches, RowsThatWereChosenByTheirLabelsAreOdd) {
  EXPECT_TRUE(EndIsOdd(1, 1));
  EXPECT_TRUE(EndIsOdd(1, 0.3));
  EXPECT_TRUE(EndIsOdd(1, 0));
  EXPECT_TRUE(EndIsOdd(16, 0));
}

TEST(OddStretches, ADriftIsNot) {
  EXPECT_FALSE(EndIsOdd(0, 0));
  EXPECT_FALSE(EndIsOdd(16, 0.1));
  EXPECT_FALSE(EndIsOdd(16, 0.025));
  EXPECT_FALSE(EndIsOdd(64, 0.15));
}

TEST(OddStretches, TheGaugeSaysWhatIsChanceAndWhatIsFar) {
  EXPECT_FALSE(EndIsOdd(1, 0, {.dispersion = 100}));
  EXPECT_TRUE(EndIsOdd(64, 0, {.dispersion = 100}));
  EXPECT_TRUE(EndIsOdd(16, 0.1, {.unit = 0.1}));
}

}  // namespace
}  // namespace nightjar
