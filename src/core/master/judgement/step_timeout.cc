#include "core/master/judgement/step_timeout.h"

#include <absl/strings/str_format.h>

#include <algorithm>

namespace nightjar {
namespace {

// What is left of the promise is for the successor's start.
constexpr Duration kDefaultStepTimeout = kPromise - kOneFault;
constexpr Duration kDefaultStartTimeout = 10min;

Duration TimeoutOf(const Cluster& cluster, TaskIndex task, Stall::Activity activity) {
  const auto given = [](uint32_t ms, Duration usual) { return ms != 0 ? Millis(ms) : usual; };
  const Duration step = given(cluster.job.step_timeout_ms(), kDefaultStepTimeout);
  const Duration start =
      std::max(step, given(cluster.job.start_timeout_ms(), kDefaultStartTimeout));
  if (activity == Stall::kComparing) return start;  // It loads the previous model.
  const bool warmed_up = cluster.workers[task].report.warmed_up();
  if (activity == Stall::kStep && warmed_up) return step;
  // Two cases may include a warm-up, and still should keep the promise where starts are quick: a
  // model may be compiled anew for scoring, and a hung attempt's successor may hang at once.
  const bool is_measured = cluster.draft.has_longest_start_seconds();
  if (is_measured && (warmed_up || cluster.task(task).attempt().follows_timeout())) {
    return std::clamp<Duration>(2s * cluster.draft.longest_start_seconds(), step, start);
  }
  return start;
}

}  // namespace

bool IsUsersWork(const pb::JobShape& job, Slot slot, Stall::Activity activity) {
  return job.custom_worker() && !slot.is_server() && activity != Stall::kReading;
}

std::optional<Verdict> JudgeByTimeout(const Cluster& cluster, TaskIndex task,
                                      Stall::Activity activity, Duration witnessed,
                                      bool past_deadline) {
  Duration timeout = TimeoutOf(cluster, task, activity);
  // A hang that begins as another fault ends would break the promise, though each alone fits it. So
  // one attempt gets less time. Its successor gets all of it, in case the step was merely long.
  if (past_deadline && timeout <= kDefaultStepTimeout &&
      !cluster.task(task).attempt().follows_timeout()) {
    timeout = std::min(timeout, kUnprovenStallLimit);
  }
  if (witnessed < timeout) return std::nullopt;
  return Verdict{
      .cause = pb::Replacement::HUNG,
      .detail = absl::StrFormat("%s after %.1f s", Describe(activity), Seconds(witnessed)),
      .stalled = witnessed,
      .timed_out = true};
}

}  // namespace nightjar
