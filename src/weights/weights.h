// One shard's slice of every matrix, with its optimizer state.
#pragma once

#include <memory>
#include <optional>
#include <span>

#include "protocol/data_frames.h"

namespace nightjar {

// The same calls in the same order give bit-identical state on any processor, whatever reads and
// snapshots come between them. Const calls may run on several threads while nothing changes it.
class Weights {
 public:
  static absl::StatusOr<std::unique_ptr<Weights>> Create(const pb::JobSpec& job, ShardId shard);
  virtual ~Weights() = default;

  // Refuses keys that this shard does not hold, and values that are not finite.
  virtual absl::Status Check(std::span<const Section> sections) const = 0;
  // Applies one checked step, which covers `rows` rows of input.
  virtual void Apply(std::span<const Section> sections, uint32_t rows) = 0;
  // Appends each checked section's values to `out`, padded to 8 bytes.
  virtual void Read(std::span<const Section> sections, Bytes& out) const = 0;

  // A snapshot is the state at BeginSnapshot, handed out in chunks of about 1 MiB while steps go
  // on being applied. It ends with the first empty result, or with the next BeginSnapshot.
  virtual void BeginSnapshot() = 0;
  virtual std::optional<Bytes> NextSnapshotChunk() = 0;
  // Takes a snapshot's chunks, in order, into freshly created weights.
  virtual absl::Status Restore(ByteView chunk) = 0;
  // About how large a snapshot would be.
  virtual uint64_t SnapshotBytes() const = 0;
};

}  // namespace nightjar
