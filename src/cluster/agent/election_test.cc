#include "cluster/agent/election.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

namespace nightjar {
namespace {

class ElectionTest : public testing::Test {
 protected:
  ElectionTest() {
    seen_.current.version = 1;
    current().set_job("job");
    current().set_attempt(1);
    current().set_agent("other");
  }

  pb::CurrentJob& current() { return seen_.current.job; }

  std::optional<pb::CurrentJob> ReadAfter(Duration gap, Duration read_time = 1ms) {
    seen_.asked = seen_.answered + gap;
    seen_.answered = seen_.asked + read_time;
    return election_.Observe(seen_);
  }

  Duration TimeUntilClaim() {
    const Time start = seen_.answered;
    while (!ReadAfter(200ms) && seen_.answered - start < 1h) {
    }
    return seen_.answered - start;
  }

  Election election_{"me", 7};
  Observation seen_;
};

TEST_F(ElectionTest, ClaimsTheNextAttemptOfAJobWithoutAMaster) {
  current().clear_agent();
  const pb::CurrentJob claim = ReadAfter(0s).value_or(pb::CurrentJob());
  EXPECT_EQ(claim.attempt(), 2);
  EXPECT_TRUE(election_.IsMine(claim));
}

TEST_F(ElectionTest, AfterARebootLetsADelegateWithLinksGoFirst) {
  current().set_agent("me");
  seen_.lacks_links = true;
  const Duration waited = TimeUntilClaim();
  EXPECT_GT(waited, 6s);
  EXPECT_LT(waited, 10s);
}

TEST_F(ElectionTest, LeavesAnEndedJobAlone) {
  current().set_ended(true);
  EXPECT_GE(TimeUntilClaim(), 1h);
}

TEST_F(ElectionTest, LeavesABeatingMasterAlone) {
  for (int read = 0; read < 1000; ++read) {
    seen_.current.version += read % 10 == 0 ? 1 : 0;
    ASSERT_FALSE(ReadAfter(200ms));
  }
}

TEST_F(ElectionTest, ReplacesASilentMasterAfterAFewSeconds) {
  const Duration waited = TimeUntilClaim();
  EXPECT_GT(waited, 4s);
  EXPECT_LT(waited, 6s);
}

TEST_F(ElectionTest, RestartsItsOwnMasterAtOnce) {
  current().set_agent("me");
  EXPECT_TRUE(ReadAfter(0s));
}

TEST_F(ElectionTest, WaitsLongerForItsOwnMasterWhileTheKernelShowsItRunning) {
  current().set_agent("me");
  seen_.own_master = Observation::kRunning;
  EXPECT_GT(TimeUntilClaim(), 20s);
}

TEST_F(ElectionTest, ItsOwnPauseDoesNotCountAgainstTheMaster) {
  ReadAfter(0s);
  EXPECT_FALSE(ReadAfter(40s));
}

TEST_F(ElectionTest, ASlowStoreLeavesTheMasterTimeForASaveAndABeat) {
  for (int read = 0; read < 100; ++read) {
    seen_.current.version += read % 10 == 9 ? 1 : 0;
    ASSERT_FALSE(ReadAfter(200ms, 2s));
  }
  for (int read = 1; read <= 10; ++read) EXPECT_EQ(ReadAfter(200ms, 2s).has_value(), read == 10);
}

TEST_F(ElectionTest, AfterAnOutageOfTheStoreTheMasterHasAllItsTimeAgain) {
  for (int read = 0; read < 15; ++read) ASSERT_FALSE(ReadAfter(200ms));
  for (int read = 0; read < 100; ++read) election_.StoreFailed(seen_.answered += 6s);
  EXPECT_GT(TimeUntilClaim(), 4s);
}

TEST_F(ElectionTest, AStoreThatKeepsFailingDoesNotSaveASilentMaster) {
  ReadAfter(0s);
  for (int read = 1; read <= 20; ++read) {
    election_.StoreFailed(seen_.answered += 6s);
    EXPECT_EQ(ReadAfter(200ms).has_value(), read == 20);
  }
}

TEST_F(ElectionTest, BacksOffWhileClaimsYieldNoWorkingMaster) {
  current().set_fruitless_claims(3);
  EXPECT_GT(TimeUntilClaim(), 12s);
}

TEST_F(ElectionTest, BackingOffLeavesHalfOfThePromisedThirtySecondsForRecovery) {
  current().set_fruitless_claims(1000);
  EXPECT_LT(TimeUntilClaim(), 15s);
}

TEST_F(ElectionTest, TakesOverFromAnAgentThatHasLostItsSeatSinceItClaimed) {
  seen_.unseated_at = Time(1s);
  EXPECT_FALSE(ReadAfter(2s));
  seen_.unseated_at = seen_.answered + 1ms;
  EXPECT_TRUE(ReadAfter(200ms));
}

TEST_F(ElectionTest, TakesOverFromAStrandedMasterOnlyIfItHearsAnAgentThatMissesIt) {
  current().set_stranded(true);
  EXPECT_FALSE(ReadAfter(0s));
  seen_.hears_stray = true;
  EXPECT_TRUE(ReadAfter(0s));
  current().clear_stranded();
  EXPECT_FALSE(ReadAfter(0s));
}

TEST_F(ElectionTest, TakesOverFromAMasterThatNoOtherAgentReaches) {
  current().set_isolated(true);
  EXPECT_TRUE(ReadAfter(0s));
}

TEST_F(ElectionTest, GivesOneSecondOpinionOnAMasterInDoubt) {
  current().set_in_doubt(true);
  const pb::CurrentJob claim = ReadAfter(0s).value_or(pb::CurrentJob());
  EXPECT_THAT(claim.opinions(), testing::ElementsAre("other", "me"));
  EXPECT_FALSE(claim.in_doubt());
  EXPECT_EQ(claim.fruitless_claims(), 0);  // The next master that dies is replaced as quickly.
  *current().mutable_opinions() = claim.opinions();
  EXPECT_FALSE(ReadAfter(0s));
}

TEST_F(ElectionTest, LeavesTheThirdMasterInDoubtAlone) {
  current().set_in_doubt(true);
  for (const char* agent : {"first", "second", "other"}) current().add_opinions(agent);
  EXPECT_FALSE(ReadAfter(0s));
}

}  // namespace
}  // namespace nightjar
