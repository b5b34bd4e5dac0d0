#include "data/generate/ads.h"

#include <algorithm>
#include <cmath>

#include "base/vectorize.h"
#include "data/generate/ad_traffic.h"

namespace nightjar {
namespace {

// Deviations, in log odds.
constexpr float kIdEffect = 0.12F;
constexpr float kCampaignEffect = 0.3F;
constexpr float kNumberEffect = 0.1F;
// The weights of a trait alone, of a pair, and of three.
constexpr float kSingleEffect = 0.2F;
constexpr float kPairEffect = 0.2F;
constexpr float kTripleEffect = 0.8F;

// A row has six hidden traits. Each is a sum over three columns, scaled to mean 0 and deviation 1.
constexpr size_t kAdTraits = 6;

struct TraitSources {
  std::array<size_t, 2> categories;
  size_t number;
};

constexpr std::array<TraitSources, kAdTraits> kTraitSources = {
    {{{3, 7}, 1}, {{5, 6}, 4}, {{8, 15}, 7}, {{12, 24}, 6}, {{13, 21}, 8}, {{20, 23}, 12}}};

// The model is scaled on this many blocks, spread over this many nights. They are the same for
// every night, and so the model is too.
constexpr size_t kSampleBlocks = 512;
constexpr double kSampleNights = 31;

// A number's effect is a slope and a bump, over its logarithm.
struct NumberCurve {
  float slope = 0;
  float height = 0;
  float peak = 0;
};

struct TraitScale {
  float mean = 0;
  float deviation = 1;
};

struct AdModel {
  std::array<NumberCurve, kCriteoNumbers> curves;
  std::array<TraitScale, kAdTraits> scales;
};

NJ_VECTORIZED PerRow<float> TraitOf(const AdFeatures& features, size_t trait, TraitScale scale) {
  const auto& [categories, number] = kTraitSources[trait];
  PerRow<float> values = features.levels[number];
  for (const size_t category : categories) {
    for (size_t row = 0; row < kBlockRows; ++row) {
      values[row] += Bell(features.hashes[category][row] >> 32);
    }
  }
  for (float& value : values) value = (value - scale.mean) / scale.deviation;
  return values;
}

// Like tanh(2x), but it vectorizes.
inline float Squash(float x) { return x / std::sqrt(0.25F + x * x); }

inline float TraitTerms(float a, float b, float c) {
  return kSingleEffect * (a + b + c) + kPairEffect * (a * b - b * c) +
         kTripleEffect * Squash(a) * Squash(b) * Squash(c);
}

NJ_VECTORIZED PerRow<float> AdMargins(const AdModel& model, const AdFeatures& features) {
  PerRow<float> margins{};
  for (size_t i = 0; i < kCriteoCategories; ++i) {
    const float deviation = i == kCampaignColumn ? kCampaignEffect : kIdEffect;
    for (size_t row = 0; row < kBlockRows; ++row) {
      margins[row] += deviation * Bell(features.hashes[i][row]);
    }
  }
  for (size_t i = 0; i < kCriteoNumbers; ++i) {
    const auto [slope, height, peak] = model.curves[i];
    for (size_t row = 0; row < kBlockRows; ++row) {
      const float level = features.levels[i][row];
      margins[row] += slope * level + height / (1 + (level - peak) * (level - peak));
    }
  }
  for (size_t first = 0; first < 2; ++first) {
    const PerRow<float> a = TraitOf(features, first, model.scales[first]);
    const PerRow<float> b = TraitOf(features, first + 2, model.scales[first + 2]);
    const PerRow<float> c = TraitOf(features, first + 4, model.scales[first + 4]);
    for (size_t row = 0; row < kBlockRows; ++row)
      margins[row] += TraitTerms(a[row], b[row], c[row]);
  }
  return margins;
}

TraitScale MeasureTrait(std::span<const AdFeatures> sample, size_t trait) {
  double sum = 0;
  double squares = 0;
  for (const AdFeatures& features : sample) {
    for (const double value : TraitOf(features, trait, {})) {
      sum += value;
      squares += value * value;
    }
  }
  const auto rows = static_cast<double>(sample.size() * kBlockRows);
  const double mean = sum / rows;
  return {static_cast<float>(mean), static_cast<float>(std::sqrt(squares / rows - mean * mean))};
}

class Ads : public ImpressionSource {
 public:
  Ads(const AdOptions& options, Draws draws) : traffic_(draws), start_(options.night - 1) {
    for (NumberCurve& curve : model_.curves) {
      curve = {kNumberEffect / 2 * Bell(draws.Next()), kNumberEffect * 3 * Bell(draws.Next()),
               Bell(draws.Next())};
    }
    std::vector<AdFeatures> sample(kSampleBlocks);
    BlockFields fields;
    for (size_t i = 0; i < kSampleBlocks; ++i) {
      traffic_.Draw(kSampleNights * static_cast<double>(i) / kSampleBlocks, draws, fields,
                    sample[i]);
    }
    for (size_t i = 0; i < kAdTraits; ++i) model_.scales[i] = MeasureTrait(sample, i);
    std::vector<float> margins;
    for (const AdFeatures& features : sample) {
      std::ranges::copy(AdMargins(model_, features), std::back_inserter(margins));
    }
    FitBias(margins, options.click_rate);
  }

 private:
  PerRow<float> Draw(double time, Draws& draws, BlockFields& fields) const final {
    AdFeatures features;
    traffic_.Draw(start_ + time, draws, fields, features);
    return AdMargins(model_, features);
  }

  AdTraffic traffic_;
  AdModel model_;
  double start_;
};

}  // namespace

std::unique_ptr<LogSource> PlantAds(const AdOptions& options, uint64_t seed) {
  return std::make_unique<Ads>(options, Draws(seed));
}

}  // namespace nightjar
