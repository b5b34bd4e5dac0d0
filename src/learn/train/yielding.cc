#include "learn/train/yielding.h"

#include "job/shape.h"

namespace nightjar {

void Yielding::Observe(Time now, ProcessorTicks ticks) {
  constexpr Duration kShortestSample = 1s;
  if (sampled_at_ && now - *sampled_at_ < kShortestSample) return;
  const ProcessorTicks before = std::exchange(sampled_, ticks);
  if (!std::exchange(sampled_at_, now)) return;
  // Only a thread that wants to run can lose time, so idle time does not count.
  loses_time_ = ticks.stolen > before.stolen && ticks.worked >= before.worked &&
                2 * (ticks.stolen - before.stolen) >= ticks.worked - before.worked;
}

bool Yielding::IsDue(const Pace& pace) const {
  return loses_time_ && 4 * pace.lagging_rows > job_.rows_in_flight() && !WouldFinishLate(pace);
}

// No other task can take over the splits and spans that this one holds.
bool Yielding::WouldFinishLate(const Pace& pace) const {
  constexpr double kTimesSlower = 3;
  const auto epoch_rows =
      static_cast<double>(job_.matrices(0).schedule().job_rows());  // Estimated.
  const double left = epoch_rows * job_.epochs() - static_cast<double>(pace.job_rows);
  const double held = pace.held_share * epoch_rows + static_cast<double>(LotsOfWorker(job_)) *
                                                         job_.span_steps() * job_.step_rows();
  return kTimesSlower * held > left / pace.workers;
}

}  // namespace nightjar
