#include "roles/handover.h"

#include <absl/random/random.h>
#include <absl/strings/str_cat.h>
#include <spdlog/spdlog.h>

#include <thread>

#include "master/sizing.h"
#include "master/stored_files.h"
#include "protocol/shard_map.h"
#include "roles/parcels.h"
#include "store/earlier_jobs.h"
#include "submit/roster.h"

namespace nightjar {
namespace {

constexpr Duration kRecordedWithin = 5s;
constexpr Duration kRecordRetry = 200ms;

bool HoldsShardOf(const pb::JobSpec& job, const pb::MasterState& state, ServerId server,
                  const std::string& agent) {
  const auto is_there = [&](ServerId id) { return ExpectsFilesOn(state, id, agent); };
  return is_there(server) || std::ranges::any_of(ShardMap(job).PeersOf(server), is_there);
}

// The machines on which the server could run, best first.
std::vector<pb::AgentReport> FindHeirs(const pb::JobSpec& job, const pb::MasterState& state,
                                       ServerId server, const Roster& roster) {
  const Needs needs(job);
  std::map<std::string, uint32_t> servers_on;
  for (const pb::ServerState& each : state.servers()) {
    if (!each.attempt().has_machine()) continue;
    ++servers_on[state.machines(static_cast<int>(each.attempt().machine())).name()];
  }
  std::map<std::string, int> peers_in;  // By domain.
  std::vector<pb::AgentReport> heirs;
  for (const pb::AgentRecord& agent : roster.ours) {
    const pb::AgentReport& machine = agent.machine();
    if (machine.draining() || !machine.runs_servers()) continue;
    if (HoldsShardOf(job, state, server, machine.name())) {
      if (!machine.domain().empty()) ++peers_in[machine.domain()];
    } else if (servers_on[machine.name()] < needs.ServersOn(machine)) {
      heirs.push_back(machine);
    }
  }
  // Peers that drain together should not choose the same one.
  if (!heirs.empty())
    std::rotate(heirs.begin(), heirs.begin() + server % std::ssize(heirs), heirs.end());
  std::ranges::stable_sort(heirs, {}, [&](const pb::AgentReport& machine) {
    return std::tuple(peers_in[machine.domain()], servers_on[machine.name()],
                      machine.runs_workers());
  });
  return heirs;
}

// The heir itself if it has a seat. Otherwise any that stays, so that another try may go another
// way.
std::string ChooseCarrier(const Roster& roster, const std::string& heir) {
  std::vector<pb::Seat> seats = roster.seats;
  std::ranges::shuffle(seats, absl::BitGen());
  const auto rank = [&](const pb::Seat& seat) {
    const auto stays = [&](const pb::AgentRecord& agent) {
      return agent.machine().name() == seat.agent() && !agent.machine().draining();
    };
    return std::pair(seat.agent() != heir, std::ranges::none_of(roster.ours, stays));
  };
  return std::ranges::min(seats, {}, rank).address();
}

}  // namespace

absl::Status Handover::Run(const pb::CurrentJob& job) {
  const bool is_listed = Time::clock::now() >= unrecorded_until_.load();
  absl::Status status;
  for (const uint32_t server : folder_.ServersOf(job.job())) status.Update(MoveServer(job, server));
  if (!is_listed) status.Update(absl::UnavailableError("another machine's files have just come"));
  return status;
}

absl::Status Handover::Take(const pb::Parcel& parcel) {
  unrecorded_until_ = Time::max();
  absl::Status status = TakeParcel(folder_, parcel);
  unrecorded_until_ = Time::clock::now() + kRecordedWithin;
  return status;
}

absl::Status Handover::MoveServer(const pb::CurrentJob& job, uint32_t server) {
  NJ_ASSIGN_OR_RETURN(const MasterLog log, store_.ReadMaster(job.job()));
  NJ_ASSIGN_OR_RETURN(const std::optional<pb::MasterState> state, log.State());
  if (!state || state->outdated() || !ExpectsFilesOn(*state, server, agent_)) {
    return absl::OkStatus();
  }
  NJ_ASSIGN_OR_RETURN(const pb::JobRecord record, store_.ReadJob(job.job()));
  NJ_ASSIGN_OR_RETURN(const Roster roster, ReadRoster(store_));
  absl::Status status = absl::UnavailableError(
      absl::StrCat("no machine has room for server ", server, " and no other copy of its shards"));
  for (const pb::AgentReport& heir : FindHeirs(record.spec(), *state, server, roster)) {
    pb::Parcel label;
    label.set_agent(heir.name());
    label.set_job(job.job());
    label.set_server(server);
    status = SendFolder(folder_, label, store_.secret(), ChooseCarrier(roster, heir.name()), stop_);
    if (!status.ok()) continue;
    while (!stop_) {
      status = Record(job, record.spec(), server, heir);
      if (!absl::IsUnavailable(status) && !absl::IsAborted(status)) break;
      std::this_thread::sleep_for(kRecordRetry);
    }
    if (stop_) return absl::CancelledError("the agent is leaving");
    NJ_RETURN_IF_ERROR(status);
    spdlog::info("server {} of job {} has moved to {}", server, job.job(), heir.host());
    std::error_code ignored;
    if (const auto aside = folder_.SetServerAside(job.job(), server); aside.ok()) {
      std::filesystem::remove_all(*aside, ignored);
    }
    break;
  }
  return status;
}

absl::Status Handover::Record(const pb::CurrentJob& job, const pb::JobSpec& spec, uint32_t server,
                              const pb::AgentReport& to) const {
  // In this order, since a run that starts after the check must save before it acts.
  NJ_ASSIGN_OR_RETURN(MasterLog log, store_.ReadMaster(job.job()));
  NJ_ASSIGN_OR_RETURN(const Stored<pb::CurrentJob> current, store_.ReadCurrent());
  NJ_ASSIGN_OR_RETURN(std::optional<pb::MasterState> state, log.State());
  const pb::CurrentJob* latest = FindJobRecord(current.record, job.job());
  if (!state || latest == nullptr || latest->run() != job.run()) {
    return absl::FailedPreconditionError("the job has been resumed or forgotten");
  }
  // A save whose reply was lost may have landed.
  if (!ExpectsFilesOn(*state, server, agent_)) return absl::OkStatus();
  if (HoldsShardOf(spec, *state, server, to.name())) {
    return absl::FailedPreconditionError("another copy of its shards has gone to that machine");
  }
  NoteFilesMoved(*state, server, agent_, to);
  return log.Save(log.attempt(), *state);
}

}  // namespace nightjar
