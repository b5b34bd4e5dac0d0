#include "input/zstd_tables.h"

#include <algorithm>
#include <bit>
#include <span>

#include "input/zstd_blocks.h"

namespace nightjar::zstd {
namespace {

constexpr size_t kMostSymbols = 53;

// Of how many states each symbol has. -1 is one state, from which any other can follow.
using Counts = std::array<int16_t, kMostSymbols>;

struct Alphabet {
  size_t symbols;
  int most_accuracy;
  int default_accuracy;
  Counts default_counts;
  std::array<uint8_t, kMostSymbols> extra_bits{};
  std::array<uint32_t, kMostSymbols> bases{};

  // The last symbols take these extra bits, and each symbol's numbers follow the previous one's.
  constexpr Alphabet Numbered(uint32_t base, std::initializer_list<uint8_t> last_bits) {
    std::ranges::copy(last_bits, extra_bits.begin() + (symbols - last_bits.size()));
    for (size_t i = 0; i < symbols; base += 1U << extra_bits[i++]) bases[i] = base;
    return *this;
  }
};

// clang-format off
constexpr std::array<Alphabet, 3> kAlphabets = {
    Alphabet{36, 9, 6, {4, 3, 2, 2, 2, 2, 2, 2, 2, 2, 2, 2, 2, 1, 1, 1, 2, 2, 2, 2, 2, 2, 2, 2, 2, 3,
                        2, 1, 1, 1, 1, 1, -1, -1, -1, -1}}
        .Numbered(0, {1, 1, 1, 1, 2, 2, 3, 3, 4, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15, 16}),
    Alphabet{32, 8, 5, {1, 1, 1, 1, 1, 1, 2, 2, 2, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, -1,
                        -1, -1, -1, -1}}
        .Numbered(1, {1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15, 16, 17, 18, 19, 20, 21, 22,
                      23, 24, 25, 26, 27, 28, 29, 30, 31}),
    Alphabet{53, 9, 6, {1, 4, 3, 2, 2, 2, 2, 2, 2, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1,
                        1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, -1, -1, -1, -1,
                        -1, -1, -1}}
        .Numbered(3, {1, 1, 1, 1, 2, 2, 3, 3, 4, 4, 5, 7, 8, 9, 10, 11, 12, 13, 14, 15, 16})};
// clang-format on

// Takes a table's description off `section`. Returns its accuracy, unless it is corrupt.
std::optional<int> ReadCounts(const Alphabet& alphabet, std::string_view& section, Counts& counts) {
  size_t used = 0;
  const auto peek = [&](int bits) {
    return static_cast<int>(Bits(NumberAt(section, used / 8), static_cast<int>(used % 8), bits));
  };
  const int accuracy = 5 + peek(4);
  used += 4;
  if (accuracy > alphabet.most_accuracy) return std::nullopt;
  size_t symbol = 0;
  for (int left = 1 << accuracy; left > 0;) {
    if (symbol >= alphabet.symbols) return std::nullopt;
    // A number from 0 to left + 1, of which the lowest take one bit less.
    const int bits = static_cast<int>(std::bit_width(static_cast<unsigned>(left + 1)));
    const int short_ones = (1 << bits) - 2 - left;
    const bool is_short = peek(bits - 1) < short_ones;
    int number = peek(is_short ? bits - 1 : bits);
    used += is_short ? bits - 1 : bits;
    if (number >= 1 << (bits - 1)) number -= short_ones;
    counts[symbol++] = static_cast<int16_t>(number - 1);
    left -= std::abs(number - 1);
    for (int zeros = number == 1 ? 3 : 0; zeros == 3; used += 2) symbol += zeros = peek(2);
  }
  if ((used + 7) / 8 > section.size()) return std::nullopt;
  section.remove_prefix((used + 7) / 8);
  return accuracy;
}

void Build(Tables::Kind kind, const Counts& counts, int accuracy, std::span<State> states) {
  const Alphabet& alphabet = kAlphabets[kind];
  const size_t size = size_t{1} << accuracy;
  const uint32_t usual = kind == Tables::kMatch ? Tables::kUsualMatch : Tables::kUsualLiterals;
  std::array<uint8_t, Tables::kMostStates> symbols;  // NOLINT(*-member-init): the counts fill it.
  std::array<State, kMostSymbols> patterns;          // NOLINT(*-member-init)
  size_t spread_end = size;
  for (size_t symbol = 0; symbol < alphabet.symbols; ++symbol) {
    if (counts[symbol] < 0) symbols[--spread_end] = symbol;
    const uint8_t extra = alphabet.extra_bits[symbol];
    const bool unusual =
        kind != Tables::kOffset && alphabet.bases[symbol] + (1U << extra) - 1 > usual;
    patterns[symbol] = {.extra_bits = extra,
                        .cost = unusual ? State::kUnusual : extra,
                        .symbol = static_cast<uint8_t>(symbol),
                        .next = static_cast<uint16_t>(std::abs(counts[symbol])),
                        .length = static_cast<uint16_t>(alphabet.bases[symbol])};
  }
  const size_t stride = size / 2 + size / 8 + 3;
  for (size_t symbol = 0, at = 0; symbol < alphabet.symbols; ++symbol) {
    for (int count = 0; count < counts[symbol]; ++count) {
      symbols[at] = symbol;
      do {
        at = (at + stride) & (size - 1);
      } while (at >= spread_end);
    }
  }
  for (size_t at = 0; at < size; ++at) {
    State& state = states[at] = patterns[symbols[at]];
    const unsigned rank = patterns[symbols[at]].next++;
    state.next_bits = accuracy + 1 - std::bit_width(rank);
    state.cost += state.next_bits;
    state.next = kind * Tables::kMostStates + (rank << state.next_bits) - size;
  }
}

}  // namespace

uint32_t Tables::Base(Kind kind, const State& state) {
  return kAlphabets[kind].bases[state.symbol];
}

bool Tables::Read(std::string_view& section) {
  enum Mode : uint8_t { kDefault, kOneSymbol, kDescribed, kRepeated };
  const uint64_t modes = NumberAt(section, 0);
  if (section.empty() || Bits(modes, 0, 2) != 0) return false;
  section.remove_prefix(1);
  for (const Kind kind : {kLiterals, kOffset, kMatch}) {
    const Alphabet& alphabet = kAlphabets[kind];
    const uint64_t mode = Bits(modes, 6 - 2 * kind, 2);
    Counts counts{};
    if (mode == kDefault) {
      counts = alphabet.default_counts;
      accuracy[kind] = alphabet.default_accuracy;
    } else if (mode == kOneSymbol) {
      const uint64_t symbol = Bits(NumberAt(section, 0), 0, 8);
      if (section.empty() || symbol >= alphabet.symbols) return false;
      section.remove_prefix(1);
      counts[symbol] = 1;
      accuracy[kind] = 0;
    } else if (mode == kDescribed) {
      accuracy[kind] = ReadCounts(alphabet, section, counts);
    }
    const std::optional<int> bits = accuracy[kind];
    if (!bits) return false;
    if (mode != kRepeated)
      Build(kind, counts, *bits, std::span(states).subspan(kind * kMostStates));
  }
  return true;
}

}  // namespace nightjar::zstd
