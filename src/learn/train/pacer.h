// Sizes a task's steps, so that a slow machine takes fewer rows instead of holding the others at
// the staleness bound, and so that every task's clock keeps ticking however slow the job is.
#pragma once

#include <algorithm>

#include "base/time.h"
#include "job/job.pb.h"
#include "nightjar/client.h"

namespace nightjar {

// A task's quota is the job's, times its own speed over the average worker's. Its own speed leaves
// out waiting and the average includes it, so steps stay whole when servers are slow, and cannot
// shrink everywhere at once.
class Pacer {
 public:
  struct Step {
    uint32_t rows = 0;
    Duration period{};    // Since the step before.
    Duration waited{};    // The part of it spent on the servers.
    Duration pace_age{};  // Since the reply that told the job's pace.
  };

  // With `few_sizes`, a quota is the whole step, its half, its quarter and so on. PyTorch compiles
  // its kernels anew for each number of rows, which takes longer than a step.
  Pacer(uint32_t step_rows, uint32_t workers, bool few_sizes = false)
      : step_rows_(step_rows),
        workers_(workers),
        few_sizes_(few_sizes),
        quota_(std::min(step_rows, kFirstQuota)) {}

  size_t quota() const;
  // The rows of a span's next step, if this many are left.
  size_t StepOf(size_t left) const;
  // It would fall behind the average worker even if it never had to wait.
  bool slow() const { return slow_; }
  // For sudden trouble, such as input that slows to a trickle. Ending the step early keeps this
  // task's clock near the others', so that they need not wait for it.
  Duration deadline() const { return std::max<Duration>(500ms, usual_period_ * 3 / 2); }

  void Observe(const Step& step, const Pace& pace);

 private:
  static constexpr uint32_t kFirstQuota = 32768;  // While the job's speed is unknown.

  // Rows a second, over the last few steps.
  struct Speed {
    double rows = 0;
    double seconds = 0;
    void Add(uint64_t more_rows, Duration time);
  };

  uint32_t step_rows_;
  uint32_t workers_;
  bool few_sizes_;
  size_t quota_;
  bool slow_ = false;
  Speed own_;
  Speed achieved_;  // This task's, with its waits.
  Speed job_;
  std::optional<uint64_t> job_rows_;
  Duration pace_age_{};         // Of that count, at the step before.
  Duration usual_period_ = 2s;  // Of a whole step at the average worker's speed.
};

// Bounds a span by time. A task's clock stands still while the slow lane travels, and a new attempt
// may have to compute a whole span again before it can commit anything.
class SpanPacer {
 public:
  struct Span {
    uint32_t rows = 0;
    Duration computed{};
    Duration travelled{};  // From the start of the span until its first fast step had weights.
  };

  // The most rows of a span whose steps have `step_rows`.
  size_t MostRows(size_t step_rows) const;
  void Observe(const Span& span);

 private:
  double rows_ = 0;  // These two are sums over the last few spans.
  double seconds_ = 0;
};

// How many empty steps would bring a task at `step` level with the mean, up to `staleness`. Steps
// with rows cannot close such a gap, since they queue at the servers like everyone's.
uint32_t StepsBehind(StepNumber step, const Pace& pace, uint32_t staleness);

// How many fast steps a span should have at this point of the job. Spans are short at
// the start, while every weight changes quickly, and at the end, so that the tasks finish together.
uint32_t StepsOfSpan(const pb::JobSpec& job, const Pace& pace);

}  // namespace nightjar
