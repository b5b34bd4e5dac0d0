#include <gmock/gmock.h>
#include <spdlog/sinks/ostream_sink.h>
#include <spdlog/spdlog.h>

#include <csignal>

#include "core/master/fake_cluster.h"

namespace nightjar {
namespace {

using testing::ContainsRegex;
using testing::HasSubstr;

class DecisionLogTest : public testing::Test {
 protected:
  DecisionLogTest() {
    const auto sink = std::make_shared<spdlog::sinks::ostream_sink_st>(text_);
    spdlog::set_default_logger(std::make_shared<spdlog::logger>("test", sink));
    spdlog::default_logger()->set_pattern("%v");
  }
  ~DecisionLogTest() override { spdlog::set_default_logger(former_); }

  std::string TakeLines() { return std::exchange(text_, {}).str(); }

 private:
  std::ostringstream text_;
  const std::shared_ptr<spdlog::logger> former_ = spdlog::default_logger();
};

TEST_F(DecisionLogTest, GivesEachDecisionOnceItIsSavedAndIsOtherwiseSilent) {
  RunningCluster cluster;
  EXPECT_THAT(TakeLines(), HasSubstr("placed server 3, attempt 1, on host"));
  cluster.StartMaster();
  cluster.Run(30s);
  EXPECT_EQ(TakeLines(), "job job: running\n");

  cluster.store_stalled = true;
  cluster.Exit(cluster.Worker(2), 0, 1, "first\nsecond");
  cluster.Run(500ms);
  EXPECT_EQ(TakeLines(), "");
  cluster.store_stalled = false;
  cluster.Run(3s);
  EXPECT_THAT(TakeLines(),
              ContainsRegex("^replaced task 2, attempt 1, on host.: crashed: .*first second\n"
                            "placed task 2, attempt 2, .*\nfenced task 2: "));

  cluster.Freeze(cluster.Server(1).machine);
  cluster.Run(10s);
  const std::string lines = TakeLines();
  EXPECT_THAT(lines, ContainsRegex("replaced server 1, attempt 1, on host.: machine_lost: .+"));
  EXPECT_THAT(
      lines,
      HasSubstr(
          "server 1 was replaced, server 2 takes over (primary: 2, in sync: 2 3, joining: 1)"));
  EXPECT_THAT(lines, HasSubstr("server 1 caught up"));
  EXPECT_THAT(lines, HasSubstr("server 1 takes back its lead"));
}

TEST_F(DecisionLogTest, BlamesNoDiskForAWithdrawalAndNoJoinerForAHold) {
  RunningCluster cluster({.servers = 3});
  cluster.joiners_catch_up = false;
  for (const ServerId lost : {1, 2}) {
    cluster.Freeze(cluster.Server(lost).machine);
    cluster.Run(5s);
  }
  const std::string lines = TakeLines();
  EXPECT_THAT(lines, HasSubstr("its replicas have reported, and may commit"));
  EXPECT_THAT(lines, HasSubstr("server 2 was taken out"));
  EXPECT_THAT(lines, testing::Not(ContainsRegex("lost its replica|waited too long")));
}

TEST_F(DecisionLogTest, NamesTheRuleThatPutAServerOnProbation) {
  for (const bool holds_commits : {true, false}) {
    RunningCluster cluster({.servers = 3});
    const pb::Member slow = cluster.Config(0).in_sync(1);
    cluster.edit = [&](pb::Control& message) {
      if (!message.has_server_report()) return;
      for (pb::ReplicaReport& replica : *message.mutable_server_report()->mutable_replicas()) {
        if (replica.shard() != 0 || !replica.serving()) continue;
        *replica.mutable_too_slow() = slow;
        if (!holds_commits) continue;
        *replica.add_lagging() = slow;
        replica.set_commit_wait_ms(4200);
      }
    };
    cluster.Run(3s);
    // The shard that it led gives the same grounds.
    EXPECT_THAT(TakeLines(),
                ContainsRegex(std::string("shard 1, .*: server 1 is put on probation, since ") +
                              (holds_commits ? "shard 0 keeps waiting for it alone, now for 4.2 s"
                                             : "it keeps losing ground on the log of shard 0")));

    cluster.Exit(cluster.Server(1), SIGKILL);
    cluster.Run(3s);
    EXPECT_THAT(TakeLines(), HasSubstr("since it succeeds a slow server on the same machine"));
  }
}

TEST_F(DecisionLogTest, SaysWhatItWaitsFor) {
  FakeCluster cluster({.servers = 3, .machines = 2});
  cluster.Run(5s);
  EXPECT_THAT(
      TakeLines(),
      HasSubstr(
          "waiting to place server 2 and 4 more: no agent can take it (agents reporting: 2)"));
  cluster.AddMachine();
  cluster.Run(10s);
  for (size_t machine = 0; machine < 3; ++machine) cluster.Reboot(machine);
  cluster.Run(20s);
  EXPECT_THAT(TakeLines(), ContainsRegex("shard 0 is down: .*recovers it with the longest log"));
}

}  // namespace
}  // namespace nightjar
