#include "learn/calibration/column_averages.h"

#include <gtest/gtest.h>

#include <cmath>

namespace nightjar {
namespace {

// One column, whose weights take 10,000 like rows from a chance of 0.1 to one of 0.2.
pb::ColumnAverage AverageOfColumn(double empty_rows, double new_rows, double all_rows = 1e4) {
  pb::EvalSums sums;
  for (const double sum : {all_rows, empty_rows, new_rows, 0.0, 0.0, 0.2 * all_rows, 0.1 * all_rows,
                           0.09 * all_rows, 0.0, 0.0, 0.0}) {
    sums.add_columns(sum);
  }
  pb::JobSpec job;
  job.mutable_input()->add_columns("a");
  job.mutable_averages()->add_columns()->set_for_empty(true);
  return AverageColumns(job, sums).columns(0);
}

TEST(ColumnAverages, TheWeightPredictsAsManyClicks) {
  EXPECT_NEAR(AverageOfColumn(0, 0).weight(), std::log(0.25 * 9), 1e-6);
}

TEST(ColumnAverages, NewValuesKeepTheirZeroWhereTrainingMetMany) {
  EXPECT_TRUE(AverageOfColumn(0, 1).for_new());
  EXPECT_FALSE(AverageOfColumn(0, 100).for_new());
}

TEST(ColumnAverages, TheEmptyValueIsLearntOnlyBesideOthers) {
  EXPECT_TRUE(AverageOfColumn(0, 0).for_empty());
  EXPECT_FALSE(AverageOfColumn(100, 0).for_empty());
  EXPECT_TRUE(AverageOfColumn(1e4, 0).for_empty());
}

TEST(ColumnAverages, ATinyNightKeepsTheAverageWhileTheEmptyWeightIsNearItsStart) {
  const auto keeps_average = [](double empty_rows, double weight) {
    pb::EvalSums sums;
    sums.mutable_columns()->Resize(kColumnSums, 0);
    sums.set_columns(kAllRows, 20);
    sums.set_columns(kEmptyRows, empty_rows);
    sums.set_columns(kEmptyWeights, empty_rows * weight);
    pb::JobSpec job;
    job.mutable_input()->add_encodings();
    job.mutable_averages()->set_usual_rows(1e5);
    pb::ColumnAverage& average = *job.mutable_averages()->add_columns();
    average.set_weight(0.7F);
    average.set_for_empty(true);
    return WithLearntEmpties(job, sums, 20).columns(0).for_empty();
  };
  EXPECT_TRUE(keeps_average(19, 0.01));
  EXPECT_TRUE(keeps_average(1, -0.01));
  EXPECT_FALSE(keeps_average(10, 0.8));
  EXPECT_FALSE(keeps_average(10, -0.8));
}

TEST(ColumnAverages, TheEmptyWeightTakesOverOnceItFitsBetterOnNightsOfAnySize) {
  // Ten empty rows a night get a chance of 0.1 from their own weight, and 0.2 from the average.
  const auto nights_to_learn = [](double rows, double rate, double usual_rows) {
    pb::EvalSums sums;
    for (const double sum :
         {rows, 10.0, 0.0, 0.0, 0.0, 0.2 * rows, 0.1 * rows, 0.09 * rows, 0.0, 10 * rate, 1.0}) {
      sums.add_columns(sum);
    }
    pb::JobSpec job;
    job.mutable_input()->add_columns("a");
    job.mutable_input()->add_encodings();
    pb::ColumnAverages& averages = *job.mutable_averages();
    averages.set_usual_rows(usual_rows);
    averages.add_columns()->set_for_empty(true);
    averages.mutable_columns(0)->set_weight(std::log(0.25F * 9));
    int nights = 0;
    for (; averages.columns(0).for_empty() && nights < 100; ++nights) {
      averages =
          rows < 200 ? WithLearntEmpties(job, sums, rows) : AverageColumns(job, sums, {rows});
    }
    return nights;
  };
  for (const double rows : {100.0, 200.0, 1e6}) {
    EXPECT_EQ(nights_to_learn(rows, 0.1, 1e6), 6) << rows;
    EXPECT_EQ(nights_to_learn(rows, 0.2, 1e6), 100) << rows;
  }
  EXPECT_EQ(nights_to_learn(500, 0.2, 0), 1);
}

TEST(ColumnAverages, ManyEmptyRowsDecideWhereTheSampleCannotShowTheirFit) {
  const auto keeps_average = [](double rows, double empty_rows) {
    pb::EvalSums sums;
    for (const double sum : {rows, empty_rows, 0.0, 0.0, 0.0, 0.2 * rows, 0.1 * rows, 0.09 * rows,
                             0.0, 0.2 * empty_rows, 0.1 * empty_rows}) {
      sums.add_columns(sum);
    }
    pb::JobSpec job;
    job.mutable_input()->add_columns("a");
    job.mutable_averages()->set_usual_rows(1e6);
    job.mutable_averages()->add_columns()->set_for_empty(true);
    return AverageColumns(job, sums, {rows}).columns(0).for_empty();
  };
  EXPECT_FALSE(keeps_average(4e5, 400));
  EXPECT_TRUE(keeps_average(4e5, 16));
  EXPECT_TRUE(keeps_average(4000, 400));
}

TEST(ColumnAverages, AnEmptySampleGivesNoWeight) {
  EXPECT_FALSE(AverageOfColumn(0, 0, 0).has_weight());
}

}  // namespace
}  // namespace nightjar
