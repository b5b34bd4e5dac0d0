// Time as the failure detector counts it.
#pragma once

#include <deque>
#include <optional>

#include "core/master/state/timeouts.h"

namespace nightjar {

constexpr Duration kTick = 100ms;  // The master asks to be polled at least this often.

// A reading of the listening clock.
using Moment = Duration;

inline double Seconds(Duration duration) { return std::chrono::duration<double>(duration).count(); }
inline Duration Millis(uint32_t ms) { return std::chrono::milliseconds(ms); }

// The longest duration seen lately. A second of it is forgotten in `forgetting` seconds.
class RecentMaximum {
 public:
  RecentMaximum() = default;
  explicit RecentMaximum(int forgetting) : forgetting_(forgetting) {}

  void Observe(Moment now, Duration duration);
  Duration At(Moment now) const;
  Moment observed_at() const { return longest_at_; }

 private:
  int forgetting_ = 20;
  Duration longest_{};
  Moment longest_at_{};
};

// How much a total has lately grown in a second. For a total of seconds, that is a share of time.
class RecentShare {
 public:
  RecentShare() = default;
  explicit RecentShare(double memory_seconds) : memory_seconds_(memory_seconds) {}

  // A total below the last one has started over.
  void Observe(Moment now, double total_seconds);
  double value() const { return seconds_ > 0 ? counted_ / seconds_ : 0; }
  // It has been watched for a good part of its memory.
  bool measured() const { return seconds_ >= 0.3 * memory_seconds_; }

 private:
  double memory_seconds_ = 3;
  std::optional<Moment> observed_;
  double total_ = 0;
  double counted_ = 0;
  double seconds_ = 0;
};

// Runs only while the master could have heard a report and acted on it, and learns how late
// reports from healthy processes come.
class ListeningClock {
 public:
  explicit ListeningClock(Duration report_interval) : report_interval_(report_interval) {}

  // While it only waits for the store, the master hears on. The clock then rests, and what was
  // heard before still counts afterwards.
  enum class Ability { kActs, kAwaitsStore, kDeaf };
  void Advance(Time now, Ability ability);
  // Two reports in a row came this far apart, from a process that turned out to be alive.
  void ObserveGap(Duration gap, RecentMaximum& sender);

  Moment now() const { return now_; }
  // When the master was last deaf or paused. What others timed before then cannot be checked.
  Moment awake_since() const { return awake_since_; }
  // The real time since the master last listened for long enough to reach a verdict. One long
  // pause counts for little, and a wait for the store for nothing.
  Duration distracted_for() const { return distracted_for_; }
  // When the clock last stood still, for that cause or for the store.
  Moment running_since() const;
  // For how long it has rested in all.
  Duration rested() const { return rested_; }
  // When something began, if a report that was `heard` then says that it has `lasted` so long.
  Moment Before(Moment heard, Duration lasted) const;
  Duration Since(Moment moment) const { return now_ - moment; }
  // Of servers, and of every machine in a small cluster. The limits below assume it.
  Duration report_interval() const { return report_interval_; }
  // The silence after which a report has clearly been missed.
  Duration overdue() const { return report_interval_ * 3 / 2 + lateness(); }
  // The least silence that may count as a failure, where no report has been late.
  Duration least_patience() const { return report_interval_ + 1s; }
  // The same, allowing for the latest sender of all.
  Duration patience() const { return least_patience() + 2 * lateness(); }
  Duration lateness() const { return lateness_.At(now_); }

 private:
  struct Rest {
    Moment at;
    Duration length;
  };

  void NoteDistraction(Duration gap, Duration counted);

  Duration report_interval_;
  Time last_ = Time::min();
  Moment now_{};
  Moment awake_since_{};
  std::deque<Rest> rests_;  // Those that are recent enough to matter to a limit.
  Duration rested_{};
  RecentMaximum lateness_;
  Duration distracted_for_{};
  Moment stretch_began_{};  // The stretch of listening that may yet end the distraction.
  Duration lost_in_stretch_{};
};

}  // namespace nightjar
