// Checks that no order of a master turns a recoverable job into a lost one. It compares each saved
// state with the true processes and machines, and uses none of the master's rules.
#pragma once

#include <deque>
#include <map>

#include "sim/cluster/machine.h"

namespace nightjar::sim {

class LossCheck {
 public:
  LossCheck(const std::deque<Machine>& machines, Audit& audit)
      : machines_(machines), audit_(audit) {}

  // The store has taken `state`, in which nothing new was decided before `decided_after`.
  void OnStored(pb::MasterState state, Time decided_after);
  // For a shard that cannot go on: the order that took its last proof. Empty if faults alone did.
  std::string FindFatalOrder(ShardId shard) const;

 private:
  // The last process that was in sync on a disk.
  struct Holder {
    const Process* process = nullptr;
    bool outlived_peer = false;  // It was alive when a set without a listed disk was stored.
    std::optional<Time> ended_alive_after;
    const Process* agent = nullptr;  // At that time, if it was ended for its silence.
  };
  using Disk = std::tuple<ShardId, ServerId, uint32_t>;

  void NoteEnded(const pb::MasterState& state, Time decided_after);
  void NoteMembers(const pb::MasterState& state, const pb::ShardState& shard, int disks);
  std::optional<Time> DestroyedAt(const pb::ReplicaDisk& disk) const;

  const std::deque<Machine>& machines_;
  Audit& audit_;
  pb::MasterState stored_;
  std::map<Disk, Holder> holders_;
};

}  // namespace nightjar::sim
