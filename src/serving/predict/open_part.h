// The embedding tables in one file of weights: mapped if that is safe, and otherwise copied.
#pragma once

#include <map>

#include "io/blob/leased_mapping.h"
#include "learn/models/layered_rows.h"
#include "registry/model_io/part_file.h"

namespace nightjar {

class KeyFilter;

inline absl::Status NoMemoryForModel() {
  return absl::ResourceExhaustedError("there is no memory for the model");
}

// Whether two versions of one folder list the same file.
bool IsSameFile(const PartFile& a, const PartFile& b);

// Use: Open, Prepare, Check for each piece, and Finish. Any number of threads and of versions may
// then share it.
class OpenPart {
 public:
  using Tables = std::map<MatrixId, size_t>;  // Those that are needed, with the bytes of a row.

  // `shape` has the version's matrices, and as many servers as the part's layer has parts.
  static absl::StatusOr<std::shared_ptr<OpenPart>> Open(const PartFile& file, pb::JobSpec shape,
                                                        ShardId shard, Tables tables, bool maps);
  bool Serves(const PartFile& file, const Tables& tables) const;

  // Null if the file is copied. `sharing` then says why, if it was to be mapped.
  const LeasedMapping* mapping() const { return mapping_.ok() ? mapping_->get() : nullptr; }
  const absl::Status& sharing() const { return mapping_.status(); }
  uint64_t copied_bytes() const;

  // A copy keeps only the rows that `filter` wants, if there is one: about `share` of them.
  absl::Status Prepare(const KeyFilter* filter, double share);
  size_t pieces() const { return piece_starts_.size() - 1; }
  // Reads the piece, and tests its checksums. Several threads may check different pieces.
  absl::Status Check(size_t piece, const KeyFilter* filter);
  // A base's head may be of no use. Its damage counts all the same, as it does for `rollback`.
  absl::Status Finish(bool checks_head) const;

  LayeredRows::Part RowsOf(MatrixId matrix, bool holds_changes) const;

 private:
  // Where a listed block lies, and which of whose blocks it is.
  struct Place {
    uint64_t end;
    SortedRows* rows;  // Null if it is not needed.
    size_t number;
  };

  OpenPart() = default;
  absl::Status Keep(size_t block, const RowBatch& rows, const KeyFilter* filter);

  PartDirectory directory_;
  pb::JobSpec shape_;
  ShardId shard_;
  Tables tables_;
  absl::StatusOr<std::unique_ptr<LeasedMapping>> mapping_ = nullptr;
  ZeroedMemory image_;        // In place of a mapping, unless there is a filter.
  std::vector<Bytes> apart_;  // By block: its keys and values, if they are not as in the file.
  std::vector<Place> places_;
  std::vector<size_t> piece_starts_;  // In blocks.
  std::map<std::pair<MatrixId, Plane>, SortedRows> rows_;
};

}  // namespace nightjar
