// Slow backups and trickling streams. Steps and links have a thousandth of their real sizes.
#include "sim/cluster/stalled_job.h"

namespace nightjar::sim {
namespace {

// The bytes a second of a link on which a commit takes many seconds, and of one on which it takes
// about one.
constexpr uint64_t kTrickle = 40;
constexpr uint64_t kNarrow = 1000;

// Keeps the links to some machines slow, and times the longest stall of any task.
class JobWithSlowLinks : public StalledJob {
 public:
  explicit JobWithSlowLinks(StallShape shape) : StalledJob(shape) {
    Submit();
    TimeUntilAllSave(20);
    saved_.assign(shape.workers, {0, stage.world.now()});
    meanwhile = [this] { Watch(); };
  }

  Process& Server(ServerId id) { return Victim(absl::StrCat("server", id, ".")); }
  void SlowMachineOf(ServerId id, uint64_t bytes_per_second) {
    slow_[Server(id).machine()] = bytes_per_second;
  }
  void Heal() {
    slow_.clear();
    for (Process* server : Named("server")) server->HealLinks();
  }
  Duration TimeUntilShort(uint32_t shards) {
    return TimeUntil([&] { return status().degraded_shards() == shards; });
  }

  Duration longest_stall{};
  uint32_t most_short = 0;
  int fewest_in_sync = 3;

 private:
  void Watch() {
    for (Process* server : Named("server")) {
      if (!slow_.contains(server->machine())) continue;
      stage.audit.Struck(server->machine());
      server->SlowLinks(slow_[server->machine()]);
    }
    for (TaskIndex task = 0; auto& [steps, since] : saved_) {
      const StepNumber now = stage.audit.SavedSteps(task++);
      if (std::exchange(steps, now) != now) since = stage.world.now();
      longest_stall = std::max(longest_stall, stage.world.now() - since);
    }
    most_short = std::max(most_short, status().degraded_shards());
    for (const auto& shard : status().shards())
      fewest_in_sync = std::min(fewest_in_sync, shard.in_sync_size());
  }

