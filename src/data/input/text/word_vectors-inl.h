// Vectors of fields, 8 bytes each, for the kernels that cut and hash them. Highway includes this
// file once for each instruction set, so it has Highway's kind of guard.
#if defined(NIGHTJAR_WORD_VECTORS_INL_H_) == defined(HWY_TARGET_TOGGLE)
#ifdef NIGHTJAR_WORD_VECTORS_INL_H_
#undef NIGHTJAR_WORD_VECTORS_INL_H_
#else
#define NIGHTJAR_WORD_VECTORS_INL_H_
#endif

#include <hwy/highway.h>

#include <cstring>

#include "data/input/text/line_kernels.h"

HWY_BEFORE_NAMESPACE();
namespace nightjar::HWY_NAMESPACE {
namespace hn = hwy::HWY_NAMESPACE;

using Words = hn::CappedTag<uint64_t, 8>;
using Word = hn::Vec<Words>;

HWY_INLINE Word Splat(uint64_t value) { return hn::Set(Words(), value); }

// The work below is cut into short passes over a batch. In one long chain of multiplications, the
// processor cannot look far enough ahead to overlap one vector with the next.
template <typename Change>
HWY_INLINE void ChangeEach(const uint64_t* from, uint64_t* to, size_t count, Change change) {
  const auto step = [&](size_t row) HWY_ATTR {
    hn::StoreU(change(hn::LoadU(Words(), from + row), row), Words(), to + row);
  };
  if (count > kBatchRecords - hn::Lanes(Words())) {
    HWY_UNROLL(8)
    for (size_t row = 0; row < kBatchRecords; row += hn::Lanes(Words())) step(row);
  } else {
    for (size_t row = 0; row < count; row += hn::Lanes(Words())) step(row);
  }
}

// Plain loads fill the lanes faster than gather instructions do. Loads each field's two bounds, and
// its first 8 bytes.
HWY_INLINE void LoadEach(const FieldTable& table, size_t field, size_t count, uint64_t* pairs,
                         uint64_t* words) {
  const char* const text = table.text;
  const size_t stride = table.stride;
  const uint32_t* bound = table.bounds + field;
  HWY_UNROLL(8)
  for (size_t row = 0; row < count; ++row, bound += stride) {
    uint64_t pair = 0;
    std::memcpy(&pair, bound, sizeof pair);
    asm("" : "+r"(pair));  // Or GCC moves these through vector registers, which is slower.
    pairs[row] = pair;
    std::memcpy(&words[row], text + static_cast<uint32_t>(pair), sizeof(uint64_t));
  }
  for (size_t row = count; row % hn::Lanes(Words()) != 0; ++row) pairs[row] = words[row] = 0;
}

// A field's length, plus 1 for its separator.
HWY_INLINE Word SpanOf(const uint64_t* pairs) {
  const Word pair = hn::Load(Words(), pairs);
  return hn::Sub(hn::ShiftRight<32>(pair), hn::And(pair, Splat(UINT32_MAX)));
}

HWY_INLINE hn::Mask<Words> IsLongerThan(Word span, size_t length) {
  const hn::RebindToSigned<Words> tag;
  return hn::RebindMask(Words(),
                        hn::Gt(hn::BitCast(tag, span), hn::BitCast(tag, Splat(length + 1))));
}

// Zeroes what follows the field in its bytes from `offset`.
HWY_INLINE Word Trim(Word word, Word span, size_t offset) {
  const Word spare_bits = hn::And(hn::Sub(Splat(72), hn::ShiftLeft<3>(span)), Splat(63));
  const Word kept = hn::Shr(hn::VecFromMask(Words(), IsLongerThan(span, offset)), spare_bits);
  return hn::And(word, hn::Or(kept, hn::VecFromMask(Words(), IsLongerThan(span, offset + 8))));
}

}  // namespace nightjar::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#endif
