#include "models/lr/value_scales.h"

#include <algorithm>
#include <cmath>
#include <map>

namespace nightjar {
namespace {

constexpr size_t kMaxScales = 2048;  // They travel with the job's settings.

struct Magnitude {
  size_t count = 0;
  double squares = 0;
};

}  // namespace

void ChooseValueScales(const Rows& sample, pb::InputSpec& spec) {
  std::map<Feature, Magnitude> magnitudes;
  for (size_t i = 0; i < sample.values.size(); ++i) {
    if (sample.values[i] == 0) continue;
    Magnitude& magnitude = magnitudes[sample.features[i]];
    ++magnitude.count;
    magnitude.squares += std::pow(sample.values[i], 2);
  }
  std::multimap<size_t, pb::ValueScale, std::greater<>> by_count;
  for (const auto& [feature, magnitude] : magnitudes) {
    const double typical = std::sqrt(magnitude.squares / static_cast<double>(magnitude.count));
    // A few small values say too little: later ones may be large.
    if (typical <= 2 && (typical >= 0.25 || magnitude.count < 32)) continue;
    pb::ValueScale& scale = by_count.emplace(magnitude.count, pb::ValueScale())->second;
    scale.set_feature(feature);
    scale.set_divisor(std::ldexp(1.0F, std::max(std::ilogb(typical), -60)));
  }
  for (const auto& [count, scale] : by_count) {
    if (spec.value_scales().size() < static_cast<int>(kMaxScales)) *spec.add_value_scales() = scale;
  }
}

}  // namespace nightjar
