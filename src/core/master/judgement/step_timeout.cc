#include "core/master/judgement/step_timeout.h"

#include <absl/strings/str_format.h>

#include <algorithm>

namespace nightjar {
namespace {

// What is left of the promise is for the successor's start.
constexpr Duration kDefaultStepTimeout = kPromise - kOneFault;
constexpr Duration kDefaultStartTimeout = 10min;
// Each start that was cut off gives the task's next so many times as long. An honest start that is
// cut off begins again, so the limit rises steeply: 20 s, 160 s, and then the whole timeout.
constexpr int kStartLimitGrowth = 8;

// The attempt is past its warm-up, or has for a while only waited for others or made quick steps.
bool HasStarted(const WorkerView& worker) {
  constexpr Duration kAWhile = kStallLimit / 2;
  return worker.report.warmed_up() ||
         (worker.report.joined() && Millis(worker.report.unaided_ms()) < kAWhile &&
          worker.last_heard - worker.first_heard >= kAWhile);
}

// How many attempts before this one were cut off as they started. A task's first attempt has no
// predecessor, but the held-out split that it scores may have come from another task.
uint32_t CutsBefore(const Cluster& cluster, TaskIndex task) {
  const pb::AttemptState& attempt = cluster.task(task).attempt();
  const std::optional<uint32_t>& split = cluster.workers[task].sent.scoring;
  if (!split || attempt.number() > 1) return attempt.cut_starts();
  const auto cuts = cluster.observed.scoring_cut_starts.find(*split);
  return cuts == cluster.observed.scoring_cut_starts.end() ? 0 : cuts->second;
}

// While most tasks are still starting, they may all be compiling. So only one is cut off, and the
// others follow once a successor has shown that this helps. A scorer may get no successor, since an
// idle task can take its split, so scorers do not wait for one.
bool MayCutStart(const Cluster& cluster, TaskIndex task) {
  if (cluster.task(task).attempt().cut_starts() > 0 || cluster.workers[task].sent.scoring)
    return true;
  int balance = 0;
  bool another_was_cut = false;
  for (TaskIndex other = 0; other < cluster.workers.size(); ++other) {
    const pb::AttemptState& attempt = cluster.task(other).attempt();
    if (other == task) continue;
    another_was_cut |= attempt.cut_starts() > 0;
    if (!attempt.has_machine()) continue;
    const bool has_started = HasStarted(cluster.workers[other]);
    if (has_started && attempt.number() > 1) return true;
    balance += has_started ? 1 : -1;
  }
  return !another_was_cut || balance > 0;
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
  const Duration quick_start =
      std::clamp<Duration>(2s * cluster.draft.longest_start_seconds(), step, start);
  const Duration usual_start = cluster.draft.has_longest_start_seconds() ? quick_start : start;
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
  // A start that is longer than any has needed so far may be a hang, and only a second attempt can
  // tell. It may also be a compilation with a cold cache, so nobody is blamed. A short
  // --step-timeout says nothing about starts.
  Duration start_limit = std::max(quick_start, kDefaultStepTimeout);
  for (uint32_t cuts = CutsBefore(cluster, task); cuts > 0 && start_limit < start; --cuts) {
    start_limit *= kStartLimitGrowth;
  }
  const bool starts = !compares && !warmed_up;
  const bool cuts_start = !timed_out && starts && cluster.job.start_timeout_ms() == 0 &&
                          exceeds(start_limit) && MayCutStart(cluster, task);
  if (!timed_out && !cuts_start) return std::nullopt;
  return Verdict{
      .cause = pb::Replacement::HUNG,
      .detail = absl::StrFormat("%s after %.1f s%s", Describe(activity), Seconds(witnessed),
                                cuts_start ? " (for slow starts, give --start-timeout)" : ""),
      .stalled = timed_out ? witnessed : Duration{},
      .timed_out = timed_out,
      .cuts_start = cuts_start};
}

}  // namespace nightjar
