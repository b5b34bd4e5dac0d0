#include "core/replica/log_turns.h"

#include <algorithm>
#include <utility>

namespace nightjar {
namespace {

// A commit brings new steps. The disk rests for this part of a write, so that the next takes them.
constexpr int kRestsInOneWrite = 16;

}  // namespace

bool LogTurns::Poll(Time now, ShardId shard, Need need) {
  Writer& writer = writers_[shard];
  if (need == Need::kWriting) return false;
  if (const auto began = std::exchange(writer.began, std::nullopt)) OnWritten(now, *began);
  if (need == Need::kNone) {
    writer.wants_since.reset();
    return false;
  }
  if (!writer.wants_since) writer.wants_since = now;
  const bool overlaps = queued_ > Duration{} && 4 * queued_ < 7 * longest_alone_;
  if (alone_ >= kSlowWrite && !overlaps && !IsNext(now, writer)) return false;
  writer = {.began = now};
  return true;
}

void LogTurns::OnWritten(Time now, Time began) {
  const Duration took = now - began;
  const bool waited = std::exchange(written_at_, now) > began + took / 3;
  if (waited) {
    queued_ = std::max(queued_, took);
  } else {
    alone_ = took;
    longest_alone_ = std::max(longest_alone_, took);
  }
  if (took < kSlowWrite) alone_ = longest_alone_ = queued_ = {};
}

bool LogTurns::IsNext(Time now, const Writer& writer) const {
  if (now - std::max(written_at_, *writer.wants_since) < alone_ / kRestsInOneWrite) return false;
  return std::ranges::none_of(writers_, [&](const auto& each) {
    const Writer& other = each.second;
    // One that hangs holds nobody up.
    if (other.began) return now - std::max(written_at_, *other.began) < 3 * alone_;
    return other.wants_since && other.wants_since < writer.wants_since;
  });
}

bool LogTurns::WritesSlowly(Time now) const {
  return alone_ >= kSlowWrite || std::ranges::any_of(writers_, [now](const auto& each) {
           return now - each.second.began.value_or(now) >= kSlowWrite;
         });
}

}  // namespace nightjar
