#include "core/replica/stall_watch.h"
#include "core/replica/testing.h"

namespace nightjar {
namespace {

class StalledBackupTest : public ServerTest {
 protected:
  StalledBackupTest() : ServerTest(6, 1, 0, /*spread=*/true) {}
  const pb::ReplicaReport& report() { return master_.reports[0]; }
};

TEST(StallWatchResend, ABackupHasItsFullTimeFromWhenTheEntryIsSentAgain) {
  StallWatch watch;
  const Time start = Time() + 1h;
  const Time resent = start + StallWatch::kShortestStall;
  watch.Observe(start, StallWatch::Wait{2, 7, start});
  watch.Observe(resent, StallWatch::Wait{2, 7, resent});
  EXPECT_FALSE(watch.Stalled(resent));
  EXPECT_TRUE(watch.Stalled(resent + StallWatch::kShortestStall));
}

TEST_F(StalledBackupTest, IsNamedButAwaitedUntilTheMasterDropsItAndThenRejoins) {
  Puppet& worker = Join(0);
  processes_[2]->Pause();
  Push(worker, {0, 1, 0}, 5);
  EXPECT_EQ(report().stalled(), Member(2));
  EXPECT_EQ(Saved(worker), 0);

  Place(0, {0, 1}, {2});
  Push(worker, {0, 1, 1}, 7);
  EXPECT_EQ(Saved(worker), 2);
  EXPECT_EQ(report().caught_up_size(), 0);

  processes_[2]->Resume();
  Settle();
  EXPECT_EQ(report().caught_up_size(), 1);
  Place(2, {0, 1, 2});
  EXPECT_EQ(Pull(Join(1), 0), 12);
}

TEST_F(StalledBackupTest, ThatWasToForwardAnEntryHoldsTheOtherUpOnlyBriefly) {
  Puppet& worker = Join(0);
  processes_[1]->Pause();
  Push(worker, {0, 1, 0}, 5);
  EXPECT_EQ(report().stalled(), Member(1));
  EXPECT_THAT(report().busy_us(),
              testing::ElementsAre(testing::_, testing::_, testing::Gt(250'000)));
  Place(0, {0, 2}, {1});
  EXPECT_EQ(Saved(worker), 1);

  processes_[1]->Resume();  // It forwards the entry now.
  Push(worker, {0, 1, 1}, 7);
  Place(2, {0, 2}, {1});
  EXPECT_EQ(Pull(Join(1), 0), 12);
}

TEST_F(StalledBackupTest, IsNotNamedAgainSoon) {
  Puppet& worker = Join(0);
  Place(0, {0, 1}, {2});
  Place(0, {0, 1, 2});
  processes_[2]->Pause();
  Push(worker, {0, 1, 0}, 5);
  EXPECT_FALSE(report().has_stalled());
  world_.RunFor(30s);
  EXPECT_TRUE(report().has_stalled());
}

TEST_F(StalledBackupTest, IsNotNamedIfItIsTheLastOrTheOthersWereSlowToo) {
  Puppet& worker = Join(0);
  processes_[1]->extra_work_delay = 2s;
  processes_[2]->extra_work_delay = 5s;
  Push(worker, {0, 1, 0}, 5);
  world_.RunFor(3500ms);
  EXPECT_EQ(report().lagging_size(), 1);
  EXPECT_FALSE(report().has_stalled());
  Place(0, {0, 2});
  Push(worker, {0, 1, 1}, 5);
  EXPECT_EQ(report().lagging_size(), 1);
  EXPECT_FALSE(report().has_stalled());
}

}  // namespace
}  // namespace nightjar
