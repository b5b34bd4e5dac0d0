// The three FSE tables that decode a zstd block's sequences (RFC 8878, 3.1.1.3.2 and 4.1).
#pragma once

#include <array>
#include <cstdint>
#include <optional>
#include <string_view>

namespace nightjar::zstd {

// What a state says of one of a sequence's three numbers.
struct State {
  // In `cost`, for a length that is too long for the fast loop.
  static constexpr uint8_t kUnusual = 64;

  uint8_t next_bits;   // The next state is `next` plus a number of this many bits.
  uint8_t extra_bits;  // The number is its base plus one of this many bits.
  uint8_t cost;        // The sum of those two, or kUnusual.
  uint8_t symbol;
  uint16_t next;    // An index into Tables::states.
  uint16_t length;  // The base, if the length is usual.
};

struct Tables {
  enum Kind : uint8_t { kLiterals, kOffset, kMatch };  // In the order in which they are stored.
  static constexpr size_t kMostStates = 512;
  static constexpr uint32_t kUsualLiterals = 64;  // The longest that are not kUnusual.
  static constexpr uint32_t kUsualMatch = 258;

  static uint32_t Base(Kind kind, const State& state);

  // Takes the byte of modes and the tables' descriptions off `section`. False if they are corrupt.
  bool Read(std::string_view& section);

  std::array<State, 3 * kMostStates> states;
  std::array<std::optional<int>, 3> accuracy;  // A table has 2 to this power states.
};

}  // namespace nightjar::zstd
