// Sorting one matrix's keys out by shard.
#pragma once

#include <memory>
#include <span>
#include <vector>

#include "core/protocol/data_frames.h"

namespace nightjar {

struct RoutedKeys {
  MatrixId matrix = 0;
  KeyForm form = KeyForm::kPlain;
  std::vector<uint32_t> starts;     // Shard s has the keys from starts[s] up to starts[s + 1].
  std::vector<size_t> wire_starts;  // And likewise these bytes of `wire_keys`.
  Bytes wire_keys;                  // The keys, sorted by shard, as frames hold them.
  // Unless they are packed: for each of them, a uint32_t with its index in the caller's order.
  Bytes origins;
  // If they are: for each of the caller's keys, a uint32_t with its index among them. The random
  // accesses then go to the frames' values, which are smaller than the caller's. Empty if the
  // caller's order is theirs.
  Bytes places;
  // If repeats were merged: for each of the caller's keys, its index among the distinct ones. Those
  // then stand for the caller's keys in the fields above.
  std::vector<uint32_t> ids;
  // For an embedding table: the marks that a push will give the keys, sorted by shard. Each pull
  // notes here which keys need a gradient, so only the task's own thread may use them.
  mutable std::vector<uint8_t> marks;
  EpochPlace place;  // For an embedding table that restarts in each epoch.

  size_t size() const { return ids.empty() ? sent() : ids.size(); }  // As the caller counts.
  size_t sent() const { return starts.back(); }
  uint32_t CountIn(ShardId shard) const { return starts[shard + 1] - starts[shard]; }
  ByteView KeysIn(ShardId shard) const {
    return wire_keys.view().substr(wire_starts[shard], wire_starts[shard + 1] - wire_starts[shard]);
  }
  SectionHeader HeaderFor(ShardId shard, TaskClock clock, Encoding encoding) const {
    return {clock, CountIn(shard), static_cast<uint16_t>(matrix), encoding, form};
  }
  std::span<uint8_t> MarksIn(ShardId shard) const {
    return std::span(marks).subspan(starts[shard], CountIn(shard));
  }
  std::span<const uint32_t> Places() const { return AsSpan<uint32_t>(places.view()); }
  std::span<const uint32_t> OriginsIn(ShardId shard) const {
    return AsSpan<uint32_t>(origins.view()).subspan(starts[shard], CountIn(shard));
  }
};

// Repeats are merged (see MergeRepeats), or keep their order. Refuses an unknown matrix and keys
// beyond its rows. An embedding table's repeats are always merged, unless `counts` is given.
absl::StatusOr<std::shared_ptr<const RoutedKeys>> RouteKeys(const pb::JobShape& job,
                                                            MatrixId matrix,
                                                            std::span<const Key> keys,
                                                            std::span<const uint32_t> counts = {},
                                                            EpochPlace place = {});

inline Encoding ExactEncoding(const pb::MatrixSpec& matrix) {
  return matrix.rule() == pb::MatrixSpec::INTEGER_SUM ? Encoding::kInt64 : Encoding::kFloat32;
}

absl::Status CheckMatrix(MatrixId matrix, int matrices);
// Whether `values` values of this encoding are what the keys' matrix holds for them.
absl::Status CheckShape(const pb::JobShape& job, const RoutedKeys& keys, Encoding encoding,
                        size_t values);

}  // namespace nightjar
