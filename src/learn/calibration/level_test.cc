#include "learn/calibration/level.h"

#include <gtest/gtest.h>

#include <cmath>

#include "job/eval_sums.h"
#include "learn/calibration/column_averages.h"

namespace nightjar {
namespace {

class BiasShiftTest : public testing::Test {
 protected:
  BiasShiftTest() {
    sample_.mutable_histogram()->Resize(2 * kMarginBins, 0);
    totals_.set_rows(1000);
    totals_.mutable_labels()->set_rows(1000);
    totals_.mutable_labels()->set_weight(1000);
    totals_.mutable_labels()->set_labels(100);
  }
  void Add(int label, float margin, double weight) {
    sample_.set_histogram(2 * BinOfMargin(margin) + label, weight);
  }

  const double log_odds_ = std::log(100.0 / 900);
  pb::EvalSums sample_;
  pb::TrainedTotals totals_;
};

TEST_F(BiasShiftTest, AimsAtTheCountedRateAndNotTheSamples) {
  Add(0, -8, 500);
  Add(1, -8, 500);
  EXPECT_NEAR(BiasShift(sample_, totals_), log_odds_ + 8, 0.01);
}

TEST_F(BiasShiftTest, AimsAtTheSamplesRateIfNotAllLabelsWereCounted) {
  Add(0, -8, 1500);
  Add(1, -8, 500);
  totals_.set_rows(2000);
  EXPECT_NEAR(BiasShift(sample_, totals_), std::log(500.0 / 1500) + 8, 0.01);
}

TEST_F(BiasShiftTest, LeavesTheBiasWithoutClicksOrWithoutASample) {
  EXPECT_EQ(BiasShift({}, totals_), 0);
  Add(0, 1, 1000);
  totals_.mutable_labels()->set_labels(0);
  EXPECT_EQ(BiasShift(sample_, totals_), 0);
}

TEST_F(BiasShiftTest, AWarmStartKeepsItsLevelThroughChanceAndFollowsARealChange) {
  const auto bias = static_cast<float>(log_odds_);
  pb::JobSpec job;
  job.mutable_averages()->mutable_level()->set_bias(bias);
  job.mutable_averages()->mutable_level()->set_variance(1e-4F);
  Add(0, bias + 1, 900);  // Training has left the bias too high.
  Add(1, bias + 1, 100);
  sample_.mutable_columns()->Resize(kBiasSums, 1);
  sample_.set_columns(kBiasTotal, bias + 1);
  const auto predicted_clicks = [&](double clicks) {
    totals_.mutable_labels()->set_labels(clicks);
    return 1000 / (1 + std::exp(-bias - 1 - FindLevel(job, sample_, totals_).bias_shift));
  };
  EXPECT_NEAR(predicted_clicks(115), 100, 2);
  EXPECT_NEAR(predicted_clicks(200), 200, 5);
  EXPECT_NEAR(predicted_clicks(30), 30, 5);
  // The click rate is as before, so it is the weights that have moved.
  job.mutable_averages()->mutable_level()->set_rate(0.115F);
  EXPECT_NEAR(predicted_clicks(115), 115, 1);
}

}  // namespace
}  // namespace nightjar
