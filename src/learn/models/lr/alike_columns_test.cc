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

TEST(Crowding, ScalesGradientsUpToTheBetaThatItNeedsUnlessAStrongL1HoldsThem) {
  pb::JobSpec job;
  job.mutable_series()->set_weight_unit(1);
  pb::MatrixSpec& matrix = *job.add_matrices();
  matrix.set_beta(20);
  for (const float crowding : {1.F, 8.F}) {
    matrix.add_columns(job.crowding_size());
    job.add_crowding(crowding);
  }
  EXPECT_THAT(GradientScales(job), testing::ElementsAre(1, 0.25));
  matrix.set_l1(1);
  matrix.set_l2(1);
  EXPECT_THAT(GradientScales(job), testing::ElementsAre(1, 0.25));
  matrix.set_l1(10);
  EXPECT_TRUE(GradientScales(job).empty());
}

// The same rows with each column's feature as an entry of value 1.
Rows AsEntries(Rows rows) {
  for (size_t row = 0; row < rows.size(); ++row) {
    for (uint64_t column = 0; column < rows.columns.size(); ++column) {
      rows.features.push_back(Mix64(rows.columns[column][row] + column));
    }
    rows.row_ends.push_back(static_cast<uint32_t>(rows.features.size()));
  }
  rows.values.assign(rows.features.size(), 1);
  rows.columns.clear();
  return rows;
}

TEST(Crowding, IsFoundInAlikeEntriesAndNotBesideThem) {
  Rows rows;
  AddColumnGroup(100, 2, rows);
  AddColumnGroup(1, 2, rows);
  pb::JobSpec job;
  NoteCrowdedEntries(AsEntries(rows), 101, job);
  EXPECT_EQ(job.crowded_entries_size(), 200);
  EXPECT_THAT(job.entry_crowding(), testing::Each(testing::FloatNear(100, 30)));
}

TEST(Crowding, IsNotFoundInIndependentEntries) {
  Rows rows;
  for (int column = 0; column < 200; ++column) AddColumnGroup(1, column % 2 ? 8 : 1 << 30, rows);
  pb::JobSpec job;
  NoteCrowdedEntries(AsEntries(rows), 200, job);
  NoteCrowdedEntries({}, 25, job);
  EXPECT_TRUE(job.crowded_entries().empty());
}

}  // namespace
}  // namespace nightjar
