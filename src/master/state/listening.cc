#include "master/state/listening.h"

#include <algorithm>

namespace nightjar {
namespace {

constexpr Duration kMostLateness = 3s;  // Keeps every timeout well inside the 30 s promise.
constexpr Duration kOutage = 15s;       // A longer gap is no delay.
constexpr int kForgetting = 20;         // A second of lateness is forgotten in this many.

}  // namespace

void ListeningClock::Advance(Time now, bool able_to_act) {
  const Duration gap = last_ == Time::min() ? Duration{} : now - last_;
  last_ = now;
  if (!able_to_act) return;
  // A master that was held up has unread reports waiting, so little of that time counts.
  now_ += gap <= 2 * kTick ? gap : kTick / 2;
}

void ListeningClock::ObserveGap(Duration gap, Lateness& sender) {
  if (gap > kOutage) return;
  const Duration late = std::min(gap - report_interval_ * 5 / 4, kMostLateness);
  sender.Observe(now_, late);
  lateness_.Observe(now_, late);
}

void Lateness::Observe(Moment now, Duration late) {
  if (late <= At(now)) return;
  worst_ = late;
  worst_at_ = now;
}

Duration Lateness::At(Moment now) const {
  return std::max(Duration{}, worst_ - (now - worst_at_) / kForgetting);
}

}  // namespace nightjar
