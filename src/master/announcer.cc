#include "master/announcer.h"

#include <algorithm>

#include "master/reports.h"

namespace nightjar {
namespace {

SharedBytes Serialize(pb::Placement placement) {
  if (placement.servers().empty() && placement.shards().empty()) return nullptr;
  pb::Control message;
  *message.mutable_placement() = std::move(placement);
  return Share(Bytes(message.SerializeAsString()));
}

bool IsOver(const pb::MasterState& state, Slot slot, AttemptNumber attempt) {
  const pb::AttemptState& newest = AttemptIn(state, slot);
  return attempt < newest.number() || (attempt == newest.number() && newest.vacant());
}

}  // namespace

Announcer::Announcer(Cluster& cluster, Grants& grants)
    : cluster_(cluster),
      grants_(grants),
      epochs_(cluster.shards.size()),
      addresses_(cluster.servers.size()) {}

void Announcer::Announce() {
  DismissSuperseded();
  // A server's successor needs its folder, so stops go before launches.
  for (MachineView& machine : cluster_.machines) StopSuperseded(machine);
  const SharedBytes changes = Serialize(TakePlacementChanges());
  SharedBytes whole;
  for (const Slot slot : cluster_.slots) {
    ProcessView& view = cluster_.view(slot);
    if (!view.seen) Launch(slot);
    if (view.connection == 0) continue;
    if (view.greeted_on == view.connection) {
      if (changes) cluster_.network.Send(view.connection, FrameType::kControl, {}, changes);
    } else if (Greets(slot)) {
      if (!whole) whole = Serialize(WholePlacement());
      cluster_.network.Send(view.connection, FrameType::kControl, {}, whole);
      view.greeted_on = view.connection;
      if (!slot.is_server()) cluster_.workers[slot.id].sent = {};
    }
    if (!slot.is_server()) grants_.Send(slot.id);
  }
}

// A server takes part only once the state that names its disk as a holder is saved.
bool Announcer::Greets(Slot slot) const {
  if (!slot.is_server()) return cluster_.saved().opened();
  const auto& [attempt, address] = addresses_[slot.id];
  return attempt == cluster_.attempt(slot).number() && !address.empty();
}

void Announcer::AddServer(ServerId id, pb::Placement& placement) const {
  pb::ServerAddress& server = *placement.add_servers();
  server.mutable_member()->set_server(id);
  server.mutable_member()->set_attempt(addresses_[id].first);
  server.set_address(addresses_[id].second);
}

pb::Placement Announcer::TakePlacementChanges() {
  pb::Placement changes;
  for (ServerId id = 0; id < addresses_.size(); ++id) {
    const pb::ServerState& server = cluster_.saved().servers(static_cast<int>(id));
    auto& [attempt, address] = addresses_[id];
    if (attempt != server.attempt().number() || address != server.address()) {
      attempt = server.attempt().number();
      address = server.address();
      AddServer(id, changes);
    }
  }
  for (ShardId id = 0; id < epochs_.size(); ++id) {
    const pb::ShardConfig& config = cluster_.saved_config(id);
    if (std::exchange(epochs_[id], config.epoch()) != config.epoch())
      *changes.add_shards() = config;
  }
  return changes;
}

pb::Placement Announcer::WholePlacement() const {
  pb::Placement placement;
  for (ServerId id = 0; id < addresses_.size(); ++id) AddServer(id, placement);
  for (ShardId id = 0; id < epochs_.size(); ++id) {
    *placement.add_shards() = cluster_.saved_config(id);
  }
  return placement;
}

void Announcer::DismissSuperseded() {
  std::erase_if(cluster_.superseded, [&](const Supersession& old) {
    if (!IsOver(cluster_.saved(), old.slot, old.attempt)) return false;
    SendDismissal(cluster_.network, old.connection, "this attempt has been superseded", false);
    return true;
  });
}

void Announcer::StopSuperseded(MachineView& machine) {
  if (machine.connection == 0) return;
  std::erase_if(machine.strays, [&](const Supersession& old) {
    if (!IsOver(cluster_.saved(), old.slot, old.attempt)) return false;
    pb::Control message;
    *message.mutable_stop()->mutable_process() = old.slot.Process(old.attempt);
    SendControl(cluster_.network, machine.connection, message);
    return true;
  });
}

// Repeating a launch to the same incarnation is safe, since it starts each number at most once.
void Announcer::Launch(Slot slot) {
  const pb::AttemptState& attempt = AttemptIn(cluster_.saved(), slot);
  const pb::AttemptState& newest = cluster_.attempt(slot);
  if (!MayLaunch(attempt) || attempt.pid() != 0 || attempt.number() != newest.number() ||
      newest.vacant()) {
    return;
  }
  const MachineView& machine = cluster_.machines[attempt.machine()];
  ProcessView& view = cluster_.view(slot);
  if (machine.connection == 0 || machine.connection == view.launched_on ||
      machine.report.incarnation() != attempt.incarnation()) {
    return;
  }
  view.launched_on = machine.connection;
  pb::Control message;
  pb::Launch& launch = *message.mutable_launch();
  *launch.mutable_process() = slot.Process(attempt.number());
  *launch.mutable_job() = cluster_.job;
  launch.set_incarnation(attempt.incarnation());
  SendControl(cluster_.network, machine.connection, message);
}

void Announcer::AnnounceEnd() {
  const auto dismiss = [&](const Contact& contact) {
    if (contact.connection == 0) return;
    SendDismissal(cluster_.network, contact.connection, "the job has ended", true);
  };
  DismissSuperseded();
  for (const Slot slot : cluster_.slots) dismiss(cluster_.view(slot));
  std::ranges::for_each(cluster_.machines, dismiss);
}

}  // namespace nightjar
