#include "learn/models/value_scales.h"

#include <absl/container/flat_hash_set.h>

#include <algorithm>
#include <bit>
#include <cmath>
#include <map>
#include <numeric>
#include <span>
#include <utility>

#include "base/numbers.h"
#include "data/input/encode/values.h"

namespace nightjar {
namespace {

constexpr int kMaxScales = 8192;              // They travel with the job's settings.
constexpr int kMaxScalesInOwnUnits = 32'768;  // There, a feature without one keeps only its sign.
constexpr size_t kFrequent = 32;              // This many sampled values tell a feature's spread.
constexpr size_t kFewestToTell = 3;           // And this many its order of magnitude.
constexpr double kFarOff = 4;                 // As a ratio of two scales.
constexpr float kOwnLimit = 32;    // Scaled values are clipped, or one outlier would throw
constexpr float kCommonLimit = 8;  // its weight far off.
constexpr float kLeastDivisor = 1e-30F;

// A feature's values in the sample, other than zeros.
struct Sampled {
  Feature feature = 0;
  std::vector<float> values;
};

// The most frequent come first.
std::vector<Sampled> ByFeature(const Rows& sample) {
  std::map<Feature, std::vector<float>> values;
  for (size_t i = 0; i < sample.values.size(); ++i) {
    if (sample.values[i] != 0) values[sample.features[i]].push_back(sample.values[i]);
  }
  std::vector<Sampled> features;
  features.reserve(values.size());
  for (auto& [feature, own] : values) features.push_back({feature, std::move(own)});
  std::ranges::stable_sort(features, std::greater(),
                           [](const Sampled& sampled) { return sampled.values.size(); });
  return features;
}

float SpreadAround(double centre, std::span<const float> values) {
  double squares = 0;
  for (const float value : values) squares += std::pow(value - centre, 2);
  return static_cast<float>(std::sqrt(squares / static_cast<double>(values.size())));
}

// Rare features are taken to share one unit, as in rows of unit length. If their values are too
// unlike for that, only their signs count.
pb::ValueScale CommonScale(std::span<const Sampled> features) {
  constexpr float kWidestInOneUnit = 100;  // Normal values have 13, from the tenth to the ninth.
  std::vector<float> sizes;
  for (int rank = 0; const Sampled& sampled : features) {
    if (rank++ < kMaxScales && sampled.values.size() >= kFrequent) continue;
    for (const float value : sampled.values) sizes.push_back(std::abs(value));
  }
  pb::ValueScale scale;
  scale.set_divisor(1);
  scale.set_limit(kCommonLimit);
  if (sizes.empty()) return scale;
  std::ranges::sort(sizes);
  if (sizes[sizes.size() * 9 / 10] > kWidestInOneUnit * sizes[sizes.size() / 10]) {
    scale.set_divisor(kLeastDivisor);
    scale.set_limit(1);
    return scale;
  }
  sizes.resize(sizes.size() - sizes.size() / 100);
  scale.set_divisor(std::max(SpreadAround(0, sizes), kLeastDivisor));
  return scale;
}

// A feature that most rows have is centred. A row without it then stands at the mean, not at zero,
// and where that matters a second feature tells the two kinds of row apart.
pb::ValueScale OwnScale(const Sampled& sampled, size_t rows) {
  const auto count = static_cast<double>(sampled.values.size());
  const double absent = 1 - count / static_cast<double>(rows);
  const auto mean = static_cast<float>(
      std::accumulate(sampled.values.begin(), sampled.values.end(), 0.0) / count);
  const float deviation = SpreadAround(mean, sampled.values);
  pb::ValueScale scale;
  scale.set_feature(sampled.feature);
  scale.set_limit(kOwnLimit);
  if (absent <= 0.5 && deviation >= kLeastDivisor) {
    scale.set_offset(mean);
    scale.set_divisor(deviation);
    scale.set_marks_presence(absent * std::pow(mean / deviation, 2) > 0.01);
  } else {
    scale.set_divisor(std::max(SpreadAround(0, sampled.values), kLeastDivisor));
  }
  return scale;
}

bool IsFarOff(const Sampled& sampled, const pb::ValueScale& common) {
  const double unit = common.divisor() > 0 ? common.divisor() : 1;
  const double ratio = SpreadAround(0, sampled.values) / unit;
  return ratio > kFarOff || ratio < 1 / kFarOff;
}

bool KeepsOnlySigns(const pb::ValueScale& common) { return common.limit() == 1; }

}  // namespace

bool HasUnitsOfTheirOwn(const Rows& sample) {
  return KeepsOnlySigns(CommonScale(ByFeature(sample)));
}

void ChooseValueScales(const Rows& sample, pb::InputSpec& spec) {
  const std::vector<Sampled> features = ByFeature(sample);
  if (features.empty()) return;
  const pb::ValueScale& common = *spec.mutable_common_scale() = CommonScale(features);
  const int most = KeepsOnlySigns(common) ? kMaxScalesInOwnUnits : kMaxScales;
  for (const Sampled& sampled : features) {
    if (sampled.values.size() < kFewestToTell || spec.value_scales_size() == most) break;
    const pb::ValueScale own = OwnScale(sampled, sample.size());
    const bool differs = own.offset() != 0 || own.divisor() != common.divisor();
    if (sampled.values.size() >= kFrequent ? differs : IsFarOff(sampled, common)) {
      *spec.add_value_scales() = own;
    }
  }
}

void ExtendValueScales(const Rows& sample, const pb::InputSpec& previous, pb::InputSpec& spec) {
  *spec.mutable_value_scales() = previous.value_scales();
  if (previous.has_common_scale()) *spec.mutable_common_scale() = previous.common_scale();
  absl::flat_hash_set<Feature> known;
  for (const pb::ValueScale& scale : previous.value_scales()) known.insert(scale.feature());
  for (const Sampled& sampled : ByFeature(sample)) {
    if (sampled.values.size() < kFrequent || spec.value_scales_size() >= kMaxScales) break;
    if (known.contains(sampled.feature) || !IsFarOff(sampled, previous.common_scale())) continue;
    *spec.add_value_scales() = OwnScale(sampled, sample.size());
  }
}

ValueScaler::Rule::Rule(const pb::ValueScale& scale)
    : offset(scale.offset()),
      divisor(scale.divisor() > 0 ? scale.divisor() : 1),
      limit(scale.limit() > 0 ? scale.limit() : static_cast<float>(kMaxFeatureValue)),
      marks_presence(scale.marks_presence()) {}

float ValueScaler::Rule::Apply(float value) const {
  return std::clamp((value - offset) / divisor, -limit, limit);
}

ValueScaler::ValueScaler(const pb::InputSpec& spec)
    : common_(spec.common_scale()),
      changes_values_(spec.has_common_scale() || !spec.value_scales().empty()),
      drops_repeats_(spec.distinct_items()),
      sums_repeats_(spec.sums_repeats()) {
  for (const pb::ValueScale& scale : spec.value_scales()) own_.emplace(scale.feature(), scale);
}

// A slot that points before the row in hand is free, so the table is not cleared between rows.
const Rows& ValueScaler::MergeRepeats(const Rows& rows, bool sums) {
  size_t longest = 1;
  for (uint32_t begin = 0; const uint32_t end : rows.row_ends) {
    longest = std::max<size_t>(longest, end - std::exchange(begin, end));
  }
  kept_.assign(std::bit_ceil(16 * longest), 0);
  const size_t mask = kept_.size() - 1;
  merged_.row_ends.clear();
  merged_.features.resize(rows.features.size());
  if (sums) merged_.values.assign(rows.features.size(), 0);
  Feature* const features = merged_.features.data();
  uint32_t* const kept = kept_.data();
  uint32_t size = 0;
  for (size_t i = 0; const uint32_t end : rows.row_ends) {
    for (const uint32_t first = size; i < end; ++i) {
      const Feature item = rows.features[i];
      size_t slot = item >> 32 & mask;
      // Repeats come at random, so only the rare collision may take a branch.
      features[size] = item;
      const auto place = [&] { return kept[slot] > first ? kept[slot] - 1 : size; };
      while (features[place()] != item) slot = (slot + 1) & mask;
      const uint32_t found = place();
      kept[slot] = found + 1;
      if (sums) merged_.values[found] += rows.values[i];
      size += found == size ? 1 : 0;
    }
    merged_.row_ends.push_back(size);
  }
  merged_.features.resize(size);
  merged_.values.resize(size, 1);
  return merged_;
}

const Rows& ValueScaler::Scale(const Rows& given) {
  if (drops_repeats_) return MergeRepeats(given, /*sums=*/false);
  const Rows& rows = sums_repeats_ ? MergeRepeats(given, /*sums=*/true) : given;
  if (!changes_values_) return rows;
  scaled_.row_ends.clear();
  scaled_.features.resize(2 * rows.features.size());
  scaled_.values.resize(scaled_.features.size());
  uint32_t size = 0;
  const auto append = [&](Feature feature, float value) {
    scaled_.features[size] = feature;
    scaled_.values[size++] = value;
  };
  for (size_t i = 0; const uint32_t end : rows.row_ends) {
    for (; i < end; ++i) {
      if (rows.values[i] == 0) continue;  // The same as absent.
      const auto own = own_.empty() ? own_.end() : own_.find(rows.features[i]);
      const Rule& rule = own == own_.end() ? common_ : own->second;
      append(rows.features[i], rule.Apply(rows.values[i]));
      if (rule.marks_presence) append(Mix64(rows.features[i]), 1);
    }
    scaled_.row_ends.push_back(size);
  }
  scaled_.features.resize(size);
  scaled_.values.resize(size);
  return scaled_;
}

}  // namespace nightjar
