// Shows whether two replicas have numbered the rows of an embedding table alike.
#pragma once

#include "core/table/row_store.h"

namespace nightjar {

// A log entry names the table as it was at a pull, and rows have been added since. So this keeps
// the digest of every thousandth size, from which that of any other soon follows.
class RowOrder {
 public:
  // `keys` are those of all rows, and begin with those of the last call.
  void Follow(std::span<const Key> keys) {
    while (digests_.size() * kRows <= keys.size()) {
      digests_.push_back(DigestOf(keys.first(digests_.size() * kRows)));
    }
  }

  // `keys` are those of the table's first rows.
  uint64_t DigestOf(std::span<const Key> keys) const {
    const size_t kept = std::min(keys.size() / kRows, digests_.size() - 1);
    return digests_[kept] + RowStore::OrderOf(kept * kRows, keys.subspan(kept * kRows));
  }

 private:
  static constexpr size_t kRows = 1024;

  std::vector<uint64_t> digests_ = {0};
};

}  // namespace nightjar
