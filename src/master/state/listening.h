// Time as the failure detector counts it.
#pragma once

#include "base/time.h"

namespace nightjar {

constexpr Duration kTick = 100ms;  // The master asks to be polled at least this often.

// A reading of the listening clock.
using Moment = Duration;

inline double Seconds(Duration duration) { return std::chrono::duration<double>(duration).count(); }
inline Duration Millis(uint32_t ms) { return std::chrono::milliseconds(ms); }

// How late reports have come from a sender that turned out to be alive: the worst of late, fading
// with time.
class Lateness {
 public:
  void Observe(Moment now, Duration late);
  Duration At(Moment now) const;

 private:
  Duration worst_{};
  Moment worst_at_{};
};

// Runs only while the master could have heard a report and acted on it, and learns how late
// reports from healthy processes come.
class ListeningClock {
 public:
  explicit ListeningClock(Duration report_interval) : report_interval_(report_interval) {}

  void Advance(Time now, bool able_to_act);
  // Two reports in a row came this far apart, from a process that turned out to be alive.
  void ObserveGap(Duration gap, Lateness& sender);

  Moment now() const { return now_; }
  Duration Since(Moment moment) const { return now_ - moment; }
  // The silence after which a report has clearly been missed.
  Duration overdue() const { return report_interval_ * 3 / 2 + lateness(); }
  // The least silence that may count as a failure, where no report has been late.
  Duration least_patience() const { return report_interval_ + 1s; }
  // The same, allowing for the latest sender of all.
  Duration patience() const { return least_patience() + 2 * lateness(); }
  Duration lateness() const { return lateness_.At(now_); }

 private:
  Duration report_interval_;
  Time last_ = Time::min();
  Moment now_{};
  Lateness lateness_;
};

}  // namespace nightjar