  std::map<MachineId, uint64_t> slow_;
  std::vector<std::pair<StepNumber, Time>> saved_;
};

TEST(Probation, TheJobKeepsHalfItsSpeedBesideASlowLinkAndIsWholeOnceThatHeals) {
  for (const uint64_t rate : {kTrickle, 5 * kTrickle, kNarrow}) {
    SCOPED_TRACE(rate);
    JobWithSlowLinks job({});
    const Duration usual = job.TimeUntilAllSave(50);
    job.SlowMachineOf(1, rate);
    job.Run(kPromise);
    for (int round = 0; round < 4; ++round) EXPECT_LT(job.TimeUntilAllSave(50), 2 * usual);
    EXPECT_EQ(job.status().degraded_shards(), 3);
    job.Heal();
    EXPECT_LT(job.TimeUntilShort(0), kPromise);
    EXPECT_LT(job.longest_stall, kPromise);
    EXPECT_EQ(job.status().attempts_replaced(), 0);
  }
}

TEST(Probation, ASuccessorOnTheSameMachineCostsNoSpeed) {
  JobWithSlowLinks job({});
  const Duration usual = job.TimeUntilAllSave(100);
  job.SlowMachineOf(1, kNarrow);
  ASSERT_LT(job.TimeUntilShort(3), kPromise);
  job.Run(2s);
  job.Server(1).Kill();
  EXPECT_LT(job.TimeUntilAllSave(200), 3 * usual);
}

// With 2 workers the new replica gets in sync and then holds commits up. With 36 it never gains on
// the log.
TEST(Probation, ANewReplicaOnAThinLinkIsLeftOutUntilThatHeals) {
  for (const uint32_t workers : {2, 36}) {
    SCOPED_TRACE(workers);
    JobWithSlowLinks job({.workers = workers});
    const Duration usual = job.TimeUntilAllSave(20);
    job.SlowMachineOf(0, 500);
    job.Server(0).Kill();
    job.Run(3 * kPromise / 2);
    EXPECT_LT(job.TimeUntilAllSave(20), 2 * usual);
    job.Heal();
    EXPECT_LT(job.TimeUntilShort(0), kPromise);
    EXPECT_LT(job.longest_stall, kPromise);
  }
}

TEST(Probation, DoesNotDelayTheSuccessorOfAServerThatHung) {
  JobWithSlowLinks job({});
  job.Server(1).work_stalls = true;
  ASSERT_LT(job.TimeUntil([&] { return job.status().attempts_replaced() > 0; }), kPromise);
  job.Run(3s);
  EXPECT_EQ(job.status().degraded_shards(), 0);
}

TEST(Probation, AServerThatStaysSlowMovesOnceThereIsRoom) {
  JobWithSlowLinks job({.spare_server_machines = 1});
  const MachineId slow = job.Server(1).machine();
  job.SlowMachineOf(1, kTrickle);
  ASSERT_LT(job.TimeUntilShort(3), kPromise);
  EXPECT_LT(job.TimeUntilShort(0), kPromise);
  EXPECT_NE(job.Server(1).machine(), slow);
  EXPECT_EQ(job.status().attempts_replaced(), 1);
  EXPECT_LT(job.longest_stall, kPromise);
}

TEST(Probation, LeavesEveryShardTwoReplicas) {
  JobWithSlowLinks job({});
  job.SlowMachineOf(1, 5 * kTrickle);
  ASSERT_LT(job.TimeUntilShort(3), kPromise);
  job.SlowMachineOf(2, 5 * kTrickle);
  job.Run(2 * kPromise);
  EXPECT_EQ(job.fewest_in_sync, 2);
}

// Slows two servers of one ring, `gap` apart, and returns how much longer steps take a minute
// later.
double SlowdownByTwoServers(JobWithSlowLinks& job, uint64_t first, Duration gap, uint64_t second) {
  const Duration usual = job.TimeUntilAllSave(20);
  job.SlowMachineOf(1, first);
  job.Run(gap);
  job.SlowMachineOf(2, second);
  job.Run(2 * kPromise);
  return 1.0 * job.TimeUntilAllSave(20) / usual;
}

// The job has either a free machine, or another ring whose machines have room. The audit checks
// that no healthy server is replaced.
TEST(TwoSlowServers, OneMovesAndTheJobDoesWithoutTheOther) {
  for (const StallShape& shape :
       {StallShape{.spare_server_machines = 1}, StallShape{.servers = 6}}) {
    for (const uint64_t first : {kTrickle, 5 * kTrickle, kNarrow}) {
      for (const Duration gap : {0s, 10s, 40s}) {
        SCOPED_TRACE(absl::StrCat(shape.servers, " servers, ", first, " B/s, ", gap / 1s, " s"));
        JobWithSlowLinks job(shape);
        const uint64_t second = first == kNarrow ? kTrickle : first;
        EXPECT_LT(SlowdownByTwoServers(job, first, gap, second), 2);
        EXPECT_LT(job.longest_stall, kPromise);
        EXPECT_EQ(job.fewest_in_sync, 2);
      }
    }
  }
}

TEST(TwoSlowServers, TheSecondDoesNotMoveToTheMachineThatTheFirstHasLeft) {
  JobWithSlowLinks job({.spare_server_machines = 1});
  EXPECT_LT(SlowdownByTwoServers(job, kNarrow, 10s, kNarrow), 2);
  EXPECT_EQ(job.status().attempts_replaced(), 1);
}

TEST(TwoSlowServers, ThatARingOfThreeMachinesNeedsCostNoReplacement) {
  JobWithSlowLinks job({});
  SlowdownByTwoServers(job, kNarrow, 40s, kTrickle);
  EXPECT_EQ(job.status().attempts_replaced(), 0);
}

// These two are open, and expected to fail: see CMakeLists.txt.
TEST(TwoSlowServers, DISABLED_ThatAreEquallySlowFromTheStartAreMoved) {
  JobWithSlowLinks job({.spare_server_machines = 2});
  EXPECT_LT(SlowdownByTwoServers(job, kNarrow, 0s, kNarrow), 2);
}

TEST(TwoSlowServers, DISABLED_TheSlowerTakesTheOthersPlaceOnProbation) {
  JobWithSlowLinks job({});
  SlowdownByTwoServers(job, kNarrow, 40s, kTrickle);
  EXPECT_LT(job.longest_stall, kPromise);
}

TEST(Probation, CostsNoReplicaIfAPeersDiskIsAsSlow) {
  JobWithSlowLinks job({.servers = 4});
  for (const ServerId id : {1, 2}) {
    job.stage.audit.Struck(job.Server(id).machine());
    job.Server(id).shared_work_delay = 4s;
  }
  job.Run(2 * kPromise);
  EXPECT_EQ(job.most_short, 0);
}

TEST(Probation, LeavesAQuarterOfTheShardsShortAtMost) {
  JobWithSlowLinks job({.servers = 24});
  for (const ServerId id : {1, 4, 7, 10}) job.SlowMachineOf(id, kTrickle);
  job.Run(kPromise);
  EXPECT_EQ(job.most_short, 6);
}

// The audit checks that no step is lost or doubled.
TEST(Probation, EndsWhenAShardNeedsTheReplicaAndOutlastsAnyCrash) {
  for (uint64_t seed = 1; seed <= 12; ++seed) {
    SCOPED_TRACE(seed);
    Random random(seed);
    JobWithSlowLinks job({.servers = 3 + static_cast<uint32_t>(seed % 3), .seed = seed});
    job.SlowMachineOf(1, kTrickle << random.Between(0, 4));
    job.Run(1ms * random.Between(5'000, 25'000));
    job.Victim(random.OneOf<std::string>({"server0.", "server1.", "server2.", "master"})).Kill();
    job.Run(1ms * random.Between(0, 10'000));
    job.Heal();
    EXPECT_LT(job.TimeUntilAllSave(5), kPromise);
    EXPECT_LT(job.TimeUntilShort(0), kPromise);
  }
}

TEST(TricklingStream, GetsANewConnection) {
  JobWithSlowLinks job({});
  job.Server(1).PaceConnectionsTo(job.Server(0), kTrickle / 4);
  job.Run(kPromise);
  EXPECT_EQ(job.status().degraded_shards(), 0);
  EXPECT_LT(job.TimeUntilAllSave(50), 10s);
  EXPECT_LT(job.longest_stall, kPromise);
  EXPECT_EQ(job.status().attempts_replaced(), 0);
}

// Another server is away, so no shard can spare the backup.
TEST(TricklingStream, GetsANewConnectionAlsoToAShardsOnlyBackup) {
  JobWithSlowLinks job({});
  job.stage.audit.Struck(job.Server(2).machine());
  for (Process* process : std::vector(job.machines[job.Server(2).machine()].processes()))
    process->Pause();
  job.TimeUntilAllSave(20);
  job.Server(1).PaceConnectionsTo(job.Server(0), kTrickle / 8);
  job.Run(kPromise);
  EXPECT_LT(job.TimeUntilAllSave(50), 10s);
  EXPECT_LT(job.longest_stall, kPromise);
}

}  // namespace
}  // namespace nightjar::sim
