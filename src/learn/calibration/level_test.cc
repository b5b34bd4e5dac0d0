#include "learn/calibration/level.h"

#include <gtest/gtest.h>

#include <cmath>

#include "job/eval_sums.h"
#include "job/level_table.pb.h"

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

TEST_F(BiasShiftTest, IsExactWhereAllMarginsLieInOneBin) {
  for (const double margin : {-8.003, -8.0, -7.997}) {
    sample_.mutable_histogram()->Clear();
    sample_.mutable_histogram()->Resize(2 * kMarginBins, 0);
    Add(0, static_cast<float>(margin), 500);
    Add(1, static_cast<float>(margin), 500);
    pb::LevelSums sums;
    pb::LevelSums::Sampled& sampled = *sums.add_sampled();
    sampled.set_weight(1000);
    sampled.set_clicks(1000 / (1 + std::exp(-margin)));
    sample_.set_level_sums(sums.SerializeAsString());
    EXPECT_NEAR(BiasShift(sample_, totals_), log_odds_ - margin, 1e-5);
  }
}

TEST_F(BiasShiftTest, LeavesTheBiasWithoutClicksOrWithoutASample) {
  EXPECT_EQ(BiasShift({}, totals_), 0);
  Add(0, 1, 1000);
  totals_.mutable_labels()->set_labels(0);
  EXPECT_EQ(BiasShift(sample_, totals_), 0);
}

}  // namespace
}  // namespace nightjar
