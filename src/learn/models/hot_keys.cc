#include "learn/models/hot_keys.h"

#include <bit>
#include <cstring>

#include "base/numbers.h"
#include "base/prefetch.h"
#include "registry/model_io/features.h"

// Highway compiles this file once for each instruction set.
#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "learn/models/hot_keys.cc"
#include <hwy/foreach_target.h>
#include <hwy/highway.h>

#include "base/mask_bits-inl.h"

HWY_BEFORE_NAMESPACE();
namespace nightjar::HWY_NAMESPACE {
namespace hn = hwy::HWY_NAMESPACE;

#if HWY_TARGET != HWY_SCALAR
constexpr size_t kKeysInGroup = 64;  // One for each bit of a word.

template <typename StoredKey>
using KeyLanes = hn::CappedTag<StoredKey, 16>;

// KeyOfFeature for a matrix of fewer than 2^32 rows, in products that vector units have.
HWY_INLINE auto LoadKeys(KeyLanes<uint32_t> tag, const Feature* features, uint64_t rows) {
  const hn::RepartitionToWide<decltype(tag)> wide;
  const auto range = hn::Set(tag, rows - 1);
  const auto scaled = [&](size_t at) HWY_ATTR {  // In the upper halves.
    const auto words = LoadOnce(wide, features + at);
    const auto low = hn::MulEven(hn::BitCast(tag, words), range);
    const auto high = hn::MulEven(hn::BitCast(tag, hn::ShiftRight<32>(words)), range);
    return hn::BitCast(tag, hn::Add(high, hn::ShiftRight<32>(low)));
  };
  return hn::Add(hn::ConcatOdd(tag, scaled(hn::Lanes(wide)), scaled(0)), hn::Set(tag, 1));
}

HWY_INLINE auto LoadKeys(KeyLanes<Key> tag, const Feature* features, uint64_t rows) {
  if (rows == 0) {  // Feature 0 has key 1.
    const auto keys = hn::LoadU(tag, features);
    return hn::Sub(keys, hn::VecFromMask(tag, hn::Eq(keys, hn::Zero(tag))));
  }
  HWY_ALIGN Key keys[hn::MaxLanes(tag)];
  for (size_t i = 0; i < hn::Lanes(tag); ++i) keys[i] = KeyOfFeature(features[i], rows);
  return hn::Load(tag, keys);
}

template <typename Narrow, typename Wide>
HWY_INLINE hn::Vec<Narrow> Truncate(Narrow narrow, Wide lanes) {
  return hn::TruncateTo(narrow, lanes);
}

#if HWY_TARGET <= HWY_AVX3
// Highway 1.0.3 gets this one wrong.
HWY_INLINE hn::Vec128<uint8_t> Truncate(hn::Full128<uint8_t>, hn::Vec512<uint32_t> lanes) {
  return {_mm512_maskz_cvtepi32_epi8(0xffff, lanes.raw)};
}
#endif

// Stores the codes that slots give to keys with these tags, and returns the cold lanes.
template <typename Tag, typename Code>
HWY_INLINE uint64_t StoreCodes(Tag tag, hn::Vec<Tag> slots, hn::Vec<Tag> tags, hn::Vec<Tag> most,
                               Code* codes) {
  const auto difference = hn::Xor(slots, tags);
#if HWY_TARGET <= HWY_AVX3
  const auto code =
      hn::IfThenElseZero(hn::Lt(difference, hn::Add(most, hn::Set(tag, 1))), difference);
#else
  const auto code =
      hn::IfThenElseZero(hn::Eq(hn::AndNot(most, difference), hn::Zero(tag)), difference);
#endif
  const hn::Rebind<Code, Tag> narrow;
  hn::StoreU(Truncate(narrow, code), narrow, codes);
  return MaskBits(tag, hn::Eq(code, hn::Zero(tag)));
}

// Appends cold rows to their lists. Which are cold cannot be foreseen, so it seldom branches on it.
template <typename StoredKey>
struct ColdLists {
  // Bit i of `lanes` is set if keys[i] is cold. Both have kKeysInGroup.
  HWY_INLINE void Append(const StoredKey* keys, uint32_t first_row, uint64_t lanes) {
#if HWY_TARGET <= HWY_AVX3
    if constexpr (sizeof(StoredKey) == 4) {
      const hn::Full512<uint32_t> tag;
      HWY_UNROLL(4)
      for (size_t i = 0; i < kKeysInGroup; i += 16, lanes >>= 16) {
        const auto keep = [&](hn::Vec512<uint32_t> all, uint32_t* to) HWY_ATTR {
          // The form that zeroes the other lanes waits for the old value of its register on AMD.
          _mm512_storeu_si512(to, _mm512_mask_compress_epi32(all.raw, lanes, all.raw));
        };
        keep(hn::LoadU(tag, keys + i), cold_keys + size);
        keep(hn::Add(hn::Set(tag, first_row), hn::Iota(tag, i)), cold_rows + size);
        size += hwy::PopCount(lanes & 0xffff);
      }
      return;
    }
#endif
    const size_t end = size + hwy::PopCount(lanes);
    for (; size < end; size += 4) {
      for (size_t to = size; to < size + 4; ++to, lanes &= lanes - 1) {
        const size_t i = std::countr_zero(lanes | uint64_t{1} << 63);
        cold_keys[to] = keys[i];
        cold_rows[to] = first_row + i;
      }
    }
    size = end;
  }

