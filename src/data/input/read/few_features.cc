#include "data/input/read/few_features.h"

#include <algorithm>
#include <bit>
#include <bitset>
#include <cstring>

#include "base/numbers.h"
#include "base/status.h"
#include "base/vectorize.h"

namespace nightjar {
namespace {

constexpr size_t kSlotCount = FewFeatures::kMostMembers;
constexpr int kSlotShift = 32 - FewFeatures::kSlotBits;

// The number of features is a multiple of kSlotCount.
NJ_VECTORIZED bool AnyMatchesItsSlot(std::span<const Feature> features, uint32_t factor,
                                     const uint32_t* slots) {
  static_assert(std::endian::native == std::endian::little);
  using Halves [[gnu::vector_size(kSlotCount * sizeof(uint32_t))]] = uint32_t;
  Halves table;
  std::memcpy(&table, slots, sizeof table);
  Halves matches{};
  for (size_t at = 0; at < features.size(); at += kSlotCount) {
    Halves first;
    Halves second;
    std::memcpy(&first, &features[at], sizeof first);
    std::memcpy(&second, &features[at + kSlotCount / 2], sizeof second);
    const Halves low = __builtin_shufflevector(first, second, 0, 2, 8, 10, 4, 6, 12, 14);
    const Halves slot = low * factor >> kSlotShift;
#if defined(__clang__)
    Halves held{};
    for (size_t i = 0; i < kSlotCount; ++i) held[i] = table[slot[i]];
#else
    const Halves held = __builtin_shuffle(table, slot);
#endif
    matches |= reinterpret_cast<Halves>(held == low);
  }
  uint32_t any = 0;
  for (size_t i = 0; i < kSlotCount; ++i) any |= matches[i];
  return any != 0;
}

}  // namespace

// One factor in 52 parts seven members, and one in 416 eight.
FewFeatures::FewFeatures(std::span<const Feature> members)
    : members_(members.begin(), members.end()) {
  NJ_CHECK(members.size() <= kMostMembers);
  for (uint64_t trial = 1; !FillSlots(); ++trial) factor_ = static_cast<uint32_t>(Mix64(trial));
}

bool FewFeatures::FillSlots() {
  std::bitset<kSlotCount> taken;
  for (const Feature member : members_) {
    const auto low = static_cast<uint32_t>(member);
    const size_t slot = low * factor_ >> kSlotShift;
    if (taken[slot] && slots_[slot] != low) return false;
    taken[slot] = true;
    slots_[slot] = low;
  }
  return true;
}

bool FewFeatures::HasAnyOf(std::span<const Feature> features) const {
  const size_t whole = features.size() / kSlotCount * kSlotCount;
  if (!AnyMatchesItsSlot(features.first(whole), factor_, slots_.data())) {
    features = features.subspan(whole);
  }
  return std::ranges::find_first_of(features, members_) != features.end();
}

}  // namespace nightjar
