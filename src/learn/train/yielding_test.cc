#include "learn/train/yielding.h"

#include <gtest/gtest.h>

namespace nightjar {
namespace {

// Ten tasks train a million rows, in spans of 100.
class YieldingTest : public ::testing::Test {
 protected:
  YieldingTest() {
    job_.add_matrices()->mutable_schedule()->set_job_rows(1'000'000);
    job_.set_epochs(1);
    job_.set_step_rows(25);
    job_.set_span_steps(4);
    job_.set_standing_turns(true);
    job_.set_rows_in_flight(1500);
    yielding_.Observe(now_, ticks_);
  }

  void Pass(Duration time, uint64_t worked, uint64_t stolen) {
    ticks_ = {ticks_.worked + worked, ticks_.stolen + stolen};
    yielding_.Observe(now_ += time, ticks_);
  }

  pb::JobSpec job_;
  Yielding yielding_{job_};
  Time now_;
  ProcessorTicks ticks_{.worked = 1000, .stolen = 9000};  // What it lost before does not count.
  Pace pace_{.workers = 10, .lagging_rows = 376};
};

TEST_F(YieldingTest, ItLastsWhileTheMachineLosesAThirdOfTheTimeThatItWants) {
  EXPECT_FALSE(yielding_.IsDue(pace_));
  Pass(1s, 100, 49);
  EXPECT_FALSE(yielding_.IsDue(pace_));
  Pass(1s, 100, 50);
  EXPECT_TRUE(yielding_.IsDue(pace_));
  Pass(100ms, 10, 0);
  EXPECT_TRUE(yielding_.IsDue(pace_));
  Pass(900ms, 90, 0);
  EXPECT_FALSE(yielding_.IsDue(pace_));
}

TEST_F(YieldingTest, AMachineThatCountsNoTicksDoesNotYield) {
  Pass(1s, 0, 0);
  EXPECT_FALSE(yielding_.IsDue(pace_));
}

TEST_F(YieldingTest, ASlowedWorkerGoesOnWhileItsServerKeepsUp) {
  Pass(1s, 100, 100);
  pace_.lagging_rows = 375;
  EXPECT_FALSE(yielding_.IsDue(pace_));
}

TEST_F(YieldingTest, ItEndsInTimeForTheSplitsThatTheTaskHolds) {
  Pass(1s, 100, 100);
  pace_.held_share = 0.01;
  pace_.job_rows = 690'000;
  EXPECT_TRUE(yielding_.IsDue(pace_));
  pace_.job_rows = 692'000;
  EXPECT_FALSE(yielding_.IsDue(pace_));
  pace_.held_share = 0.001;
  EXPECT_TRUE(yielding_.IsDue(pace_));
}

}  // namespace
}  // namespace nightjar
