// One shard's slice of one matrix.
#pragma once

#include <algorithm>
#include <memory>

#include "core/protocol/numbered_ids.h"
#include "core/protocol/numbered_rows.h"
#include "core/table/arithmetic.h"
#include "core/table/row_block.h"
#include "core/table/weights.h"

namespace nightjar {

// What a table needs to know about its place in the job.
struct Slice {
  pb::MatrixSpec spec;
  MatrixId matrix = 0;
  ShardId shard = 0;
  ShardMap map;
  uint64_t noise_seed = 0;
  bool sparse = false;
  uint64_t rows = 0;            // Of a dense matrix, in this shard.
  uint64_t summed_below = 0;    // Keys below this, as sections give them, are plain sums.
  uint64_t most_unindexed = 0;  // A table with more rows keeps its index complete.
  uint64_t most_queued = 0;     // Sums that a packed table may hold back in whole windows.
  uint64_t window_steps = 1;    // See StepsInDenseWindow.

  bool adagrad() const { return spec.rule() == pb::MatrixSpec::WINDOW_ADAGRAD; }
  bool HoldsAll(std::span<const Key> keys) const {
    if (IsEmbedding(spec)) return AllSlotsIn(shard, map.shards(), keys);
    if (sparse) return AllHashTo(shard, map.shards(), keys);
    return std::ranges::all_of(keys, [this](Key key) { return key < rows; });
  }
};

// RowBlock::content in snapshots.
constexpr uint8_t kRowState = 16;
constexpr uint8_t kWindowSums = 17;
constexpr uint8_t kClosedRows = 18;  // The state of AdaGrad, without the open window.
constexpr uint8_t kEmbeddingRows = 20;
constexpr uint8_t kCountLines = 22;    // See id_counts.h.
constexpr uint8_t kListedCounts = 23;  // As Plane::kCounts, in a dealt chunk.

// How many keys ahead of its work a table asks for memory.
constexpr size_t kPrefetchKeys = 128;

// Callers have checked that the slice holds every key, and that pushed values are finite.
class Table {
 public:
  virtual ~Table() = default;

  // Asks for the memory of a section's first keys; Apply and Read ask for the rest.
  virtual void Prefetch(const Section& section) const = 0;
  virtual void Apply(const Section& section) = 0;
  virtual void Read(const Section& section, char* out) const = 0;
  virtual void CloseWindow() = 0;
  virtual TableUsage Usage() const = 0;
  // For a matrix whose rate has a schedule: how many rows the job has applied, this step's
  // included.
  virtual void SetJobRows(uint64_t /*rows*/) {}

  // See Weights. Only a table that finds its rows through an index numbers them.
  virtual void Number(Section& /*section*/, Bytes& /*numbers*/) {}
  virtual void CancelNumbers() {}
  virtual bool IsNext(const NumberingHeader& /*numbering*/) const { return false; }
  // Whether an embedding table's first rows are those from which these numbers were taken.
  virtual bool BeginsWith(const IdNumbering& /*ids*/) const { return false; }
  // Must precede Read. A replica that only applies numbered rows has no other use for an index.
  virtual void CompleteIndex() {}

  // Like Apply, but the work may wait for Settle, which must precede Apply, Read, BeginSnapshot and
  // Export. It is cheaper if many keys come between.
  virtual void Defer(const Section& section) { Apply(section); }
  virtual void Settle() {}
  virtual void SetOffload(Offload /*offload*/) {}
  // Like Apply and Defer, for distinct keys that nothing more is pushed to before CloseWindow.
  virtual void ApplyLast(const Section& section) { Apply(section); }
  virtual void DeferLast(const Section& section) { Defer(section); }

  virtual void BeginSnapshot() = 0;
  // Does about kBlockBytes of work, which may add nothing to `out`. False if none was left.
  virtual bool ContinueSnapshot(RowCollector& collector, Bytes& out) = 0;
  virtual absl::Status Restore(const RowBlock& block) = 0;
  virtual uint64_t SnapshotBytes() const = 0;
  virtual uint64_t UndoBytes() const = 0;

  // See Weights. A large table leaves these three to a TrackedRows. By default a delta holds all
  // that a snapshot does.
  virtual void StartGeneration(Generation /*generation*/) {}
  virtual void BeginDelta(Generation /*since*/) { BeginSnapshot(); }
  virtual uint64_t DeltaBytes(Generation /*since*/) const { return SnapshotBytes(); }
  // Restore is about to write a delta over this table. Drops what the delta would not overwrite,
  // such as the open window. The table is settled, and its numbers are cancelled.
  virtual void PrepareForDelta() = 0;

  // Called only for planes that the matrix has. Imported rows have the right size and range.
  virtual absl::Status Export(Plane plane, const RowVisitor& visit) const = 0;
  virtual void Import(Plane plane, const RowBatch& rows) = 0;
  virtual void EndImport() {}
  virtual void ReadImported(std::span<const Key> keys, std::span<float> values) = 0;
};

// For a matrix that IsPacked. `slots` holds a zero for each
// row.
std::unique_ptr<Table> MakePackedTable(const Slice& slice, uint64_t* slots);

// For a matrix that IsEmbedding.
std::unique_ptr<Table> MakeEmbeddingTable(const Slice& slice);
// Whether such a table could have exported these rows, which have the plane's size.
bool ArePossibleEmbeddings(const pb::MatrixSpec& matrix, Plane plane, const RowBatch& rows);
// For a matrix that UsesAdam. Null if the system refuses the memory.
std::unique_ptr<Table> MakeDenseTable(const Slice& slice);

// For any other. Null if the system refuses the memory.
std::unique_ptr<Table> MakeRowTable(const Slice& slice);

}  // namespace nightjar
