#include "master/state/reports.h"

#include <absl/strings/str_cat.h>

#include <algorithm>

#include "protocol/batch_frames.h"

namespace nightjar {
namespace {

constexpr uint32_t kPromptCommitMs = 500;

std::optional<Slot> SlotOf(const pb::JobSpec& job, pb::ProcessId::Role role, uint32_t id) {
  if (role == pb::ProcessId::WORKER && id < job.workers()) return Slot::Worker(id);
  if (role == pb::ProcessId::SERVER && id < job.servers()) return Slot::Server(id);
  return std::nullopt;
}

// Whether the master may have something to decide that it had not before.
bool IsNews(const pb::CopyReport* before, const pb::CopyReport& now) {
  return before == nullptr || before->state() != now.state() || before->epoch() != now.epoch() ||
         before->serving() != now.serving() || now.caught_up_size() > 0 ||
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
  if (!whole || cluster.clock.Since(*whole) < kStallLimit) return false;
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

void AddSoleWaits(const pb::WorkerReport& before, const pb::WorkerReport& after,
                  std::span<ShardView> shards) {
  const int count = std::min(
      {before.sole_wait_ms_size(), after.sole_wait_ms_size(), static_cast<int>(shards.size())});
  for (int shard = 0; shard < count; ++shard) {
    shards[shard].sole_wait_seconds +=
        Seconds(Millis(after.sole_wait_ms(shard) - before.sole_wait_ms(shard)));
  }
}

}  // namespace

Reports::Reports(MasterState& state, Observations& observations, Outbox& outbox)
    : state_(state), observed_(observations), outbox_(outbox), listed_(cluster_.machines.size()) {
  MachineId id = 0;
  for (const pb::MachineState& machine : cluster_.draft.machines()) {
    machines_by_name_[machine.name()] = id++;
  }
}

void Reports::Hear(Contact& contact, ConnectionId connection, bool typical) {
  ListeningClock& clock = observed_.clock;
  if (!cluster_.Responsive(contact)) contact.steady_since = clock.now();
  contact.steady_since = std::max(contact.steady_since, clock.awake_since());
  if (contact.connection == connection) {
    if (typical) clock.ObserveGap(clock.Since(contact.last_heard), contact.lateness);
  } else {
    if (contact.connection != 0) {
      outbox_.HangUp(contact.connection);
      OnClosed(contact.connection);
    }
    contact.connection = connection;
    contact.closed.reset();
    state_.RequestReview();
  }
  if (!contact.heard) contact.first_heard = clock.now();
  contact.heard = true;
  contact.last_heard = clock.now();
}

void Reports::OnClosed(ConnectionId connection) {
  Contact* contact = nullptr;
  if (auto agent = agent_connections_.extract(connection)) {
    contact = &observed_.machines[agent.mapped()];
  }
  if (auto process = process_connections_.extract(connection)) {
    contact = &observed_.view(process.mapped());
  }
  if (contact == nullptr || contact->connection != connection) return;
  contact->connection = 0;
  contact->closed = cluster_.clock.now();
}

std::optional<Slot> Reports::SlotOn(ConnectionId connection) const {
  const auto found = process_connections_.find(connection);
  if (found == process_connections_.end()) return std::nullopt;
  if (observed_.view(found->second).connection != connection) return std::nullopt;
  return found->second;
}

MachineId Reports::FindMachine(const pb::AgentReport& report) {
  const auto [found, added] = machines_by_name_.try_emplace(report.name(), listed_.size());
  if (added) {
    state_.AddMachine(report.name());
    listed_.emplace_back();
  }
  return found->second;
}

void Reports::OnAgent(ConnectionId connection, pb::AgentReport report) {
  if (report.job() != cluster_.job.id()) return;
  const MachineId id = FindMachine(report);
  MachineView& machine = observed_.machines[id];
  if (state_.NoteAgent(id, report)) {
    machine.heard = false;
    machine.trouble.reset();
  }
  if (report.draining() != machine.report.draining()) state_.RequestReview();
  if (machine.connection != connection) agent_connections_[connection] = id;
  // A machine without work may have been away, which says nothing about delays.
  Hear(machine, connection, machine.load() > 0);
  if (machine.load() == 0 || cluster_.phase() != pb::JobStatus::RUNNING)
    machine.busy_cores = MachineView().busy_cores;
  machine.busy_cores.Observe(cluster_.clock.now(), report.cpu_seconds());
  machine.hosts_master = report.host() == cluster_.draft.summary().master().host();
  machine.report = std::move(report);
  CheckDisks(machine.report);
  if (machine.report.disk_answered()) NoteDiskAnswered(machine);
  NoteProcesses(id);
  for (const ServerId server : machine.report.server_disks()) {
    if (IsSpentDisk(cluster_, id, server)) outbox_.Discard(connection, server);
  }
}

void Reports::CheckDisks(const pb::AgentReport& report) {
  for (const ServerId server : report.server_disks()) {
    if (server >= cluster_.job.servers()) continue;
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
  const std::vector<Slot> before = std::exchange(listed_[id], {});
  ++agent_reports_;
  machine.strays.clear();
  for (const pb::ProcessReport& process : machine.report.processes()) NoteProcess(id, process);
  for (const Slot slot : before) {
    ProcessView& view = observed_.view(slot);
    if (!view.seen || view.listed_in == agent_reports_ || cluster_.MachineOf(slot) != &machine) {
      continue;
    }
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
  listed_[id].push_back(*slot);
  if (view.seen && view.seen->state() == process.state() && view.seen->pid() == process.pid()) {
    return;
  }
  view.seen = process;
  view.seen_since = cluster_.clock.now();
  state_.ConfirmLaunch(*slot, process);
  if (process.state() == pb::ProcessReport::EXITED) state_.RequestReview();
}

bool Reports::Admit(ConnectionId connection, const std::string& job, Slot slot,
                    AttemptNumber attempt) {
  if (job != cluster_.job.id() || !SlotOf(cluster_.job, slot.role, slot.id)) {
    outbox_.DismissStranger(connection);
    return false;
  }
  const pb::AttemptState& saved = AttemptIn(cluster_.saved(), slot);
  if (attempt > saved.number()) {
    state_.FailOutdated(absl::StrCat(slot.Name(), " reports as attempt ", attempt));
    return false;
  }
  if (outbox_.Dismiss({slot, attempt, connection})) return false;
  if (attempt != cluster_.attempt(slot).number() || cluster_.attempt(slot).vacant()) return false;
  ProcessView& view = observed_.view(slot);
  if (view.connection != connection) process_connections_.insert_or_assign(connection, slot);
  Hear(view, connection, true);
  return true;
}

bool Reports::OnServer(ConnectionId connection, pb::ServerReport report) {
  const ServerId id = report.member().server();
  if (!Admit(connection, report.job(), Slot::Server(id), report.member().attempt())) return false;
  state_.SetAddress(id, report.address());
  for (const pb::CopyReport& copy : report.copies()) {
    if (copy.shard() < cluster_.map.shards()) NoteCopy(id, copy);
  }
  ServerView& server = observed_.servers[id];
  if (std::ranges::count(report.copies(), pb::CopyReport::LOADING, &pb::CopyReport::state) == 0) {
    server.loading_since.reset();
  } else if (!server.loading_since) {
    server.loading_since = cluster_.clock.now();
  }
  state_.CountTime(Slot::Server(id), server.report.seconds_spent(), report.seconds_spent());
  NoteDiskWait(id, report);
  server.report = std::move(report);
  for (const ShardId shard : cluster_.map.ShardsOf(id)) {
    const pb::CopyReport* copy = cluster_.PrimaryReport(shard);
    if (copy != nullptr && cluster_.config(shard).primary().server() == id) NotePrimary(*copy);
  }
  return true;
}

void Reports::NoteCopy(ServerId server, const pb::CopyReport& copy) {
  const pb::ShardConfig& saved = cluster_.saved_config(copy.shard());
  if (copy.epoch() > saved.epoch() || copy.last().term() > saved.term()) {
    state_.FailOutdated(absl::StrCat("shard ", copy.shard(), " has reached epoch ",
                                     std::max(copy.epoch(), copy.last().term())));
  }
  for (const pb::TaskMark& mark : copy.marks()) CheckMark(mark);
  state_.RaiseCommitIndex(copy.shard(), copy.committed());
  if (IsNews(cluster_.ReplicaOf(copy.shard(), server), copy)) state_.RequestReview();
  // A newer attempt may have an empty disk, so a shard that is down is heard only once its disks
  // have been compared.
  if (copy.state() == pb::CopyReport::PRIMARY || copy.state() == pb::CopyReport::BACKUP ||
      copy.state() == pb::CopyReport::IDLE) {
    observed_.shards[copy.shard()].heard |= Contains(saved.in_sync(), cluster_.Newest(server));
  }
}

void Reports::CheckMark(const pb::TaskMark& mark) {
  if (mark.task() >= cluster_.job.workers()) return;
  const pb::TaskState& task = cluster_.saved_task(mark.task());
  if (mark.attempt() > task.attempt().number() || (mark.retired() && !task.done()) ||
      mark.splits() > GrantCount(task)) {
    state_.FailOutdated(absl::StrCat("a ledger knows more of task ", mark.task()));
  }
}

void Reports::NotePrimary(const pb::CopyReport& copy) {
  ShardView& shard = observed_.shards[copy.shard()];
  const Moment now = cluster_.clock.now();
  if (!copy.serving() || copy.commit_wait_ms() > kPromptCommitMs) {
    shard.calm_since.reset();
  } else if (!shard.calm_since) {
    shard.calm_since = now;
  }
  const uint64_t activity = copy.keys() + copy.rows();
  if (std::exchange(shard.activity, activity) != activity) shard.active = now;
  if (now - shard.keys_at >= 1s) {
    const bool comparable = copy.keys() >= shard.keys && shard.keys_at > shard.changed;
    const auto keys = static_cast<double>(copy.keys() - shard.keys);
    if (comparable) shard.keys_per_second = keys / Seconds(now - shard.keys_at);
    shard.keys = copy.keys();
    shard.keys_at = now;
  }
  state_.CountRows(copy);
}

bool Reports::OnWorker(ConnectionId connection, pb::WorkerReport report) {
  const TaskIndex id = report.task();
  const bool redialled = SlotOn(connection) != Slot::Worker(id);
  if (!Admit(connection, report.job(), Slot::Worker(id), report.attempt())) return false;
  if (report.known_splits() > GrantCount(cluster_.saved_task(id))) {
    state_.FailOutdated(absl::StrCat("task ", id, " holds splits that it was never granted"));
  }
  if (!report.failure().empty()) state_.Fail(absl::StrCat("task ", id, ": ", report.failure()));
  for (const pb::ShardWait& wait : report.shard_waits()) {
    if (wait.shard() >= cluster_.map.shards()) continue;
    uint64_t& witnessed = observed_.shards[wait.shard()].witnessed[id];
    witnessed = std::max(witnessed, wait.saved_steps());
  }
  for (const std::string& example : report.damaged()) state_.AddDamagedExample(example);
  if (report.joined() && cluster_.task(id).done() && !observed_.workers[id].report.joined()) {
    state_.RequestReview();
  }
  AddStepTimes(observed_.workers[id].report, report, observed_.step_times);
  AddSoleWaits(observed_.workers[id].report, report, observed_.shards);
  state_.CountTime(Slot::Worker(id), observed_.workers[id].report.seconds_spent(),
                   report.seconds_spent());
  observed_.workers[id].report = std::move(report);
  if (redialled && cluster_.job.relay_group() > 0) IntroduceRelays(id);
  if (observed_.workers[id].report.joined() && !cluster_.ending()) NoteProgress(id);
  return true;
}

void Reports::IntroduceRelays(TaskIndex member) {
  const RelayGroup group(cluster_.job, member);
  const auto workers = std::span(cluster_.workers).subspan(group.first, group.size);
  pb::RelayAddresses addresses;
  for (const WorkerView& worker : workers) addresses.add_addresses(worker.report.relay_address());
  for (const WorkerView& worker : workers) {
    if (worker.connection != 0) outbox_.SendRelayAddresses(worker.connection, addresses);
  }
}

void Reports::NoteProgress(TaskIndex id) {
  const pb::WorkerReport& report = observed_.workers[id].report;
  const pb::TaskState& task = cluster_.task(id);
  state_.BeginTraining();
  state_.NoteStall(Seconds(Millis(report.longest_wait_ms())));
  state_.AdvanceTask(id, report);
  if (report.done() && !task.done()) {
    // A grant is never taken back, so no other task would train these rows.
    if (const uint64_t unread = GrantCount(task) - task.first_sequence(); unread > 0) {
      return state_.Fail(
          absl::StrCat("task ", id, " finished before the end of its input (splits left: ", unread,
                       "). A worker must commit steps until its feed ends"));
    }
    state_.FinishTask(id);
  }
}

}  // namespace nightjar
