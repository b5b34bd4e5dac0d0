#include "core/replica/log_turns.h"

#include <gtest/gtest.h>

#include <array>

namespace nightjar {
namespace {

// Three replicas get entries without a pause. The longest that one takes to reach the disk, once
// the first writes have shown what kind of disk it is.
Duration LongestWaitForDisk(Duration write, bool overlaps) {
  struct Log {
    Time began;
    Time oldest_entry;
    Time ends;
  };
  std::array<Log, 3> logs{};
  LogTurns turns;
  Time free_at;
  Duration longest{};
  for (Time now; now < Time() + 50 * write; now += 10ms) {
    for (ShardId shard = 0; shard < logs.size(); ++shard) {
      Log& log = logs[shard];
      const auto need = now < log.ends ? LogTurns::Need::kWriting : LogTurns::Need::kWantsToWrite;
      if (!turns.Poll(now, shard, need)) continue;
      free_at = (overlaps ? now : std::max(now, free_at)) + write;
      log = {now, log.began, free_at};
      if (now > Time() + 10 * write) longest = std::max(longest, log.ends - log.oldest_entry);
    }
  }
  return longest;
}

TEST(LogTurns, AnEntryWaitsOneRoundOfASlowDiskAndItsOwnWrite) {
  EXPECT_LT(LongestWaitForDisk(6s, /*overlaps=*/false), 26s);
}

TEST(LogTurns, ASlowDiskThatOverlapsItsWritesGetsThemAllAtOnce) {
  EXPECT_EQ(LongestWaitForDisk(6s, /*overlaps=*/true), 12s);
}

TEST(LogTurns, AQuickDiskNeverRests) {
  EXPECT_EQ(LongestWaitForDisk(10ms, /*overlaps=*/false), 60ms);
}

}  // namespace
}  // namespace nightjar
