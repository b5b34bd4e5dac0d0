#include "cli/submit/network_steps.h"

#include <algorithm>

namespace nightjar {
namespace {

constexpr uint64_t kLeastNetworkStep = 256;  // Rows.
constexpr uint64_t kEfficientRowsOfThread = 1536;
constexpr uint64_t kLargestNetworkStep = 32768;

}  // namespace

uint64_t NetworkSteps::MostStandingSteps(const JobOptions& options) {
  if (options.span_steps == 1) return kStandingSteps;
  return std::clamp(options.staleness.value_or(UINT32_MAX), kStandingSteps, 2 * kStandingSteps);
}

double NetworkSteps::Shortening(const pb::JobSpec& job) {
  if (!job.standing_turns()) return 1;
  const uint64_t steps = job.rows_in_flight() / job.step_rows() / job.workers();
  return static_cast<double>(steps) / kStandingSteps;
}

// A step carries the whole network both ways, so a small one is mostly overhead. Two are in flight,
// so that one is computed while the other is saved. Further pairs follow once they are efficient.
uint64_t NetworkSteps::StepsInFlight(uint64_t workers) const {
  if (rows_in_flight_ < 8 * kLeastNetworkStep) return 1;
  const uint64_t efficient = rows_in_flight_ / (kEfficientRowsOfThread * most_threads_);
  return 2 * std::max<uint64_t>(std::min(efficient, workers) / 2, 1);
}

uint64_t NetworkSteps::BusyWorkers(std::optional<uint32_t> step_rows) const {
  return (step_rows ? std::max<uint64_t>(rows_in_flight_ / *step_rows, 1)
                    : StepsInFlight(UINT64_MAX)) +
         1;
}

// More would only wait for a turn, or take cores that are better used as threads.
uint64_t NetworkSteps::UsefulWorkers(const pb::JobSpec& job) const {
  const uint64_t busy = BusyWorkers();
  if (!HasThreads(job)) return busy;
  return std::min<uint64_t>(busy, std::max((cores_ - 1) / most_threads_ + 1, 2U));
}

uint32_t NetworkSteps::StepRows(const pb::JobSpec& job, uint64_t most_standing_rows,
                                uint64_t most_steps) const {
  const uint64_t of_task = rows_in_flight_ / job.workers();
  const uint64_t least_standing = 2 * kEfficientRowsOfThread * most_threads_;
  if (HasThreads(job) && of_task >= kStandingSteps * least_standing) {
    const uint64_t standing = of_task / std::min(of_task / least_standing, most_steps);
    // A task's clock stands still while it computes, so few threads get a shorter step.
    return static_cast<uint32_t>(
        std::min({standing, CoresOfWorker(job) * kLargestNetworkStep, most_standing_rows}));
  }
  return static_cast<uint32_t>(std::clamp(rows_in_flight_ / StepsInFlight(job.workers()),
                                          kLeastNetworkStep, kLargestNetworkStep));
}

// Two windows are in flight. With more and shorter ones, the network's rate would have to be lower.
void NetworkSteps::SetWindowAndTurns(pb::JobSpec& job, uint64_t most_steps) const {
  const uint64_t step = job.step_rows();
  const uint64_t of_task = std::min(rows_in_flight_ / step / job.workers(), most_steps);
  job.set_standing_turns(HasThreads(job) && job.workers() > 1 &&
                         job.staleness() >= kStandingSteps && of_task >= kStandingSteps);
  const uint64_t steps = job.standing_turns()
                             ? of_task * job.workers()
                             : std::clamp<uint64_t>(rows_in_flight_ / step, 1, 2UL * job.workers());
  // The step that fills a window may be a little short.
  job.set_window_rows((steps + 1) / 2 * step - step / 2);
  if (job.standing_turns() || steps < job.workers() * (job.staleness() + 1UL)) {
    job.set_rows_in_flight(steps * step);
  }
}

// Each thread sums a gradient of its own for the whole network, which few rows do not pay for.
uint32_t NetworkSteps::Threads(const pb::JobSpec& job) const {
  constexpr uint32_t kRowsWorthAThread = 768;
  return std::clamp(job.step_rows() / kRowsWorthAThread, 1U, CoresOfWorker(job));
}

uint32_t NetworkSteps::CoresOfWorker(const pb::JobSpec& job) const {
  return std::clamp((cores_ + job.workers() / 2) / job.workers(), 1U, most_threads_);
}

}  // namespace nightjar
