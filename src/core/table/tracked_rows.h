// Writes an array of rows into snapshots and deltas while the rows go on changing.
#pragma once

#include <array>

#include "core/table/frozen_view.h"
#include "core/table/row_block.h"

namespace nightjar {

// Where a table's rows lie now, and what their blocks are called.
struct RowArray {
  MatrixId matrix = 0;
  uint8_t content = 0;
  const char* first = nullptr;  // The state of the row at place 0.
  size_t stride = 0;
  // For each place. If null, a row's key is its place, and a snapshot leaves out rows of zeros.
  const Key* keys = nullptr;
  // Stands in for AppendRowBlock, where rows without keys have a shorter form. It gets zeros too.
  void (*pack)(const RowBlock&, Bytes&) = nullptr;
};

// A byte for each row, its stamp, says in which generation the row last changed. Stamps are reused,
// which can put an unchanged row into a delta, but cannot leave a changed one out.
class TrackedRows {
 public:
  // Without stamps, a delta holds every row. That suits rows whose pushes cost little more than
  // a stamp would.
  explicit TrackedRows(size_t state_bytes, bool stamped = true)
      : state_bytes_(state_bytes), stamped_(stamped) {}

  // Call once rows have been added, with the number of all rows. The new ones count as changed.
  void Grow(size_t rows) {
    if (rows > rows_) AddRows(rows);
  }
  // Call once rows have been dropped, which is allowed only before the first generation.
  void Shrink(size_t rows) { rows_ = rows; }
  size_t bytes() const { return stamped_ ? rows_ : 0; }
  void Prefetch(size_t place) const {
    PrefetchFar(stamps_.data() + place);
    frozen_.Prefetch(place);
  }
  // Call before every write to a row's state, except in Import and Restore.
  void BeforeChange(size_t place, const void* state) {
    if (frozen_.Awaits(place)) [[unlikely]] {
      Preserve(place, state);
    }
    if (stamped_) stamps_.data<Stamp>()[place] = stamp_;
  }
  // The same for many rows. The state of the row at places[i] is at rows[i] + offset.
  void BeforeChange(std::span<const uint32_t> places, char* const* rows, size_t offset);

  // These do the work of their namesakes in Table. Rows come out in the order of their places.
  void StartGeneration(Generation generation);
  void BeginSnapshot();
  void BeginDelta(Generation since);
  bool ContinueSnapshot(const RowArray& array, RowCollector& collector, Bytes& out);
  uint64_t DeltaBytes(Generation since) const;
  uint64_t UndoBytes() const { return frozen_.kept_bytes(); }

 private:
  enum class Stamp : uint8_t {
    kAsLoaded = 0,  // No step has changed the row since it was imported or restored.
    kLongAgo = 1,   // It last changed before any generation that a delta may start from.
  };
  using StampSet = std::array<bool, 256>;

  static Stamp StampOf(Generation generation) { return static_cast<Stamp>(2 + generation % 254); }
  StampSet StampsSince(Generation since) const;
  bool HasStampIn(const StampSet& set, size_t place) const {
    return !stamped_ || set[stamps_.data<uint8_t>()[place]];
  }
  void AddRows(size_t rows);
  void Preserve(size_t place, const void* state);
  void RetireOldStamps(size_t first, size_t count);
  void CopyNextBlock(const RowArray& array, char* to);
  RowBatch TakeAllRows(const RowArray& array, RowCollector& collector);
  RowBatch TakeChangedRows(const RowArray& array);

  const size_t state_bytes_;
  const bool stamped_;
  size_t rows_ = 0;
  ZeroedMemory stamps_;
  Generation generation_ = 0;
  Stamp stamp_ = Stamp::kAsLoaded;  // That of `generation_`.

  FrozenView frozen_;
  std::optional<StampSet> wanted_;  // Set if the view is for a delta.
  ZeroedMemory preserved_;          // A bit for each of the delta's rows that has changed again.
  Bytes block_;
  std::vector<Key> block_keys_;
};

}  // namespace nightjar
