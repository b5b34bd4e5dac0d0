// One shard's slice of every matrix, with its optimizer state.
#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <span>

#include "core/protocol/data_frames.h"
#include "core/table/matrix_spec.h"
#include "core/table/offload.h"

namespace nightjar {

// Some rows of one matrix. A dense matrix's keys are rows of the shard.
struct RowBatch {
  MatrixId matrix = 0;
  std::span<const Key> keys;
  ByteView values;
};
using RowVisitor = std::function<absl::Status(const RowBatch&)>;

// A stretch of one Weights object's life. They count from 1, and mean nothing to another replica.
using Generation = uint64_t;
// A delta may start from any of this many latest generations.
constexpr Generation kGenerationsKnown = 160;

struct TableUsage {
  uint64_t rows = 0;
  uint64_t bytes = 0;  // In memory, with keys, index and counts.
};

// The same calls in the same order give bit-identical state on any processor, whatever reads and
// snapshots come between them. Const calls may run on several threads while nothing changes it.
class Weights {
 public:
  static absl::StatusOr<std::unique_ptr<Weights>> Create(const pb::JobShape& job, ShardId shard);
  virtual ~Weights() = default;

  // How a replica that nobody reads applies its queued windows. At first, with RunWhenAwaited.
  virtual void SetOffload(Offload offload) = 0;

  // Refuses keys that this shard does not hold, values that are not finite, and row numbers that
  // do not follow from the rows it has. For a worker's sections, which have no numbers, it may run
  // beside any other call.
  virtual absl::Status Check(std::span<const Section> sections) const = 0;
  // Gives a checked section row numbers in place of its keys, if that makes it cheaper to apply.
  // They are kept in `numbers`. Sections must be applied in the order in which they were numbered.
  // Unless the matrix NumbersItsRows, this may run beside any other call.
  virtual void Number(Section& section, Bytes& numbers) = 0;
  // Call before numbering more if some numbered sections will never be applied. Reads, snapshots
  // and exports see nothing of those either way.
  virtual void CancelNumbers() = 0;
  // Applies one checked step, which covers `rows` rows of input.
  virtual void Apply(std::span<const Section> sections, uint32_t rows) = 0;
  // How many rows the open window covers, if windows count rows.
  virtual uint64_t WindowRows() const = 0;
  // Appends each checked section's values to `out`, padded to 8 bytes.
  virtual void Read(std::span<const Section> sections, Bytes& out) const = 0;
  // By matrix. It is cheap.
  virtual std::vector<TableUsage> Usage() const = 0;

  // A snapshot is the state at BeginSnapshot, handed out in chunks of about 1 MiB while steps go
  // on being applied. It ends with the first empty result, or with the next BeginSnapshot.
  virtual void BeginSnapshot() = 0;
  virtual std::optional<Bytes> NextSnapshotChunk() = 0;
  // Takes a snapshot's chunks, in order and aligned to 8 bytes, into freshly created weights.
  virtual absl::Status Restore(ByteView chunk) = 0;
  // About how large a snapshot would be.
  virtual uint64_t SnapshotBytes() const = 0;
  // The old rows kept for the snapshot under way. Steps add to them, and chunks release them.
  virtual uint64_t UndoBytes() const = 0;

  // A delta is a snapshot that may leave out the rows that no step has changed since a generation
  // began. Restored over the state of any moment from then to BeginDelta, it gives the state at
  // BeginDelta. That generation must have begun after the last Import or Restore.
  virtual Generation StartGeneration() = 0;
  virtual void BeginDelta(Generation since) = 0;
  virtual uint64_t DeltaBytes(Generation since) const = 0;  // Roughly.
  // After this, Restore takes a delta's chunks. No snapshot may be under way.
  virtual void PrepareForDelta() = 0;

  // Visits every row that differs from a fresh one, as if the window had just closed. The snapshot
  // calls may run meanwhile.
  // Given `only`, it leaves the other matrices out. An embedding table's rows come by ascending
  // PositionOf, and so do its counts.
  absl::Status Export(Plane plane, const RowVisitor& visit) const {
    return ExportRows(plane, std::nullopt, visit);
  }
  virtual absl::Status ExportRows(Plane plane, std::optional<MatrixId> only,
                                  const RowVisitor& visit) const = 0;
  // Overwrites rows before the first step. A row's other planes follow its kValues.
  virtual absl::Status Import(Plane plane, const RowBatch& rows) = 0;
  // Follows the last Import. Drops the rows that have expired.
  virtual void EndImport() = 0;
  // The values that Import has stored for keys that it has accepted, before L1 shrinks them.
  virtual void ReadImported(MatrixId matrix, std::span<const Key> keys,
                            std::span<float> values) = 0;
};

}  // namespace nightjar
