#include "data/generate/ad_traffic.h"

#include <algorithm>
#include <cmath>

#include "base/vectorize.h"

namespace nightjar {
namespace {

// A count whose base-2 logarithm is bell-shaped.
struct AdNumber {
  size_t parent;  // The category that the count describes.
  float middle;   // Of the logarithm.
  float deviation;
  double empty;
};

constexpr std::array<AdNumber, kCriteoNumbers> kAdNumbers = {{{0, 2, 1.5, .25},
                                                              {0, 5, 2.5, 0},
                                                              {1, 3, 1.5, .15},
                                                              {2, 3, 1.2, .15},
                                                              {9, 11, 3, .02},
                                                              {9, 6, 2, .15},
                                                              {11, 4, 2, .04},
                                                              {14, 4, 1.2, 0},
                                                              {16, 6, 2, .04},
                                                              {18, 1.5, 1, .25},
                                                              {19, 2.5, 1.2, .04},
                                                              {22, 2, 1.5, .45},
                                                              {22, 3, 1.5, .15}}};

constexpr double kBurstPeriods = 24;  // In a night. A third of them have a burst.
constexpr float kLargestBurst = 0.4F;

// One new page that takes a share of all rows.
struct Burst {
  uint32_t page = 0;
  float share = 0;
};

// A burst starts at full height in the middle of its period, and has faded by the period's end.
Burst BurstAt(double now, uint64_t salt) {
  double period = 0;
  const auto part = static_cast<float>(std::modf(now * kBurstPeriods, &period));
  Draws draws(salt + static_cast<uint64_t>(period));
  if (part < 0.5F || draws.Next() % 3 != 0) return {};
  return {static_cast<uint32_t>(draws.Next()),
          kLargestBurst * draws.NextUniform() * 2 * (1 - part)};
}

// What later columns take from earlier ones.
struct Visits {
  PerRow<uint64_t> seeds;
  std::array<PerRow<uint64_t>, kCriteoCategories> draws;
  std::array<PerRow<uint64_t>, kCriteoCategories> hashes;  // Of the ids, also where none is logged.
};

// A row's 64 bits for a column: 32 for the place in the octave, 16 for the octave, 8 that decide
// whether it follows its parent, and 8 whether it is empty.
constexpr uint64_t Threshold8(double chance) { return static_cast<uint64_t>(chance * 256); }
inline uint64_t PresentMask(uint64_t bits, uint64_t empty) {
  return (bits & 0xff) < empty ? 0 : ~uint64_t{0};
}

// The id is the rank, with the number of its turnovers in the spare high bits. So no two ranks
// share an id, and an id comes back after 2^(32 - octaves) lifetimes.
inline uint32_t IdOf(uint64_t draw, uint32_t octaves, uint32_t doublings, uint32_t clock,
                     uint32_t salt) {
  const uint32_t octave = (static_cast<uint32_t>(draw) >> 16) * octaves >> 16;
  const uint32_t rank = (static_cast<uint32_t>(draw >> 33) | 1U << 31) >> (31 - octave);
  const uint32_t fate = NameOfRank(NameOfRank(rank, salt), salt);
  const uint32_t turnovers = ((clock >> (fate & doublings)) + (fate >> 16)) >> 16;
  return rank | turnovers << octaves;
}

NJ_VECTORIZED void DrawCategory(size_t index, uint64_t salt, double now, Burst burst,
                                Visits& visits, PerRow<uint64_t>& text, PerRow<uint64_t>& seen) {
  const AdCategory column = kAdCategories[index];
  PerRow<uint64_t> bits;
  for (size_t row = 0; row < kBlockRows; ++row) bits[row] = Mix64(visits.seeds[row] + salt);

  PerRow<uint64_t> draws = bits;
  if (column.follows > 0 && column.link != ColumnLink::kPart) {
    PerRow<uint64_t> inherited = visits.draws[column.parent];
    if (column.link == ColumnLink::kAttribute) {
      for (size_t row = 0; row < kBlockRows; ++row) {
        inherited[row] = Mix64(visits.hashes[column.parent][row] + salt);
      }
    }
    const uint64_t follows = Threshold8(column.follows);
    for (size_t row = 0; row < kBlockRows; ++row) {
      draws[row] = (bits[row] >> 8 & 0xff) < follows ? inherited[row] : bits[row];
    }
  }
  visits.draws[index] = draws;

  // Lifetimes so far, with 16 bits of fraction.
  const auto clock = static_cast<uint32_t>(column.lifetime > 0 ? now / column.lifetime * 65536 : 0);
  PerRow<uint32_t> ids;
  for (size_t row = 0; row < kBlockRows; ++row) {
    ids[row] = IdOf(draws[row], column.octaves, column.doublings, clock, salt >> 32);
  }
  if (column.link == ColumnLink::kPart) {
    for (size_t row = 0; row < kBlockRows; ++row) ids[row] += visits.hashes[column.parent][row];
  }
  if (index == kPageColumn) {
    const uint32_t bursting = Threshold16(burst.share);
    for (size_t row = 0; row < kBlockRows; ++row) {
      ids[row] = (visits.seeds[row] >> 48) < bursting ? burst.page : ids[row];
    }
  }

  const uint64_t empty = Threshold8(column.empty);
  const uint64_t empty_hash = Mix64(salt - 1);
  PerRow<uint64_t> hashes;
  for (size_t row = 0; row < kBlockRows; ++row) {
    const uint64_t present = PresentMask(bits[row], empty);
    hashes[row] = Mix64(salt + ids[row]);
    text[row] = HexText(NameOfRank(ids[row], salt)) & present;
    seen[row] = present != 0 ? hashes[row] : empty_hash;
  }
  visits.hashes[index] = hashes;
}

// A float's bits are its base-2 logarithm in fixed point, with straight lines between the powers
// of two. Unlike the library's functions, these two vectorize.
inline float RoughExp2(float x) {
  return std::bit_cast<float>(static_cast<int>((x + 127) * 0x1p23F));
}
inline float RoughLog2(float x) {
  return static_cast<float>(std::bit_cast<int>(x)) * 0x1p-23F - 127;
}

// A count owes a quarter of its variance to its category, and a quarter to a draw that the row's
// counts share.
NJ_VECTORIZED void DrawNumber(AdNumber column, uint64_t salt, const Visits& visits,
                              PerRow<uint64_t>& text, PerRow<float>& levels) {
  PerRow<uint64_t> bits;
  PerRow<int> counts;
  for (size_t row = 0; row < kBlockRows; ++row) {
    bits[row] = Mix64(visits.seeds[row] + salt);
    const float level = 0.5F * Bell(Mix64(visits.hashes[column.parent][row] + salt)) +
                        0.5F * Bell(visits.seeds[row]) + 0.7F * Bell(bits[row] >> 32);
    const auto count = static_cast<int>(RoughExp2(column.middle + column.deviation * level));
    counts[row] = std::min(count, 9'999'999);
  }
  const uint64_t empty = Threshold8(column.empty);
  for (size_t row = 0; row < kBlockRows; ++row) {
    const uint64_t present = PresentMask(bits[row], empty);
    const float level =
        (RoughLog2(static_cast<float>(counts[row]) + 0.5F) - column.middle) / column.deviation;
    text[row] = DecimalText(counts[row]) & present;
    levels[row] = level * static_cast<float>(static_cast<int>(present & 1));
  }
}

}  // namespace

AdTraffic::AdTraffic(Draws& draws) : burst_salt_(draws.Next()) {
  for (uint64_t& salt : category_salts_) salt = draws.Next();
  for (uint64_t& salt : number_salts_) salt = draws.Next();
}

void AdTraffic::Draw(double now, Draws& draws, BlockFields& fields, AdFeatures& features) const {
  Visits visits;
  for (uint64_t& seed : visits.seeds) seed = draws.Next();
  const Burst burst = BurstAt(now, burst_salt_);
  for (size_t i = 0; i < kCriteoCategories; ++i) {
    DrawCategory(i, category_salts_[i], now, burst, visits, fields[kCriteoNumbers + i],
                 features.hashes[i]);
  }
  for (size_t i = 0; i < kCriteoNumbers; ++i) {
    DrawNumber(kAdNumbers[i], number_salts_[i], visits, fields[i], features.levels[i]);
  }
}

}  // namespace nightjar
