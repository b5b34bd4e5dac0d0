#include "learn/calibration/late_change.h"

#include <gtest/gtest.h>

#include <cmath>

namespace nightjar {
namespace {

// Of 64 lots of rows that are scored at 10%. Each has `usual` clicks in 100, and the last few
// `late`.
std::optional<double> ChangeOfLots(int usual, int late, int late_lots,
                                   double planned_rows = 64'000) {
  pb::JobSpec job;
  job.set_servers(1);
  job.mutable_level_sample()->set_course_rows(planned_rows);
  pb::EvalSums sums;
  for (int lot = 0; lot < 64; ++lot) {
    Rows rows;
    const int clicks = lot < 64 - late_lots ? usual : late;
    for (int row = 0; row < 1000; ++row) rows.labels.push_back(row % 100 < clicks ? 1 : 0);
    rows.weights.assign(rows.size(), 1);
    rows.chances = rows.weights;
    AddCourseSums(job, rows, std::vector(rows.size(), -std::log(9.0F)), sums);
  }
  return LateChange(sums);
}

TEST(LateChange, ALevelThatIsWrongThroughoutHasNotChanged) {
  EXPECT_FALSE(ChangeOfLots(15, 15, 0));
  EXPECT_FALSE(LateChange({}));
}

TEST(LateChange, OnlyAChangeBeyondChanceCounts) {
  EXPECT_FALSE(ChangeOfLots(10, 11, 2));
  EXPECT_GT(ChangeOfLots(10, 14, 2).value_or(0), 0.25);
  EXPECT_NEAR(ChangeOfLots(10, 9, 32).value_or(0), -0.055, 0.005);
}

TEST(LateChange, TheJobMayHaveOtherRowsThanPlanned) {
  for (const double planned : {16'000, 256'000}) {
    EXPECT_NEAR(ChangeOfLots(10, 12, 16, planned).value_or(0), 0.16, 0.02);
  }
}

}  // namespace
}  // namespace nightjar
