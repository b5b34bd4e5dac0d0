#include "core/master/state/listening.h"

#include <algorithm>
#include <utility>

namespace nightjar {
namespace {

constexpr Duration kOutage = kPromise / 2;  // A longer gap is no delay.

}  // namespace

void ListeningClock::Advance(Time now, Ability ability) {
  const Duration gap = last_ == Time::min() ? Duration{} : now - last_;
  last_ = now;
  if (ability == Ability::kDeaf || gap >= kWitnessedLimit) awake_since_ = now_;
  if (ability == Ability::kActs) {
    // A master that was held up has unread reports waiting, so little of that time counts.
    now_ += gap <= 2 * kTick ? gap : kTick / 2;
  } else if (ability == Ability::kAwaitsStore) {
    if (rests_.empty() || rests_.back().at < now_) rests_.push_back({now_, {}});
    rests_.back().length += gap;
    rested_ += gap;
    while (Since(rests_.front().at) > 2 * kPromise) rests_.pop_front();
  }
}

Moment ListeningClock::running_since() const {
  return rests_.empty() ? awake_since_ : std::max(awake_since_, rests_.back().at);
}

Moment ListeningClock::Before(Moment heard, Duration lasted) const {
  Moment began = heard - lasted;
  for (auto rest = rests_.rbegin(); rest != rests_.rend() && began < rest->at; ++rest) {
    if (rest->at <= heard) began = std::min(began + rest->length, rest->at);
  }
  return began;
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
