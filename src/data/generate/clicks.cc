#include "data/generate/clicks.h"

#include <algorithm>
#include <cmath>
#include <numbers>

#include "base/vectorize.h"
#include "data/generate/impressions.h"

namespace nightjar {
namespace {

struct ColumnShape {
  uint32_t values;
  double empty_share;
};

// The categories have as many values as those of Criteo's Display Advertising Challenge.
constexpr std::array<ColumnShape, 39> kShapes = {
    {{600, .25},     {20000, 0},  {5000, .15},  {200, .15},      {2000000, .02}, {40000, .15},
     {5000, .04},    {600, 0},    {10000, .04}, {10, .25},       {150, .04},     {300, .45},
     {700, .15},     {1460, 0},   {583, 0},     {10131227, .03}, {2202608, .03}, {305, 0},
     {24, .1},       {12517, 0},  {633, 0},     {3, 0},          {93145, 0},     {5683, 0},
     {8351593, .03}, {3194, 0},   {27, 0},      {14992, 0},      {5461306, .03}, {10, 0},
     {5652, 0},      {2173, .15}, {4, .15},     {7046547, .03},  {18, .25},      {15, 0},
     {286181, .03},  {105, .15},  {142572, .1}}};
constexpr double kSkew = 1.09;
constexpr float kWeightDeviation = 0.2F;
constexpr size_t kViralColumn = 19;
constexpr uint32_t kViralValue = 0xffffffff;
constexpr float kViralBoost = 1.5F;
// The columns that interact: C1:C2, C1:C5, C2:C14, C3:C9, C5:C6, C7:C17, C8:C20, C10:C17, C11:C14,
// C13:C23, C6:I2 and C8:I7.
constexpr std::array<std::pair<size_t, size_t>, 12> kPairs = {{{13, 14},
                                                               {13, 17},
                                                               {14, 26},
                                                               {15, 21},
                                                               {17, 18},
                                                               {19, 29},
                                                               {20, 32},
                                                               {22, 29},
                                                               {23, 26},
                                                               {25, 35},
                                                               {18, 1},
                                                               {20, 6}}};
constexpr int kPlantedRank = 4;

struct Column {
  PowerLaw ranks;
  uint64_t salt;
  uint32_t empty;  // These three are thresholds for 16-bit draws.
  uint32_t tail;
  uint32_t follows;
};

struct Block {
  PerRow<uint64_t> seeds;
  PerRow<uint32_t> viral;
  PerRow<float> first;  // Each value has two planted weights. Drift turns from one to the other.
  PerRow<float> second;
  std::array<PerRow<uint64_t>, kShapes.size()> hashes;  // Of the values.
};

// Counts above 2 share a weight with those that have the same power of two: a float's exponent.
inline uint32_t Magnitude(uint32_t count) {
  const auto bits = std::bit_cast<uint32_t>(static_cast<float>(static_cast<int>(count)));
  return (bits >> 23) + (count > 2 ? 1 : 0);
}

NJ_VECTORIZED void DrawColumn(const Column& column, size_t index, Block& block,
                              BlockFields& fields) {
  PerRow<uint32_t> values;
  PerRow<uint64_t> bits;
  PerRow<uint64_t> text;
  const uint64_t salt = column.salt;
  for (size_t row = 0; row < kBlockRows; ++row) {
    bits[row] = Mix64(block.seeds[row] + salt);
    const auto common = static_cast<uint32_t>(block.seeds[row] >> (index % 2 * 32));
    const auto own = static_cast<uint32_t>(bits[row] >> 32);
    values[row] = (bits[row] >> 16 & 0xffff) < column.follows ? common : own;
  }
  for (uint32_t& value : values) value = column.ranks.Rank(value);
  if (index < kCriteoNumbers) {
    for (size_t row = 0; row < kBlockRows; ++row) {
      text[row] = DecimalText(values[row]);
      values[row] = Magnitude(values[row]);
    }
  } else {
    const uint32_t spreads = index == kViralColumn ? kViralValue : 0;
    for (size_t row = 0; row < kBlockRows; ++row) {
      const auto own = static_cast<uint32_t>(bits[row] >> 32);
      values[row] = (~bits[row] & 0xffff) < column.tail ? own : values[row];
      values[row] |= spreads & block.viral[row];
      text[row] = HexText(NameOfRank(values[row], salt));
    }
  }
  const uint64_t empty = column.empty;
  for (size_t row = 0; row < kBlockRows; ++row) {
    const uint64_t present = (bits[row] & 0xffff) < empty ? 0 : ~uint64_t{0};
    fields[index][row] = text[row] & present;
    const uint64_t weights = Mix64(salt + ((values[row] + uint64_t{1}) & present));
    block.hashes[index][row] = weights;
    block.first[row] += Bell(static_cast<uint32_t>(weights));
    block.second[row] += Bell(static_cast<uint32_t>(weights >> 32));
  }
}

// Each value has a few planted factors, and a pair of columns adds or subtracts their product.
NJ_VECTORIZED void AddInteractions(const Block& block, float deviation, PerRow<float>& margins) {
  float strength = deviation / std::sqrt(float{kPairs.size() * kPlantedRank});
  for (const auto& [one, other] : kPairs) {
    for (uint64_t factor = 1; factor <= kPlantedRank; ++factor) {
      for (size_t row = 0; row < kBlockRows; ++row) {
        margins[row] += strength *
                        Bell(static_cast<uint32_t>(Mix64(block.hashes[one][row] + factor))) *
                        Bell(static_cast<uint32_t>(Mix64(block.hashes[other][row] + factor)));
      }
    }
    strength = -strength;
  }
}

class Clicks : public ImpressionSource {
 public:
  Clicks(const ClickOptions& options, uint64_t seed) : options_(options) {
    Draws draws(seed);
    for (const auto& [values, empty_share] : kShapes) {
      columns_.push_back({PowerLaw(values, kSkew), draws.Next(), Threshold16(empty_share),
                          Threshold16(options.tail), Threshold16(options.correlation)});
    }
    std::vector<float> sample;  // Of the night's first rows.
    for (BlockFields fields; sample.size() < 8192;) {
      std::ranges::copy(Draw(0, draws, fields), std::back_inserter(sample));
    }
    FitBias(sample, options.click_rate);
  }

 private:
  PerRow<float> Draw(double time, Draws& draws, BlockFields& fields) const final {
    Block block;
    const double viral_share = time < 0.5 ? 0 : options_.viral;
    for (uint64_t& seed : block.seeds) seed = draws.Next();
    for (uint32_t& viral : block.viral) viral = draws.NextUniform() < viral_share ? ~0U : 0;
    block.first = block.second = {};
    for (size_t i = 0; i < columns_.size(); ++i) DrawColumn(columns_[i], i, block, fields);

    const auto angle = static_cast<float>(options_.drift * time * std::numbers::pi / 2);
    const float first = kWeightDeviation * std::cos(angle);
    const float second = kWeightDeviation * std::sin(angle);
    PerRow<float> margins;
    for (size_t row = 0; row < kBlockRows; ++row) {
      margins[row] = first * block.first[row] + second * block.second[row] +
                     (block.viral[row] != 0 ? kViralBoost : 0);
    }
    if (options_.interactions > 0) {
      AddInteractions(block, static_cast<float>(options_.interactions), margins);
    }
    return margins;
  }

  ClickOptions options_;
  std::vector<Column> columns_;
};

}  // namespace

std::unique_ptr<LogSource> PlantClicks(const ClickOptions& options, uint64_t seed) {
  return std::make_unique<Clicks>(options, seed);
}

}  // namespace nightjar
