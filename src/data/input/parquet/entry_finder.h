// Finds single entries of a column chunk's dictionary, for a reader of too few rows to hash it all.
#pragma once

#include "data/input/parquet/page_reader.h"
#include "data/input/parquet/plain_values.h"

namespace nightjar {

// Immutable, so threads may share one.
class EntryFinder {
 public:
  // Gives one that has at least the first `count` entries. Decompressing them is most of the cost
  // of a sample, so whole dictionaries are kept for a while. Thread-safe.
  static absl::StatusOr<std::shared_ptr<const EntryFinder>> Load(PageReader& pages,
                                                                 const Page& page,
                                                                 const StoredType& stored,
                                                                 size_t count);

  size_t size() const { return size_; }
  // In the PLAIN encoding.
  ByteView operator[](size_t entry) const {
    if (value_bytes_ > 0) return {page_.data() + entry * value_bytes_, value_bytes_};
    return {page_.data() + bounds_[entry], page_.data() + bounds_[entry + 1]};
  }

 private:
  static absl::StatusOr<std::shared_ptr<const EntryFinder>> Read(PageReader& pages,
                                                                 const Page& page,
                                                                 const StoredType& stored,
                                                                 double share);

  Bytes page_;
  size_t size_ = 0;
  size_t value_bytes_ = 0;
  std::vector<uint32_t> bounds_;  // Where entries have no one size.
};

}  // namespace nightjar
