#include "cluster/status/metrics.h"

#include <algorithm>
#include <nlohmann/json.hpp>
#include <vector>

#include "cluster/status/exposition.h"
#include "cluster/status/output_status.h"
#include "cluster/status/status_text.h"
#include "core/protocol/step_times.h"

namespace nightjar {
namespace {

void AddJob(const pb::JobStatus& status, Exposition& out) {
  out.Family("state", "1 for the job's present state.");
  for (int state = 0; state < pb::JobStatus::State_ARRAYSIZE; ++state) {
    out.Labelled("state", StateName(static_cast<pb::JobStatus::State>(state)),
                 state == status.state());
  }
  out.Single("stalled", "1 while the master names something that holds up a running job.",
             status.state() == pb::JobStatus::RUNNING && !status.explanation().empty());
  out.Single("progress_ratio", "The share of the input that is trained.", status.progress());
  out.Single("elapsed_seconds", "Time since the job was submitted.", status.seconds());
  if (status.has_seconds_left()) {
    out.Single("remaining_seconds", "A forecast of the time left to train.", status.seconds_left());
  }
  out.Single("rows_trained_total", "Rows trained and saved.", status.rows_trained());
  out.Single("rows_skipped_total", "Damaged lines.", DamagedLines(status));
  out.Single("recent_loss", "Training loss over about the last tenth of the rows.",
             RecentLoss(status));
  if (const std::vector<OutputStatus> outputs = OutputsIn(status); !outputs.empty()) {
    out.Family("output_rows_total", "Trained rows that have taught each output.");
    for (const OutputStatus& output : outputs) out.Labelled("output", output.label, output.rows);
    out.Family("output_loss", "Each output's mean log loss or deviance on those rows.");
    for (const OutputStatus& output : outputs) out.Labelled("output", output.label, output.loss);
  }
  out.Single("cpu_seconds_total", "CPU time of all the job's processes.", status.cpu_seconds());
  out.Single("longest_stall_seconds", "The longest stall so far.", status.longest_stall_seconds());
  out.Single("save_point_age_seconds", "The age of the newest save point, or else of the job.",
             UnsavedSeconds(status));
  out.Single("master_attempt", "The master's attempt number.", status.master().attempt());
  out.Family("attempts_replaced_total", "Worker and server attempts that were replaced.");
  for (int cause = 0; cause < status.replaced_by_cause_size(); ++cause) {
    out.Labelled("cause", CauseName(cause), status.replaced_by_cause(cause));
  }
}

void AddTasks(const pb::JobStatus& status, Exposition& out) {
  int finished = 0, absent = 0, waiting = 0;
  std::vector<uint64_t> steps;
  for (const pb::ProcessStatus& task : status.tasks()) {
    finished += task.finished();
    if (task.finished()) continue;
    absent += task.pid() == 0;
    waiting += task.pid() != 0 && task.waiting();
    if (task.joining()) continue;
    // A task that joined late has the others' clocks, though not their number of steps.
    steps.push_back(task.steps());
    for (const uint64_t clock : task.clocks()) steps.back() = std::max(steps.back(), clock);
  }
  out.Family("tasks", "Tasks, by what they last reported.");
  out.Labelled("state", "working", status.tasks_size() - finished - absent - waiting);
  out.Labelled("state", "waiting", waiting);
  out.Labelled("state", "no_process", absent);
  out.Labelled("state", "finished", finished);
  out.Single("task_lag_steps", "How far the last unfinished task is behind the first.",
             steps.empty() ? 0 : std::ranges::max(steps) - std::ranges::min(steps));
}

void AddStepTimes(const pb::JobStatus& status, Exposition& out) {
  out.Family("steps_timed_total", "Steps that took at most this many seconds, waits included.");
  uint64_t steps = 0;
  for (int bucket = 0; bucket < status.step_times_size(); ++bucket) {
    steps += status.step_times(bucket);
    out.Labelled("le", StepTimeBoundSeconds(bucket), steps);
  }
  out.Labelled("le", "+Inf", steps);
}

void AddShards(const pb::JobStatus& status, Exposition& out) {
  out.Single("degraded_shards", "Shards with too few in-sync copies.", status.degraded_shards());
  const auto each = [&](const char* name, const char* help, auto value) {
    out.Family(name, help);
    for (const auto& shard : status.shards())
      out.Labelled("shard", shard.id(), std::invoke(value, shard));
  };
  each("shard_serving", "1 while the shard can commit.", &pb::ShardStatus::serving);
  each("shard_copies", "In-sync copies.", &pb::ShardStatus::in_sync_size);
  each("shard_keys_per_second", "The primary's load.", &pb::ShardStatus::keys_per_second);
  each("shard_parked_reads", "Reads that wait at the bound.", &pb::ShardStatus::parked_reads);
  each("shard_commit_wait_seconds", "How long the oldest uncommitted entry has waited.",
       [](const pb::ShardStatus& shard) { return shard.commit_wait_ms() / 1e3; });
  out.Family("server_queued_bytes", "Uncommitted steps and parked reads.");
  for (const auto& server : status.servers())
    out.Labelled("server", server.id(), server.queued_bytes());
}

void AddClusterJobs(const JobList& jobs, Exposition& out) {
  out.Family("cluster_job", "1 for each of the cluster's running and waiting jobs.");
  for (const JobList& job : jobs) {
    std::string labels = Exposition::Label("id", job.value("job", ""));  // Prometheus sets `job`.
    for (const char* name : {"state", "owner", "out", "explanation"}) {
      absl::StrAppend(&labels, ",", Exposition::Label(name, job.value(name, "")));
    }
    out.Sample(labels, 1);
  }
}

}  // namespace

std::string PrometheusText(const pb::JobStatus& status, const JobList& jobs) {
  Exposition out;
  AddJob(status, out);
  AddTasks(status, out);
  AddStepTimes(status, out);
  AddShards(status, out);
  AddClusterJobs(jobs, out);
  return out.Take();
}

}  // namespace nightjar
