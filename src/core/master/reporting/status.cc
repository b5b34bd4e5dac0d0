#include "core/master/reporting/status.h"

#include <algorithm>
#include "core/protocol/trained_weight.h"

namespace nightjar {
namespace {

constexpr int kMostSamples = 240;
constexpr double kLeastSampleGap = 0.4;
constexpr double kRateSeconds = 3;

pb::ProcessStatus DescribeAttempt(const pb::MasterState& state, Slot slot) {
  const pb::AttemptState& attempt = AttemptIn(state, slot);
  pb::ProcessStatus process;
  process.set_id(slot.id);
  process.set_attempt(attempt.shown());
  if (!MayLaunch(attempt)) return process;
  process.set_host(state.machines(static_cast<int>(attempt.machine())).host());
  if (!HasEnded(state.summary().state())) process.set_pid(attempt.pid());
  return process;
}

pb::ShardStatus DescribeShard(const pb::MasterState& state, const pb::ShardConfig& config) {
  pb::ShardStatus shard;
  shard.set_id(config.shard());
  shard.set_epoch(config.epoch());
  if (config.has_primary()) shard.set_primary(config.primary().server());
  // A new master leaves a configuration as it is until it has heard from that shard.
  for (const pb::Member& member : config.in_sync()) {
    if (AttemptIn(state, Slot::Server(member.server())).number() == member.attempt()) {
      shard.add_in_sync(member.server());
    }
  }
  for (const pb::Member& member : config.joining()) shard.add_joining(member.server());
  return shard;
}

void AddToHistory(const pb::Sample& sample, pb::JobStatus& summary) {
  auto& history = *summary.mutable_history();
  if (!history.empty()) {
    const double span = sample.seconds() - history[0].seconds();
    const double gap = sample.seconds() - history.rbegin()->seconds();
    if (gap < std::max(kLeastSampleGap, span / kMostSamples)) return;
  }
  if (history.size() == kMostSamples) {
    // Drop the sample that leaves the smallest gap.
    const auto gap_without = [&](int i) {
      return history[i + 1].seconds() - history[i - 1].seconds();
    };
    int spare = 1;
    for (int i = 2; i + 1 < history.size(); ++i) {
      if (gap_without(i) < gap_without(spare)) spare = i;
    }
    history.DeleteSubrange(spare, 1);
  }
  *history.Add() = sample;
}

// A survey's finding may be about the slot's last attempt. And while a server is silent, those who
// wait for it look slow.
bool IsStillToBlame(const Cluster& cluster, Slot pace_setter) {
  for (ServerId id = 0; id < cluster.servers.size(); ++id) {
    const ServerView& server = cluster.servers[id];
    if (Slot::Server(id) != pace_setter && server.heard && !cluster.Responsive(server))
      return false;
  }
  return pace_setter.is_server() ? cluster.servers[pace_setter.id].whole_since.has_value()
                                 : cluster.workers[pace_setter.id].report.joined();
}

// Each epoch skips the same lines again, and no more epochs have begun than have been dealt out.
void CountDamagedLines(const Cluster& cluster, pb::JobStatus& summary) {
  if (summary.rows_skipped() == 0 || cluster.draft.next_split() == 0) return;
  const uint64_t epochs = (cluster.draft.next_split() - 1) / cluster.plan.splits.size() + 1;
  const uint64_t lines = (summary.rows_skipped() - 1) / epochs + 1;
  summary.set_damaged_lines(std::max(summary.damaged_lines(), lines));
}

}  // namespace

pb::JobStatus DescribeJob(const pb::MasterState& state) {
  pb::JobStatus status = state.summary();
  for (const pb::ServerState& server : state.servers()) {
    const Slot slot = Slot::Server(static_cast<ServerId>(status.servers_size()));
    pb::ProcessStatus& process = *status.add_servers() = DescribeAttempt(state, slot);
    process.set_state_dir(server.state_dir());
  }
  for (const pb::TaskState& task : state.tasks()) {
    const Slot slot = Slot::Worker(static_cast<TaskIndex>(status.tasks_size()));
    pb::ProcessStatus& process = *status.add_tasks() = DescribeAttempt(state, slot);
    process.set_finished(task.retired());
    process.set_joining(task.stage() != pb::JOINED && !task.done());
    process.set_leaving(task.leaving());
    process.set_steps(task.steps());
    *process.mutable_clocks() = task.clocks();
  }
  for (const pb::ShardState& shard : state.shards()) {
    const pb::ShardStatus& described = *status.add_shards() = DescribeShard(state, shard.config());
    if (std::cmp_less(described.in_sync_size(), state.replicas())) {
      status.set_degraded_shards(status.degraded_shards() + 1);
    }
  }
  return status;
}

pb::JobStatus DescribeLive(const Cluster& cluster) {
  pb::JobStatus status = DescribeJob(cluster.saved());
  if (HasEnded(status.state())) return status;
  status.set_explanation(ExplainStall(cluster));
  if (const auto& setter = cluster.observed.pace_setter;
      setter && IsStillToBlame(cluster, setter->slot)) {
    pb::PaceSetter& shown = *status.mutable_pace_setter();
    *shown.mutable_process() =
        setter->slot.Process(AttemptIn(cluster.saved(), setter->slot).shown());
    shown.set_host(cluster.HostOf(setter->slot));
    shown.set_detail(setter->evidence);
  }
  *status.mutable_stage_times() = cluster.observed.stage_times;
  status.set_late_rows(cluster.observed.MeanLateRows());
  status.mutable_step_times()->Add(cluster.observed.step_times.begin(),
                                   cluster.observed.step_times.end());
  for (pb::ProcessStatus& task : *status.mutable_tasks()) {
    const WorkerView& worker = cluster.workers[task.id()];
    task.set_waiting(worker.report.waiting());
    if (worker.steps.value() > 0 && !task.finished()) {
      const double working = std::max(1 - worker.waiting.value(), 0.0);
      task.set_work_ms_per_step(1000 * working / worker.steps.value());
      task.set_rows_per_second(worker.rows.value());
      if (working > 0) task.set_rows_per_work_second(worker.rows.value() / working);
    }
    if (const MachineView* machine = cluster.MachineOf(Slot::Worker(task.id()))) {
      status.set_task_report_ms(
          std::max(status.task_report_ms(), ToMilliseconds(machine->interval)));
    }
  }
  for (pb::ProcessStatus& server : *status.mutable_servers()) {
    server.set_queued_bytes(cluster.servers[server.id()].report.queued_bytes());
  }
  for (pb::ShardStatus& shard : *status.mutable_shards()) {
    if (std::string shortage = ExplainShortage(cluster, shard.id());
        !shortage.empty() && !IsLoading(cluster)) {
      shard.set_shortage(shortage);
      status.add_short_shards(std::move(shortage));
    }
    const pb::ReplicaReport* replica = cluster.PrimaryReport(shard.id());
    if (replica == nullptr) continue;
    shard.set_serving(replica->serving() && shard.in_sync_size() >= 2);
    shard.set_commit_wait_ms(replica->commit_wait_ms());
    shard.set_parked_reads(replica->parked_reads());
    shard.set_keys_per_second(cluster.shards[shard.id()].keys_per_second);
  }
  return status;
}

Chronicle::Chronicle(const Cluster& cluster) : cluster_(cluster), steps_(CountSteps()) {}

// The count rises whenever the job advances. Loading the rows of a save point is no advance.
uint64_t Chronicle::CountSteps() const {
  uint64_t steps = std::max(cluster_.draft.summary().rows_trained(), cluster_.job.base().rows());
  for (const pb::TaskState& task : cluster_.draft.tasks()) steps += task.steps();
  return steps;
}

pb::JobStatus Chronicle::Update(double saved_share) {
  pb::JobStatus summary = cluster_.draft.summary();
  double cpu_seconds = cluster_.draft.past_cpu_seconds();
  for (const auto& machine : cluster_.draft.machines()) cpu_seconds += machine.cpu_seconds();
  summary.set_cpu_seconds(std::max(summary.cpu_seconds(), cpu_seconds));
  CountDamagedLines(cluster_, summary);
  if (HasEnded(cluster_.saved().summary().state())) return summary;
  summary.set_seconds(std::max(summary.seconds(), cluster_.observed.seconds));

  // Splits give exact but coarse bounds, and the estimated rows fill in between them.
  const double epochs = std::max(cluster_.job.epochs(), 1U);
  const double in_hand = cluster_.job.workers() /
                         std::max(static_cast<double>(cluster_.plan.splits.size()) * epochs, 1.0);
  const double expected = static_cast<double>(cluster_.plan.estimated_rows) * epochs;
  const auto seen = static_cast<double>(summary.rows_trained() + summary.rows_skipped());
  const double share =
      std::clamp(expected > 0 ? seen / expected : 0, saved_share, saved_share + in_hand);
  // Workers report their splits before the servers report the rows in them.
  if (seen > 0 || expected == 0)
    summary.set_progress(std::max(summary.progress(), std::min(share, 0.999)));

  // Workers time their own waits, but none may be left to do so.
  const uint64_t steps = CountSteps();
  const bool advanced = std::exchange(steps_, steps) != steps;
  // A stall may have begun under an earlier master, or in the job before this one.
  if (!advanced_ && summary.advanced_seconds() > 0) {
    const std::chrono::duration<double> stood(summary.seconds() - summary.advanced_seconds());
    advanced_ = cluster_.clock.now() - std::chrono::duration_cast<Duration>(stood);
  }
  if (advanced_ && summary.state() <= pb::JobStatus::RUNNING) {
    const Duration stall = cluster_.clock.Since(*advanced_) - cluster_.clock.overdue();
    summary.set_longest_stall_seconds(std::max(summary.longest_stall_seconds(), Seconds(stall)));
  }
  if (advanced) {
    advanced_ = cluster_.clock.now();
    summary.set_advanced_seconds(summary.seconds());
  }
  if (summary.state() == pb::JobStatus::STARTING) return summary;
  // The rows that a new master inherits lack those trained while there was none.
  if (summary.rows_trained() > 0 && cluster_.observed.rows_counted_at == 0) {
    summary.set_rows_per_second(0);
    return summary;
  }

  // Rows come in reports, so they are dated by the report unless one is overdue.
  pb::Sample sample = TotalsOf(summary);
  sample.set_seconds(std::max(cluster_.observed.rows_counted_at,
                              cluster_.observed.seconds - Seconds(cluster_.clock.overdue())));
  UpdateRates(sample, summary);
  AddToHistory(sample, summary);
  return summary;
}

void Chronicle::UpdateRates(const pb::Sample& sample, pb::JobStatus& summary) {
  if (first_.rows() == 0) first_ = sample;
  if (recent_.empty() || sample.seconds() >= recent_.back().seconds() + kLeastSampleGap) {
    recent_.push_back(sample);
  }
  while (recent_.size() > 1 && sample.seconds() - recent_[1].seconds() >= kRateSeconds) {
    recent_.pop_front();
  }
  const double span = sample.seconds() - recent_.front().seconds();
  const auto rows = static_cast<double>(sample.rows() - recent_.front().rows());
  const bool running = summary.state() == pb::JobStatus::RUNNING;
  summary.set_rows_per_second(running && span >= kLeastSampleGap ? rows / span : 0);
  summary.clear_seconds_left();
  if (summary.rows_per_second() > 0 && summary.progress() > 0) {
    summary.set_seconds_left(ForecastSeconds(sample, summary));
  }
}

// Looks as many rows back as are left, so that a few slow seconds hardly move a forecast of an
// hour.
double Chronicle::ForecastSeconds(const pb::Sample& now, const pb::JobStatus& summary) const {
  const double rows_left = RowsLeft(summary);
  const auto rows_since = [&](const pb::Sample& then) {
    return static_cast<double>(now.rows() - then.rows());
  };
  const pb::Sample* since =
      first_.seconds() < recent_.front().seconds() ? &first_ : &recent_.front();
  for (const pb::Sample& then : summary.history()) {
    if (then.seconds() > recent_.front().seconds() || rows_since(then) < rows_left) break;
    if (then.seconds() > since->seconds()) since = &then;
  }
  return (now.seconds() - since->seconds()) * rows_left / rows_since(*since);
}

}  // namespace nightjar
