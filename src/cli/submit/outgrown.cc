#include "cli/submit/outgrown.h"

#include <absl/strings/str_join.h>

#include <algorithm>
#include <iostream>
#include <set>
#include <thread>

#include "cluster/records/earlier_jobs.h"
#include "core/master/sizing.h"
#include "core/master/state/timeouts.h"
#include "core/master/stored_files.h"
#include "core/protocol/shard_map.h"
#include "job/shape.h"

namespace nightjar {
namespace {

// Agents do not report a copy that fails, so the job goes on once the slowest would have ended.
constexpr uint64_t kSlowestCopyBytesPerSecond = 10'000'000;

// The agents with files that should move, and have somewhere to go.
absl::StatusOr<std::set<std::string>> FindOutgrown(const JobStore& store, const pb::JobSpec& job,
                                                   const pb::MasterState& state) {
  std::set<std::string> outgrown;
  if (std::ranges::none_of(state.machines(), &pb::MachineState::outgrown_memory)) return outgrown;
  NJ_ASSIGN_OR_RETURN(const Roster roster, ReadRoster(store));
  for (const auto& [agent, servers] : FilesByAgent(state)) {
    const uint64_t memory = OutgrownMemory(state, roster, agent);
    for (const ServerId server : servers) {
      const auto takes_it = [&](const pb::AgentRecord& other) {
        const pb::AgentReport& machine = other.machine();
        const auto is_there = [&](ServerId id) {
          return ExpectsFilesOn(state, id, machine.name());
        };
        return machine.runs_servers() && !machine.draining() && machine.memory_bytes() > memory &&
               !is_there(server) && std::ranges::none_of(ShardMap(job).PeersOf(server), is_there);
      };
      if (memory > 0 && std::ranges::any_of(roster.ours, takes_it)) outgrown.insert(agent);
    }
  }
  return outgrown;
}

}  // namespace

uint64_t OutgrownMemory(const pb::MasterState& state, const Roster& roster,
                        const std::string& agent) {
  uint64_t outgrown = 0;
  for (const pb::MachineState& machine : state.machines())
    outgrown = std::max(outgrown, machine.outgrown_memory());
  const auto stays_with_no_more = [&](const pb::AgentRecord& record) {
    const pb::AgentReport& machine = record.machine();
    return machine.name() == agent && !machine.draining() && machine.memory_bytes() <= outgrown;
  };
  return std::ranges::any_of(roster.ours, stays_with_no_more) ? outgrown : 0;
}

absl::Status LeaveOutgrownMachines(const JobStore& store, const pb::JobRecord& stored,
                                   const std::function<absl::Status()>& still_wanted) {
  const pb::JobSpec& job = stored.spec();
  std::set<std::string> asked;
  for (const Time start = Time::clock::now();; std::this_thread::sleep_for(300ms)) {
    NJ_ASSIGN_OR_RETURN(const MasterLog master, store.ReadMaster(OwnIdOf(stored)));
    NJ_ASSIGN_OR_RETURN(const std::optional<pb::MasterState> state, master.State());
    if (!state) return absl::OkStatus();
    NJ_ASSIGN_OR_RETURN(const std::set<std::string> outgrown, FindOutgrown(store, job, *state));
    if (outgrown.empty()) return absl::OkStatus();
    const uint64_t seconds = Needs(ShapeOf(job), *state).server_disk / kSlowestCopyBytesPerSecond;
    if (Time::clock::now() - start > kPromise + 1s * static_cast<int64_t>(seconds)) {
      std::cerr << "The files of " << absl::StrJoin(outgrown, ", ")
                << " have not moved. Those agents' logs say why.\n";
      return absl::OkStatus();
    }
    NJ_RETURN_IF_ERROR(still_wanted());
    if (asked.empty()) std::cerr << "Moving the job's files to machines with more memory.\n";
    if (std::exchange(asked, outgrown) == outgrown) continue;
    NJ_RETURN_IF_ERROR(store.UpdateCurrent([&](pb::CurrentJob& current) {
      pb::CurrentJob* record = FindJobRecord(current, OwnIdOf(stored));
      if (record == nullptr || !record->ended()) return false;
      record->mutable_outgrown()->Assign(outgrown.begin(), outgrown.end());
      return true;
    }));
  }
}

}  // namespace nightjar
