// The weather in which one fault strikes all replicas of a shard, and one of their machines is
// lost.
#include <algorithm>

#include "sim/cluster/faults.h"

namespace nightjar::sim {

void Faults::StrikeWholeShard(Process&) {
  const pb::JobStatus status = DescribeJob(masters_.SavedState());
  if (damage_ || status.state() != pb::JobStatus::RUNNING || status.degraded_shards() > 0) return;
  const ShardMap map(stage_.scenario.job);
  std::vector<Process*> servers;
  for (const ServerId id : map.ServersOf(random_.Below(map.shards()))) {
    const auto machine =
        std::ranges::find(machines_, status.servers(static_cast<int>(id)).host(), &Machine::host);
    if (machine == machines_.end() || machine->server(id) == nullptr) return;
    servers.push_back(machine->server(id));
  }
  damage_ = {.lasting = true};
  std::swap(random_.Pick(servers), servers.back());
  Machine& lost = machines_[servers.back()->machine()];
  const Fault fault =
      random_.OneOf<Fault>({&Faults::Pause, &Faults::StallWrites, &Faults::CutFromServers,
                            &Faults::Kill, &Faults::FillDisk});
  const auto stagger = random_.OneOf<Duration>({1ms, 100ms, 2s});
  for (Process* server : servers) {
    if (server == servers.back() && random_.OneIn(2)) continue;
    world_.After(random_.Between(0s, stagger), [this, fault, server] {
      stage_.audit.Struck(*server);
      if (active_ && server->alive()) (this->*fault)(*server);
    });
  }
  if (stage_.scenario.one_machine) return;
  if (fault == &Faults::Kill && random_.OneIn(2)) return RollBackBeside(*servers[0], lost, stagger);
  if (random_.OneIn(8)) return;
  const Duration latest =
      fault == &Faults::StallWrites ? 16s : random_.OneOf({stagger, 2 * stagger + 2s});
  world_.After(random_.Between(0s, latest), [this, &lost] {
    if (active_) Destroy(lost);
  });
}

// The other machine is only away, since the job may need its disk to prove the old one wrong.
void Faults::RollBackBeside(Process& victim, Machine& away, Duration within) {
  world_.After(random_.Between(0s, within), [this, &away] {
    if (active_ && away.up()) LosePower(*away.processes()[0]);
  });
  SimDisk* disk = DiskOf(victim);
  world_.After(random_.Between(0s, within), [this, &victim, disk, image = disk->Image()] {
    if (!active_ || !victim.alive()) return;
    world_.Trace("== ", victim.name(), " dies, and its disk is old");
    victim.Kill();
    disk->Restore(image);
  });
}

void Faults::StallWrites(Process& victim) {
  world_.Trace("== disk work at ", victim.name(), " stalls");
  victim.work_stalls = true;
  Later([&victim] { victim.work_stalls = false; });
}

void Faults::CutFromServers(Process& victim) {
  const Duration span = AnySpan();
  world_.Trace("== machine ", victim.machine(), " loses other servers for ", span / 1ms, " ms");
  for (const Machine& other : machines_) {
    if (other.folders().empty()) continue;
    Cut(victim.machine(), other.id(), span);
    Cut(other.id(), victim.machine(), span);
  }
}

}  // namespace nightjar::sim
