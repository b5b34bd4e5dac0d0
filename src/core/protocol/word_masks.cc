#include "core/protocol/word_masks.h"

#include <array>

#include "base/vectorize.h"

// Highway compiles this file once for each instruction set.
#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "core/protocol/word_masks.cc"
#include <hwy/foreach_target.h>
#include <hwy/highway.h>

#include "base/mask_bits-inl.h"

HWY_BEFORE_NAMESPACE();
namespace nightjar::HWY_NAMESPACE {
namespace hn = hwy::HWY_NAMESPACE;

void MaskNonZerosKernel(std::span<const uint16_t> words, uint64_t* mask) {
  const hn::CappedTag<uint16_t, 32> tag;
  size_t done = 0;
  for (; done + 64 <= words.size(); done += 64) {
    uint64_t zeros = 0;
    for (size_t i = 0; i < 64; i += hn::Lanes(tag)) {
      zeros |= MaskBits(tag, hn::Eq(hn::LoadU(tag, &words[done + i]), hn::Zero(tag))) << i;
    }
    *mask++ = ~zeros;
  }
  if (done == words.size()) return;
  *mask = 0;
  for (size_t i = 0; done + i < words.size(); ++i) *mask |= uint64_t{words[done + i] != 0} << i;
}

#if HWY_TARGET != HWY_SCALAR
// For each byte of a mask, the shuffle that selects among eight words or spreads them. Highway's
// own Compress is fast for 16-bit lanes only on the latest processors.
template <bool kSpread>
alignas(64) constexpr auto kShuffles = [] {
  std::array<std::array<uint16_t, 8>, 256> shuffles{};
  for (size_t bits = 0; bits < shuffles.size(); ++bits) {
    shuffles[bits].fill(0x8080);  // Gives 0.
    for (size_t word = 0, selected = 0; word < 8; ++word) {
      if ((bits >> word & 1) == 0) continue;
      shuffles[bits][kSpread ? word : selected] = 0x0100 + 0x0202 * (kSpread ? selected : word);
      ++selected;
    }
  }
  return shuffles;
}();
#endif

// Goes from all `words` to the `selected` ones, or back.
template <bool kSpread>
HWY_INLINE void MoveWords(const uint16_t* from, const uint64_t* mask, uint16_t* to, size_t words,
                          [[maybe_unused]] size_t selected) {
  size_t word = 0;
  size_t kept = 0;
#if HWY_TARGET != HWY_SCALAR
  const hn::Full128<uint16_t> tag;
  for (const auto* bytes = reinterpret_cast<const uint8_t*>(mask); kept + 8 <= selected;
       word += 8) {
    const uint8_t bits = bytes[word / 8];
    const auto shuffle = hn::Load(tag, kShuffles<kSpread>[bits].data());
    const auto eight = hn::LoadU(tag, from + (kSpread ? kept : word));
    hn::StoreU(hn::TableLookupBytesOr0(eight, shuffle), tag, to + (kSpread ? word : kept));
    kept += hwy::PopCount(bits);
  }
#endif
  for (; word < words; ++word) {
    const bool is_selected = (mask[word / 64] >> word % 64 & 1) != 0;
    if (kSpread) to[word] = is_selected ? from[kept++] : 0;
    if (!kSpread && is_selected) to[kept++] = from[word];
  }
}

void SelectWordsKernel(std::span<const uint16_t> words, const uint64_t* mask,
                       std::span<uint16_t> selected) {
  MoveWords<false>(words.data(), mask, selected.data(), words.size(), selected.size());
}

void SpreadWordsKernel(std::span<const uint16_t> selected, const uint64_t* mask,
                       std::span<uint16_t> words) {
  MoveWords<true>(selected.data(), mask, words.data(), words.size(), selected.size());
}

}  // namespace nightjar::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace nightjar {

HWY_EXPORT(MaskNonZerosKernel);
HWY_EXPORT(SelectWordsKernel);
HWY_EXPORT(SpreadWordsKernel);

NJ_VECTORIZED size_t CountZeros(std::span<const uint16_t> words) {
  uint32_t zeros = 0;
  for (const uint16_t word : words) zeros += word == 0 ? 1 : 0;
  return zeros;
}

NJ_VECTORIZED size_t CountBits(std::span<const uint64_t> mask) {
  size_t bits = 0;
  for (const uint64_t word : mask) bits += std::popcount(word);
  return bits;
}

void MaskNonZeros(std::span<const uint16_t> words, uint64_t* mask) {
  HWY_DYNAMIC_DISPATCH(MaskNonZerosKernel)(words, mask);
}

void SelectWords(std::span<const uint16_t> words, const uint64_t* mask,
                 std::span<uint16_t> selected) {
  HWY_DYNAMIC_DISPATCH(SelectWordsKernel)(words, mask, selected);
}

void SpreadWords(std::span<const uint16_t> selected, const uint64_t* mask,
                 std::span<uint16_t> words) {
  HWY_DYNAMIC_DISPATCH(SpreadWordsKernel)(selected, mask, words);
}

}  // namespace nightjar
#endif
