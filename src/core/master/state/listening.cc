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
    const Duration counted = gap <= 2 * kTick ? gap : kTick / 2;
    now_ += counted;
    NoteDistraction(gap, counted);
  } else if (ability == Ability::kDeaf) {
    NoteDistraction(gap, {});
  } else {
    if (rests_.empty() || rests_.back().at < now_) rests_.push_back({now_, {}});
    rests_.back().length += gap;
    rested_ += gap;
    while (Since(rests_.front().at) > 2 * kPromise) rests_.pop_front();
  }
}

// A stretch of listening counts if the master was awake throughout, and the clock ran at half speed
// or more.
void ListeningClock::NoteDistraction(Duration gap, Duration counted) {
  distracted_for_ += std::min(gap, kTimeForVerdict);
  lost_in_stretch_ += gap - counted;
  const bool is_broken = awake_since_ > stretch_began_ || lost_in_stretch_ > kTimeForVerdict;
  if (!is_broken && Since(stretch_began_) < kTimeForVerdict) return;
  if (!is_broken) distracted_for_ = {};
  stretch_began_ = now_;
  lost_in_stretch_ = {};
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
