#include "core/protocol/numbered_ids.h"

#include <algorithm>
#include <utility>

namespace nightjar {

NumberedIdsWriter::NumberedIdsWriter(uint32_t known, uint64_t order, size_t count, Bytes& out)
    : numbering_{.known = known, .order = order}, count_(count), out_(out) {
  out.Resize(numbering_.BytesFor(count));  // No number makes it longer.
  next_word_ = reinterpret_cast<uint64_t*>(out.data() + sizeof numbering_);
  next_key_ = next_word_ + MaskBytes(count) / sizeof(uint64_t);
  numbers_.Resize((count + 1) * sizeof(uint32_t));
}

void NumberedIdsWriter::Add(std::span<const Key> keys, uint64_t found, const uint32_t* numbers) {
  *next_word_++ = found;
  const size_t stride = numbering_.number_bytes();
  char* next = numbers_.data() + numbering_.numbered * stride;
  ForEachBit(found, [&](size_t i) {
    std::memcpy(std::exchange(next, next + stride), &numbers[i], sizeof(uint32_t));
  });
  numbering_.numbered += std::popcount(found);
  Key* key = next_key_;
  ForEachBit(~found & MaskOfFirst(keys.size()), [&](size_t i) { *key++ = keys[i]; });
  next_key_ = key;
}

void NumberedIdsWriter::Finish() {
  std::memcpy(out_.data(), &numbering_, sizeof numbering_);
  out_.Resize(numbering_.BytesFor(count_));
  char* const end = std::copy_n(numbers_.data(), numbering_.numbered * numbering_.number_bytes(),
                                reinterpret_cast<char*>(next_key_));
  std::fill(end, out_.data() + out_.size(), 0);
}

NumberedIds::NumberedIds(ByteView bytes, size_t key_count)
    : IdNumbering(AsSpan<IdNumbering>(bytes).front()),
      count(key_count),
      mask(AsSpan<uint64_t>(bytes.substr(sizeof(IdNumbering), MaskBytes(count)))),
      keys(mask.data() + mask.size(), count - numbered),
      numbers(reinterpret_cast<const char*>(keys.data() + keys.size())) {}

bool NumberedIds::IsSound() const {
  uint32_t highest = 0;
  for (size_t i = 0; i < numbered; ++i) highest = std::max(highest, NumberAt(i));
  return FitsCount(mask, count) && CountBits(mask) == numbered &&
         (numbered == 0 || highest < known);
}

}  // namespace nightjar
