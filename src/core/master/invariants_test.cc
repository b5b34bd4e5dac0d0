#include "core/master/state/invariants.h"

#include <gtest/gtest.h>

#include "base/death_testing.h"
#include "core/master/state/state_store.h"

namespace nightjar {
namespace {

// Each case changes `next_`, which starts as a copy of a job's state in mid-training.
class SuccessionDeathTest : public testing::Test {
 protected:
  SuccessionDeathTest() {
    MasterSetup setup;
    setup.job.set_workers(2);
    setup.job.set_servers(3);
    setup.job.set_replicas(3);
    setup.job.add_matrices();
    saved_ = StartingState(setup).value();
    pb::TaskState& task = *saved_.mutable_tasks(0);
    task.mutable_attempt()->set_number(3);
    task.set_clocks(0, 7);
    task.add_splits(0);
    saved_.set_next_split(1);
    next_ = saved_;
  }

  void Check() const { CheckSuccession(saved_, next_); }
  pb::ShardConfig& config() { return *next_.mutable_shards(0)->mutable_config(); }

  pb::MasterState saved_;
  pb::MasterState next_;
};

TEST_F(SuccessionDeathTest, AClockMayRiseButNeverFall) {
  next_.mutable_tasks(0)->set_clocks(0, 8);
  Check();
  next_.mutable_tasks(0)->set_clocks(0, 6);
  NJ_EXPECT_BROKEN_INVARIANT(Check(), "clocks");
}

TEST_F(SuccessionDeathTest, AnAttemptsNumberNeverFalls) {
  next_.mutable_tasks(0)->mutable_attempt()->set_number(2);
  NJ_EXPECT_BROKEN_INVARIANT(Check(), "number");
}

TEST_F(SuccessionDeathTest, ASplitIsNotGrantedToASecondTask) {
  next_.mutable_tasks(1)->add_splits(0);
  NJ_EXPECT_BROKEN_INVARIANT(Check(), "UnaccountedSplits");
}

TEST_F(SuccessionDeathTest, ANewPrimaryNeedsANewTerm) {
  *config().mutable_primary() = config().in_sync(1);
  config().set_epoch(2);
  NJ_EXPECT_BROKEN_INVARIANT(Check(), "term");
  config().set_term(2);
  Check();
}

TEST_F(SuccessionDeathTest, ANewInSyncSetNeedsANewEpoch) {
  config().mutable_in_sync()->RemoveLast();
  NJ_EXPECT_BROKEN_INVARIANT(Check(), "epoch");
}

TEST_F(SuccessionDeathTest, NothingIsPublishedWhileATaskTrains) {
  next_.set_publishing(true);
  NJ_EXPECT_BROKEN_INVARIANT(Check(), "retired");
}

}  // namespace
}  // namespace nightjar
