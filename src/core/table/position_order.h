// Sorts an embedding table's rows for export, without moving them.
#pragma once

#include <span>
#include <vector>

#include "core/protocol/shard_map.h"

namespace nightjar {

// The places in `keys`, by ascending PositionOf. Needs about 4 bytes for each key.
std::vector<uint32_t> OrderByPosition(std::span<const Key> keys);

// The inverse of PositionOf.
constexpr Key KeyAtPosition(uint64_t position) {
  uint64_t x = (position << kSlotBits) * 0xf1de83e19937733d | position >> (64 - kSlotBits);
  x = (x ^ (x >> 31) ^ (x >> 62)) * 0x319642b2d24d8ec3;
  x = (x ^ (x >> 27) ^ (x >> 54)) * 0x96de1b173f119089;
  return x ^ (x >> 30) ^ (x >> 60);
}
static_assert(KeyAtPosition(PositionOf(0x0123456789abcdef)) == 0x0123456789abcdef);

}  // namespace nightjar
