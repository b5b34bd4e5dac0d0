// Times the stages through which a primary takes its steps: see stage_times.h.
#pragma once

#include <deque>
#include <utility>

#include "core/replica/context.h"
#include "core/storage/log_entry.h"

namespace nightjar {

// The server's clock stands still while it works, so callers say how long their work took.
class EntryTimer {
 public:
  explicit EntryTimer(ServerContext& context) : context_(context) {}

  // The open entry has gained a step, whose weights were read at `read_at`.
  void OnStep(std::optional<Time> read_at) {
    arrivals_.push_back(context_.now);
    if (read_at) reads_.push_back(*read_at);
  }

  void OnSealed(LogIndex index, Duration summing) {
    if (arrivals_.empty()) return;
    const Time sealed = context_.now + summing;
    for (const Time arrived : arrivals_) Record(StepStage::kQueue, sealed - arrived);
    arrivals_.clear();
    entries_.push_back({index, sealed, std::exchange(reads_, {})});
  }

  // How far this replica has synced the log, and how far all of its backups have.
  void OnSynced(LogIndex own, LogIndex backups) {
    for (TimedEntry& entry : entries_) {
      if (entry.index <= own && !std::exchange(entry.synced, true)) {
        Record(StepStage::kSync, context_.now - entry.sealed);
      }
      if (entry.index <= backups && !std::exchange(entry.replicated, true)) {
        Record(StepStage::kReplication, context_.now - entry.sealed);
      }
    }
  }

  void OnCommitted(LogIndex index) {
    for (TimedEntry& entry : entries_) {
      if (entry.index <= index && !entry.committed) entry.committed = context_.now;
    }
  }

  // The weights have this entry.
  void OnApplied(LogIndex index, Duration applying) {
    for (; !entries_.empty() && entries_.front().index <= index; entries_.pop_front()) {
      Record(StepStage::kApply, context_.now + applying - *entries_.front().committed);
      for (const Time read : entries_.front().reads) {
        Record(StepStage::kRoundTrip, context_.now + applying - read);
      }
    }
  }

 private:
  struct TimedEntry {
    LogIndex index;
    Time sealed;
    std::vector<Time> reads;
    bool synced = false;
    bool replicated = false;
    std::optional<Time> committed;
  };

  void Record(StepStage stage, Duration time) { RecordStage(stage, time, context_.stage_times); }

  ServerContext& context_;
  std::vector<Time> arrivals_;  // These two are the open entry's.
  std::vector<Time> reads_;
  std::deque<TimedEntry> entries_;  // Those with steps, from sealing to applying.
};

}  // namespace nightjar
