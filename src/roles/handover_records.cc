#include "roles/handover_records.h"

#include <absl/random/random.h>
#include <absl/strings/str_cat.h>

#include <set>

#include "master/sizing.h"
#include "master/stored_files.h"
#include "protocol/names.h"
#include "protocol/shard_map.h"
#include "store/earlier_jobs.h"
#include "submit/roster.h"

namespace nightjar {
namespace {

// The servers in `moved` do not count. They shared the draining machine with this one, so sharing
// another loses nothing.
bool HoldsShardOf(const pb::JobSpec& job, const pb::MasterState& state, ServerId server,
                  const std::string& agent, const std::set<uint32_t>& moved) {
  const auto is_there = [&](ServerId id) {
    return !moved.contains(id) && ExpectsFilesOn(state, id, agent);
  };
  return is_there(server) || std::ranges::any_of(ShardMap(job).PeersOf(server), is_there);
}

// The machines on which the server could run, best first.
std::vector<pb::AgentReport> FindHeirs(const pb::JobSpec& job, const pb::MasterState& state,
                                       ServerId server, const Roster& roster,
                                       const std::set<uint32_t>& moved) {
  const Needs needs(job);
  std::map<std::string, uint32_t> servers_on;
  for (const pb::ServerState& each : state.servers()) {
    if (!each.attempt().has_machine()) continue;
    ++servers_on[state.machines(static_cast<int>(each.attempt().machine())).name()];
  }
  const auto holds_peer = [&](const pb::AgentReport& machine) {
    return HoldsShardOf(job, state, server, machine.name(), {});
  };
  std::map<std::string, int> peers_in;  // By domain.
  std::vector<pb::AgentReport> heirs;
  for (const pb::AgentRecord& agent : roster.ours) {
    pb::AgentReport machine = agent.machine();
    if (machine.draining() || !machine.runs_servers()) continue;
    // The servers that it has are counted below, so their files must not be counted too.
    machine.set_disk_bytes(machine.disk_bytes() + (*machine.mutable_replica_bytes())[job.id()]);
    if (holds_peer(machine) && !machine.domain().empty()) ++peers_in[machine.domain()];
    if (!HoldsShardOf(job, state, server, machine.name(), moved) &&
        servers_on[machine.name()] < needs.ServersOn(machine)) {
      heirs.push_back(machine);
    }
  }
  // Peers that drain together should not choose the same one.
  if (!heirs.empty())
    std::rotate(heirs.begin(), heirs.begin() + server % std::ssize(heirs), heirs.end());
  std::ranges::stable_sort(heirs, {}, [&](const pb::AgentReport& machine) {
    return std::tuple(holds_peer(machine), peers_in[machine.domain()], servers_on[machine.name()],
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

std::set<uint32_t> MovedBy(const pb::HandoverQuestion& question) {
  return {question.moved().begin(), question.moved().end()};
}

absl::Status ListHeirs(const JobStore& store, const MasterLog& log,
                       const pb::HandoverQuestion& question, pb::HandoverAnswer& answer) {
  const uint32_t server = question.server();
  NJ_ASSIGN_OR_RETURN(const std::optional<pb::MasterState> state, log.State());
  if (!state || state->outdated() || !ExpectsFilesOn(*state, server, question.agent())) {
    return absl::OkStatus();
  }
  NJ_ASSIGN_OR_RETURN(const pb::JobRecord record, store.ReadJob(question.job()));
  NJ_ASSIGN_OR_RETURN(const Roster roster, ReadRoster(store));
  for (const pb::AgentReport& machine :
       FindHeirs(record.spec(), *state, server, roster, MovedBy(question))) {
    pb::HandoverAnswer::Heir& heir = *answer.add_heirs();
    *heir.mutable_machine() = machine;
    heir.set_carrier(ChooseCarrier(roster, machine.name()));
  }
  if (!answer.heirs().empty()) return absl::OkStatus();
  return absl::ResourceExhaustedError(
      absl::StrCat("no machine has room for server ", server, " and no other copy of its shards"));
}

// `log` must have been read before, since a run that starts after this check saves before it acts.
absl::StatusOr<pb::MasterState> StateAfterRun(const JobStore& store, const MasterLog& log,
                                              const pb::HandoverQuestion& question) {
  NJ_ASSIGN_OR_RETURN(const Stored<pb::CurrentJob> current, store.ReadCurrent());
  NJ_ASSIGN_OR_RETURN(std::optional<pb::MasterState> state, log.State());
  const pb::CurrentJob* latest = FindJobRecord(current.record, question.job());
  if (!state || latest == nullptr || latest->run() != question.run()) {
    return absl::FailedPreconditionError("the job has been resumed or forgotten");
  }
  return *std::move(state);
}

absl::Status RecordMove(const JobStore& store, MasterLog& log,
                        const pb::HandoverQuestion& question) {
  const uint32_t server = question.server();
  NJ_ASSIGN_OR_RETURN(pb::MasterState state, StateAfterRun(store, log, question));
  // A save whose reply was lost may have landed.
  if (!ExpectsFilesOn(state, server, question.agent())) return absl::OkStatus();
  if (log.sequence() != question.sequence()) return absl::AbortedError("the state has changed");
  NJ_ASSIGN_OR_RETURN(const pb::JobRecord record, store.ReadJob(question.job()));
  if (HoldsShardOf(record.spec(), state, server, question.to().name(), MovedBy(question))) {
    return absl::FailedPreconditionError("another copy of its shards has gone to that machine");
  }
  NoteFilesMoved(state, server, question.agent(), question.to());
  return log.Save(log.attempt(), state);
}

absl::Status CheckFilesAreStale(const JobStore& store, const MasterLog& log,
                                const pb::HandoverQuestion& question) {
  NJ_ASSIGN_OR_RETURN(const pb::MasterState state, StateAfterRun(store, log, question));
  return state.outdated() || ExpectsFilesOn(state, question.server(), question.agent())
             ? absl::FailedPreconditionError("it has files of that server which the job may need")
             : absl::OkStatus();
}

absl::Status ActOnQuestion(const JobStore& store, const pb::HandoverQuestion& question,
                           pb::HandoverAnswer& answer) {
  if (!IsJobId(question.job())) return absl::InvalidArgumentError("that is no job");
  NJ_ASSIGN_OR_RETURN(MasterLog log, store.ReadMaster(question.job()));
  answer.set_sequence(log.sequence());
  switch (question.kind()) {
    case pb::HandoverQuestion::FIND_HEIRS:
      return ListHeirs(store, log, question, answer);
    case pb::HandoverQuestion::RECORD:
      return RecordMove(store, log, question);
    case pb::HandoverQuestion::CHECK_STALE:
      return CheckFilesAreStale(store, log, question);
    case pb::HandoverQuestion::READ_SEQUENCE:
      return absl::OkStatus();
    default:
      return absl::InvalidArgumentError("that is no known question");
  }
}

}  // namespace

pb::HandoverAnswer AnswerFromStore(const JobStore& store, const pb::HandoverQuestion& question) {
  pb::HandoverAnswer answer;
  const absl::Status status = ActOnQuestion(store, question, answer);
  answer.set_code(status.raw_code());
  answer.set_error(std::string(status.message()));
  return answer;
}

}  // namespace nightjar
