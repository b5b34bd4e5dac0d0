#include <gmock/gmock.h>

#include <csignal>

#include "core/master/fake_cluster.h"

namespace nightjar {
namespace {

// A cluster whose machines each have one version of the file "main".
class DeployedCluster : public FakeCluster {
 public:
  explicit DeployedCluster(std::vector<uint64_t> deployed)
      : FakeCluster({.machines = 12}), versions(std::move(deployed)) {
    versions.resize(machines.size(), versions.back());
    program_on = [this](size_t machine) { return versions[machine]; };
  }

  bool AllTasksTrain() {
    return std::ranges::all_of(std::array{0, 1, 2, 3}, [this](uint32_t id) {
      const Process* worker = Find(kWorker, id);
      return worker != nullptr && worker->knows_servers;
    });
  }
  bool Failed() const { return stored->summary().state() == pb::JobStatus::FAILED; }
  void Resume() {
    ReopenJob(*stored);
    for (size_t machine = 0; machine < machines.size(); ++machine) Reboot(machine);
    StartMaster();
  }

  std::vector<uint64_t> versions;
};

TEST(Program, AJobRunsOnTheMachinesThatHaveItsVersion) {
  DeployedCluster cluster({1, 2, 1, 2, 1, 2, 1, 2, 1, 2, 1, 2});
  EXPECT_LT(cluster.RunUntil([&] { return cluster.AllTasksTrain(); }), 10s);
  cluster.Run(5s);
  EXPECT_FALSE(cluster.Failed());
  EXPECT_EQ(cluster.programs_admitted.size(), 1);
}

TEST(Program, NoWorkerJoinsBeforeItsVersionIsSaved) {
  DeployedCluster cluster({1});
  cluster.workers_load = true;
  cluster.RunUntil([&] { return cluster.stored->opened() && cluster.Find(kWorker, 3); });
  cluster.store_stalled = true;
  cluster.workers_load = false;
  cluster.Run(500ms);
  EXPECT_THAT(cluster.programs_admitted, testing::IsEmpty());

  // The next master has never heard of version 1, so it is free to choose another.
  cluster.StopMaster();
  cluster.versions.assign(cluster.versions.size(), 2);
  for (uint32_t id = 0; id < 4; ++id) cluster.Exit(cluster.Worker(id), SIGKILL);
  cluster.store_stalled = false;
  cluster.StartMaster();
  EXPECT_LT(cluster.RunUntil([&] { return cluster.AllTasksTrain(); }), 10s);
  EXPECT_THAT(cluster.programs_admitted, testing::ElementsAre(2));
}

TEST(Program, TheVersionOutlivesAttemptsMastersAndAResume) {
  DeployedCluster cluster({1});
  cluster.RunUntil([&] { return cluster.AllTasksTrain(); });
  cluster.versions.assign(cluster.versions.size(), 2);
  cluster.StartMaster();
  cluster.Run(3s);
  EXPECT_EQ(cluster.Replaced(), 0);

  cluster.Exit(cluster.Worker(1), SIGKILL);
  EXPECT_LT(cluster.RunUntil([&] { return cluster.Failed(); }), 10s);
  EXPECT_THAT(cluster.stored->summary().explanation(), testing::HasSubstr("'main' differs"));
  cluster.Resume();
  EXPECT_LT(cluster.RunUntil([&] { return cluster.Failed(); }), 20s);

  cluster.versions.assign(cluster.versions.size(), 1);
  cluster.Resume();
  EXPECT_LT(cluster.RunUntil([&] { return cluster.AllTasksTrain(); }), 20s);
  EXPECT_THAT(cluster.programs_admitted, testing::ElementsAre(1));
}

}  // namespace
}  // namespace nightjar
