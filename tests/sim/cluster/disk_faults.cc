// The faults that touch stored state.
#include <algorithm>

#include "sim/cluster/faults.h"

namespace nightjar::sim {

void Faults::KeepImages() {
  if (stage_.scenario.job.workers() > 100 && !old_disks_.empty()) return;
  old_store_ = stage_.store;
  for (Machine& machine : machines_) {
    for (auto& [server, disk] : machine.disks()) old_disks_[&disk] = disk.Image();
  }
}

SimDisk* Faults::DiskOf(const Process& victim) {
  Machine& machine = machines_[victim.machine()];
  for (auto& [server, disk] : machine.disks()) {
    if (machine.server(server) != &victim) continue;
    stage_.audit.StruckDisk(machine.id(), server);
    return &disk;
  }
  return nullptr;
}

bool Faults::Repaired(const pb::JobStatus& status) const {
  const auto replaced = [&](const auto& server) {
    return status.servers(static_cast<int>(server.first)).attempt() > server.second;
  };
  return !damage_->lasting && status.degraded_shards() == 0 &&
         std::ranges::all_of(damage_->servers, replaced);
}

// The promises cover one lost disk at a time: the next may go once the last one's replicas are
// whole.
bool Faults::MayDamage(const Process& victim, bool lasting) {
  const pb::JobStatus status = DescribeJob(masters_.SavedState());
  const auto is_thin = [](const pb::ShardStatus& shard) { return shard.in_sync_size() < 2; };
  if (status.shards().empty() || std::ranges::any_of(status.shards(), is_thin)) return false;
  if (damage_ && !Repaired(status)) return false;
  Machine& machine = machines_[victim.machine()];
  damage_ = {.lasting = lasting};
  for (const pb::ProcessStatus& server : status.servers()) {
    if (server.host() == machine.host()) damage_->servers[server.id()] = server.attempt();
  }
  return true;
}

void Faults::CrashInDiskWork(Process& victim) {
  SimDisk* disk = DiskOf(victim);
  if (disk == nullptr) return;
  Machine& machine = machines_[victim.machine()];
  if (random_.OneIn(3)) victim.Kill();  // Then its successor dies, while it loads or catches up.
  disk->CrashBefore(random_.Between(1, 30), [this, &machine, disk] {
    stage_.audit.probes.Hit(Probe::kCrashInDiskWork);
    for (Process* process : machine.processes()) {
      if (DiskOf(*process) != disk) continue;
      world_.Trace("== ", process->name(), " is inside disk work");
      return random_.OneIn(3) ? Kill(*process) : LosePower(*process);
    }
  });
}

void Faults::FailDisk(Process& victim) {
  SimDisk* disk = DiskOf(victim);
  const bool full = random_.OneIn(2);
  // What a failed sync left unwritten shows only after a power loss.
  if (disk == nullptr || !MayDamage(victim, /*lasting=*/!full)) return;
  if (full) return FillDisk(victim);
  world_.Trace("== the disk of ", victim.name(), " will fail a sync");
  disk->FailNextSync();
}

void Faults::FillDisk(Process& victim) {
  SimDisk* disk = DiskOf(victim);
  world_.Trace("== the disk of ", victim.name(), " fills");
  disk->SetFull(true);
  Later([disk] { disk->SetFull(false); });
}

void Faults::FlipByte(Process& victim) {
  SimDisk* disk = DiskOf(victim);
  if (disk == nullptr || !MayDamage(victim, /*lasting=*/true)) return;
  world_.Trace("== the disk of ", victim.name(), " is corrupted");
  random_.OneIn(3) ? disk->MakeAByteUnreadable() : disk->FlipAByte();
  if (random_.OneIn(2)) victim.Kill();
}

void Faults::SwapDisk(Process& victim) {
  SimDisk* disk = DiskOf(victim);
  if (disk == nullptr || !MayDamage(victim)) return;
  const bool old = !random_.OneIn(3);
  world_.Trace("== ", victim.name(), " dies, and its disk is ", old ? "old" : "empty");
  random_.OneIn(3) ? LoseAllPower(victim) : victim.Kill();
  disk->Restore(old ? old_disks_[disk] : DiskImage());
}

// The disk loses only what no master has heard of, and its machine is the first to be back.
void Faults::RollBackInOutage(Process& victim) {
  SimDisk* disk = DiskOf(victim);
  if (disk == nullptr) return;
  world_.After(random_.Between(0s, 600ms), [this, &victim, disk, image = disk->Image()] {
    if (!active_ || !victim.alive() || !MayDamage(victim)) return;
    world_.Trace("== every machine loses power, and the disk of ", victim.name(), " is old");
    for (Machine& machine : machines_) {
      machine.LosePower();
      const bool first = machine.id() == victim.machine();
      world_.After(first ? 0s : random_.Between(0s, 50s), [&machine] { machine.Boot(); });
    }
    disk->Restore(image);
  });
}

std::optional<ShardId> Faults::FindStrandedShard() const {
  const pb::MasterState saved = masters_.SavedState();
  const auto destroyed = [&](const pb::ReplicaDisk& disk) {
    const std::string& name = saved.machines(static_cast<int>(disk.machine())).name();
    return std::ranges::count(machines_, name, &Machine::name) == 0;
  };
  const auto survives = [&](const pb::Member& member) {
    const pb::AttemptState& attempt = saved.servers(static_cast<int>(member.server())).attempt();
    pb::ReplicaDisk place;
    place.set_machine(attempt.machine());
    return attempt.number() == member.attempt() && !destroyed(place);
  };
  for (const pb::ShardState& shard : saved.shards()) {
    const auto reaches_commit_bound = [&](const pb::ReplicaDisk& disk) {
      const auto log = log_ends_.find({shard.config().shard(), disk.server()});
      return !destroyed(disk) && shard.has_commit_bound() && log != log_ends_.end() &&
             log->second >= std::pair(shard.commit_bound().term(), shard.commit_bound().index());
    };
    if (saved.opened() && shard.in_sync_disks_size() == 2 &&
        std::ranges::count_if(shard.in_sync_disks(), destroyed) == 1 &&
        std::ranges::none_of(shard.config().in_sync(), survives) &&
        std::ranges::none_of(shard.in_sync_disks(), reaches_commit_bound)) {
      return shard.config().shard();
    }
  }
  return std::nullopt;
}

void Faults::DestroyMachine(Process& victim) {
  if (!stage_.scenario.one_machine && MayDamage(victim)) Destroy(machines_[victim.machine()]);
}

void Faults::Destroy(Machine& machine) {
  world_.Trace("== machine ", machine.id(), " is destroyed");
  machine.Destroy();
  Later([&machine] { machine.Boot(); });
}

void Faults::Catastrophe() {
  stage_.audit.ForgetHistory();
  const bool old_store = random_.OneIn(3);
  const bool all_stop = old_store || random_.OneIn(2);
  world_.Trace("== catastrophe", old_store ? ": the store is old" : "");
  if (old_store) stage_.audit.ForgetStatus();
  if (old_store) stage_.store.Restore(old_store_);
  for (Machine& machine : machines_) {
    if (all_stop) machine.LosePower();
    for (auto& [server, disk] : machine.disks()) {
      if (old_store || random_.OneIn(5)) continue;
      if (Process* process = machine.server(server)) process->Kill();
      const bool old = random_.OneIn(2);
      world_.Trace("== server ", server, "'s disk on ", machine.id(), " is ",
                   old ? "old" : "empty");
      disk.Restore(old ? old_disks_[&disk] : DiskImage());
    }
  }
}

}  // namespace nightjar::sim
