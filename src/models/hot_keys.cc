#include "models/hot_keys.h"

#include <bit>

#include "model_io/features.h"

// Highway compiles this file once for each instruction set.
#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "models/hot_keys.cc"
#include <hwy/foreach_target.h>
#include <hwy/highway.h>

HWY_BEFORE_NAMESPACE();
namespace nightjar::HWY_NAMESPACE {
namespace hn = hwy::HWY_NAMESPACE;

constexpr size_t kSlots = HotKeys<Key>::kSlots;
constexpr size_t kRun = 64;  // Keys to a word of bits.

// KeyOfFeature for a matrix of fewer than 2^32 rows, in products that vector units have.
HWY_INLINE void WriteKeys(std::span<const Feature> features, uint64_t rows, uint32_t mask,
                          uint32_t* keys, uint16_t* slots) {
  size_t done = 0;
#if HWY_TARGET != HWY_SCALAR
  const hn::CappedTag<uint32_t, 16> tag;
  const hn::RepartitionToWide<decltype(tag)> wide;
  const hn::Rebind<uint16_t, decltype(tag)> narrow;
  const auto range = hn::Set(tag, rows - 1);
  const auto scaled = [&](size_t at) HWY_ATTR {  // In the upper halves.
    const auto words = hn::LoadU(wide, features.data() + at);
    const auto low = hn::MulEven(hn::BitCast(tag, words), range);
    const auto high = hn::MulEven(hn::BitCast(tag, hn::ShiftRight<32>(words)), range);
    return hn::BitCast(tag, hn::Add(high, hn::ShiftRight<32>(low)));
  };
  for (; done + hn::Lanes(tag) <= features.size(); done += hn::Lanes(tag)) {
    const auto key =
        hn::Add(hn::ConcatOdd(tag, scaled(done + hn::Lanes(wide)), scaled(done)), hn::Set(tag, 1));
    hn::Store(key, tag, keys + done);
    hn::StoreU(hn::TruncateTo(narrow, hn::And(key, hn::Set(tag, mask))), narrow, slots + done);
  }
#endif
  for (; done < features.size(); ++done) {
    keys[done] = KeyOfFeature(features[done], rows);
    slots[done] = keys[done] & mask;
  }
}

HWY_INLINE void WriteKeys(std::span<const Feature> features, uint64_t rows, uint32_t mask,
                          Key* keys, uint16_t* slots) {
  for (const Feature feature : features) *slots++ = (*keys++ = KeyOfFeature(feature, rows)) & mask;
}

// Plain loads fill the lanes faster than gather instructions do.
template <typename StoredKey>
HWY_INLINE void LoadOwners(const StoredKey* table, const uint16_t* slots, size_t count,
                           StoredKey* owners) {
  HWY_UNROLL(8)
  for (size_t i = 0; i < count; ++i) {
    StoredKey owner = table[slots[i]];
    asm("" : "+r"(owner));  // Or GCC moves these through vector registers, which is slower.
    owners[i] = owner;
  }
}

// Compares two runs.
template <typename StoredKey>
HWY_INLINE uint64_t FindEqual(const StoredKey* owners, const StoredKey* others) {
  const hn::CappedTag<StoredKey, 16> tag;
  uint64_t found = 0;
  HWY_UNROLL(8)
  for (size_t i = 0; i < kRun; i += hn::Lanes(tag)) {
    uint64_t bits = 0;
    hn::StoreMaskBits(tag, hn::Eq(hn::Load(tag, owners + i), hn::Load(tag, others + i)),
                      reinterpret_cast<uint8_t*>(&bits));
    found |= bits << i;
  }
  return found;
}

#if HWY_TARGET <= HWY_AVX3
// Does a whole run's cold keys 16 at a time.
HWY_INLINE void AppendCold(const uint32_t* keys, uint64_t misses, uint16_t* codes, uint32_t* cold,
                           size_t& cold_count) {
  const hn::Full512<uint32_t> tag;
  HWY_UNROLL(4)
  for (size_t i = 0; i < kRun; i += 16) {
    const auto mask = static_cast<__mmask16>(misses >> i);
    const __m512i key = hn::Load(tag, keys + i).raw;
    const __m512i next = hn::Add(hn::Iota(tag, kSlots), hn::Set(tag, cold_count)).raw;
    // The forms that zero the other lanes wait for the old value of their register on AMD.
    _mm512_storeu_si512(cold + cold_count, _mm512_mask_compress_epi32(key, mask, key));
    const __m512i slots = hn::PromoteTo(tag, hn::LoadU(hn::Full256<uint16_t>(), codes + i)).raw;
    const hn::Vec512<uint32_t> code{_mm512_mask_expand_epi32(slots, mask, next)};
    hn::StoreU(hn::TruncateTo(hn::Full256<uint16_t>(), code), hn::Full256<uint16_t>(), codes + i);
    cold_count += std::popcount(mask);
  }
}
#endif

template <typename StoredKey>
HWY_INLINE size_t Code(HotKeys<StoredKey>& hot, std::span<const Feature> features,
                       uint64_t matrix_rows, uint16_t* codes, StoredKey* cold, size_t cold_count) {
  alignas(64) StoredKey keys[HotKeys<StoredKey>::kMostFeatures];
  alignas(64) StoredKey owners[HotKeys<StoredKey>::kMostFeatures];
  const size_t count = features.size();
  StoredKey* const table = hot.keys.data();
  uint16_t* const slots = hot.slots.data();
  size_t taken = hot.count;
  WriteKeys(features, matrix_rows, hot.keys.size() - 1, keys, codes);
  LoadOwners(table, codes, count, owners);
  for (size_t i = count; i % kRun != 0; ++i) keys[i] = owners[i] = 1;
  for (size_t first = 0; first < count; first += kRun) {
    uint64_t misses = ~FindEqual(owners + first, keys + first);
    if (misses == 0) continue;
    alignas(64) static constexpr StoredKey kFree[kRun] = {};
    for (uint64_t free = FindEqual(owners + first, kFree); free != 0; free &= free - 1) {
      const size_t bit = std::countr_zero(free);
      const uint16_t slot = codes[first + bit];
      // An earlier key of this call may have taken it, which a branch could not foresee.
      const StoredKey key = keys[first + bit];
      const StoredKey is_free = table[slot] == 0;
      const StoredKey owner = table[slot] |= key & (0 - is_free);
      slots[taken] = slot;
      taken += is_free;
      misses ^= uint64_t{owner == key} << bit;
    }
#if HWY_TARGET <= HWY_AVX3
    if constexpr (sizeof(StoredKey) == 4) {
      if (misses != 0 && first + kRun <= count) {
        AppendCold(keys + first, misses, codes + first, cold, cold_count);
        continue;
      }
    }
#endif
    for (; misses != 0; misses &= misses - 1) {
      const size_t i = first + std::countr_zero(misses);
      codes[i] = kSlots + cold_count;
      cold[cold_count++] = keys[i];
    }
  }
  hot.count = taken;
  return cold_count;
}

size_t CodeShortKeys(HotKeys<uint32_t>& hot, std::span<const Feature> features, uint64_t rows,
                     uint16_t* codes, uint32_t* cold, size_t cold_count) {
  return Code(hot, features, rows, codes, cold, cold_count);
}

size_t CodeLongKeys(HotKeys<Key>& hot, std::span<const Feature> features, uint64_t rows,
                    uint16_t* codes, Key* cold, size_t cold_count) {
  return Code(hot, features, rows, codes, cold, cold_count);
}

}  // namespace nightjar::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace nightjar {

HWY_EXPORT(CodeShortKeys);
HWY_EXPORT(CodeLongKeys);

template <typename StoredKey>
size_t HotKeys<StoredKey>::Code(std::span<const Feature> features, uint64_t matrix_rows,
                                uint16_t* codes, StoredKey* cold, size_t cold_count) {
  if constexpr (sizeof(StoredKey) == 4) {
    return HWY_DYNAMIC_DISPATCH(CodeShortKeys)(*this, features, matrix_rows, codes, cold,
                                               cold_count);
  } else {
    return HWY_DYNAMIC_DISPATCH(CodeLongKeys)(*this, features, matrix_rows, codes, cold,
                                              cold_count);
  }
}

template struct HotKeys<uint32_t>;
template struct HotKeys<Key>;

}  // namespace nightjar
#endif