  HWY_INLINE void PrefetchEnds() const {
    Prefetch(cold_keys + size, 64, 32);
    Prefetch(cold_rows + size, 64, 32);
  }

  StoredKey* cold_keys;
  uint32_t* cold_rows;
  size_t size = 0;
};

#if HWY_TARGET <= HWY_AVX3
// A column of buckets, flags or a few categories never looks at memory for its codes.
HWY_INLINE size_t CodeInRegisters(const KeySlots<uint32_t>& table, std::span<const uint32_t> keys,
                                  const CodedRows<uint32_t> out) {
  constexpr int kBits = KeySlots<uint32_t>::kFewestBits;
  const hn::Full512<uint32_t> tag;
  const auto quarter = [&](size_t i) HWY_ATTR { return hn::LoadU(tag, &table.slots[16 * i]).raw; };
  const __m512i slots[] = {quarter(0), quarter(1), quarter(2), quarter(3)};
  const auto factor = hn::Set(tag, table.factor);
  auto* const codes = static_cast<uint8_t*>(out.codes);
  ColdLists<uint32_t> cold{out.cold_keys, out.cold_rows};
  for (size_t first = 0; first < keys.size(); first += kKeysInGroup) {
    Prefetch(codes + first, HotKeys<uint32_t>::kMostKeys);
    uint64_t lanes = 0;
    HWY_UNROLL(4)
    for (size_t i = 0; i < kKeysInGroup; i += 16) {
      const auto product = hn::Mul(hn::LoadU(tag, &keys[first + i]), factor);
      const __m512i slot = hn::ShiftRight<32 - kBits>(product).raw;
      const __m512i found = _mm512_mask_blend_epi32(
          _mm512_movepi32_mask(product.raw), _mm512_permutex2var_epi32(slots[0], slot, slots[1]),
          _mm512_permutex2var_epi32(slots[2], slot, slots[3]));
      lanes |= StoreCodes(tag, {found}, hn::ShiftLeft<kBits>(product),
                          hn::Set(tag, (1 << kBits) - 1), codes + first + i)
               << i;
    }
    if (HWY_UNLIKELY(lanes != 0)) cold.Append(&keys[first], out.first_row + first, lanes);
  }
  return cold.size;
}
#endif

template <typename Code, typename StoredKey>
HWY_INLINE size_t CodeInMemory(const KeySlots<StoredKey>& table, std::span<const StoredKey> keys,
                               const CodedRows<StoredKey> out) {
  constexpr size_t kMostKeys = HotKeys<StoredKey>::kMostKeys;
  const KeyLanes<StoredKey> tag;
  const int bits = table.bits;
  const auto scrambled = [tag, keys, factor = table.factor,
                          rotation = table.rotation()](size_t i) HWY_ATTR {
    const auto key = hn::LoadU(tag, &keys[i]);
    if (sizeof(StoredKey) == 4) return hn::Mul(key, hn::Set(tag, factor));
    return hn::Or(hn::ShiftLeftSame(key, rotation), hn::ShiftRightSame(key, 64 - rotation));
  };
  HWY_ALIGN StoredKey found[kMostKeys];  // Each key's slot: its index, and then its content.
  for (size_t i = 0; i < keys.size(); i += hn::Lanes(tag)) {
    hn::Store(hn::ShiftRightSame(scrambled(i), 8 * sizeof(StoredKey) - bits), tag, found + i);
  }
  // Plain loads fill the lanes faster than gather instructions do.
  const StoredKey* const slots = table.slots.data();
  Code* const codes = static_cast<Code*>(out.codes);
  for (size_t first = 0; first < keys.size(); first += 32) {
    Prefetch(&keys[first], kMostKeys, 32);
    Prefetch(codes + first, kMostKeys, 32);
    HWY_UNROLL(32)
    for (size_t i = first; i < first + 32; ++i) {
      StoredKey slot = slots[found[i]];
      asm("" : "+r"(slot));  // Or GCC moves these through vector registers, which is slower.
      found[i] = slot;
    }
  }
  const auto most = hn::Set(tag, table.slots.size() - 1);
  uint64_t lanes[kMostKeys / kKeysInGroup];
  for (size_t first = 0; first < keys.size(); first += kKeysInGroup) {
    uint64_t cold = 0;
    HWY_UNROLL(8)
    for (size_t lane = 0; lane < kKeysInGroup; lane += hn::Lanes(tag)) {
      const size_t i = first + lane;
      const auto tags = hn::ShiftLeftSame(scrambled(i), bits);
      cold |= StoreCodes(tag, hn::Load(tag, found + i), tags, most, codes + i) << lane;
    }
    lanes[first / kKeysInGroup] = cold;
  }
  ColdLists<StoredKey> cold{out.cold_keys, out.cold_rows};
  for (size_t first = 0; first < keys.size(); first += kKeysInGroup) {
    cold.PrefetchEnds();
    cold.Append(&keys[first], out.first_row + first, lanes[first / kKeysInGroup]);
  }
  return cold.size;
}

template <typename Code, typename StoredKey>
HWY_INLINE size_t CodeGroups(const KeySlots<StoredKey>& table, std::span<const StoredKey> keys,
                             const CodedRows<StoredKey>& out) {
#if HWY_TARGET <= HWY_AVX3
  if constexpr (sizeof(StoredKey) == 4 && sizeof(Code) == 1) {
    if (table.bits == table.kFewestBits) return CodeInRegisters(table, keys, out);
  }
#endif
  return CodeInMemory<Code>(table, keys, out);
}
#endif

template <typename StoredKey>
HWY_INLINE void WriteAllKeys(std::span<const Feature> features, uint64_t rows, StoredKey* keys) {
  size_t done = 0;
#if HWY_TARGET != HWY_SCALAR
  const KeyLanes<StoredKey> tag;
  for (; done + hn::Lanes(tag) <= features.size(); done += hn::Lanes(tag)) {
    hn::StoreU(LoadKeys(tag, &features[done], rows), tag, keys + done);
  }
#endif
  for (; done < features.size(); ++done) keys[done] = KeyOfFeature(features[done], rows);
}

void WriteShortKeys(std::span<const Feature> features, uint64_t rows, uint32_t* keys) {
  WriteAllKeys(features, rows, keys);
}

void WriteLongKeys(std::span<const Feature> features, uint64_t rows, Key* keys) {
  WriteAllKeys(features, rows, keys);
}

template <typename Code, typename StoredKey>
HWY_INLINE size_t CodeAll(const KeySlots<StoredKey>& table, std::span<const StoredKey> keys,
                          const CodedRows<StoredKey>& out) {
  Code* const codes = static_cast<Code*>(out.codes);
  size_t done = 0;
  size_t cold = 0;
#if HWY_TARGET != HWY_SCALAR
  done = keys.size() / kKeysInGroup * kKeysInGroup;
  cold = CodeGroups<Code>(table, keys.first(done), out);
#endif
  for (; done < keys.size(); ++done) {
    out.cold_keys[cold] = keys[done];
    out.cold_rows[cold] = out.first_row + done;
    cold += (codes[done] = table.CodeOf(keys[done])) == 0;
  }
  return cold;
}

size_t CodeShortKeys(const KeySlots<uint32_t>& table, bool narrow, std::span<const uint32_t> keys,
                     const CodedRows<uint32_t>& out) {
  return narrow ? CodeAll<uint8_t>(table, keys, out) : CodeAll<uint16_t>(table, keys, out);
}

size_t CodeLongKeys(const KeySlots<Key>& table, bool narrow, std::span<const Key> keys,
                    const CodedRows<Key>& out) {
  return narrow ? CodeAll<uint8_t>(table, keys, out) : CodeAll<uint16_t>(table, keys, out);
}

}  // namespace nightjar::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace nightjar {

