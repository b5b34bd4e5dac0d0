#include "core/master/safety/announcer.h"

#include <algorithm>

#include "core/master/state/program.h"

namespace nightjar {
namespace {

// A server takes part only once the state that lists its disk as in sync is saved.
bool MayGreet(const Cluster& cluster, Slot slot) {
  if (!slot.is_server()) {
    return cluster.saved().opened() && cluster.saved_task(slot.id).stage() == pb::JOINED &&
           RecordsProgramOf(cluster.saved(), cluster.workers[slot.id].report);
  }
  const pb::ServerState& saved = cluster.saved().servers(static_cast<int>(slot.id));
  return saved.attempt().number() == cluster.attempt(slot).number() && !saved.address().empty();
}

// Repeating a launch to the same incarnation is safe, since it starts each number at most once.
void SendLaunch(StateEditor& state, Outbox& outbox, Slot slot) {
  const Cluster& cluster = state.view();
  const pb::AttemptState& attempt = AttemptIn(cluster.saved(), slot);
  const pb::AttemptState& newest = cluster.attempt(slot);
  if (!MayLaunch(attempt) || attempt.pid() != 0 || attempt.number() != newest.number() ||
      newest.vacant()) {
    return;
  }
  const MachineView& machine = cluster.machines[attempt.machine()];
  if (machine.connection == 0 || machine.connection == cluster.view(slot).launched_on ||
      machine.report.incarnation() != attempt.incarnation()) {
    return;
  }
  state.NoteLaunchSent(slot, machine.connection);
  outbox.Launch(machine.connection, slot);
}

void SendGrants(StateEditor& state, Outbox& outbox, TaskIndex id) {
  const WorkerView& worker = state.view().workers[id];
  const pb::TaskState& task = state.view().saved_task(id);
  const uint64_t count = GrantCount(task);
  const uint64_t first = std::min(
      count, std::max({worker.sent.grants, worker.report.known_splits(), task.first_sequence()}));
  if (first == count && worker.sent.last == task.last()) return;
  outbox.Grants(state.view().RouteTo(Slot::Worker(id)), id, first);
  state.NoteGrantsSent(id);
}

}  // namespace

void AnnounceChanges(StateEditor& state, Outbox& outbox) {
  const Cluster& cluster = state.view();
  // A server's successor needs its folder, so stops go before launches.
  for (MachineId id = 0; id < cluster.machines.size(); ++id) {
    const ConnectionId agent = cluster.machines[id].connection;
    if (agent == 0) continue;
    state.DrainStops(id, [&](const Supersession& old) { return outbox.Stop(agent, old); });
  }
  outbox.RefreshPlacement();
  for (const Slot slot : cluster.slots) {
    const ProcessView& view = cluster.view(slot);
    if (!view.seen) SendLaunch(state, outbox, slot);
    if (view.connection == 0) continue;
    if (view.greeted_on == view.connection) {
      outbox.SendPlacementChanges(cluster.RouteTo(slot));
    } else if (MayGreet(cluster, slot)) {
      outbox.SendWholePlacement(cluster.RouteTo(slot));
      state.NoteGreeted(slot);
    }
    if (!slot.is_server()) SendGrants(state, outbox, slot.id);
  }
}

void AnnounceEnd(StateEditor& state, Outbox& outbox) {
  for (const MachineView& machine : state.view().machines) {
    if (machine.connection != 0) outbox.DismissAtEnd(machine.connection);
  }
}

}  // namespace nightjar
