#include "data/input/parquet/rle_decoder.h"

#include "data/input/parquet/plain_values.h"

// Highway compiles this file once for each instruction set.
#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "data/input/parquet/rle_decoder.cc"
#include <hwy/foreach_target.h>
#include <hwy/highway.h>

HWY_BEFORE_NAMESPACE();
namespace nightjar::HWY_NAMESPACE {
namespace {
namespace hn = hwy::HWY_NAMESPACE;

constexpr uint32_t kGroup = 8;  // Numbers are packed this many at a time, in `width` bytes.
using Numbers = hn::CappedTag<uint32_t, kGroup>;

HWY_INLINE uint32_t UnpackOne(const char* group, uint32_t width, uint32_t place) {
  const uint32_t bit = place * width;
  return LoadUnaligned<uint64_t>(group + bit / 8) >> bit % 8 & ((uint64_t{1} << width) - 1);
}

// Whole groups, enough for `count` numbers.
HWY_INLINE void UnpackGroups(const char* bytes, uint32_t width, size_t count, uint32_t* out) {
  const uint32_t* const end = out + count;
#if HWY_ARCH_X86 && HWY_TARGET <= HWY_AVX2
  if (width <= 25) {  // Then each number lies within four bytes.
    // Bytes move only within a half of a vector, so the upper half is loaded from its own place.
    const Numbers tag;
    const hn::Full128<uint8_t> half;
    const hn::Full256<uint8_t> whole;
    const auto bit = hn::Sub(hn::Mul(hn::Iota(tag, 0), hn::Set(tag, width)),
                             hn::IfThenZeroElse(hn::FirstN(tag, 4), hn::Set(tag, width / 2 * 8)));
    const auto four_bytes =
        hn::BitCast(whole, hn::Add(hn::Mul(hn::ShiftRight<3>(bit), hn::Set(tag, 0x01010101)),
                                   hn::Set(tag, 0x03020100)));
    const auto shift = hn::And(bit, hn::Set(tag, 7));
    const auto mask = hn::Set(tag, (1U << width) - 1);
    for (const auto* at = reinterpret_cast<const uint8_t*>(bytes); out < end;
         out += kGroup, at += width) {
      const auto group = hn::Combine(whole, hn::LoadU(half, at + width / 2), hn::LoadU(half, at));
      const auto numbers = hn::BitCast(tag, hn::TableLookupBytes(group, four_bytes));
      hn::StoreU(hn::And(hn::Shr(numbers, shift), mask), tag, out);
    }
  }
#endif
  for (; out < end; out += kGroup, bytes += width) {
    for (uint32_t place = 0; place < kGroup; ++place) out[place] = UnpackOne(bytes, width, place);
  }
}

// Whether a header takes one byte or two cannot be foreseen, so that is found without a branch.
HWY_INLINE std::optional<uint64_t> TakeHeader(ByteView& runs) {
  if (HWY_UNLIKELY(runs.size() < 2)) return TakeVarint(runs);
  const uint32_t two = LoadUnaligned<uint16_t>(runs.data());
  if (HWY_UNLIKELY((two & 0x8080) == 0x8080)) return TakeVarint(runs);
  const uint32_t goes_on = two >> 7 & 1;
  runs.remove_prefix(1 + goes_on);
  return (two & 0x7f) | (two >> 1 & 0x3f80 & -goes_on);
}

HWY_INLINE bool BeginRun(RleDecoder& state) {
  const std::optional<uint64_t> header = TakeHeader(state.runs);
  if (!header || *header < 2 || *header > UINT32_MAX) return false;
  const bool is_packed = (*header & 1) != 0;
  state.left = *header / 2;
  size_t bytes = is_packed ? state.left * state.width : (state.width + 7) / 8;
  if (is_packed) {
    state.left *= kGroup;
    if (HWY_UNLIKELY(bytes > state.runs.size())) {  // Some writers do not pad the last group.
      bytes = state.runs.size();
      state.left = 8 * bytes / state.width;
    }
    state.packed = state.runs.data();
    state.taken = 0;
  } else {
    if (bytes > state.runs.size()) return false;
    state.packed = nullptr;
    state.repeated = UnpackOne(state.runs.data(), 8 * bytes, 0);
    if (uint64_t{state.repeated} >> state.width != 0) return false;
  }
  state.runs.remove_prefix(bytes);
  return true;
}

bool ReadRunsKernel(RleDecoder& decoder, size_t count, uint32_t* out) {
  RleDecoder state = decoder;  // A copy can stay in registers.
  while (count > 0) {
    if (state.left == 0 && !BeginRun(state)) return false;
    size_t some = std::min(count, state.left);
    if (state.packed == nullptr) {
      const auto repeated = hn::Set(Numbers(), state.repeated);
      for (size_t i = 0; i < some; i += 2 * hn::Lanes(Numbers())) {
        hn::StoreU(repeated, Numbers(), out + i);
        hn::StoreU(repeated, Numbers(), out + i + hn::Lanes(Numbers()));
      }
    } else {
      if (HWY_UNLIKELY(state.taken > 0)) {
        some = std::min<size_t>(some, kGroup - state.taken);
        for (size_t i = 0; i < some; ++i) {
          out[i] = UnpackOne(state.packed, state.width, state.taken + i);
        }
      } else {
        UnpackGroups(state.packed, state.width, some, out);
      }
      state.packed += (state.taken + some) / kGroup * state.width;
      state.taken = (state.taken + some) % kGroup;
    }
    state.left -= some;
    count -= some;
    out += some;
  }
  decoder = state;
  return true;
}

// Writers make the two kinds of run take turns, and most repeats are of ones, which cost nothing.
bool FindZerosKernel(RleDecoder& decoder, size_t count, uint64_t* zeros) {
  constexpr size_t kMostBits = 56;  // One load has this many, wherever in a byte they begin.
  RleDecoder state = decoder;
  state.width = 1;  // For the compiler.
  for (size_t at = 0, some = 0; at < count; at += some, state.left -= some) {
    if (state.left == 0 && !BeginRun(state)) return false;
    some = std::min(count - at, state.left);
    uint64_t bits = UINT64_MAX;
    if (state.packed == nullptr && state.repeated == 1) continue;
    some = std::min(some, kMostBits);
    if (state.packed != nullptr) {
      bits = ~LoadUnaligned<uint64_t>(state.packed) >> state.taken;
      state.packed += (state.taken + some) / kGroup;
      state.taken = (state.taken + some) % kGroup;
    }
    bits &= (uint64_t{1} << some) - 1;
    zeros[at / 64] |= bits << at % 64;
    zeros[at / 64 + 1] = bits >> 1 >> (63 - at % 64);
  }
  decoder = state;
  return true;
}

// For each set of null lanes, how many of the others come before each lane, or -1 for a null.
alignas(32) constexpr auto kSources = [] {
  std::array<std::array<int32_t, kGroup>, 1 << kGroup> table{};
  for (uint32_t nulls = 0; nulls < table.size(); ++nulls) {
    for (int32_t lane = 0, present = 0; lane < int32_t{kGroup}; ++lane) {
      table[nulls][lane] = (nulls >> lane & 1) != 0 ? -1 : present++;
    }
  }
  return table;
}();

void SpreadAmongNullsKernel(const uint64_t* nulls, size_t count, const uint32_t* indices,
                            uint32_t* out) {
  const hn::RebindToSigned<Numbers> tag;
  const size_t lanes = hn::Lanes(tag);
  const auto* const bytes = reinterpret_cast<const uint8_t*>(nulls);
  for (size_t i = 0; i < count; i += lanes) {
    const uint32_t here =
        (lanes == kGroup ? bytes[i / 8] : bytes[i / 8] >> i % 8 & ((1U << lanes) - 1));
    const auto sources = hn::Load(tag, kSources[here].data());
    const auto is_null = hn::BroadcastSignBit(sources);
    const auto spread = hn::TableLookupLanes(
        hn::LoadU(Numbers(), indices), hn::IndicesFromVec(Numbers(), hn::AndNot(is_null, sources)));
    hn::StoreU(hn::AndNot(hn::BitCast(Numbers(), is_null), spread), Numbers(), out + i);
    indices += lanes - hwy::PopCount(here);
  }
}

}  // namespace
}  // namespace nightjar::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace nightjar {

HWY_EXPORT(ReadRunsKernel);
HWY_EXPORT(FindZerosKernel);
HWY_EXPORT(SpreadAmongNullsKernel);

bool RleDecoder::Read(size_t count, uint32_t* out) {
  return HWY_DYNAMIC_DISPATCH(ReadRunsKernel)(*this, count, out);
}

bool RleDecoder::FindZeros(size_t count, uint64_t* zeros) {
  return HWY_DYNAMIC_DISPATCH(FindZerosKernel)(*this, count, zeros);
}

void SpreadAmongNulls(const uint64_t* nulls, size_t count, const uint32_t* indices, uint32_t* out) {
  HWY_DYNAMIC_DISPATCH(SpreadAmongNullsKernel)(nulls, count, indices, out);
}

}  // namespace nightjar
#endif
