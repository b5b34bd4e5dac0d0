#include "master/stored_files.h"

#include <algorithm>

namespace nightjar {
namespace {

// One past the last machine, if there is none of that name.
uint32_t PlaceOfMachine(const pb::MasterState& state, const std::string& agent) {
  const auto& machines = state.machines();
  return static_cast<uint32_t>(std::ranges::find(machines, agent, &pb::MachineState::name) -
                               machines.begin());
}

}  // namespace

bool ExpectsFilesOn(const pb::MasterState& state, ServerId server, const std::string& agent) {
  if (std::cmp_greater_equal(server.value(), state.servers_size())) return false;
  const uint32_t machine = PlaceOfMachine(state, agent);
  const pb::AttemptState& attempt = state.servers(static_cast<int>(server)).attempt();
  if (attempt.has_machine() && attempt.machine() == machine) return true;
  return std::ranges::any_of(state.shards(), [&](const pb::ShardState& shard) {
    return std::ranges::any_of(shard.in_sync_disks(), [&](const pb::ReplicaDisk& disk) {
      return disk.server() == server && disk.machine() == machine;
    });
  });
}

void NoteFilesMoved(pb::MasterState& state, ServerId server, const std::string& from,
                    const pb::AgentReport& to) {
  const uint32_t before = PlaceOfMachine(state, from);
  const uint32_t after = PlaceOfMachine(state, to.name());
  if (std::cmp_equal(after, state.machines_size())) {
    pb::MachineState& machine = *state.add_machines();
    machine.set_name(to.name());
    machine.set_host(to.host());
  }
  pb::AttemptState& attempt = *state.mutable_servers(static_cast<int>(server))->mutable_attempt();
  if (attempt.has_machine() && attempt.machine() == before) {
    // The next master finds that this attempt ended with an earlier run, as the others did.
    attempt.set_machine(after);
    attempt.set_incarnation(state.machines(static_cast<int>(after)).incarnation());
  }
  for (pb::ShardState& shard : *state.mutable_shards()) {
    for (pb::ReplicaDisk& disk : *shard.mutable_in_sync_disks()) {
      if (disk.server() == server && disk.machine() == before) disk.set_machine(after);
    }
  }
}

}  // namespace nightjar
