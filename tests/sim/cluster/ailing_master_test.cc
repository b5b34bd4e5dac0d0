// The master's own machine is the fault, or seems to be.
#include "sim/cluster/stalled_job.h"

namespace nightjar::sim {
namespace {

class DoubtedJob : public StalledJob {
 public:
  explicit DoubtedJob(uint64_t seed)
      : StalledJob({.spare_server_machines = 2, .master_machines = 5, .seed = seed}) {
    Submit();
    TimeUntilAllSave(20);
  }

  // Holds up every master on these machines again and again, or on all if none is given.
  void HoldUpMasters(Duration paused, Duration running, std::set<MachineId> ailing = {}) {
    meanwhile = [=, this] {
      const bool stands = stage.world.now().time_since_epoch() % (paused + running) < paused;
      for (Process* master : Named("master")) {
        if (!ailing.empty() && !ailing.contains(master->machine())) continue;
        stage.audit.Struck(*master);
        if (stands != master->paused()) stands ? master->Pause() : master->Resume();
      }
    };
  }

  void Isolate(const std::string& prefix) {
    const MachineId lost = Victim(prefix).machine();
    stage.audit.Struck(lost);
    for (const Machine& other : machines) {
      if (other.id() == lost) continue;
      stage.world.Block(lost, other.id());
      stage.world.Block(other.id(), lost);
    }
  }

  uint32_t masters() const { return stage.store.current.job.attempt(); }
};

class AilingMaster : public testing::TestWithParam<uint64_t> {};

TEST_P(AilingMaster, OneThatIsHeldUpMakesWayOnlyOnceItIsNeeded) {
  for (const auto& [paused, running] : {std::pair(1500ms, 100ms), std::pair(400ms, 40ms)}) {
    DoubtedJob job(GetParam());
    job.HoldUpMasters(paused, running, {job.Victim("master").machine()});
    job.Run(40s);
    EXPECT_EQ(job.masters(), 1);
    job.Isolate("server0.");
    EXPECT_LT(job.TimeUntilAllSave(10), kPromise);
  }
}

TEST_P(AilingMaster, IfAllAreHeldUpTheThirdStays) {
  DoubtedJob job(GetParam());
  job.HoldUpMasters(600ms, 1400ms);
  job.Victim("worker0.").hangs = 1;
  job.Run(120s);
  EXPECT_LE(job.masters(), 3);
}

TEST_P(AilingMaster, ThreeMachinesSeeEachLossOfAShardAndNoMore) {
  DoubtedJob job(GetParam());
  for (const uint32_t masters : {3, 5}) {
    std::vector<Process*> paused;
    for (const Process* server : job.Named("server")) {
      job.stage.audit.Struck(server->machine());
      std::ranges::copy(job.machines[server->machine()].processes(), std::back_inserter(paused));
    }
    std::ranges::for_each(paused, &Process::Pause);
    job.Run(40s);
    EXPECT_EQ(job.masters(), masters);
    std::ranges::for_each(paused, &Process::Resume);
    EXPECT_LT(job.TimeUntilAllSave(10), kPromise);
    job.Run(30s);
  }
}

INSTANTIATE_TEST_SUITE_P(Seeds, AilingMaster, testing::Values(1, 2));

}  // namespace
}  // namespace nightjar::sim
