#include "core/master/state/reports.h"

#include <absl/strings/str_cat.h>

#include <algorithm>

#include "core/master/state/program.h"

namespace nightjar {
namespace {

constexpr uint32_t kPromptCommitMs = 500;

std::optional<Slot> SlotOf(const pb::JobShape& job, pb::ProcessId::Role role, uint32_t id) {
  if (role == pb::ProcessId::WORKER && MayHaveTask(job, id)) return Slot::Worker(id);
  if (role == pb::ProcessId::SERVER && id < ShardMap(job).servers()) return Slot::Server(id);
  return std::nullopt;
}

// A report on a connection that was reset can arrive after those on the agent's next one.
bool Precedes(const pb::AgentReport& report, const pb::AgentReport& known) {
  return report.incarnation() == known.incarnation() && report.written_us() < known.written_us();
}

// Whether the master may have something to decide that it had not before.
bool IsNews(const pb::ReplicaReport* before, const pb::ReplicaReport& now) {
  return before == nullptr || before->state() != now.state() || before->epoch() != now.epoch() ||
         before->serving() != now.serving() || now.caught_up_size() > 0 || now.has_stalled() ||
         before->needs_base() != now.needs_base() || now.has_too_slow() ||
         before->carry_job_size() != now.carry_job_size() ||
         before->has_exported() != now.has_exported() || !now.export_error().empty();
}

// An attempt's first report is only a baseline: an earlier master may have counted it.
void AddStepTimes(const pb::WorkerReport& before, const pb::WorkerReport& after,
                  std::span<uint64_t> totals) {
  if (before.attempt() != after.attempt()) return;
  for (int bucket = 0; bucket < std::min(after.step_times_size(), kStepTimeBuckets); ++bucket) {
    const uint32_t known = bucket < before.step_times_size() ? before.step_times(bucket) : 0;
    totals[bucket] += std::max(after.step_times(bucket), known) - known;
  }
}

// The server has been in sync on another machine for a while, as has every other replica of its
// shards, and the store says so. No recovery could use these files.
bool IsSpentDisk(const Cluster& cluster, MachineId machine, ServerId server) {
  if (server >= cluster.servers.size() || !cluster.StoreIsTrusted() || cluster.ending())
    return false;
  const std::optional<Moment>& whole = cluster.servers[server].whole_since;
  // A draining agent waits for this verdict, and its files are about to go anyway.
  const Duration wait = cluster.machines[machine].report.draining() ? Duration{} : kStallLimit;
  if (!whole || cluster.clock.Since(*whole) < wait) return false;
  const MachineId home = cluster.attempt(Slot::Server(server)).machine();
  const auto is_home = [&](const pb::ReplicaDisk& disk) {
    return disk.server() == server && disk.machine() == home;
  };
  return home != machine && std::ranges::all_of(cluster.map.ShardsOf(server), [&](ShardId shard) {
           const auto& disks = cluster.saved().shards(static_cast<int>(shard)).in_sync_disks();
           return std::cmp_equal(disks.size(), cluster.job.replicas()) &&
                  std::ranges::any_of(disks, is_home);
         });
}

// One that this machine should try to reach. The servers are dealt to the tasks in turn, unless
// tasks come and go, which would leave some servers to nobody.
std::optional<ServerId> UntriedServer(const Cluster& cluster, const MachineView& machine) {
  const uint32_t hands = IsElastic(cluster.job) ? 1 : cluster.job.workers();
  for (const Slot slot : machine.listed) {
    if (slot.is_server()) continue;
    for (uint32_t id = slot.id % hands; id < cluster.servers.size(); id += hands) {
      if (cluster.servers[id].untried_by_workers) return id;
    }
  }
  return std::nullopt;
}

// In a job without input, a worker's cursors count whatever it likes.
bool ExceedsGrants(const Cluster& cluster, TaskIndex id, uint64_t splits) {
  return !cluster.plan.splits.empty() && splits > GrantCount(cluster.saved_task(id));
}

bool MadeFirstContact(const pb::WorkerReport& before, const pb::WorkerReport& after) {
  const auto unmet = [](const pb::WorkerReport& report) {
    return std::ranges::count_if(report.shard_waits(), &pb::ShardWait::first_contact);
  };
  return unmet(after) < unmet(before) || (after.joined() && !before.joined());
}

void AddSoleWaits(const pb::WorkerReport& before, const pb::WorkerReport& after,
                  std::span<ShardView> shards) {
  const int count = std::min(
      {before.sole_wait_ms_size(), after.sole_wait_ms_size(), static_cast<int>(shards.size())});
  for (int shard = 0; shard < count; ++shard) {
    shards[shard].sole_wait_seconds +=
        Seconds(Millis(after.sole_wait_ms(shard) - before.sole_wait_ms(shard)));
  }
}

void NoteCopy(Moment now, ShardId shard, const pb::CatchUp& report, CopyProgress& copy) {
  // A joiner that reads its own disk is sent nothing meanwhile, which says nothing of its link.
  if (report.phase() < pb::CatchUp::SNAPSHOT) return;
  if (copy.shards.empty() || now - copy.reported > kStallLimit) copy = {.began = now};
  const CopyProgress::OfShard latest{.done = report.bytes_done(), .left = report.bytes_left()};
  const auto earlier = std::exchange(copy.shards.try_emplace(shard, latest).first->second, latest);
  copy.bytes += latest.done - std::min(latest.done, earlier.done);
  copy.reported = now;
}

}  // namespace

Reports::Reports(StateEditor& state, Observations& observations, Outbox& outbox)
    : state_(state), observed_(observations), outbox_(outbox) {
  MachineId id = 0;
  for (const pb::MachineState& machine : cluster_.draft.machines()) {
    machines_by_name_[machine.name()] = id++;
  }
}

void Reports::Hear(Contact& contact, const MachineView& machine, bool typical) {
  ListeningClock& clock = observed_.clock;
  const bool first = !contact.heard || contact.connection != machine.connection;
  const Duration rested = clock.rested() - std::exchange(contact.rested, clock.rested());
  if (first || cluster_.Silence(contact) + rested > clock.overdue()) {
    contact.steady_since = clock.now();
  }
  contact.steady_since = std::max(contact.steady_since, clock.awake_since());
  if (first) state_.RequestReview();
  if (!first && typical) clock.ObserveGap(cluster_.Silence(contact), contact.lateness);
  if (!contact.heard) contact.first_heard = clock.now();
  contact.connection = machine.connection;
  contact.heard = true;
  contact.last_heard = clock.now();
  contact.call_answered = machine.call_answered;
  contact.slack = std::max(Duration{}, machine.interval - clock.report_interval());
}

void Reports::HearProcess(Slot slot) {
  MachineView& machine = observed_.machines[cluster_.attempt(slot).machine()];
  if (!cluster_.view(slot).heard) {
    machine.health[slot.role].Mend(Health::Cause::kLaunch);
    machine.ran_worker |= !slot.is_server();
    machine.start_advanced = cluster_.clock.now();
  }
  const bool returns = slot.is_server() && cluster_.servers[slot.id].set_aside;
  if (returns) state_.RequestReview();
  Hear(observed_.view(slot), machine, !returns);
}

void Reports::CallRoll(MachineId id, Duration least_slack) {
  MachineView& machine = observed_.machines[id];
  const auto expect = [&](Contact& contact) {
    const Duration waited = cluster_.clock.Since(contact.last_heard);
    contact.slack =
        std::min(std::max(waited - cluster_.clock.report_interval(), least_slack), contact.slack);
  };
  expect(machine);
  for (const Slot slot : machine.listed) expect(observed_.view(slot));
  outbox_.CallRoll(machine.connection, cluster_.clock.now());
}

void Reports::SendSchedules() {
  intervals_.Survey();
  for (const pb::ServerState& server : cluster_.draft.servers()) {
    if (!server.attempt().has_machine()) continue;
    MachineView& machine = observed_.machines[server.attempt().machine()];
    const Duration before = machine.interval;
    if (machine.connection != 0) SetSchedule(machine);
    if (machine.interval < before) CallRoll(server.attempt().machine());
  }
  for (const auto& [agent, schedule] : std::exchange(unsent_schedules_, {})) {
    outbox_.SetSchedule(agent, schedule.first, schedule.second);
  }
  for (const MachineId id : std::exchange(observed_.unordered_trials, {}))
    OrderLinkTrial(observed_.machines[id]);
  for (const MachineId id : observed_.reach.TakeUnordered()) {
    const ConnectionId agent = cluster_.machines[id].connection;
    if (agent != 0) outbox_.OrderLinkSurvey(agent, observed_.reach.order());
  }
  store_witnesses_.SendMark();
}

void Reports::SetSchedule(MachineView& machine) {
  const Duration turn = intervals_.TurnOf(machine);
  const uint32_t asked_ms = cluster_.job.report_interval_ms();
  const Duration interval =
      std::max(turn, asked_ms > 0 ? Millis(asked_ms) : cluster_.clock.report_interval());
  // Machines join one by one, and each must not cost a message to all the others.
  if (interval >= machine.interval && interval <= machine.interval * 5 / 4) return;
  machine.interval = interval;
  unsent_schedules_[machine.connection] = {interval, turn / kNewsPerReport};
}

void Reports::OnFrameUnderWay(ConnectionId connection) {
  const auto agent = agent_connections_.find(connection);
  if (agent == agent_connections_.end()) return;
  const ListeningClock& clock = cluster_.clock;
  observed_.machines[agent->second].held_up_until = clock.now() + clock.least_patience();
}

void Reports::OnClosed(ConnectionId connection) {
  const auto agent = agent_connections_.extract(connection);
  if (!agent) return;
  MachineView& machine = observed_.machines[agent.mapped()];
  machine.connection = 0;
  machine.interval = {};
  machine.closed = cluster_.clock.now();
  for (const Slot slot : machine.listed) observed_.view(slot).connection = 0;
}

MachineId Reports::FindMachine(const pb::AgentReport& report) {
  const auto [found, added] =
      machines_by_name_.try_emplace(report.name(), cluster_.machines.size());
  if (!added) return found->second;
  const MachineId id = state_.AddMachine(report.name());
  // A machine that joins a running job may be behind a firewall, and would stall whatever went
  // there.
  const ShardId shard = id % cluster_.shards.size();
  if (cluster_.phase() == pb::JobStatus::RUNNING && cluster_.PrimaryReport(shard) != nullptr &&
      (report.runs_workers() || report.runs_servers())) {
    observed_.machines[id].doubted_link = cluster_.config(shard).primary().server();
  }
  return found->second;
}

void Reports::Attach(MachineId id, ConnectionId connection) {
  MachineView& machine = observed_.machines[id];
  if (machine.connection != 0) outbox_.HangUp(machine.connection);
  OnClosed(machine.connection);
  OnClosed(connection);
  agent_connections_[connection] = id;
  machine.connection = connection;
  machine.closed.reset();
  machine.steady_since = cluster_.clock.now();
  state_.RequestReview();
}

std::optional<MachineId> Reports::OnAgent(ConnectionId connection, pb::Control& message) {
  bool typical = true;
  if (message.has_agent_report()) {
    if (message.agent_report().job() != cluster_.job.id()) return std::nullopt;
    const MachineId id = FindMachine(message.agent_report());
    typical = cluster_.machines[id].connection == connection;
    if (!typical && Precedes(message.agent_report(), cluster_.machines[id].report)) {
      return std::nullopt;
    }
    if (!typical) Attach(id, connection);
    store_witnesses_.OnReport(id, message.kept_mark());
    NoteMachine(id, std::move(*message.mutable_agent_report()));
  }
  const auto found = agent_connections_.find(connection);
  if (found == agent_connections_.end()) return std::nullopt;
  MachineView& machine = observed_.machines[found->second];
  if (const uint64_t called_ms = message.answered().called_ms();
      std::cmp_less_equal(called_ms, cluster_.clock.now() / 1ms)) {
    machine.call_answered =
        std::max<Moment>(machine.call_answered, 1ms * static_cast<int64_t>(called_ms));
  }
  if (!machine.hosts_master) heard_from_afar_ = cluster_.clock.now();
  // The master's own agent skips the queue in which other machines' reports wait. So its answer
  // counts only if that queue has lately brought nothing.
  if (!machine.hosts_master ||
      cluster_.clock.Since(heard_from_afar_) >= cluster_.clock.report_interval()) {
    observed_.last_call_answered = std::max(observed_.last_call_answered, machine.call_answered);
  }
  SetSchedule(machine);
  // A machine without work may have been away, which says nothing about delays.
  Hear(machine, machine, typical && cluster_.HasWork(machine));
  return found->second;
}

void Reports::NoteMachine(MachineId id, pb::AgentReport report) {
  MachineView& machine = observed_.machines[id];
  if (state_.NoteAgent(id, report)) {
    machine.has_new_agent = true;
    machine.heard = false;
    machine.health = {};
    machine.lacked_out = false;
    state_.SetTrained(id, false);  // It may have come back without a mount.
  }
  if (report.notice_ms() > 0)
    machine.notice_ends = cluster_.clock.now() + Millis(report.notice_ms());
  if (report.draining() != machine.report.draining() ||
      report.recalled() != machine.report.recalled()) {
    machine.draining_since = cluster_.clock.now();
    machine.goes_at = observed_.seconds + Seconds(Millis(report.notice_ms()));
    state_.RequestReview();
  }
  if (machine.load() == 0 || cluster_.phase() != pb::JobStatus::RUNNING)
    machine.busy_cores = MachineView().busy_cores;
  machine.busy_cores.Observe(cluster_.clock.now(), report.cpu_seconds());
  machine.worked.Observe(cluster_.clock.now(), report.worked_seconds());
  machine.stolen.Observe(cluster_.clock.now(), report.stolen_seconds());
  machine.hosts_master = report.host() == cluster_.draft.summary().master().host();
  machine.report = std::move(report);
  CheckDisks(machine.report);
  if (machine.report.disk_answered()) NoteDiskAnswered(machine);
  TryLinks(id);
  if (machine.report.has_surveyed()) observed_.reach.OnAnswer(id, machine.report.surveyed());
  NoteProcesses(id);
  for (const ServerId server : machine.report.server_disks()) {
    if (IsSpentDisk(cluster_, id, server)) outbox_.Discard(machine.connection, server);
  }
}

void Reports::TryLinks(MachineId id) {
  MachineView& machine = observed_.machines[id];
  if (machine.report.link_answered() && machine.trying) {
    observed_.servers[*machine.trying].untried_by_workers = false;
    if (const pb::AttemptState& tried = cluster_.server(*machine.trying).attempt();
        tried.has_machine())
      observed_.reach.NoteContact(id, tried.machine());
    if (machine.cut_from == machine.trying) machine.cut_from.reset();
    if (machine.doubted_link == machine.trying) machine.doubted_link.reset();
  }
  OrderLinkTrial(machine);
}

void Reports::OrderLinkTrial(MachineView& machine) {
  std::optional<ServerId>& missed = machine.cut_from ? machine.cut_from : machine.doubted_link;
  // A server without a machine would never answer, so the primary of its shard stands in.
  if (missed && (cluster_.MachineOf(Slot::Server(*missed)) == nullptr ||
                 cluster_.servers[*missed].set_aside)) {
    const pb::ShardConfig& config = cluster_.config(cluster_.map.ShardsOf(*missed)[0]);
    if (config.has_primary()) missed = config.primary().server();
  }
  machine.trying = missed ? missed : UntriedServer(cluster_, machine);
  if (machine.trying && machine.connection != 0)
    outbox_.OrderLinkTrial(machine.connection, *machine.trying);
}

void Reports::CheckDisks(const pb::AgentReport& report) {
  for (const ServerId server : report.server_disks()) {
    if (server >= cluster_.map.servers()) continue;
    const pb::AttemptState& attempt = AttemptIn(cluster_.saved(), Slot::Server(server));
    if (attempt.number() == 1 && !attempt.has_machine()) {
      state_.FailOutdated(
          absl::StrCat("server ", server, " was never started, yet has files on ", report.host()));
    }
  }
}

void Reports::NoteDiskAnswered(const MachineView& machine) {
  for (const ServerId id : machine.servers) {
    ServerView& server = observed_.servers[id];
    if (Millis(server.report.disk_wait_ms()) >= kOverdueWrite && !server.disk_answered) {
      server.disk_answered = cluster_.clock.now();
    }
  }
}

void Reports::NoteDiskWait(ServerId id, const pb::ServerReport& report) {
  ServerView& server = observed_.servers[id];
  if (report.disk_wait_ms() < server.report.disk_wait_ms()) server.disk_answered.reset();
  if (Millis(report.disk_wait_ms()) < kOverdueWrite || server.disk_answered) return;
  const MachineView* machine = cluster_.MachineOf(Slot::Server(id));
  if (machine != nullptr && machine->connection != 0) {
    outbox_.OrderDiskTrial(machine->connection, report.disk_wait_bytes());
  }
}

void Reports::NoteProcesses(MachineId id) {
  MachineView& machine = observed_.machines[id];
  const std::vector<Slot> before = std::exchange(machine.listed, {});
  ++agent_reports_;
  machine.strays.clear();
  for (const pb::ProcessReport& process : machine.report.processes()) NoteProcess(id, process);
  for (const Slot slot : before) {
    ProcessView& view = observed_.view(slot);
    if (view.listed_in == agent_reports_) continue;
    view.vanished = true;
    state_.RequestReview();
  }
}

void Reports::NoteProcess(MachineId id, const pb::ProcessReport& process) {
  const auto slot = SlotOf(cluster_.job, process.process().role(), process.process().id());
  if (!slot) return;
  const AttemptNumber number = process.process().attempt();
  if (number > AttemptIn(cluster_.saved(), *slot).number()) {
    return state_.FailOutdated(absl::StrCat(slot->Name(), " runs as attempt ", number));
  }
  const pb::AttemptState& attempt = cluster_.attempt(*slot);
  if (number != attempt.number() || attempt.vacant()) {
    observed_.machines[id].strays.push_back({*slot, number});
    state_.RequestReview();
    return;
  }
  if (!attempt.has_machine() || attempt.machine() != id) return;
  ProcessView& view = observed_.view(*slot);
  view.listed_in = agent_reports_;
  observed_.machines[id].listed.push_back(*slot);
  if (view.seen && view.seen->state() == process.state() && view.seen->pid() == process.pid()) {
    return;
  }
  if (process.pid() != 0 && (!view.seen || view.seen->pid() == 0))
    observed_.machines[id].start_advanced = cluster_.clock.now();
  view.seen = process;
  view.seen_since = cluster_.clock.now();
  state_.ConfirmLaunch(*slot, process);
  if (process.state() == pb::ProcessReport::EXITED) state_.RequestReview();
}

// An agent lists a process before it carries anything from it, so NoteProcess has judged this one.
std::optional<Slot> Reports::Admit(MachineId machine, const pb::ProcessId& process) const {
  const auto slot = SlotOf(cluster_.job, process.role(), process.id());
  const bool current = slot && cluster_.attempt(*slot).number() == process.attempt() &&
                       cluster_.MachineOf(*slot) == &cluster_.machines[machine] &&
                       cluster_.view(*slot).seen;
  return current ? slot : std::nullopt;
}

void Reports::OnServer(ServerId id, pb::ServerReport report) {
  HearProcess(Slot::Server(id));
  state_.SetAddress(id, report.address());
  for (const pb::ReplicaReport& replica : report.replicas()) {
    if (replica.shard() < cluster_.map.shards()) NoteReplica(id, replica);
  }
  ServerView& server = observed_.servers[id];
  state_.CountTime(Slot::Server(id), server.report.seconds_spent(), report.seconds_spent());
  if (server.report.member() == report.member()) {
    AddStageTimes(server.report.stage_times(), report.stage_times(), observed_.stage_times);
  }
  NoteDiskWait(id, report);
  if (const pb::AttemptState& attempt = cluster_.server(id).attempt();
      report.lacks_out() && attempt.has_machine()) {
    observed_.machines[attempt.machine()].lacked_out = true;
    observed_.attempts_without_out[id].insert(attempt.number());
  }
  server.report = std::move(report);
  for (const ShardId shard : cluster_.map.ShardsOf(id)) {
    const pb::ReplicaReport* replica = cluster_.PrimaryReport(shard);
    if (replica != nullptr && cluster_.config(shard).primary().server() == id)
      NotePrimary(*replica);
  }
}

void Reports::NoteReplica(ServerId server, const pb::ReplicaReport& replica) {
  const pb::ShardConfig& saved = cluster_.saved_config(replica.shard());
  if (replica.epoch() > saved.epoch() || replica.last().term() > saved.term()) {
    state_.FailOutdated(absl::StrCat("shard ", replica.shard(), " has reached epoch ",
                                     std::max(replica.epoch(), replica.last().term())));
  }
  for (const pb::TaskMark& mark : replica.marks()) CheckMark(mark);
  state_.RaiseCommitIndex(replica.shard(), replica.committed());
  auto& lack_base = observed_.shards[replica.shard()].lack_base;
  if (replica.base_is_damaged()) lack_base[server] = replica.error();
  if (replica.has_last()) lack_base.erase(server);
  if (saved.on_hold() || IsNews(cluster_.ReplicaOf(replica.shard(), server), replica))
    state_.RequestReview();
  // A newer attempt may have an empty disk, so a shard that is down is heard only once its disks
  // have been compared.
  if (replica.state() == pb::ReplicaReport::PRIMARY ||
      replica.state() == pb::ReplicaReport::BACKUP || replica.state() == pb::ReplicaReport::IDLE) {
    observed_.shards[replica.shard()].heard |= Contains(saved.in_sync(), cluster_.Newest(server));
  }
}

void Reports::CheckEcho(const pb::Fence& fence) {
  if (std::cmp_greater(fence.task_count(), cluster_.saved().tasks_size())) {
    state_.FailOutdated(absl::StrCat("a ledger has ", fence.task_count(), " tasks"));
  }
  for (const pb::TaskMark& mark : fence.tasks()) CheckMark(mark);
}

void Reports::CheckMark(const pb::TaskMark& mark) {
  if (!MayHaveTask(cluster_.job, mark.task())) return;
  const pb::TaskState& task = cluster_.saved_task(mark.task());
  // An old log may end with steps that were never committed, in splits that have been taken back.
  const bool had_more = task.leaving() && mark.attempt() < task.attempt().number();
  if (mark.attempt() > task.attempt().number() || (mark.retired() && !task.done()) ||
      IsBefore(StageOrdered(task), mark.stage()) ||
      (!had_more && ExceedsGrants(cluster_, mark.task(), mark.splits()))) {
    state_.FailOutdated(absl::StrCat("a ledger knows more of task ", mark.task()));
  }
}

void Reports::NotePrimary(const pb::ReplicaReport& replica) {
  ShardView& shard = observed_.shards[replica.shard()];
  const Moment now = cluster_.clock.now();
  if (!replica.serving() || replica.commit_wait_ms() > kPromptCommitMs) {
    shard.calm_since.reset();
  } else if (!shard.calm_since) {
    shard.calm_since = now;
  } else if (MayCommit(cluster_.config(replica.shard())) && now - shard.changed >= kStallLimit) {
    shard.last_commit = now;  // It may have nothing to commit for minutes, as in a long step.
  }
  for (const pb::CatchUp& joiner : replica.catch_up()) {
    if (joiner.phase() < pb::CatchUp::SNAPSHOT || !cluster_.IsCurrent(joiner.member())) continue;
    Moment& latest = observed_.servers[joiner.member().server()].caught_up_more;
    latest = std::max(latest, now - Millis(joiner.idle_ms()));
  }
  for (const pb::CatchUp& joiner : replica.catch_up()) {
    if (cluster_.IsCurrent(joiner.member()))
      NoteCopy(now, replica.shard(), joiner, observed_.servers[joiner.member().server()].copy);
  }
  const uint64_t activity = replica.keys() + replica.rows();
  const bool committed = std::exchange(shard.committed, replica.committed()) < replica.committed();
  if (std::exchange(shard.activity, activity) != activity) {
    shard.active = now;
  } else if (committed) {
    shard.welcomed = now;
  }
  if (now - shard.keys_at >= 1s) {
    const bool comparable = replica.keys() >= shard.keys && shard.keys_at > shard.changed;
    const auto keys = static_cast<double>(replica.keys() - shard.keys);
    if (comparable) shard.keys_per_second = keys / Seconds(now - shard.keys_at);
    shard.keys = replica.keys();
    shard.keys_at = now;
  }
  state_.NoteShardBytes(replica);
  state_.CountRows(replica);
}

void Reports::OnWorker(TaskIndex id, pb::WorkerReport report) {
  HearProcess(Slot::Worker(id));
  if (ExceedsGrants(cluster_, id, report.known_splits())) {
    state_.FailOutdated(absl::StrCat("task ", id, " holds splits that it was never granted"));
  }
  if (ChangedProgramFile(cluster_.draft, report)) {
    // At once, since hearing the worker has just made its machine look sound to other tasks.
    state_.NoteFailedLaunch(Slot::Worker(id));
    state_.RequestReview();
  } else if (!RecordsProgramOf(cluster_.draft, report)) {
    state_.RecordProgram(report);
  }
  if (report.may_be_local()) {
    state_.RequestReview();
  } else if (!report.failure().empty()) {
    const std::string cause = absl::StrCat("task ", id, ": ", report.failure());
    report.input_refused() ? state_.RefuseInput(cause) : state_.Fail(cause);
  }
  for (const pb::ShardWait& wait : report.shard_waits()) {
    if (wait.shard() >= cluster_.map.shards()) continue;
    uint64_t& witnessed = observed_.shards[wait.shard()].witnessed[id];
    witnessed = std::max(witnessed, wait.saved_steps());
  }
  for (const std::string& example : report.damaged()) state_.AddDamagedExample(example);
  if (report.joined() && !observed_.workers[id].report.joined()) {
    if (cluster_.task(id).done()) state_.RequestReview();
    if (report.attempt() > 1) observed_.last_repair = cluster_.clock.now();
  }
  if (const pb::WorkerReport& before = observed_.workers[id].report;
      before.joined() && report.saved_steps() > before.saved_steps()) {
    observed_.task_advanced[id] = cluster_.clock.now();
    if (report.saved_steps() > report.seeking_steps()) {
      state_.SetTrained(cluster_.task(id).attempt().machine(), true);
      state_.SetMovedForSpare(id, false);
    }
  }
  // A new master may see no step, since all tasks can be waiting for one that was lost.
  if (report.warmed_up()) state_.SetTrained(cluster_.task(id).attempt().machine(), true);
  if (MadeFirstContact(observed_.workers[id].report, report))
    observed_.last_first_contact = cluster_.clock.now();
  AddStepTimes(observed_.workers[id].report, report, observed_.step_times);
  if (const pb::WorkerReport& before = observed_.workers[id].report;
      before.attempt() == report.attempt()) {
    AddStageTimes(before.stage_times(), report.stage_times(), observed_.stage_times);
    observed_.fast_steps += report.fast_steps() - before.fast_steps();
    observed_.late_rows += report.late_rows() - before.late_rows();
  }
  AddSoleWaits(observed_.workers[id].report, report, observed_.shards);
  state_.CountTime(Slot::Worker(id), observed_.workers[id].report.seconds_spent(),
                   report.seconds_spent());
  if (WorkerView& worker = observed_.workers[id]; report.joined()) {
    worker.waiting.Observe(worker.last_heard, Seconds(Millis(report.waited_ms())));
    worker.rows.Observe(worker.last_heard, static_cast<double>(report.rows()));
    worker.steps.Observe(worker.last_heard, static_cast<double>(report.saved_steps()));
  }
  observed_.workers[id].report = std::move(report);
  if (observed_.workers[id].report.joined() && !cluster_.ending()) NoteProgress(id);
}

void Reports::NoteProgress(TaskIndex id) {
  const pb::WorkerReport& report = observed_.workers[id].report;
  const pb::TaskState& task = cluster_.task(id);
  state_.BeginTraining();
  if (report.has_start_ms()) state_.NoteStart(Millis(report.start_ms()));
  state_.NoteStall(Seconds(Millis(report.longest_wait_ms())));
  state_.AdvanceTask(id, report);
  if (report.done() && !task.done()) {
    // An attempt keeps what it was granted, so no other task would train these rows.
    if (const uint64_t unread = GrantCount(task) - task.first_sequence(); unread > 0) {
      return state_.Fail(
          absl::StrCat("task ", id, " finished before the end of its input (splits left: ", unread,
                       "). A worker must commit steps until its feed ends"));
    }
    state_.FinishTask(id);
  }
}

}  // namespace nightjar
