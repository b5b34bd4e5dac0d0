#include "core/protocol/stage_times.h"

#include <gtest/gtest.h>

namespace nightjar {
namespace {

TEST(StageTimes, TotalsCountWhatEachReportAddsOnce) {
  TimesByStage process, totals;
  for (int report = 0; report < 100; ++report) {
    const TimesByStage before = process;
    RecordStage(StepStage::kSync, 2ms, process);
    RecordStage(StepStage::kSync, report == 7 ? 9s : report % 10 == 0 ? 64ms : 1ms, process);
    AddStageTimes(before, process, totals);
  }
  const std::vector<StageSummary> stages = SummarizeStages(totals);
  ASSERT_EQ(stages.size(), 1);
  EXPECT_EQ(stages[0].count, 200);
  EXPECT_NEAR(stages[0].mean, (0.2 + 9 + 0.64 + 0.089) / 200, 1e-9);
  EXPECT_EQ(DescribeStages(totals),
            "milliseconds by stage (median/99%/longest): sync 2.0/64.0/9000.0");
}

}  // namespace
}  // namespace nightjar
