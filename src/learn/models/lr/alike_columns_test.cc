#include "learn/models/lr/alike_columns.h"

#include <gmock/gmock.h>

#include <random>

#include "base/numbers.h"

namespace nightjar {
namespace {

// Adds `copies` columns that all show one random value of `values`.
void AddColumnGroup(int copies, uint64_t values, Rows& rows) {
  std::mt19937_64 random(rows.columns.size());
  std::vector<Feature> column(2000);
  for (Feature& feature : column) feature = Mix64(1 + random() % values);
  rows.columns.insert(rows.columns.end(), copies, column);
  rows.labels.resize(column.size());
}

TEST(Crowding, IsFoundInEachGroupOfCopiesAndNotBesideThem) {
  Rows rows;
  AddColumnGroup(100, 8, rows);
  AddColumnGroup(60, 20, rows);
  AddColumnGroup(1, 20, rows);
  const std::vector<float> crowding = MeasureCrowding(rows, 161);
  ASSERT_EQ(crowding.size(), 161);
  EXPECT_NEAR(crowding[0], 100 * 100 / 161.0, 20);
  EXPECT_NEAR(crowding[100], 60 * 60 / 161.0, 10);
  EXPECT_EQ(crowding[160], 1);
}

TEST(Crowding, IsNotFoundInIndependentColumnsOrInIdsThatOccurOnce) {
  Rows rows;
  for (int column = 0; column < 200; ++column) AddColumnGroup(1, column % 2 ? 8 : 1 << 30, rows);
  EXPECT_TRUE(MeasureCrowding(rows, 200).empty());
  EXPECT_TRUE(MeasureCrowding({}, 25).empty());
}

TEST(Crowding, ScalesGradientsUpToTheBetaThatItNeedsUnlessTheyHaveAPenalty) {
  pb::JobSpec job;
  job.mutable_series()->set_weight_unit(1);
  pb::MatrixSpec& matrix = *job.add_matrices();
  matrix.set_beta(20);
  for (const float crowding : {1.F, 8.F}) {
    matrix.add_columns(job.crowding_size());
    job.add_crowding(crowding);
  }
  EXPECT_THAT(GradientScales(job), testing::ElementsAre(1, 0.25));
  matrix.set_l2(1);
  EXPECT_TRUE(GradientScales(job).empty());
}

}  // namespace
}  // namespace nightjar
