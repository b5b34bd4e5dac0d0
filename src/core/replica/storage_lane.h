// The lane on which a replica writes or reads the parts of save points. No thread can be taken out
// of a call that hangs, so work that is given up keeps its lane, and later work gets another.
#pragma once

#include "base/ids.h"

namespace nightjar {

class StorageLane {
 public:
  enum Use : uint32_t { kUpload, kRoomCheck, kReadBack };

  StorageLane(Use use, ShardId shard) : first_(kFirst + (shard.value() * 4 + use) * kTurns) {}

  uint32_t number() const { return first_ + turn_; }
  void Leave() { turn_ = (turn_ + 1) % kTurns; }

 private:
  static constexpr uint32_t kFirst = uint32_t{1} << 30;  // Above those of disk_lanes.h.
  static constexpr uint32_t kTurns = 16;

  const uint32_t first_;
  uint32_t turn_ = 0;
};

}  // namespace nightjar
