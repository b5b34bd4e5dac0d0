#include "core/replica/late_loss.h"

#include <gtest/gtest.h>

namespace nightjar {
namespace {

TEST(LateLossTest, FollowsALastingRiseButNotOneOutlier) {
  pb::Counters totals;
  Step step{};
  const auto late_loss_after = [&](int steps, double loss) {
    step.header.summary.rows = 1000;
    step.header.summary.loss = 1000 * loss;
    for (int i = 0; i < steps; ++i) NoteLateLoss(step, totals);
    return totals.late_loss();
  };
  EXPECT_NEAR(late_loss_after(1000, 0.5), 0.5, 1e-6);
  EXPECT_LT(late_loss_after(1, 500), 1);
  EXPECT_GT(late_loss_after(15, 50), 5);
}

}  // namespace
}  // namespace nightjar
