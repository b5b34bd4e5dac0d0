#include "core/master/state/listening.h"

#include <algorithm>
#include <utility>

namespace nightjar {
namespace {

constexpr Duration kOutage = kPromise / 2;  // A longer gap is no delay.

}  // namespace

void ListeningClock::Advance(Time now, bool able_to_act) {
  const Duration gap = last_ == Time::min() ? Duration{} : now - last_;
  last_ = now;
  if (!able_to_act || gap >= kWitnessedLimit) awake_since_ = now_;
  if (!able_to_act) return;
  // A master that was held up has unread reports waiting, so little of that time counts.
  now_ += gap <= 2 * kTick ? gap : kTick / 2;
}

void ListeningClock::ObserveGap(Duration gap, RecentMaximum& sender) {
  if (gap > kOutage) return;
  const Duration late = std::min(gap - report_interval_, kMostLateness);
  sender.Observe(now_, late);
  lateness_.Observe(now_, late);
}

void RecentMaximum::Observe(Moment now, Duration duration) {
  if (duration <= At(now)) return;
  longest_ = duration;
  longest_at_ = now;
}

Duration RecentMaximum::At(Moment now) const {
  return std::max(Duration{}, longest_ - (now - longest_at_) / forgetting_);
}

void RecentShare::Observe(Moment now, double total_seconds) {
  const double growth = total_seconds - std::exchange(total_, total_seconds);
  const std::optional<Moment> before = std::exchange(observed_, now);
  if (!before || growth < 0) return;
  const double elapsed = Seconds(now - *before);
  const double kept = memory_seconds_ / (memory_seconds_ + elapsed);
  counted_ = (counted_ + growth) * kept;
  seconds_ = (seconds_ + elapsed) * kept;
}

}  // namespace nightjar
