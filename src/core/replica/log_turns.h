// Has a server's replicas take turns at a slow disk that makes one write at a time.
//
// A write that queues at the disk holds only the entries that had come when it joined the queue, so
// a later entry waits for two rounds of all replicas. One that queues here takes all that has come
// by its turn. A quick disk needs no turns, and one that overlaps its writes would lose by them.
#pragma once

#include <map>
#include <optional>

#include "base/ids.h"
#include "base/time.h"

namespace nightjar {

constexpr Duration kSlowWrite = 1s;

class LogTurns {
 public:
  enum class Need { kNone, kWantsToWrite, kWriting };

  // Each replica calls it in every poll. True if the write that it wants must begin now.
  bool Poll(Time now, ShardId shard, Need need);
  bool WritesSlowly(Time now) const;

 private:
  struct Writer {
    std::optional<Time> wants_since;
    std::optional<Time> began;
  };

  void OnWritten(Time now, Time began);
  bool IsNext(Time now, const Writer& writer) const;

  std::map<ShardId, Writer> writers_;
  Time written_at_;
  Duration alone_{};          // The latest write that waited for no other.
  Duration queued_{};         // The longest that did, since the disk was last quick.
  Duration longest_alone_{};  // In that time.
};

}  // namespace nightjar
