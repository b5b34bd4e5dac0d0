#include "sim/cluster/loss_check.h"

#include <algorithm>

#include "core/protocol/control.h"

namespace nightjar::sim {

void LossCheck::OnStored(pb::MasterState state, Time decided_after) {
  NoteEnded(state, decided_after);
  for (int id = 0; id < stored_.shards_size(); ++id) {
    const pb::ShardState& before = stored_.shards(id);
    const pb::ShardState& shard = state.shards(id);
    NoteMembers(state, shard, before.in_sync_disks_size());
    const auto was_listed = [&](const pb::ReplicaDisk& disk) {
      return std::ranges::any_of(before.in_sync_disks(), [&](const pb::ReplicaDisk& old) {
        return old.server() == disk.server() && old.machine() == disk.machine();
      });
    };
    if (!stored_.opened() || !audit_.history_holds() ||
        shard.in_sync_disks_size() >= before.in_sync_disks_size() ||
        !std::ranges::all_of(shard.in_sync_disks(), was_listed)) {
      continue;
    }
    for (const pb::ReplicaDisk& disk : shard.in_sync_disks()) {
      audit_.Require(holders_[{id, disk.server(), disk.machine()}].outlived_peer,
                     "no disk is forgotten", "shard ", id, " gave up a disk for server ",
                     disk.server(), ", which had already stopped");
    }
  }
  stored_ = std::move(state);
}

void LossCheck::NoteEnded(const pb::MasterState& state, Time decided_after) {
  const auto& timeline = state.summary().timeline();
  const auto added = static_cast<int>(state.summary().attempts_replaced()) -
                     static_cast<int>(stored_.summary().attempts_replaced());
  for (int i = std::max(0, timeline.size() - added); i < timeline.size(); ++i) {
    const Process* process = audit_.ProcessOf(timeline[i].process());
    if (process == nullptr || !process->alive()) continue;
    const pb::Replacement::Cause cause = timeline[i].cause();
    for (auto& [disk, holder] : holders_) {
      if (holder.process != process) continue;
      holder.ended_alive_after = decided_after;
      if (cause == pb::Replacement::STOPPED || cause == pb::Replacement::SILENT ||
          cause == pb::Replacement::MACHINE_LOST) {
        holder.agent = machines_[process->machine()].processes().front();
      }
    }
  }
}

void LossCheck::NoteMembers(const pb::MasterState& state, const pb::ShardState& shard, int disks) {
  const pb::ShardConfig& config = shard.config();
  // One save may list a joiner's disk, and also take another member out of the set.
  const bool lacks_a_disk = config.in_sync_size() < std::max(disks, shard.in_sync_disks_size());
  for (const pb::Member& member : config.in_sync()) {
    const pb::AttemptState& attempt = state.servers(static_cast<int>(member.server())).attempt();
    if (attempt.number() != member.attempt() || !attempt.has_machine()) continue;
    pb::ProcessId id;
    id.set_role(pb::ProcessId::SERVER);
    id.set_id(member.server());
    id.set_attempt(member.attempt());
    const Process* process = audit_.ProcessOf(id);
    Holder& holder = holders_[{config.shard(), member.server(), attempt.machine()}];
    // A process that has caught up with a smaller set was alive at that time too.
    if (holder.process != process) holder = {.process = process, .outlived_peer = true};
    holder.outlived_peer = (config.in_sync_size() < disks && holder.outlived_peer) ||
                           (lacks_a_disk && process != nullptr && process->alive());
  }
}

std::optional<Time> LossCheck::DestroyedAt(const pb::ReplicaDisk& disk) const {
  const std::string& name = stored_.machines(static_cast<int>(disk.machine())).name();
  for (const Machine& machine : machines_) {
    if (machine.destroyed().contains(name)) return machine.destroyed().at(name);
  }
  return std::nullopt;
}

// A job cannot wait for a silent server for ever, so the master may end it on the word of the other
// machine. Its agent keeps its sync notes. If that agent dies, the server would have died too.
std::string LossCheck::FindFatalOrder(ShardId id) const {
  const pb::ShardState& shard = stored_.shards(static_cast<int>(id));
  Time loss = Time::max();
  for (const pb::ReplicaDisk& disk : shard.in_sync_disks()) {
    loss = std::min(loss, DestroyedAt(disk).value_or(loss));
  }
  for (const pb::ReplicaDisk& disk : shard.in_sync_disks()) {
    const auto found = holders_.find({id, disk.server(), disk.machine()});
    if (DestroyedAt(disk) || found == holders_.end()) continue;
    const Holder& holder = found->second;
    if (!holder.ended_alive_after) continue;
    const bool other_spoke = shard.has_commit_bound() || loss > *holder.ended_alive_after;
    if (holder.agent == nullptr || holder.agent->alive() || !other_spoke)
      return "it ended " + holder.process->name();
  }
  return "";
}

}  // namespace nightjar::sim
