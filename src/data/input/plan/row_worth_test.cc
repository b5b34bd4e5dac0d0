#include "data/input/plan/row_worth.h"

#include <gtest/gtest.h>

#include <vector>

namespace nightjar {
namespace {

using Floats = std::vector<float>;

TEST(RowWorth, EqualWeightsOfAnySizeAreWorthOneRow) {
  const Floats labels = {1, 0, 0, 0};
  EXPECT_EQ(WorthOfRows(labels, {}), 1);
  for (const float weight : {1e-6F, 1.0F, 1e6F}) {
    EXPECT_NEAR(WorthOfRows(labels, Floats(4, weight)), 1, 1e-9);
  }
}

// One click among 1,001 impressions, and as much chance again from the one unclicked row.
TEST(RowWorth, AThinnedRowIsWorthMany) {
  EXPECT_NEAR(2 * WorthOfRows(Floats{1, 0}, Floats{1, 1000}), 501, 1);
}

TEST(RowWorth, AFewHeavyRowsMakeTheOthersWorthLittle) {
  EXPECT_NEAR(WorthOfRows(Floats{1, 0, 1, 0}, Floats{1000, 1000, 1, 1}), 0.5, 0.01);
}

TEST(RowWorth, RowsOfOneLabelOrWithoutWeightShowNothing) {
  EXPECT_EQ(WorthOfRows(Floats{0, 0}, Floats{1, 9}), 1);
  EXPECT_EQ(WorthOfRows(Floats{0, 1}, Floats{0, 0}), 1);
}

}  // namespace
}  // namespace nightjar
