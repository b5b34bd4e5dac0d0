#include "agent/election.h"

#include <gtest/gtest.h>

#include "base/numbers.h"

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

  Election election_{"me", 7, true};
  Observation seen_;
};

TEST_F(ElectionTest, ClaimsTheNextAttemptOfAJobWithoutAMaster) {
  current().clear_agent();
  const pb::CurrentJob claim = ReadAfter(0s).value_or(pb::CurrentJob());
  EXPECT_EQ(claim.attempt(), 2);
  EXPECT_TRUE(election_.IsMine(claim));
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

TEST_F(ElectionTest, ASlowOrFailingStoreDoesNotCountAgainstTheMaster) {
  for (int read = 0; read < 100; ++read) ASSERT_FALSE(ReadAfter(200ms, 2s));
  for (int read = 0; read < 100; ++read) {
    election_.StoreFailed(seen_.answered);
    ASSERT_FALSE(ReadAfter(200ms));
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

TEST_F(ElectionTest, TakesOverFromAMasterThatNoOtherAgentReaches) {
  current().set_isolated(true);
  EXPECT_TRUE(ReadAfter(0s));
}

TEST_F(ElectionTest, AnAgentThatStartsWhileTheStoreIsDownAsksAgainSoon) {
  election_.StoreFailed(Time(1h));
  EXPECT_LT(election_.NextRead(), Time(1h + 2s));
}

TEST_F(ElectionTest, GivesALargeClustersNewMasterTimeForTheRush) {
  current().set_agents(900);
  current().set_fruitless_claims(1);
  EXPECT_GT(TimeUntilClaim(), 8s);
}

// 900 agents that may all run the master see one record at the same moment, and then no other.
class CrowdTest : public ElectionTest {
 protected:
  static constexpr uint32_t kAgents = 900;

  CrowdTest() {
    current().set_agents(kAgents);
    current().set_candidates(kAgents);
  }

  void RunFor(Duration time) {
    for (uint32_t agent = 0; agent < kAgents; ++agent) {
      Election election("me", Mix64(agent), true);
      Observation seen = seen_;
      bool claims = election.Observe(seen).has_value();
      while (!claims && election.NextRead() < Time(time)) {
        seen.asked = seen.answered = election.NextRead();
        if (master_beats_) ++seen.current.version;
        ++reads_;
        claims = election.Observe(seen).has_value();
      }
      claims_ += claims ? 1 : 0;
    }
  }

  bool master_beats_ = false;
  int reads_ = 0;
  int claims_ = 0;
};

TEST_F(CrowdTest, AFewReadsReplaceASilentMaster) {
  RunFor(5500ms);
  EXPECT_GT(claims_, 0);
  EXPECT_LT(reads_, 600);
}

TEST_F(CrowdTest, AgentsWhoseWatchesAreSilentReadAtABoundedRate) {
  master_beats_ = true;
  RunFor(60s);
  EXPECT_EQ(claims_, 0);
  EXPECT_LT(reads_, 60 * 100);
}

TEST_F(CrowdTest, OnlyAFewRushForAVacantSeat) {
  current().clear_agent();
  RunFor(200ms);
  EXPECT_GT(claims_, 0);
  EXPECT_LT(claims_, 25);
}

TEST_F(CrowdTest, IdleAgentsHardlyReadHoweverSmallTheLastJobWas) {
  current().set_agents(3);
  current().set_ended(true);
  RunFor(60s);
  EXPECT_LT(reads_, 60 * 100);
}

}  // namespace
}  // namespace nightjar
