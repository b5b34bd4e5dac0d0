#include "core/master/stored_files.h"

#include <algorithm>

#include "core/master/state/cluster.h"

namespace nightjar {
namespace {

// One past the last machine, if there is none of that name.
uint32_t PlaceOfMachine(const pb::MasterState& state, const std::string& agent) {
  const auto& machines = state.machines();
  return static_cast<uint32_t>(std::ranges::find(machines, agent, &pb::MachineState::name) -
                               machines.begin());
}

uint32_t AddMachineIfNew(pb::MasterState& state, const pb::AgentReport& agent) {
  const uint32_t place = PlaceOfMachine(state, agent.name());
  if (std::cmp_equal(place, state.machines_size())) {
    pb::MachineState& machine = *state.add_machines();
    machine.set_name(agent.name());
    machine.set_host(agent.host());
  }
  return place;
}

const std::string& AgentOf(const pb::MasterState& state, const pb::ReplicaDisk& disk) {
  return state.machines(static_cast<int>(disk.machine())).name();
}

bool ListsDisk(const pb::ShardState& shard, ServerId server, uint32_t machine) {
  return std::ranges::any_of(shard.in_sync_disks(), [&](const pb::ReplicaDisk& disk) {
    return disk.server() == server && disk.machine() == machine;
  });
}

// For each shard that lists these files, its disks on other machines that are not `away`.
std::vector<std::vector<pb::ReplicaDisk>> DisksBesides(const pb::MasterState& state,
                                                       ServerId server, const std::string& agent,
                                                       const std::set<std::string>& away) {
  const uint32_t machine = PlaceOfMachine(state, agent);
  std::vector<std::vector<pb::ReplicaDisk>> shards;
  for (const pb::ShardState& shard : state.shards()) {
    if (!ListsDisk(shard, server, machine)) continue;
    std::ranges::copy_if(shard.in_sync_disks(), std::back_inserter(shards.emplace_back()),
                         [&](const pb::ReplicaDisk& disk) {
                           return disk.machine() != machine && !away.contains(AgentOf(state, disk));
                         });
  }
  return shards;
}

bool IncludeServer(const std::vector<pb::ReplicaDisk>& disks, ServerId server) {
  return std::ranges::any_of(disks, [&](const auto& disk) { return disk.server() == server; });
}

// Twins cannot check each other, and neither can two disks of one machine.
bool IncludePair(const std::vector<pb::ReplicaDisk>& disks) {
  return std::ranges::any_of(disks, [&](const pb::ReplicaDisk& one) {
    return std::ranges::any_of(disks, [&](const pb::ReplicaDisk& other) {
      return one.server() != other.server() && one.machine() != other.machine();
    });
  });
}

}  // namespace

bool ExpectsFilesOn(const pb::MasterState& state, ServerId server, const std::string& agent) {
  if (std::cmp_greater_equal(server.value(), state.servers_size())) return false;
  const uint32_t machine = PlaceOfMachine(state, agent);
  const pb::AttemptState& attempt = state.servers(static_cast<int>(server)).attempt();
  if (attempt.has_machine() && attempt.machine() == machine) return true;
  return std::ranges::any_of(state.shards(), [&](const pb::ShardState& shard) {
    return ListsDisk(shard, server, machine);
  });
}

void NoteFilesMoved(pb::MasterState& state, ServerId server, const std::string& from,
                    const pb::AgentReport& to) {
  const uint32_t before = PlaceOfMachine(state, from);
  const uint32_t after = AddMachineIfNew(state, to);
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

void NoteFilesCopied(pb::MasterState& state, ServerId server, const std::string& from,
                     const pb::AgentReport& to) {
  const uint32_t original = PlaceOfMachine(state, from);
  const uint32_t twin = AddMachineIfNew(state, to);
  const pb::AttemptState& attempt = state.servers(static_cast<int>(server)).attempt();
  for (pb::ShardState& shard : *state.mutable_shards()) {
    if (!ListsDisk(shard, server, original)) continue;
    pb::ReplicaDisk& disk = *shard.add_in_sync_disks();
    disk.set_server(server);
    disk.set_machine(twin);
    if (attempt.has_machine() && attempt.machine() == original)
      disk.set_stopped_attempt(attempt.number());
  }
}

void NoteLastSync(pb::MasterState& state, ShardId shard, ServerId server,
                  const pb::LastSync& last) {
  pb::ShardState& stored = *state.mutable_shards(static_cast<int>(shard));
  const auto bounds_commits = [&](const pb::ReplicaDisk& disk) {
    return disk.server() == server && WasNeededToCommit(stored, disk, last.attempt());
  };
  if (last.attempt() != 0 && std::ranges::any_of(stored.in_sync_disks(), bounds_commits) &&
      (!stored.has_commit_bound() || Rank(last.position()) < Rank(stored.commit_bound()))) {
    *stored.mutable_commit_bound() = last.position();
  }
}

std::map<std::string, std::set<ServerId>> FilesByAgent(const pb::MasterState& state) {
  std::map<std::string, std::set<ServerId>> files;
  for (const pb::ShardState& shard : state.shards()) {
    for (const pb::ReplicaDisk& disk : shard.in_sync_disks()) {
      files[AgentOf(state, disk)].insert(disk.server());
    }
  }
  return files;
}

bool HasTwin(const pb::MasterState& state, ServerId server, const std::string& agent,
             const std::set<std::string>& away) {
  const auto shards = DisksBesides(state, server, agent, away);
  return !shards.empty() && std::ranges::all_of(shards, [&](const auto& disks) {
    return IncludeServer(disks, server);
  });
}

bool NeedsTwin(const pb::MasterState& state, ServerId server, const std::string& agent,
               const std::set<std::string>& away) {
  return state.opened() && !state.outdated() && !away.contains(agent) &&
         std::ranges::any_of(DisksBesides(state, server, agent, away), [&](const auto& disks) {
           return !IncludeServer(disks, server) && !IncludePair(disks);
         });
}

bool ShareExposedShard(const pb::MasterState& state, ServerId server, ServerId peer,
                       const std::set<std::string>& away) {
  return std::ranges::any_of(state.shards(), [&](const pb::ShardState& shard) {
    std::vector<pb::ReplicaDisk> disks(shard.in_sync_disks().begin(), shard.in_sync_disks().end());
    if (!IncludeServer(disks, server) || !IncludeServer(disks, peer)) return false;
    std::erase_if(disks, [&](const pb::ReplicaDisk& disk) {
      return disk.server() == server || away.contains(AgentOf(state, disk));
    });
    return !IncludePair(disks);
  });
}

}  // namespace nightjar
