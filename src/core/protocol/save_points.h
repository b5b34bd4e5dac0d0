// What the master, the primaries and status share about save points: see core/master/safety/cuts.h.
#pragma once

#include <set>

#include "core/protocol/ports.h"
#include "core/protocol/status.pb.h"

namespace nightjar {

// In a cut, a primary withholds acknowledgements for no longer than this. At full speed, a worker
// runs for about 3 s before it has too many unacknowledged steps.
constexpr Duration kLongestHold = 2s;

// Of a JobStatus or a Continuation. Null if it has none.
template <typename Message>
const pb::SavePoint* NewestSavePoint(const Message& message) {
  return message.save_points().empty() ? nullptr : &*message.save_points().rbegin();
}

// A part in storage.
struct StoredPart {
  using TakePiece = std::function<absl::Status(ByteView)>;

  uint64_t size = 0;
  // Hands these bytes over, piece by piece. It blocks, and gives DataLoss if the part is gone.
  std::function<absl::Status(uint64_t begin, uint64_t end, const TakePiece&)> read;
};

// Names the files that no job of a chain can need: those of all cuts up to a number, but a few.
struct SavePointSweep {
  bool Removes(uint32_t number) const { return number <= through && !kept.contains(number); }
  bool operator==(const SavePointSweep&) const = default;

  uint32_t through = 0;
  std::set<uint32_t> kept;
};

}  // namespace nightjar
