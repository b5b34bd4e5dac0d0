#include "core/master/judgement/step_timeout.h"

#include <absl/strings/str_format.h>

#include <algorithm>

namespace nightjar {
namespace {

// What is left of the promise is for the successor's start.
constexpr Duration kDefaultStepTimeout = kPromise - kOneFault;
constexpr Duration kDefaultStartTimeout = 10min;

// At most half of the other tasks are still at their own starts.
bool OthersHaveStarted(const Cluster& cluster, TaskIndex task) {
  // A lone task's first attempt would be measured against its own earlier steps.
  if (cluster.workers.size() == 1) return cluster.task(task).attempt().number() > 1;
  // All tasks may have moved together, and they had started before that.
  if (cluster.observed.moved_for_spare.contains(task)) return true;
  int balance = 0;
  for (TaskIndex other = 0; other < cluster.workers.size(); ++other) {
    if (other == task || !cluster.task(other).attempt().has_machine()) continue;
    const pb::WorkerReport& report = cluster.workers[other].report;
    const bool waits = report.joined() && Millis(report.unaided_ms()) < kStallLimit;
    balance += report.warmed_up() || waits ? 1 : -1;
  }
  return balance >= 0;
}

}  // namespace

bool IsUsersWork(const pb::JobShape& job, Slot slot, Stall::Activity activity) {
  return job.custom_worker() && !slot.is_server() && activity != Stall::kReading;
}

std::optional<Verdict> JudgeByTimeout(const Cluster& cluster, TaskIndex task,
                                      Stall::Activity activity, Duration witnessed,
                                      bool past_deadline) {
  const auto given = [](uint32_t ms, Duration usual) { return ms != 0 ? Millis(ms) : usual; };
  const Duration step = given(cluster.job.step_timeout_ms(), kDefaultStepTimeout);
  const Duration start =
      std::max(step, given(cluster.job.start_timeout_ms(), kDefaultStartTimeout));
  const Duration usual_start =
      cluster.draft.has_longest_start_seconds()
          ? std::clamp<Duration>(2s * cluster.draft.longest_start_seconds(), step, start)
          : start;
  const pb::AttemptState& attempt = cluster.task(task).attempt();
  // A hang that begins as another fault ends would break the promise, though each alone fits it. So
  // one attempt gets less time. Its successor gets all of it, in case the step was merely long.
  const auto exceeds = [&](Duration timeout) {
    const bool hurries =
        past_deadline && timeout <= kDefaultStepTimeout && !attempt.follows_timeout();
    return witnessed >= (hurries ? std::min(timeout, kUnprovenStallLimit) : timeout);
  };
  if (!exceeds(step)) return std::nullopt;

  const bool compares = activity == Stall::kComparing;  // It loads the previous model.
  const bool warmed_up = cluster.workers[task].report.warmed_up();
  // Two cases may include a warm-up, and still should keep the promise where starts are quick: a
  // model may be compiled anew for scoring, and a hung attempt's successor may hang at once.
  const bool is_usual = !compares && (warmed_up || attempt.follows_timeout());
  const bool timed_out =
      (warmed_up && activity == Stall::kStep) || exceeds(is_usual ? usual_start : start);
  // A start that is far longer than the others is probably a hang. It may be a compilation with a
  // cold cache, so its successor gets the whole timeout, and nobody is blamed.
  const bool starts =
      !compares && !warmed_up && !(cluster.task(task).done() && attempt.number() == 1);
  const bool cuts_start = !timed_out && starts && cluster.job.start_timeout_ms() == 0 &&
                          !attempt.start_was_cut() && exceeds(usual_start) &&
                          OthersHaveStarted(cluster, task);
  if (!timed_out && !cuts_start) return std::nullopt;
  return Verdict{
      .cause = pb::Replacement::HUNG,
      .detail = absl::StrFormat("%s after %.1f s", Describe(activity), Seconds(witnessed)),
      .stalled = timed_out ? witnessed : Duration{},
      .timed_out = timed_out,
      .cuts_start = cuts_start};
}

}  // namespace nightjar
