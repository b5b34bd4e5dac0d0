#include "cli/submit/network_steps.h"

#include <algorithm>

namespace nightjar {
namespace {

constexpr uint64_t kLeastNetworkStep = 256;  // Rows.
constexpr uint64_t kEfficientNetworkStep = 12288;
constexpr uint64_t kLargestNetworkStep = 32768;
constexpr uint32_t kMostThreadsInStep = 8;

}  // namespace

// A step carries the whole network both ways, so a small one is mostly overhead. Two are in flight,
// so that one is computed while the other is saved. Further pairs follow once they are efficient.
uint64_t NetworkSteps::StepsInFlight(uint64_t workers) const {
  if (rows_in_flight_ < 8 * kLeastNetworkStep) return 1;
  return 2 * std::max<uint64_t>(std::min(rows_in_flight_ / kEfficientNetworkStep, workers) / 2, 1);
}

// More would only wait for a turn, or take cores that are better used as threads.
uint64_t NetworkSteps::UsefulWorkers(const pb::JobSpec& job) const {
  const uint64_t busy = StepsInFlight(UINT64_MAX) + 1;
  if (!HasThreads(job)) return busy;
  return std::min<uint64_t>(busy, std::max((cores_ - 1) / kMostThreadsInStep + 1, 2U));
}

uint32_t NetworkSteps::StepRows(const pb::JobSpec& job) const {
  return static_cast<uint32_t>(std::clamp(rows_in_flight_ / StepsInFlight(job.workers()),
                                          kLeastNetworkStep, kLargestNetworkStep));
}

// Two windows are in flight. With more and shorter ones, the network's rate would have to be lower.
void NetworkSteps::SetWindowAndTurns(pb::JobSpec& job) const {
  const uint64_t step = job.step_rows();
  const uint64_t steps = std::clamp<uint64_t>(rows_in_flight_ / step, 1, 2UL * job.workers());
  // The step that fills a window may be a little short.
  job.set_window_rows((steps + 1) / 2 * step - step / 2);
  if (steps < job.workers() * (job.staleness() + 1UL)) job.set_rows_in_flight(steps * step);
}

// Each thread sums a gradient of its own for the whole network, which few rows do not pay for.
uint32_t NetworkSteps::Threads(const pb::JobSpec& job) const {
  constexpr uint32_t kRowsWorthAThread = 768;
  return std::clamp(
      std::min((cores_ + job.workers() / 2) / job.workers(), job.step_rows() / kRowsWorthAThread),
      1U, kMostThreadsInStep);
}

}  // namespace nightjar
