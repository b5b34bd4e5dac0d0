// Notices a store that was restored from a backup, even if it lacks no decision but only figures
// that status has shown. The agents of shard 0's servers keep count of its saves, on their disks.
// No job can go on without some of those machines.
#pragma once

#include <map>

#include "core/master/state/outbox.h"
#include "core/master/state/state_editor.h"

namespace nightjar {

class StoreWitnesses {
 public:
  StoreWitnesses(StateEditor& state, Outbox& outbox) : state_(state), outbox_(outbox) {}

  // Ends the job if an earlier master saved more than this one found, or the job was discarded.
  void OnReport(MachineId id, const pb::StoreMark& kept);
  // To one witness at a time, in turn.
  void SendMark();
  // To all of them, before a status shows what the last save holds.
  void SendMarkToAll();
  void OnMarkKept(ConnectionId agent, uint64_t saves) { kept_[agent] = saves; }
  // Whether every witness that is in touch has this count on its disk.
  bool HaveKept(uint64_t saves) const;
  // Until a witness has spoken, a new master's status might be older than its predecessor's.
  bool awaited() const { return cluster_.resumed && !heard_; }

 private:
  std::vector<MachineId> Machines() const;
  std::vector<ConnectionId> Connections() const;
  void Mark(ConnectionId agent);

  StateEditor& state_;
  const Cluster& cluster_ = state_.view();
  Outbox& outbox_;
  const uint64_t saves_found_ = cluster_.saved().saves();
  std::optional<double> master_since_;
  double marked_at_ = 0;
  uint64_t marked_saves_ = saves_found_;
  size_t marks_ = 0;
  std::map<ConnectionId, uint64_t> kept_;
  bool heard_ = false;
};

}  // namespace nightjar
