// Where in the log the latest generations of a replica's weights began.
#pragma once

#include <algorithm>
#include <deque>

#include "core/storage/log_entry.h"
#include "core/table/weights.h"

namespace nightjar {

class Generations {
 public:
  struct Start {
    Generation generation;
    LogIndex index;          // The last entry that had been applied.
    uint64_t applied_bytes;  // As in ReplicaState.
  };

  void Add(const Start& start) {
    starts_.push_back(start);
    if (starts_.size() > kGenerationsKnown) starts_.pop_front();
  }
  bool empty() const { return starts_.empty(); }
  const Start& newest() const { return starts_.back(); }

  // The latest from which a delta holds all that changed after entry `index`. Null if none is
  // known.
  const Start* Covering(LogIndex index) const {
    const auto later = std::ranges::upper_bound(starts_, index, {}, &Start::index);
    return later == starts_.begin() ? nullptr : &*std::prev(later);
  }
  // The first that began once this much log had been applied, or else the newest.
  const Start& FirstFrom(uint64_t applied_bytes) const {
    return *std::ranges::lower_bound(starts_.begin(), starts_.end() - 1, applied_bytes, {},
                                     &Start::applied_bytes);
  }

 private:
  std::deque<Start> starts_;
};

}  // namespace nightjar
