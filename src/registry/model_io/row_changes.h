// What differs between two versions of one plane of a matrix: finding it, and applying it. Both
// pass once over the rows, in the order in which a table exports them. See journal/deltas.md.
#pragma once

#include <memory>
#include <vector>

#include "core/table/weights.h"

namespace nightjar {

// Rows of one plane of one matrix, which a batch does not name. A batch lasts until the next call,
// and an empty one is the end.
class RowStream {
 public:
  virtual ~RowStream() = default;
  virtual absl::StatusOr<RowBatch> Next() = 0;
};

enum class RowOrder {
  kByPosition,
  kByKey,
  kAsAdded,  // The parent's rows first, as far as they keep their order, and then all others.
};
RowOrder RowOrderOf(const pb::MatrixSpec& matrix);

// Steps through a stream.
class RowCursor {
 public:
  RowCursor(std::unique_ptr<RowStream> stream, RowOrder order, size_t row_bytes)
      : stream_(std::move(stream)), order_(order), row_bytes_(row_bytes) {}

  // Gets more rows if it has none. It then has none only at the stream's end.
  absl::Status Refill();
  bool has_row() const { return at_ < batch_.keys.size(); }
  bool has_ended() const { return stream_ == nullptr; }
  Key key() const { return batch_.keys[at_]; }
  // Rows ascend by this. Under kAsAdded it is always 0.
  uint64_t rank() const { return ranks_[at_]; }
  const char* values() const { return batch_.values.data() + at_ * row_bytes_; }
  void Skip() { ++at_; }

 private:
  std::unique_ptr<RowStream> stream_;
  RowOrder order_;
  size_t row_bytes_;
  RowBatch batch_;
  std::vector<uint64_t> ranks_;
  size_t at_ = 0;
};

struct RowChanges {
  std::vector<bool> differs;  // For each of the new rows, in order.
  uint64_t changed = 0;       // How many do.
  std::vector<Key> removed;   // In the order of the old rows.
};

class ChangeFinder {
 public:
  ChangeFinder(const pb::MatrixSpec& matrix, Plane plane, std::unique_ptr<RowStream> old);

  // Takes the next of the new rows.
  absl::Status Compare(const RowBatch& rows);
  // Nothing if they were out of order, so that ApplyChanges would not give them back.
  absl::StatusOr<std::optional<RowChanges>> Finish();

 private:
  const RowOrder order_;
  const size_t row_bytes_;
  RowCursor old_;
  std::vector<uint64_t> ranks_;
  uint64_t last_rank_ = 0;
  bool in_order_ = true;
  RowChanges changes_;
};

// What a ChangeFinder found, as a delta stores it.
struct StoredChanges {
  std::vector<Key> removed;
  std::unique_ptr<RowStream> changed;
};

// The rows that the ChangeFinder was given, from the same old rows.
std::unique_ptr<RowStream> ApplyChanges(const pb::MatrixSpec& matrix, Plane plane,
                                        std::unique_ptr<RowStream> old, StoredChanges changes);

// Makes one delta of an embedding table from several, the newest first. The rows that none of them
// changed are then passed over once, and not once for each.
StoredChanges CombineChanges(const pb::MatrixSpec& matrix, Plane plane,
                             std::span<StoredChanges> chain);

}  // namespace nightjar