HWY_EXPORT(CodeShortKeys);
HWY_EXPORT(CodeLongKeys);
HWY_EXPORT(WriteShortKeys);
HWY_EXPORT(WriteLongKeys);

void WriteKeys(std::span<const Feature> features, uint64_t matrix_rows, uint32_t* keys) {
  HWY_DYNAMIC_DISPATCH(WriteShortKeys)(features, matrix_rows, keys);
}

void WriteKeys(std::span<const Feature> features, uint64_t matrix_rows, Key* keys) {
  HWY_DYNAMIC_DISPATCH(WriteLongKeys)(features, matrix_rows, keys);
}

template <typename StoredKey>
size_t HotKeys<StoredKey>::Code(std::span<const StoredKey> keys,
                                const CodedRows<StoredKey>& out) const {
  const bool narrow = code_bytes() == 1;
  if constexpr (sizeof(StoredKey) == 4) {
    return HWY_DYNAMIC_DISPATCH(CodeShortKeys)(table_, narrow, keys, out);
  } else {
    return HWY_DYNAMIC_DISPATCH(CodeLongKeys)(table_, narrow, keys, out);
  }
}

// Tries factors for as long as that costs less than counting the keys did.
template <typename StoredKey>
size_t HotKeys<StoredKey>::Choose(std::span<const CountedKey<StoredKey>> frequent) {
  constexpr size_t kMostTries = sizeof(StoredKey) == 4 ? 256 : 16;  // A long key has few rotations.
  frequent = frequent.first(std::min(frequent.size(), (size_t{1} << table_.kMostBits) - 1));
  table_.bits =
      std::clamp<int>(std::bit_width(frequent.size()) + 1, table_.kFewestBits, table_.kMostBits);
  size_t total = 0;
  for (const auto& each : frequent) total += each.count;
  const size_t tries = std::clamp<size_t>(total >> (table_.bits + 2), 1, kMostTries);
  std::pair<size_t, StoredKey> best;
  for (uint64_t attempt = 1; attempt <= tries; ++attempt) {
    const auto factor = static_cast<StoredKey>(Mix64(attempt) | 1);
    best = std::max(best, {Fill(frequent, factor), factor});
    if (best.first == total) break;
  }
  return best.second == table_.factor ? best.first : Fill(frequent, best.second);
}

template <typename StoredKey>
size_t HotKeys<StoredKey>::Fill(std::span<const CountedKey<StoredKey>> frequent, StoredKey factor) {
  table_.factor = factor;
  table_.slots.assign(size_t{1} << table_.bits, 0);
  keys_.clear();
  size_t covered = 0;
  for (const auto& [key, count] : frequent) {
    StoredKey& slot = table_.slots[table_.SlotOf(key)];
    if (slot != 0) continue;
    keys_.push_back(key);
    slot = table_.TagOf(key) | keys_.size();
    covered += count;
  }
  return covered;
}

template class HotKeys<uint32_t>;
template class HotKeys<Key>;

}  // namespace nightjar
#endif
