// An array of floats that is mostly zeros, as a large table of hashed weights is. It takes 16 bytes
// for each of the others, and like a plain array it reads one cache line to find one.
#pragma once

#ifdef __SSE2__
#include <emmintrin.h>
#endif

#include <array>
#include <bit>
#include <cstring>

#include "core/table/zeroed_memory.h"
#include "nightjar/types.h"

namespace nightjar {

// The indices must be spread evenly, as hashes are: each line takes an equal range of them, and a
// full line overflows into the next.
class ThinArray {
 public:
  // With room for `count` values, at indices below `size`.
  ThinArray(uint64_t size, uint64_t count)
      : lines_(std::max(count / kMeanLoad, size >> kWidestRangeBits) + 1),
        scale_(static_cast<uint64_t>(
            std::min((__uint128_t{lines_} << 64) / size, __uint128_t{UINT64_MAX}))),
        memory_(lines_ * sizeof(Line)) {}

  bool has_memory() const { return memory_.data() != nullptr; }

  void Set(Key index, float value) {
    if (value == 0) return;
    for (Line* line = Home(index);; line = Next(line)) {
      const int slot = std::countr_zero(line->Matches(TagOf(index)) | line->Free());
      if (slot >= kSlots) continue;
      line->tags[slot] = TagOf(index);
      line->values[slot] = value;
      return;
    }
  }

  void Prefetch(Key index) const { PrefetchFar(Home(index)); }

  // The value, or a zero. `index` must be below the size.
  const float* Find(Key index) const {
    for (const Line* line = Home(index);; line = Next(line)) {
      // Slots fill in order, so the last is a zero unless the line is full.
      const uint32_t found = line->Matches(TagOf(index)) | uint32_t{!line->full()} << (kSlots - 1);
      if (found != 0) [[likely]] {
        return &line->values[std::countr_zero(found)];
      }
    }
  }

 private:
  static constexpr int kSlots = 8;
  static constexpr uint64_t kMeanLoad = 4;
  // Two indices with the same tag then lie thousands of lines apart.
  static constexpr int kWidestRangeBits = 20;

  struct Line {
    uint32_t tags[kSlots];
    float values[kSlots];  // 0 in a free slot.

    bool full() const { return std::bit_cast<uint32_t>(values[kSlots - 1]) != 0; }
    uint32_t Matches(uint32_t tag) const { return Equal(tags, tag); }
    uint32_t Free() const { return Equal(values, 0); }
  };
  static_assert(sizeof(Line) == kCacheLine);

  // A bit for each of a line's eight words that equals `word`.
  static uint32_t Equal(const void* words, uint32_t word) {
#ifdef __SSE2__
    const auto half = [&](int i) {
      return _mm_cmpeq_epi32(_mm_load_si128(static_cast<const __m128i*>(words) + i),
                             _mm_set1_epi32(static_cast<int>(word)));
    };
    return _mm_movemask_epi8(_mm_packs_epi16(_mm_packs_epi32(half(0), half(1)), __m128i{}));
#else
    std::array<uint32_t, kSlots> own;
    std::memcpy(own.data(), words, sizeof own);
    uint32_t bits = 0;
    for (int i = 0; i < kSlots; ++i) bits |= uint32_t{own[i] == word} << i;
    return bits;
#endif
  }

  static uint32_t TagOf(Key index) { return static_cast<uint32_t>(index); }
  Line* Home(Key index) const {
    return memory_.data<Line>() + static_cast<uint64_t>(__uint128_t{index} * scale_ >> 64);
  }
  Line* Next(const Line* line) const {
    Line* const first = memory_.data<Line>();
    return first + (line + 1 == first + lines_ ? 0 : line + 1 - first);
  }

  uint64_t lines_;
  uint64_t scale_;  // Lines for each index, in 64-bit fixed point.
  ZeroedMemory memory_;
};

}  // namespace nightjar
