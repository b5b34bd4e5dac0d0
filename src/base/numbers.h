// Small numeric conversions whose results are part of the wire and model formats.
#pragma once

#include <bit>
#include <cstdint>

namespace nightjar {

// A bijection that spreads every input bit over the output (the SplitMix64 finalizer).
constexpr uint64_t Mix64(uint64_t x) {
  x = (x ^ (x >> 30)) * 0xbf58476d1ce4e5b9;
  x = (x ^ (x >> 27)) * 0x94d049bb133111eb;
  return x ^ (x >> 31);
}

// Rounds to nearest, ties to even. Meant for finite values.
constexpr uint16_t ToBfloat16(float value) {
  const auto bits = std::bit_cast<uint32_t>(value);
  return static_cast<uint16_t>((bits + 0x7fff + ((bits >> 16) & 1)) >> 16);
}

constexpr float FromBfloat16(uint16_t value) {
  return std::bit_cast<float>(static_cast<uint32_t>(value) << 16);
}

}  // namespace nightjar
