// What the master, the primaries and status share about save points: see core/master/safety/cuts.h.
#pragma once

#include <set>
#include <span>

#include "base/ids.h"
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

// The numbers of servers that the job's chain has had, from the first to the job's own.
inline std::vector<uint32_t> ServersOfChain(const pb::JobShape& job) {
  if (job.base().servers().empty()) return {job.servers()};
  return {job.base().servers().begin(), job.base().servers().end()};
}

// For a save point that resizes: how many servers the job that made it had.
inline uint32_t ServersBefore(const pb::SavePoint& save_point) {
  return save_point.servers(save_point.servers_size() - 2);
}
// For a save point of a chain that has been resized: how many a job that starts from it has.
inline uint32_t ServersAfter(const pb::SavePoint& save_point) {
  return *save_point.servers().rbegin();
}

// Which shard keeps the bytes that steps give under this id: see StepTrailer::kept. Only workers
// can tell those bytes apart, so a resize passes all of a shard's on to one shard.
inline ShardId KeeperOf(uint64_t id, std::span<const uint32_t> servers_of_chain) {
  for (const uint32_t servers : servers_of_chain) id %= servers;
  return static_cast<uint32_t>(id);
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
