#include "core/master/state/state_editor.h"

#include <absl/strings/str_cat.h>

#include <algorithm>

#include "core/master/state/strain.h"
#include "core/protocol/already_held.h"
#include "core/protocol/outdated.h"
#include "core/protocol/utf8.h"

namespace nightjar {
namespace {

// These bound the saved state. Older replacements keep their time, process, host and cause.
constexpr int kTimelineLength = 10'000;
constexpr int kDetailedEntries = 200;
constexpr size_t kDetailLength = 160;
constexpr int kDamagedExamples = 5;
constexpr size_t kMostActivities = 32;

// Cuts between characters, since a protobuf string must be valid UTF-8.
std::string Shorten(const std::string& text) {
  size_t end = std::min(text.size(), kDetailLength);
  while (end > 0 && (static_cast<unsigned char>(text[end]) & 0xc0) == 0x80) --end;
  return text.substr(0, end);
}

// A traceback's last line names the error.
std::string CauseAndLastLine(const std::string& text) {
  const size_t last = text.rfind('\n');
  if (text.size() <= kDetailLength || last == std::string::npos) return text;
  return text.substr(0, text.find_first_of(":\n")) + ": " + text.substr(last + 1);
}

}  // namespace

StateEditor::StateEditor(MasterSetup setup, StateStore& store, Observations& observations)
    : store_(store),
      draft_(store.draft()),
      observed_(observations),
      cluster_(std::move(setup), store, observations) {
  if (cluster_.resumed) observed_.last_repair = Moment{};
}

pb::AttemptState& StateEditor::attempt(Slot slot) {
  return *(slot.is_server() ? server(slot.id).mutable_attempt() : task(slot.id).mutable_attempt());
}

void StateEditor::AdmitWorkers() {
  draft_.set_opened(true);
  milestones().set_loaded(observed_.seconds);
  store_.SaveSoon();
}

void StateEditor::RecordProgram(const pb::WorkerReport& worker) {
  draft_.mutable_program()->insert(worker.program().begin(), worker.program().end());
  store_.SaveSoon();
}

void StateEditor::BeginTraining() {
  if (cluster_.phase() == pb::JobStatus::STARTING) summary().set_state(pb::JobStatus::RUNNING);
}

void StateEditor::BeginExport() {
  summary().set_state(pb::JobStatus::EXPORTING);
  milestones().set_trained(observed_.seconds);
  milestones().clear_scored();
  milestones().clear_exported();
  store_.SaveSoon();
}

void StateEditor::Settle(std::string settlement) {
  draft_.set_settlement(std::move(settlement));
  store_.SaveSoon();
}

void StateEditor::KeepPart(ShardId id, const pb::ReplicaReport& primary) {
  observed_.export_stalls = 0;
  *shard(id).mutable_part() = primary.exported();
  shard(id).set_final_rows(primary.rows());
  shard(id).set_final_skipped(primary.skipped());
  if (std::ranges::all_of(draft_.shards(), &pb::ShardState::has_part)) {
    milestones().set_exported(observed_.seconds);
  }
}

void StateEditor::BeginPublishing(std::string eval) {
  draft_.set_eval(std::move(eval));
  summary().set_progress(1);
  draft_.set_publishing(true);
  NotePublishingAdvanced();
  store_.SaveSoon();
}

void StateEditor::CountPublishingStall() {
  draft_.set_publishing_stalls(draft_.publishing_stalls() + 1);
  store_.SaveSoon();
}

void StateEditor::FinishPublishing(const absl::Status& result) {
  draft_.clear_publishing_stalls();
  draft_.clear_publishing();
  draft_.clear_eval();
  if (cluster_.ending()) return;
  if (result.message() == kAlreadyHeld) return End(pb::JobStatus::SUCCEEDED, kAlreadyHeld);
  End(result.ok() ? pb::JobStatus::SUCCEEDED : pb::JobStatus::FAILED,
      std::string(result.message()));
  summary().set_input_refused(absl::IsAlreadyExists(result));
}

void StateEditor::End(pb::JobStatus::State state, const std::string& explanation) {
  if (cluster_.ending() || draft_.publishing()) return;
  summary().set_state(state);
  summary().set_explanation(AsUtf8(explanation));
  summary().clear_input_refused();
  store_.SaveSoon();
}

void StateEditor::RefuseInput(const std::string& cause) {
  if (cluster_.ending() || draft_.publishing()) return;
  Fail(cause);
  summary().set_input_refused(true);
}

void StateEditor::NoteShardPresent(ShardId id) {
  observed_.shards[id].last_present = cluster_.clock.now();
  NoteShardAwaited(id, {}, {});
}

void StateEditor::NoteShardAwaited(ShardId id, Duration waited, std::span<const MachineId> silent) {
  shard(id).set_waited_ms(static_cast<uint64_t>(waited / 1ms));
  shard(id).mutable_silent_machines()->Assign(silent.begin(), silent.end());
}

void StateEditor::FailOutdated(const std::string& evidence) {
  if (cluster_.ending() || draft_.publishing()) return;
  draft_.set_outdated(true);
  Fail(OutdatedBecause(evidence));
}

void StateEditor::GiveUp(pb::Continuation continuation) {
  if (cluster_.ending() || draft_.publishing()) return;
  Fail(continuation.cause() + ". A continuation takes over");
  *continuation.mutable_damaged() = summary().damaged();
  *summary().mutable_continuation() = std::move(continuation);
}

uint32_t StateEditor::NumberCut() {
  draft_.set_cuts(draft_.cuts() + 1);
  store_.SaveSoon();
  return draft_.cuts();
}

void StateEditor::NoteDroppedCut(const std::string& reason) {
  summary().set_save_point_failure(Shorten(AsUtf8(reason)));
}

// The one before the newest stays, in case the newest turns out to be damaged.
void StateEditor::AddSavePoint(const pb::SavePoint& save_point) {
  if (cluster_.ending()) return;
  auto& kept = *summary().mutable_save_points();
  if (kept.size() > 1) kept.DeleteSubrange(0, kept.size() - 1);
  *kept.Add() = save_point;
  summary().clear_save_point_failure();
  store_.SaveSoon();
}

void StateEditor::DropSavePoint(uint32_t number) {
  auto& kept = *summary().mutable_save_points();
  const auto found = std::ranges::find(kept, number, &pb::SavePoint::number);
  if (found == kept.end() || cluster_.ending()) return;
  kept.erase(found);
  store_.SaveSoon();
}

void StateEditor::SetPause(uint32_t cut) {
  draft_.set_pause(cut);
  store_.SaveSoon();
}

void StateEditor::NoteResize(uint32_t servers) {
  if (summary().resize().servers() == servers) return;
  summary().clear_resize();
  if (servers > 0) summary().mutable_resize()->set_servers(servers);
}

void StateEditor::NoteResizeObstacle(const std::string& obstacle) {
  if (summary().has_resize()) summary().mutable_resize()->set_obstacle(Shorten(AsUtf8(obstacle)));
}

void StateEditor::LoseBase(const std::string& cause) {
  draft_.set_base_failure(AsUtf8(cause));
  store_.SaveSoon();
}

void StateEditor::RecordReplacement(Slot slot, const Verdict& verdict) {
  pb::JobStatus& summary = this->summary();
  observed_.last_repair = cluster_.clock.now();
  summary.set_attempts_replaced(summary.attempts_replaced() + 1);
  summary.set_replaced_by_cause(verdict.cause, summary.replaced_by_cause(verdict.cause) + 1);
  if (summary.timeline_size() == kTimelineLength) summary.mutable_timeline()->DeleteSubrange(0, 1);
  if (summary.timeline_size() >= kDetailedEntries) {
    summary.mutable_timeline(summary.timeline_size() - kDetailedEntries)->clear_detail();
  }
  pb::Replacement& entry = *summary.add_timeline();
  entry.set_seconds(observed_.seconds);
  *entry.mutable_process() = slot.Process(cluster_.attempt(slot).number());
  entry.set_cause(verdict.cause);
  entry.set_detail(Shorten(CauseAndLastLine(verdict.detail)));
  entry.set_host(cluster_.HostOf(slot));
  if (!slot.is_server() && verdict.cause == pb::Replacement::CRASHED) {
    (*summary.mutable_last_worker_crash() = entry).set_detail(verdict.detail);
  }
}

void StateEditor::EndAttempt(Slot slot) {
  pb::AttemptState& attempt = this->attempt(slot);
  MachineView& machine = observed_.machines[attempt.machine()];
  machine.strays.push_back({slot, attempt.number()});
  std::erase(machine.listed, slot);
  if (slot.is_server()) {
    std::erase(machine.servers, slot.id);
    const Moment placed = observed_.servers[slot.id].placed;
    observed_.servers[slot.id] = ServerView();
    observed_.servers[slot.id].placed = placed;
    observed_.servers[slot.id].former_machine = attempt.machine();
    server(slot.id).clear_address();
  } else {
    --machine.workers;
    observed_.workers[slot.id] = {};
  }
  observed_.view(slot).last_heard = cluster_.clock.now();
  attempt.clear_machine();
  attempt.clear_pid();
  attempt.set_vacant(true);
  store_.SaveSoon();
}

void StateEditor::NumberNextAttempt(Slot slot) {
  if (slot.is_server()) {
    for (const ShardId held : cluster_.map.ShardsOf(slot.id)) Withdraw(slot.id, held);
  }
  pb::AttemptState& attempt = this->attempt(slot);
  attempt.set_number(attempt.number() + 1);
  attempt.set_needs_fence(!slot.is_server());
  attempt.set_vacant(false);
  store_.SaveSoon();
}

void StateEditor::Assign(Slot slot, MachineId id) {
  pb::AttemptState& attempt = this->attempt(slot);
  MachineView& machine = observed_.machines[id];
  attempt.set_machine(id);
  attempt.set_incarnation(machine.report.incarnation());
  if (MayLaunch(attempt)) attempt.set_shown(attempt.number());
  if (slot.is_server()) {
    machine.servers.push_back(slot.id);
    observed_.servers[slot.id].placed = cluster_.clock.now();
    if (machine.missed_by_workers) AwaitLinkTrial(slot.id);
  } else {
    ++machine.workers;
  }
  observed_.view(slot).last_heard = cluster_.clock.now();
  store_.SaveSoon();
}

void StateEditor::CompleteFence(TaskIndex id) {
  pb::AttemptState& attempt = *task(id).mutable_attempt();
  attempt.set_needs_fence(false);
  attempt.set_shown(attempt.number());
  observed_.workers[id].last_heard = cluster_.clock.now();
  store_.SaveSoon();
}

void StateEditor::ConfirmLaunch(Slot slot, const pb::ProcessReport& process) {
  attempt(slot).set_pid(process.pid());
  if (slot.is_server()) server(slot.id).set_state_dir(process.state_dir());
}

void StateEditor::SetAddress(ServerId id, const std::string& address) {
  if (server(id).address() == address) return;
  server(id).set_address(address);
  RequestReview();
  store_.SaveSoon();
}

void StateEditor::NoteFailedLaunch(Slot slot) {
  Health& health = observed_.machines[attempt(slot).machine()].health[slot.role];
  health.NoteFailure(cluster_.clock.now(), Health::Cause::kLaunch);
}

void StateEditor::CountUnprovenCrash(TaskIndex id) {
  pb::AttemptState& attempt = this->attempt(Slot::Worker(id));
  attempt.set_unproven_crashes(attempt.unproven_crashes() + 1);
}

void StateEditor::CountCrash(Slot slot) { attempt(slot).set_crashes(attempt(slot).crashes() + 1); }

void StateEditor::CountStall(Slot slot) {
  attempt(slot).set_stalls(attempt(slot).stalls() + 1);
  if (!slot.is_server()) {
    if (const auto split = cluster_.workers[slot.id].sent.scoring)
      ++observed_.scoring_stalls[*split];
  }
}

void StateEditor::NoteCutExports(ServerId server) {
  ++observed_.export_stalls;
  observed_.last_export_stall = cluster_.clock.now();
  observed_.cut_exports.clear();
  for (const ShardId id : cluster_.map.ShardsOf(server)) {
    if (!shard(id).has_part() && cluster_.config(id).primary().server() == server)
      observed_.cut_exports.push_back(id);
  }
}

uint32_t StateEditor::CountTimeout(TaskIndex id) {
  pb::AttemptState& attempt = this->attempt(Slot::Worker(id));
  attempt.set_follows_timeout(true);
  // A held-out split passes from task to task.
  if (const auto split = cluster_.workers[id].sent.scoring) return observed_.scoring_stalls[*split];
  attempt.set_timeouts(attempt.timeouts() + 1);
  return attempt.timeouts();
}

void StateEditor::NoteCutStart(TaskIndex id) {
  pb::AttemptState& attempt = this->attempt(Slot::Worker(id));
  attempt.set_cut_starts(attempt.cut_starts() + 1);
  if (const auto split = cluster_.workers[id].sent.scoring) ++observed_.scoring_cut_starts[*split];
  observed_.machines[attempt.machine()].start_was_cut = true;
}

void StateEditor::NoteStart(Duration lasted) {
  const auto seconds =
      static_cast<uint32_t>(std::chrono::ceil<std::chrono::seconds>(lasted).count());
  draft_.set_longest_start_seconds(std::max(draft_.longest_start_seconds(), seconds));
}

void StateEditor::ForgiveCrashes(Slot slot) {
  attempt(slot).clear_crashes();
  attempt(slot).clear_unproven_crashes();
  attempt(slot).clear_kills();
  attempt(slot).clear_stalls();
  attempt(slot).clear_timeouts();
  if (!slot.is_server()) return;
  const MachineId machine = attempt(slot).machine();
  draft_.mutable_machines(static_cast<int>(machine))->clear_outgrown_memory();
  observed_.machines[machine].health[slot.role].Mend(Health::Cause::kDisk);
}

void StateEditor::SetWhole(ServerId id, bool whole) {
  std::optional<Moment>& since = observed_.servers[id].whole_since;
  since = whole ? std::optional(since.value_or(cluster_.clock.now())) : std::nullopt;
}

void StateEditor::SetAside(ServerId id, bool aside) {
  if (!std::exchange(observed_.servers[id].set_aside, aside) && aside) NoteLostMachine();
}

MachineId StateEditor::AddMachine(const std::string& name) {
  draft_.add_machines()->set_name(name);
  observed_.machines.emplace_back();
  return static_cast<MachineId>(observed_.machines.size() - 1);
}

bool StateEditor::NoteAgent(MachineId id, const pb::AgentReport& report) {
  pb::MachineState& machine = *draft_.mutable_machines(static_cast<int>(id));
  const bool restarted = machine.incarnation() != report.incarnation();
  if (restarted) {
    draft_.set_past_cpu_seconds(draft_.past_cpu_seconds() + machine.cpu_seconds());
    machine.set_cpu_seconds(0);
    machine.set_incarnation(report.incarnation());
    machine.set_host(report.host());
    RequestReview();
  }
  machine.set_cpu_seconds(std::max(machine.cpu_seconds(), report.cpu_seconds()));
  return restarted;
}

void StateEditor::SetTrained(MachineId id, bool trained) {
  observed_.machines[id].trained = trained;
  observed_.machines[id].start_was_cut = false;
  draft_.mutable_machines(static_cast<int>(id))->set_trained(trained);
}

void StateEditor::NoteOutgrown(MachineId id) {
  draft_.mutable_machines(static_cast<int>(id))
      ->set_outgrown_memory(cluster_.machines[id].report.memory_bytes());
}

void StateEditor::DoubtLink(MachineId id, ServerId server) {
  observed_.machines[id].doubted_link = server;
  observed_.unordered_trials.insert(id);
}

void StateEditor::BlameMachine(Slot slot, const Verdict& verdict) {
  MachineView& machine = observed_.machines[attempt(slot).machine()];
  const Moment now = cluster_.clock.now();
  const bool is_disk = verdict.cause == pb::Replacement::DISK_FAILED;
  machine.health[slot.role].NoteFailure(now,
                                        is_disk ? Health::Cause::kDisk : Health::Cause::kOther);
  // A bad link would fail the other role as well.
  if (verdict.cause == pb::Replacement::UNREACHABLE || verdict.cause == pb::Replacement::SILENT) {
    for (Health& health : machine.health) health.NoteFailure(now, Health::Cause::kOther);
  }
  // A hang may be the work's own, unless the task was healthy until it moved here.
  const bool may_be_its_work =
      verdict.cause == pb::Replacement::HUNG && !attempt(slot).moved_for_spare();
  if (!slot.is_server() && !machine.trained && !may_be_its_work)
    observed_.unproven_machine_failed = now;
  if (verdict.cut_from) {
    machine.cut_from = verdict.cut_from;
    // A successor at the link's other end would miss the servers here.
    const pb::AttemptState& other = attempt(Slot::Server(*verdict.cut_from));
    if (other.has_machine() && !machine.servers.empty())
      DoubtLink(other.machine(), machine.servers[0]);
  } else if (verdict.cause == pb::Replacement::UNREACHABLE) {
    machine.missed_by_workers = true;
    for (const ServerId server : machine.servers) AwaitLinkTrial(server);
  }
}

void StateEditor::InstallConfig(ShardId id, pb::ShardConfig next) {
  pb::ShardState& state = shard(id);
  ShardView& view = observed_.shards[id];
  const bool new_primary = !(next.primary() == state.config().primary());
  next.set_shard(id);
  next.set_epoch(state.config().epoch() + 1);
  next.set_term(new_primary && next.has_primary() ? next.epoch() : state.config().term());
  if (new_primary) view.calm_since.reset();
  if (const pb::Member& former = state.config().primary();
      new_primary && Contains(next.in_sync(), former) && IsStrained(cluster_, former.server())) {
    observed_.servers[former.server()].relieved = cluster_.clock.now();
  }
  if (new_primary && !next.has_primary()) {
    state.set_down_epoch(next.epoch());
    view.down_since = cluster_.clock.now();
  }
  const bool repeats =
      !new_primary && next.on_hold() == state.config().on_hold() &&
      std::ranges::equal(next.in_sync(), state.config().in_sync(), std::equal_to()) &&
      next.on_probation_size() == state.config().on_probation_size() &&
      std::ranges::equal(next.joining(), state.config().joining(), std::equal_to());
  view.repeated_epochs = repeats ? view.repeated_epochs + 1 : 0;
  view.changed = cluster_.clock.now();
  view.recovery.leader.reset();
  for (pb::ReplicaDisk& disk : *state.mutable_in_sync_disks()) {
    const pb::Member member = cluster_.Newest(disk.server());
    const bool is_named = Contains(next.in_sync(), member) || Contains(next.joining(), member);
    if (next.has_primary() && is_named && disk.withdrawn_attempt() == member.attempt())
      disk.clear_withdrawn_attempt();
  }
  if (MayCommit(next)) state.clear_commit_bound();
  *state.mutable_config() = std::move(next);
  store_.SaveSoon();
}

void StateEditor::RecordInSyncDisks(ShardId id) {
  const Members& in_sync = cluster_.config(id).in_sync();
  // A set can commit only once every member's address is known.
  const auto reachable = [&](const pb::Member& member) {
    return !server(member.server()).address().empty();
  };
  if (!MayCommit(cluster_.config(id)) || !std::ranges::all_of(in_sync, reachable)) return;
  // Nor can it once a member has stopped. The twins stay listed until another set takes over.
  const auto shows_stopped_member = [&](const pb::ReplicaDisk& disk) {
    return cluster_.ShowsStop(disk) && Contains(in_sync, cluster_.Newest(disk.server()));
  };
  if (std::ranges::any_of(shard(id).in_sync_disks(), shows_stopped_member)) return;
  shard(id).clear_in_sync_disks();
  for (const pb::Member& member : in_sync) {
    pb::ReplicaDisk& disk = *shard(id).add_in_sync_disks();
    disk.set_server(member.server());
    disk.set_machine(attempt(Slot::Server(member.server())).machine());
  }
}

void StateEditor::ForgetDisk(ShardId id, int place) {
  shard(id).mutable_in_sync_disks()->DeleteSubrange(place, 1);
  store_.SaveSoon();
}

void StateEditor::Withdraw(ServerId id) {
  for (const ShardId held : cluster_.map.ShardsOf(id)) {
    if (cluster_.OthersInSync(id, held) < 2) Withdraw(id, held);
  }
}

void StateEditor::Withdraw(ServerId id, ShardId from) {
  if (!Contains(cluster_.config(from).in_sync(), cluster_.Newest(id))) return;
  for (pb::ReplicaDisk& disk : *shard(from).mutable_in_sync_disks()) {
    if (disk.server() == id) disk.set_withdrawn_attempt(cluster_.Newest(id).attempt());
  }
}

void StateEditor::Reinstate(ServerId id) {
  for (const ShardId held : cluster_.map.ShardsOf(id)) {
    if (!cluster_.IsWithdrawn(held, id)) continue;
    const pb::ShardConfig& config = cluster_.config(held);
    const bool is_proven = config.has_primary() && cluster_.MeetsCommitBound(held, id);
    if (!is_proven && !Contains(config.in_sync(), cluster_.Newest(id))) continue;
    for (pb::ReplicaDisk& disk : *shard(held).mutable_in_sync_disks()) {
      if (disk.server() == id) disk.clear_withdrawn_attempt();
    }
  }
}

void StateEditor::RaiseCommitIndex(ShardId id, uint64_t index) {
  // Until workers are let in, a log may start over.
  if (!draft_.opened() || index <= shard(id).commit_index()) return;
  shard(id).set_commit_index(index);
  observed_.shards[id].last_commit = cluster_.clock.now();
}

void StateEditor::LowerCommitBound(ShardId id, const pb::LogPosition& limit) {
  if (shard(id).has_commit_bound() && Rank(shard(id).commit_bound()) <= Rank(limit)) return;
  *shard(id).mutable_commit_bound() = limit;
  store_.SaveSoon();
}

TaskIndex StateEditor::AddTask() {
  const auto id = static_cast<uint32_t>(draft_.tasks_size());
  pb::TaskState& task = *draft_.add_tasks();
  task.mutable_attempt()->set_number(1);
  task.mutable_clocks()->Resize(cluster_.job.matrices_size(), 0);
  observed_.AddTask(cluster_.clock.now());
  SetStage(id, pb::NUMBERED);
  return id;
}

void StateEditor::SetStage(TaskIndex id, pb::JoinStage stage) {
  task(id).set_stage(stage);
  store_.SaveSoon();
}

void StateEditor::AlignTask(TaskIndex id, std::span<const uint64_t> clocks) {
  task(id).mutable_clocks()->Assign(clocks.begin(), clocks.end());
  SetStage(id, pb::ALIGNING);
}

void StateEditor::CompleteJoin(TaskIndex id) {
  observed_.task_advanced[id] = cluster_.clock.now();
  SetStage(id, pb::JOINED);
}

void StateEditor::LetLeave(TaskIndex id) {
  task(id).set_leaving(true);
  CloseGrants(id);
  store_.SaveSoon();
  RequestReview();
}

void StateEditor::ReturnSplits(TaskIndex id, uint64_t first) {
  auto& returned = *draft_.mutable_returned_splits();
  for (auto& splits = *task(id).mutable_splits(); !splits.empty() && GrantCount(task(id)) > first;
       splits.RemoveLast()) {
    returned.Add(*splits.rbegin());
  }
  std::sort(returned.begin(), returned.end(), std::greater());
}

void StateEditor::GrantNextSplit(TaskIndex id) {
  if (auto& returned = *draft_.mutable_returned_splits(); !returned.empty()) {
    task(id).add_splits(*returned.rbegin());
    return returned.RemoveLast();
  }
  task(id).add_splits(draft_.next_split());
  draft_.set_next_split(draft_.next_split() + 1);
}

void StateEditor::AdvanceTask(TaskIndex id, const pb::WorkerReport& report) {
  pb::TaskState& task = this->task(id);
  if (report.warmed_up()) {
    task.mutable_attempt()->clear_follows_timeout();
    task.mutable_attempt()->clear_cut_starts();
  }
  const bool only_ticked = observed_.ticking_tasks.erase(id) > 0;
  if (!report.has_saved_record() && report.seeking_steps() > 0) observed_.ticking_tasks.insert(id);
  if (report.saved_steps() > task.steps()) {
    task.set_steps(report.saved_steps());
    // A successor also reports the empty steps that its predecessor saved just before it crashed.
    const std::pair place(report.saved_split(), report.saved_record());
    const bool moved = report.has_saved_record()
                           ? std::exchange(observed_.task_places[id], place) != place
                           : !only_ticked;
    if (report.saved_steps() > report.seeking_steps()) {
      // It got past the point where it hung, though the row that it crashes on may still be ahead.
      attempt(Slot::Worker(id)).clear_stalls();
      attempt(Slot::Worker(id)).clear_kills();
      if (moved) ForgiveCrashes(Slot::Worker(id));
    }
  }
  for (int matrix = 0; matrix < std::min(report.clocks_size(), task.clocks_size()); ++matrix) {
    task.set_clocks(matrix, std::max(task.clocks(matrix), report.clocks(matrix)));
  }
  const uint64_t needed_from = std::min(report.saved_split(), GrantCount(task));
  if (needed_from > task.first_sequence()) {
    auto& splits = *task.mutable_splits();
    splits.erase(splits.begin(),
                 splits.begin() + static_cast<int>(needed_from - task.first_sequence()));
    task.set_first_sequence(needed_from);
  }
}

void StateEditor::FinishTask(TaskIndex id) {
  task(id).set_done(true);
  task(id).set_last(true);
  store_.SaveSoon();
}

void StateEditor::RetireTask(TaskIndex id) {
  task(id).set_retired(true);
  RequestReview();
}

void StateEditor::NoteLateCopy(ServerId id) {
  const pb::AttemptState& attempt = cluster_.attempt(Slot::Server(id));
  if (!attempt.has_machine()) return;
  observed_.machines[attempt.machine()].late_copy = {cluster_.clock.now(),
                                                     cluster_.servers[id].copy.BytesPerSecond()};
}

void StateEditor::NoteShardBytes(const pb::ReplicaReport& primary) {
  uint64_t bytes = 0;
  for (const pb::TableReport& table : primary.tables()) bytes += table.bytes();
  shard(primary.shard()).set_bytes(bytes);
  shard(primary.shard()).set_snapshot_bytes(primary.snapshot_bytes());
}

void StateEditor::CountRows(const pb::ReplicaReport& primary) {
  if (primary.rows() > summary().rows_trained()) {
    summary().set_rows_trained(primary.rows());
    observed_.rows_counted_at = observed_.seconds;
    summary().set_loss_sum(primary.loss());
  }
  summary().set_rows_skipped(std::max(summary().rows_skipped(), primary.skipped()));
  if (primary.rows() == summary().rows_trained() && primary.skipped() == summary().rows_skipped()) {
    *summary().mutable_counters() = primary.counters();
  }
}

void StateEditor::AddDamagedExample(const std::string& example) {
  const auto& known = summary().damaged();
  if (known.size() < kDamagedExamples && std::ranges::find(known, example) == known.end()) {
    summary().add_damaged(example);
  }
}

void StateEditor::NoteStall(double seconds) {
  summary().set_longest_stall_seconds(std::max(summary().longest_stall_seconds(), seconds));
}

void StateEditor::NotePlanned() {
  if (milestones().planned() == 0) milestones().set_planned(observed_.seconds);
}

void StateEditor::NotePlaced() {
  if (milestones().placed() == 0) milestones().set_placed(observed_.seconds);
}

void StateEditor::NoteScored() {
  if (milestones().scored() == 0) milestones().set_scored(observed_.seconds);
}

void StateEditor::CountTime(Slot slot, const SecondsSpent& before, const SecondsSpent& after) {
  if (cluster_.ending()) return;
  SecondsSpent& totals =
      *(slot.is_server() ? summary().mutable_server_seconds() : summary().mutable_worker_seconds());
  // An attempt's first report is only a baseline: an earlier master may have counted it.
  if (before.empty()) return;
  for (const auto& [name, seconds] : after) {
    const auto known = before.find(name);
    const double added = seconds - (known == before.end() ? 0 : known->second);
    if (added > 0 && totals.size() < kMostActivities) totals[name] += added;
  }
}

void StateEditor::SetFigures(pb::JobStatus figures) {
  summary().set_cpu_seconds(figures.cpu_seconds());
  summary().set_seconds(figures.seconds());
  summary().set_progress(figures.progress());
  if (figures.has_damaged_lines()) summary().set_damaged_lines(figures.damaged_lines());
  NoteStall(figures.longest_stall_seconds());
  summary().set_advanced_seconds(figures.advanced_seconds());
  summary().set_rows_per_second(figures.rows_per_second());
  summary().clear_seconds_left();
  if (figures.has_seconds_left()) summary().set_seconds_left(figures.seconds_left());
  summary().mutable_history()->Swap(figures.mutable_history());
}

void StateEditor::NoteGreeted(Slot slot) {
  ProcessView& view = observed_.view(slot);
  view.greeted_on = view.connection;
  if (!slot.is_server()) observed_.workers[slot.id].sent = {};
}

void StateEditor::NoteGrantsSent(TaskIndex id) {
  observed_.workers[id].sent.grants = GrantCount(cluster_.saved_task(id));
  observed_.workers[id].sent.last = cluster_.saved_task(id).last();
}

void StateEditor::NoteScoring(TaskIndex id, std::optional<uint32_t> split) {
  observed_.workers[id].sent.scoring = split;
}

void StateEditor::DrainStops(MachineId id, absl::FunctionRef<bool(const Supersession&)> sent) {
  std::erase_if(observed_.machines[id].strays, sent);
}

}  // namespace nightjar
