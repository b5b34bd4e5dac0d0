// Shows an array of rows as it was at one moment, a block at a time, while it goes on changing.
#pragma once

#include <vector>

#include "base/bytes.h"
#include "core/table/zeroed_memory.h"

namespace nightjar {

// It costs a bit for each row, and a copy of each non-zero row that changes before its turn.
class FrozenView {
 public:
  FrozenView() = default;
  FrozenView(size_t rows, size_t row_bytes);

  bool done() const { return next_ == end_; }
  size_t kept_bytes() const { return kept_bytes_; }  // In those copies.
  // The next block.
  size_t first() const { return next_; }
  size_t count() const { return std::min(size_t{1} << block_bits_, end_ - next_); }

  // Whether the row's turn is still to come, and it has not changed yet.
  bool Awaits(size_t row) const {
    return row >= next_ && row < end_ &&
           (changed_.data<uint64_t>()[row / 64] >> (row % 64) & 1) == 0;
  }
  void Prefetch(size_t row) const {
    if (!done()) PrefetchFar(changed_.data() + std::min(row, end_) / 8);
  }
  void BeforeChange(size_t row, const void* contents) {
    if (Awaits(row)) Remember(row, {static_cast<const char*>(contents), row_bytes_});
  }
  // Lets an awaited row change without a copy. It will show as zeros.
  void Forget(size_t row) { changed_.data<uint64_t>()[row / 64] |= uint64_t{1} << (row % 64); }
  // Turns a copy of the next block as it is into the block as it was, and moves past it.
  void RewindBlock(char* block);

 private:
  // One block's copies: (16-bit place in the block, contents)*. They lie in pages of one size,
  // since thousands of buffers that double would take twice the memory that they hold.
  struct OldRows {
    std::vector<std::unique_ptr<char[]>> pages;
    size_t room = 0;  // Bytes left in the last page.
  };

  void Remember(size_t row, ByteView contents);

  size_t next_ = 0;
  size_t end_ = 0;
  size_t row_bytes_ = 0;
  size_t page_bytes_ = 0;
  size_t kept_bytes_ = 0;
  int block_bits_ = 0;
  ZeroedMemory changed_;
  std::vector<OldRows> old_rows_;
};

}  // namespace nightjar
