#include "core/table/frozen_view.h"

#include "core/table/arithmetic.h"
#include "core/table/row_block.h"

namespace nightjar {

using Place = uint16_t;
static_assert(kBlockBytes / sizeof(float) <= size_t{1} << (8 * sizeof(Place)));

FrozenView::FrozenView(size_t rows, size_t row_bytes)
    : end_(rows),
      row_bytes_(row_bytes),
      page_bytes_((4096 / (sizeof(Place) + row_bytes) + 1) * (sizeof(Place) + row_bytes)),
      block_bits_(std::countr_zero(RowsPerBlock(row_bytes))),
      changed_((rows / 64 + 1) * sizeof(uint64_t)),
      old_rows_((rows >> block_bits_) + 1) {
  if (changed_.data() == nullptr) FailOutOfMemory();
}

void FrozenView::Remember(size_t row, ByteView contents) {
  Forget(row);
  if (AllZero(contents)) return;
  const auto place = static_cast<Place>(row & ((size_t{1} << block_bits_) - 1));
  OldRows& old = old_rows_[row >> block_bits_];
  if (old.room == 0) {
    old.pages.push_back(std::make_unique_for_overwrite<char[]>(page_bytes_));
    old.room = page_bytes_;
  }
  char* record = old.pages.back().get() + page_bytes_ - old.room;
  old.room -= sizeof place + row_bytes_;
  kept_bytes_ += sizeof place + row_bytes_;
  std::memcpy(record, &place, sizeof place);
  std::memcpy(record + sizeof place, contents.data(), row_bytes_);
  // Thousands of pages fill side by side, which is too many streams for the processor to follow.
  if (old.room > 0) PrefetchFar(record + 2 * (sizeof place + row_bytes_) - 1);
}

void FrozenView::RewindBlock(char* block) {
  const size_t end = next_ + count();
  for (size_t word = next_ / 64; word * 64 < end; ++word) {
    for (uint64_t bits = changed_.data<uint64_t>()[word]; bits != 0; bits &= bits - 1) {
      const size_t row = word * 64 + std::countr_zero(bits);
      if (row >= next_ && row < end) std::memset(block + (row - next_) * row_bytes_, 0, row_bytes_);
    }
  }
  const OldRows old = std::move(old_rows_[next_ >> block_bits_]);
  for (const auto& page : old.pages) {
    const size_t used = page_bytes_ - (page == old.pages.back() ? old.room : 0);
    for (size_t offset = 0; offset < used; offset += sizeof(Place) + row_bytes_) {
      Place place;
      std::memcpy(&place, &page[offset], sizeof place);
      std::memcpy(block + place * row_bytes_, &page[offset + sizeof place], row_bytes_);
    }
    kept_bytes_ -= used;
  }
  next_ = end;
  if (done()) *this = FrozenView();
}

}  // namespace nightjar
