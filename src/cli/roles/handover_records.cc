#include "cli/roles/handover_records.h"

#include <absl/random/random.h>
#include <absl/strings/str_cat.h>

#include <set>

#include "cli/submit/outgrown.h"
#include "cli/submit/roster.h"
#include "cluster/records/earlier_jobs.h"
#include "cluster/records/names.h"
#include "core/master/sizing.h"
#include "core/master/stored_files.h"
#include "core/protocol/shard_map.h"
#include "job/shape.h"

namespace nightjar {
namespace {

// What a search for recipients must know besides the job and its state.
struct Search {
  ServerId server;
  bool for_twin = false;
  std::set<std::string> away;  // Machines that cannot be counted on.
  std::set<uint32_t> moved;    // They shared the asker's machine, so sharing another loses nothing.
  uint64_t outgrown_memory = 0;  // A recipient must have more.
  bool beside_any_peer = false;  // For a twin that has no other place.
  bool is_urgent = false;        // The asker drains, so room for today's size will do.
};

bool IsForTwin(const pb::HandoverQuestion& question) {
  return question.kind() == pb::HandoverQuestion::FIND_RECIPIENTS_FOR_TWIN ||
         question.kind() == pb::HandoverQuestion::RECORD_TWIN;
}

absl::StatusOr<Search> SearchFor(const JobStore& store, const pb::HandoverQuestion& question) {
  Search search{.server = question.server(),
                .for_twin = IsForTwin(question),
                .moved = {question.moved().begin(), question.moved().end()}};
  NJ_ASSIGN_OR_RETURN(const Stored<pb::CurrentJob> current, store.ReadCurrent());
  if (const pb::CurrentJob* job = FindJobRecord(current.record, question.job())) {
    search.away.insert(job->silent().begin(), job->silent().end());
  }
  if (!search.for_twin) search.away.insert(question.agent());
  return search;
}

// Those of the job's machines that are draining or not listed are away too.
void AddLeavers(const pb::MasterState& state, const Roster& roster, std::set<std::string>& away) {
  std::set<std::string> staying;
  for (const pb::AgentRecord& agent : roster.ours) {
    if (!agent.machine().draining()) staying.insert(agent.machine().name());
  }
  for (const pb::MachineState& machine : state.machines()) {
    if (!staying.contains(machine.name())) away.insert(machine.name());
  }
}

// The agent's name. Empty if the server has no machine.
std::string HomeOf(const pb::MasterState& state, ServerId server) {
  const pb::AttemptState& attempt = state.servers(static_cast<int>(server)).attempt();
  return attempt.has_machine() ? state.machines(static_cast<int>(attempt.machine())).name() : "";
}

// A peer would have to run there. One whose files there are only a spare twin would not.
bool IsNeededByPeer(const pb::JobSpec& job, const pb::MasterState& state, const Search& search,
                    const std::string& agent) {
  const ShardMap map(job);
  return std::ranges::any_of(map.PeersOf(search.server), [&](ServerId peer) {
    // A small ring may have no machine without a peer.
    if (search.for_twin && map.PeersMayShare(peer) &&
        (search.beside_any_peer || !ShareExposedShard(state, search.server, peer, search.away))) {
      return false;
    }
    return !search.moved.contains(peer) && ExpectsFilesOn(state, peer, agent) &&
           (HomeOf(state, peer) == agent || !HasTwin(state, peer, agent, search.away));
  });
}

bool HoldsShardOf(const pb::JobSpec& job, const pb::MasterState& state, const Search& search,
                  const std::string& agent) {
  return ExpectsFilesOn(state, search.server, agent) || IsNeededByPeer(job, state, search, agent);
}

uint64_t BytesOfJob(const pb::AgentReport& machine, const std::string& job) {
  const auto found = machine.replica_bytes().find(job);
  return found == machine.replica_bytes().end() ? 0 : found->second;
}

// The machines on which the server could run, best first.
std::vector<pb::AgentReport> FindRecipients(const pb::JobSpec& job, const pb::MasterState& state,
                                            const Roster& roster, const Search& search) {
  Needs needs(ShapeOf(job));
  if (search.is_urgent) {
    const Needs today = Needs::Today(ShapeOf(job), state);
    needs.server_memory = std::min(needs.server_memory, today.server_memory);
    needs.server_disk = std::min(needs.server_disk, today.server_disk);
  }
  const ServerId server = search.server;
  const std::vector<ServerId> peers = ShardMap(job).PeersOf(server);
  std::map<std::string, std::set<ServerId>> servers_on;
  if (search.for_twin) servers_on = FilesByAgent(state);
  for (ServerId id = 0; std::cmp_less(id.value(), state.servers_size()); ++id) {
    servers_on[HomeOf(state, id)].insert(id);
  }
  // A twin must leave room to the job that runs, and sparse matrices are larger than Needs says.
  uint64_t least_disk = 0;
  for (const pb::AgentRecord& agent : roster.ours) {
    const std::set<ServerId>& held = servers_on[agent.machine().name()];
    if (!search.for_twin || !held.contains(server)) continue;
    least_disk = std::max(least_disk, 2 * BytesOfJob(agent.machine(), state.job()) / held.size());
  }
  std::set<std::string> beside_peer;
  std::map<std::string, int> peers_in;  // By domain.
  std::map<std::string, int> peers_on;  // By host.
  std::vector<pb::AgentReport> recipients;
  for (const pb::AgentRecord& agent : roster.ours) {
    pb::AgentReport machine = agent.machine();
    const std::string& name = agent.machine().name();
    if (machine.draining() || !machine.runs_servers() || search.away.contains(name)) continue;
    const auto is_there = [&](ServerId id) { return ExpectsFilesOn(state, id, name); };
    if (std::ranges::any_of(peers, is_there)) {
      beside_peer.insert(name);
      ++peers_on[machine.host()];
      if (!machine.domain().empty()) ++peers_in[machine.domain()];
    }
    if (machine.disk_bytes() < least_disk || machine.memory_bytes() <= search.outgrown_memory)
      continue;
    // The servers that it has are counted below, so their files must not be counted too.
    machine.set_disk_bytes(machine.disk_bytes() + BytesOfJob(machine, state.job()));
    if (servers_on[name].size() < needs.ServersOn(machine) &&
        !HoldsShardOf(job, state, search, name)) {
      recipients.push_back(machine);
    }
  }
  if (recipients.empty() && search.for_twin && !search.beside_any_peer) {
    Search wider = search;
    wider.beside_any_peer = true;
    return FindRecipients(job, state, roster, wider);
  }
  const Needs measured(ShapeOf(job), state);
  // Peers that drain together should not choose the same one.
  if (!recipients.empty())
    std::rotate(recipients.begin(), recipients.begin() + server % std::ssize(recipients),
                recipients.end());
  std::ranges::stable_sort(recipients, {}, [&](const pb::AgentReport& machine) {
    return std::tuple(servers_on[machine.name()].size() >= measured.ServersOn(machine),
                      beside_peer.contains(machine.name()), peers_in[machine.domain()],
                      peers_on[machine.host()], servers_on[machine.name()].size(),
                      machine.runs_workers());
  });
  return recipients;
}

// The recipient itself if it has a seat. Otherwise any that stays, so that another try may go
// another way.
std::string ChooseCarrier(const Roster& roster, const std::string& recipient) {
  std::vector<pb::Seat> seats = roster.seats;
  std::ranges::shuffle(seats, absl::BitGen());
  const auto rank = [&](const pb::Seat& seat) {
    const auto stays = [&](const pb::AgentRecord& agent) {
      return agent.machine().name() == seat.agent() && !agent.machine().draining();
    };
    return std::pair(seat.agent() != recipient, std::ranges::none_of(roster.ours, stays));
  };
  return std::ranges::min(seats, {}, rank).address();
}

// The draining machine's files have a twin that stays, where the server could run.
bool IsTwinEnough(const pb::JobSpec& job, const pb::MasterState& state, const Search& search,
                  const std::string& asker) {
  std::set<std::string> unfit = search.away;
  for (const auto& [agent, servers] : FilesByAgent(state)) {
    if (servers.contains(search.server) && IsNeededByPeer(job, state, search, agent)) {
      unfit.insert(agent);
    }
  }
  return HasTwin(state, search.server, asker, unfit);
}

absl::Status ListRecipients(const JobStore& store, const MasterLog& log,
                            const pb::HandoverQuestion& question, pb::HandoverAnswer& answer) {
  const uint32_t server = question.server();
  NJ_ASSIGN_OR_RETURN(const std::optional<pb::MasterState> state, log.State());
  if (!state || state->outdated() || !ExpectsFilesOn(*state, server, question.agent())) {
    return absl::OkStatus();
  }
  NJ_ASSIGN_OR_RETURN(Search search, SearchFor(store, question));
  NJ_ASSIGN_OR_RETURN(const Roster roster, ReadRoster(store));
  search.is_urgent = std::ranges::any_of(roster.ours, [&](const pb::AgentRecord& agent) {
    return agent.machine().name() == question.agent() && agent.machine().draining();
  });
  if (search.for_twin) {
    std::set<std::string> lost = search.away;
    if (search.is_urgent) {
      AddLeavers(*state, roster, lost);
      lost.erase(question.agent());
    }
    if (!NeedsTwin(*state, server, question.agent(), lost)) return absl::OkStatus();
  }
  NJ_ASSIGN_OR_RETURN(const pb::JobRecord record, store.ReadJob(question.job()));
  AddLeavers(*state, roster, search.away);
  search.outgrown_memory = OutgrownMemory(*state, roster, question.agent());
  for (const pb::AgentReport& machine : FindRecipients(record.spec(), *state, roster, search)) {
    pb::HandoverAnswer::Recipient& recipient = *answer.add_recipients();
    *recipient.mutable_machine() = machine;
    recipient.set_carrier(ChooseCarrier(roster, machine.name()));
  }
  if (!answer.recipients().empty() ||
      (!search.for_twin && IsTwinEnough(record.spec(), *state, search, question.agent()))) {
    return absl::OkStatus();
  }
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

absl::Status RecordCopy(const JobStore& store, MasterLog& log,
                        const pb::HandoverQuestion& question) {
  const uint32_t server = question.server();
  NJ_ASSIGN_OR_RETURN(pb::MasterState state, StateAfterRun(store, log, question));
  // A save whose reply was lost may have landed.
  if (!ExpectsFilesOn(state, server, question.agent()) ||
      (IsForTwin(question) && ExpectsFilesOn(state, server, question.to().name()))) {
    return absl::OkStatus();
  }
  if (log.sequence() != question.sequence()) return absl::AbortedError("the state has changed");
  NJ_ASSIGN_OR_RETURN(const pb::JobRecord record, store.ReadJob(question.job()));
  NJ_ASSIGN_OR_RETURN(Search search, SearchFor(store, question));
  search.beside_any_peer = true;
  if (HoldsShardOf(record.spec(), state, search, question.to().name())) {
    return absl::FailedPreconditionError("another copy of its shards has gone to that machine");
  }
  (search.for_twin ? NoteFilesCopied : NoteFilesMoved)(state, server, question.agent(),
                                                       question.to());
  // A server's successor reports these notes, but only on the machine that has them.
  const auto shards = static_cast<uint32_t>(state.shards_size());
  for (const auto& [place, last] : question.sync_notes()) {
    if (place / shards == server) NoteLastSync(state, place % shards, server, last);
  }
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
    case pb::HandoverQuestion::FIND_RECIPIENTS:
    case pb::HandoverQuestion::FIND_RECIPIENTS_FOR_TWIN:
      return ListRecipients(store, log, question, answer);
    case pb::HandoverQuestion::RECORD:
    case pb::HandoverQuestion::RECORD_TWIN:
      return RecordCopy(store, log, question);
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

absl::StatusOr<std::set<std::string>> FindCopiers(const JobStore& store, const std::string& job,
                                                  const pb::MasterState& state,
                                                  const std::set<std::string>& silent) {
  std::vector<std::pair<std::string, ServerId>> exposed;
  for (const auto& [agent, servers] : FilesByAgent(state)) {
    for (const ServerId server : servers) {
      if (NeedsTwin(state, server, agent, silent)) exposed.emplace_back(agent, server);
    }
  }
  std::set<std::string> copiers;
  if (exposed.empty()) return copiers;
  NJ_ASSIGN_OR_RETURN(const pb::JobRecord record, store.ReadJob(job));
  NJ_ASSIGN_OR_RETURN(const Roster roster, ReadRoster(store));
  Search search{.for_twin = true, .away = silent};
  AddLeavers(state, roster, search.away);
  for (const auto& [agent, server] : exposed) {
    search.server = server;
    if (!copiers.contains(agent) && !FindRecipients(record.spec(), state, roster, search).empty()) {
      copiers.insert(agent);
    }
  }
  return copiers;
}

}  // namespace nightjar
