#include "core/master/state/store_witnesses.h"

#include <absl/strings/str_cat.h>

#include "core/protocol/outdated.h"

namespace nightjar {
namespace {

constexpr double kSecondsBetweenMarks = 0.5;

}  // namespace

std::vector<MachineId> StoreWitnesses::Machines() const {
  std::vector<MachineId> machines;
  for (const ServerId server : cluster_.map.ServersOf(0)) {
    const pb::AttemptState& attempt = cluster_.attempt(Slot::Server(server));
    if (attempt.has_machine()) machines.push_back(attempt.machine());
  }
  return machines;
}

void StoreWitnesses::OnReport(MachineId id, const pb::StoreMark& kept) {
  heard_ = heard_ || Machines().empty() || std::ranges::count(Machines(), id) > 0;
  if (kept.saves() == kSavesOfDiscardedJob) {
    return state_.FailOutdated("an agent knows that this job has since ended or been resized");
  }
  if (kept.saves() <= saves_found_ || kept.master_since() == master_since_) return;
  state_.FailOutdated(absl::StrCat("it holds ", saves_found_,
                                   " of the master's saves, and an agent knows of ", kept.saves()));
}

std::vector<ConnectionId> StoreWitnesses::Connections() const {
  std::vector<ConnectionId> agents;
  for (const MachineId id : Machines()) {
    const MachineView& machine = cluster_.machines[id];
    // A local cluster's master marks the servers' folders itself.
    if (machine.connection != 0 && !machine.report.whole_cluster()) {
      agents.push_back(machine.connection);
    }
  }
  return agents;
}

void StoreWitnesses::Mark(ConnectionId agent) {
  marked_at_ = cluster_.observed.seconds;
  master_since_ = master_since_.value_or(marked_at_);
  marked_saves_ = cluster_.saved().saves();
  outbox_.MarkStore(agent, *master_since_);
}

void StoreWitnesses::SendMark() {
  const double now = cluster_.observed.seconds;
  if (now - marked_at_ < kSecondsBetweenMarks || cluster_.saved().saves() == marked_saves_) return;
  const std::vector<ConnectionId> agents = Connections();
  if (!agents.empty()) Mark(agents[marks_++ % agents.size()]);
}

void StoreWitnesses::SendMarkToAll() {
  for (const ConnectionId agent : Connections()) Mark(agent);
}

bool StoreWitnesses::HaveKept(uint64_t saves) const {
  return std::ranges::all_of(Connections(), [&](ConnectionId agent) {
    return kept_.contains(agent) && kept_.at(agent) >= saves;
  });
}

}  // namespace nightjar
