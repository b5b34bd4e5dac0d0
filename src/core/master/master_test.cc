#include <gmock/gmock.h>

#include <csignal>

#include "core/master/fake_cluster.h"
#include "core/master/state/state_store.h"

namespace nightjar {
namespace {

using testing::HasSubstr;

pb::JobStatus RunToEnd(FakeCluster& cluster) {
  cluster.RunUntil([&] { return cluster.master->outcome().has_value(); }, 600s);
  return cluster.master->outcome().value_or(pb::JobStatus());
}

TEST(Master, SmallJobWaitsForNoTimer) {
  FakeCluster cluster({.machines = 1, .splits = 4, .eval_splits = 7});
  cluster.machines[0].report.set_whole_cluster(true);
  for (auto& task : cluster.tasks) task.speed = 100;
  const pb::JobStatus end = RunToEnd(cluster);
  EXPECT_EQ(end.state(), pb::JobStatus::SUCCEEDED);
  EXPECT_LT(cluster.now - Time(), 25 * FakeCluster::kStep);
  EXPECT_EQ(end.rows_trained(), 4 * FakeCluster::kRowsInSplit);
  ASSERT_EQ(cluster.publications.size(), 1);
  EXPECT_EQ(cluster.publications[0].parts_size(), 4);
  EXPECT_EQ(cluster.publications[0].eval().size(), 7);
}

TEST(Master, JobWithoutInputEnds) {
  FakeCluster cluster({.splits = 0});
  EXPECT_EQ(RunToEnd(cluster).state(), pb::JobStatus::SUCCEEDED);
}

TEST(Master, SurvivesRestartsAtEveryStageWithoutGoingBackward) {
  for (int period = 4; period < 30; ++period) {
    FakeCluster cluster({.splits = 40, .eval_splits = 9});
    cluster.Run(1s);
    cluster.Exit(cluster.Worker(1), SIGKILL);
    cluster.Exit(cluster.Server(2), SIGKILL);
    pb::JobStatus before;
    for (int round = 0; round < 500 && !HasEnded(before.state()); ++round) {
      cluster.StartMaster();
      cluster.Run((period + round % 16) * FakeCluster::kStep);
      const pb::JobStatus status = DescribeJob(*cluster.stored);
      EXPECT_GT(status.master().attempt(), before.master().attempt());
      EXPECT_GE(status.progress(), before.progress());
      for (int id = 0; id < before.tasks_size(); ++id) {
        EXPECT_GE(status.tasks(id).attempt(), before.tasks(id).attempt());
        EXPECT_GE(status.tasks(id).clocks(1), before.tasks(id).clocks(1));
      }
      before = status;
    }
    EXPECT_EQ(before.state(), pb::JobStatus::SUCCEEDED) << before.explanation();
    EXPECT_EQ(before.attempts_replaced(), 2);
    EXPECT_EQ(cluster.publications.back().eval().size(), 9);
    EXPECT_THAT(cluster.times_read,
                testing::AllOf(testing::SizeIs(40), testing::Each(testing::Pair(testing::_, 1))));
  }
}

TEST(Master, DeposedMasterAnswersAndSendsNothing) {
  RunningCluster cluster;
  cluster.store_stalled = true;
  cluster.Run(1s);
  bool answered = false;
  cluster.master->QueryStatus([&](const pb::JobStatus&) { answered = true; });
  const size_t frames = cluster.frames_sent;
  cluster.Exit(cluster.Worker(0), SIGKILL);
  cluster.Run(1s);
  EXPECT_EQ(cluster.frames_sent, frames);
  // The save that was in flight began before the query, so it proves nothing.
  cluster.store_stalled = false;
  cluster.Run(FakeCluster::kStep);
  cluster.store_taken = true;
  cluster.Run(2s);
  EXPECT_FALSE(answered);
  EXPECT_TRUE(cluster.master->deposed());
  EXPECT_EQ(cluster.Running(kWorker, 0), 0);
}

TEST(Master, RefusesAnotherVersionOrJob) {
  RunningCluster cluster;
  MasterSetup setup = cluster.setup;
  setup.saved = cluster.stored;
  setup.saved->set_version(7);
  EXPECT_THAT(StartingState(setup).status().message(), HasSubstr("version 7"));
  setup.saved = cluster.stored;
  setup.job.set_id("other");
  EXPECT_THAT(StartingState(setup).status().message(), HasSubstr("another job"));
}

TEST(Master, CancelledJobDismissesEveryoneAndCanResume) {
  RunningCluster cluster({.splits = 200});
  cluster.master->Cancel();
  EXPECT_EQ(RunToEnd(cluster).state(), pb::JobStatus::CANCELLED);
  cluster.Run(100ms);
  EXPECT_EQ(cluster.Running(kWorker, 0) + cluster.Running(kServer, 0), 0);
  ReopenJob(*cluster.stored);
  cluster.StartMaster();
  EXPECT_EQ(RunToEnd(cluster).rows_trained(), 200 * FakeCluster::kRowsInSplit);
}

TEST(Master, StatusWaitsForAnAgentThatCanTellARestoredStore) {
  for (const uint64_t saves_lost : {0, 1}) {
    RunningCluster cluster;
    cluster.StopMaster();
    cluster.edit = [saves = cluster.stored->saves() + saves_lost](pb::Control& message) {
      if (message.has_agent_report()) message.mutable_kept_mark()->set_saves(saves);
    };
    cluster.queue_delay = 1s;
    cluster.StartMaster();
    std::optional<pb::JobStatus> first;
    cluster.master->QueryStatus([&](const pb::JobStatus& status) { first = status; });
    cluster.Run(3s);
    ASSERT_TRUE(first);
    EXPECT_EQ(first->state(), saves_lost > 0 ? pb::JobStatus::FAILED : pb::JobStatus::RUNNING);
  }
}

TEST(Master, OutdatedStoreIsNeverActedOn) {
  for (const bool processes_live : {false, true}) {
    RunningCluster cluster;
    const pb::MasterState old = *cluster.stored;
    cluster.Run(30s);  // Only the grants move on.
    cluster.StopMaster();
    for (size_t id = 0; id < cluster.machines.size() && !processes_live; ++id) cluster.Reboot(id);
    cluster.stored = old;
    cluster.StartMaster();
    EXPECT_THAT(RunToEnd(cluster).explanation(), HasSubstr("the store is older"));
    EXPECT_EQ(cluster.stored->next_split(), old.next_split());
    EXPECT_EQ(cluster.Config(0).term(), 1);
    ReopenJob(*cluster.stored);
    EXPECT_EQ(cluster.stored->summary().state(), pb::JobStatus::FAILED);
  }
}

TEST(Master, RefusedPublicationFailsTheJob) {
  FakeCluster cluster({.splits = 4});
  cluster.publish_result = absl::FailedPreconditionError("worse than the last model");
  const pb::JobStatus end = RunToEnd(cluster);
  EXPECT_EQ(end.state(), pb::JobStatus::FAILED);
  EXPECT_EQ(end.explanation(), "worse than the last model");
}

TEST(Master, TooMuchDamageFailsTheJobWithAnExample) {
  FakeCluster cluster({.splits = 4});
  cluster.skipped = 5;
  EXPECT_THAT(
      RunToEnd(cluster).explanation(),
      HasSubstr(
          "5 of 405 lines are damaged, more than the 1% allowed by --max-damaged: a.tsv line 7"));
  EXPECT_TRUE(cluster.publications.empty());
}

TEST(Master, LaunchesAScorerWhenNoWorkerIsLeft) {
  FakeCluster cluster({.splits = 4, .eval_splits = 300});
  cluster.RunUntil([&] { return cluster.stored->summary().state() == pb::JobStatus::EXPORTING; });
  cluster.Run(100ms);
  for (TaskIndex id = 0; id < 4; ++id) cluster.Exit(cluster.Worker(id), SIGKILL);
  EXPECT_EQ(RunToEnd(cluster).state(), pb::JobStatus::SUCCEEDED);
  EXPECT_EQ(cluster.publications.back().eval().size(), 300);
}

TEST(Master, ClosingSplitsWaitForEveryPartAndEveryOtherScore) {
  FakeCluster cluster({.splits = 4, .eval_splits = 30, .closing_splits = 6});
  bool holds_parts_back = true;
  std::vector<uint32_t> scored;
  cluster.edit = [&](pb::Control& message) {
    if (message.has_eval_result()) scored.push_back(message.eval_result().index());
    if (!holds_parts_back || !message.has_server_report()) return;
    for (pb::ReplicaReport& replica : *message.mutable_server_report()->mutable_replicas()) {
      if (replica.shard() == 2) replica.clear_exported();
    }
  };
  cluster.RunUntil([&] { return scored.size() >= 30; });
  cluster.Run(2s);
  EXPECT_THAT(scored, testing::Each(testing::Lt(30)));
  for (TaskIndex id = 0; id < 4; ++id) cluster.Exit(cluster.Worker(id), SIGKILL);
  holds_parts_back = false;
  EXPECT_EQ(RunToEnd(cluster).state(), pb::JobStatus::SUCCEEDED);
  EXPECT_EQ(cluster.publications.back().eval().size(), 36);
}

TEST(Master, RatesAreSteadyAndHistoryIsBounded) {
  RunningCluster cluster({.workers = 1, .servers = 2});
  cluster.tasks[0].speed = 50;
  cluster.Run(400s);
  for (int round = 0; round < 20; ++round) {
    cluster.Run(170ms);
    EXPECT_NEAR(cluster.Status().rows_per_second(), 5000, 100);
  }
  const pb::JobStatus status = cluster.Status();
  EXPECT_NEAR(status.seconds_left(), 1595, 40);
  EXPECT_LE(status.history_size(), 240);
  EXPECT_LT(status.history(0).seconds(), 1);
  EXPECT_EQ(status.explanation(), "");
  EXPECT_EQ(status.longest_stall_seconds(), 0);
}

TEST(Master, AFewSlowSecondsHardlyMoveTheTimeLeft) {
  RunningCluster cluster({.workers = 1, .servers = 2});
  cluster.tasks[0].speed = 50;
  cluster.Run(200s);
  const double before = cluster.Status().seconds_left();
  cluster.tasks[0].speed = 25;
  cluster.Run(5s);
  EXPECT_LT(cluster.Status().rows_per_second(), 3000);
  EXPECT_NEAR(cluster.Status().seconds_left(), before, 0.03 * before);
}

TEST(Master, ABackupThatLagsBehindAStoppedOneIsNotBlamed) {
  for (const uint32_t stopped : {1, 2}) {
    RunningCluster cluster({.servers = 3});
    cluster.edit = [&](pb::Control& message) {
      if (!message.has_server_report()) return;
      pb::ServerReport& report = *message.mutable_server_report();
      if (report.member().server() == stopped) report.set_disk_wait_ms(2000);
      for (pb::ReplicaReport& replica : *report.mutable_replicas()) {
        if (replica.shard() != 0) continue;
        replica.set_commit_wait_ms(2000);
        for (const pb::Member& member : cluster.Config(0).in_sync()) {
          if (member.server() != 0) *replica.add_lagging() = member;
        }
      }
    };
    cluster.RunUntil([&] { return !cluster.Status().explanation().empty(); });
    EXPECT_THAT(cluster.Status().explanation(), HasSubstr("for server " + std::to_string(stopped)));
  }
}

TEST(Master, RowsTrainedDuringAnOutageAreNoBurstOfSpeed) {
  RunningCluster cluster({.workers = 1, .servers = 2});
  cluster.tasks[0].speed = 50;
  cluster.Run(20s);
  cluster.StopMaster();
  cluster.Run(10s);
  cluster.edit = [](pb::Control& message) {
    if (message.has_server_report()) message.mutable_server_report()->clear_replicas();
  };
  cluster.StartMaster();
  cluster.Run(1s);
  cluster.edit = nullptr;
  for (int round = 0; round < 30; ++round) {
    cluster.Run(170ms);
    EXPECT_LT(cluster.Status().rows_per_second(), 7000);
  }
  EXPECT_GT(cluster.Status().rows_per_second(), 3000);
}

TEST(Master, FullSizeStateAndCostStaySmall) {
  RunningCluster cluster({.workers = 800, .servers = 64, .machines = 900, .matrices = 20});
  for (auto& task : cluster.tasks) task.speed = 1;
  cluster.saves = 0;
  cluster.master_cpu_seconds = 0;
  cluster.Run(10s);
  RecordProperty("master_cpu_seconds", testing::PrintToString(cluster.master_cpu_seconds));
  RecordProperty("state_bytes", testing::PrintToString(cluster.stored->ByteSizeLong()));
  EXPECT_LT(cluster.stored->ByteSizeLong(), 250000);
  EXPECT_THAT(cluster.saves, testing::AllOf(testing::Ge(10), testing::Le(25)));
  EXPECT_EQ(cluster.Replaced(), 0);
}

}  // namespace
}  // namespace nightjar
