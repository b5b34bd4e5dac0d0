#include "learn/train/pacer.h"

#include <algorithm>
#include <cmath>
#include <utility>

namespace nightjar {
namespace {
// Leaves most of the promised 30 s for a sudden slowdown, with two steps already parsed.
constexpr double kLongestPeriod = 4;  // Seconds.
constexpr double kLatePeriod = 2 * kLongestPeriod;
constexpr double kFewestRows = 1024;  // Fewer would make a step no quicker.
constexpr double kSlowSpeed = 0.7;
// At the start few rows are saved, so the average seems low, and a slow task would take whole
// steps.
constexpr double kMostGrowth = 2.5;
}  // namespace

void Pacer::Speed::Add(uint64_t more_rows, Duration time) {
  constexpr double kMemory = 0.75;
  rows = kMemory * rows + static_cast<double>(more_rows);
  seconds = kMemory * seconds + std::chrono::duration<double>(time).count();
}

void Pacer::Observe(const Step& step, const Pace& pace) {
  const uint64_t before = job_rows_.value_or(pace.job_rows);
  const bool first = !job_rows_;
  if (pace.workers > 0) workers_ = pace.workers;
  job_rows_ = std::max(before, pace.job_rows);
  // The counts are from replies, so their time is that between replies. While steps grow, a step's
  // period is longer, and a slow task would take the others for as slow as itself.
  const Duration counted = std::exchange(pace_age_, step.pace_age) + step.period - step.pace_age;
  if (first) return;
  job_.Add(*job_rows_ - before, counted);
  if (step.rows > 0) own_.Add(step.rows, step.period - step.waited);
  achieved_.Add(step.rows, step.period);
  if (job_.rows == 0 || own_.seconds == 0) return;

  // A task that holds the others back also drags the average down, so it must aim well below it.
  const bool holding = pace.parked.count() == 0 && 2 * pace.others_parked >= workers_;
  const double average = job_.rows / job_.seconds / workers_;
  const double speed = own_.rows / own_.seconds / average;
  slow_ = speed < kSlowSpeed;
  const double share = (holding ? 0.5 : 0.92) * speed;
  const double fair = std::clamp(share, 1.0 / 16, 1.0) * step_rows_;
  // The average counts the tasks that have finished, so it says little about the last few. A task
  // that achieves over twice the average sizes its steps by its own speed.
  const double expected = std::max(average, achieved_.rows / achieved_.seconds / 2);
  const double timely = std::max(kLongestPeriod * expected, kFewestRows);
  // The average tends to 0 while the job stands still.
  const std::chrono::duration<double> period(
      std::min(std::min<double>(step_rows_, timely) / average, kLongestPeriod));
  usual_period_ = std::chrono::duration_cast<Duration>(period);
  // The average follows a sudden slowdown only after several long steps, and meanwhile whole steps
  // would outrun a joiner that training yields to. So one late step shortens the next at once.
  const double seconds = std::chrono::duration<double>(step.period).count();
  const double most = step.rows > 0 && seconds > kLatePeriod
                          ? std::max(step.rows * kLongestPeriod / seconds, kFewestRows)
                          : kMostGrowth * static_cast<double>(quota_);
  quota_ = static_cast<size_t>(std::ceil(std::min({fair, timely, most})));
}

size_t Pacer::quota() const {
  if (!few_sizes_) return quota_;
  size_t rows = step_rows_;
  while (3 * rows > 4 * quota_) rows /= 2;
  return rows;
}

size_t Pacer::StepOf(size_t left) const {
  if (few_sizes_) return std::min(left, quota());
  return left / std::max<size_t>((left + quota_ - 1) / quota_, 1);
}

size_t SpanPacer::MostRows(size_t step_rows) const {
  constexpr size_t kFirstSteps = 4;
  if (seconds_ == 0) return kFirstSteps * step_rows;
  const auto timely = static_cast<size_t>(kLongestPeriod * rows_ / seconds_);
  return std::max<size_t>(timely / step_rows, 1) * step_rows;
}

void SpanPacer::Observe(const Span& span) {
  constexpr double kMemory = 0.5;
  if (span.rows == 0) return;
  // Computing counts twice, since a successor may have to redo it with a fraction of the cores.
  const std::chrono::duration<double> longer = std::max(2 * span.computed, span.travelled);
  rows_ = kMemory * rows_ + span.rows;
  seconds_ = kMemory * seconds_ + longer.count();
}

uint32_t StepsBehind(StepNumber step, const Pace& pace, uint32_t staleness) {
  const StepNumber behind = pace.mean_steps - std::min(pace.mean_steps, step);
  return static_cast<uint32_t>(std::min<StepNumber>(behind, staleness));
}

uint32_t StepsOfSpan(const pb::JobSpec& job, const Pace& pace) {
  const uint64_t job_rows = pace.job_rows;
  constexpr uint64_t kSpansToEitherEnd = 3;
  const uint64_t all_rows = job.matrices(0).schedule().job_rows();  // An estimate.
  const uint64_t left = std::max(all_rows, job_rows) - std::min(all_rows, job_rows);
  const uint64_t steps = std::min(job_rows, left) / pace.workers / job.step_rows();
  return std::clamp<uint64_t>(steps / kSpansToEitherEnd, 1, job.span_steps());
}

}  // namespace nightjar
