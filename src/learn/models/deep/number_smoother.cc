#include "learn/models/deep/number_smoother.h"

#include <algorithm>
#include <cmath>
#include <optional>

#include "data/input/encode/feature_hash.h"

namespace nightjar {
namespace {

// Undoes HashNumber, and counts the eighths of an octave and the cuts that lie below the bucket.
// Nothing for the empty value, or for text.
std::optional<int64_t> PlaceOfBucket(uint64_t seed, Feature feature) {
  constexpr uint64_t kEighths = OctaveMask(3);
  constexpr uint64_t kSign = uint64_t{1} << (kCutsShift - 1);
  const uint64_t word = Unmix64(feature) ^ seed;
  const uint64_t cuts = (word & ~kEighths) >> kCutsShift;
  if (word == 0 || cuts > UINT16_MAX) return std::nullopt;
  const auto size =
      static_cast<int64_t>(word % kSign / 2 * 8 + (word >> std::countr_zero(kEighths)));
  return ((word & kSign) != 0 ? -size : size) + static_cast<int64_t>(cuts);
}

}  // namespace

NumberSmoother::NumberSmoother(const pb::InputSpec& input, size_t row_width) : width_(row_width) {
  for (int column = 0; column < input.encodings_size(); ++column) {
    if (input.encodings(column).octave_bits() == 0) continue;
    columns_.emplace_back(column, ColumnSeed(input.columns(column)));
  }
}

void NumberSmoother::Find(const StepFeatures& features) {
  buckets_.clear();
  for (const auto& [column, seed] : columns_) {
    for (const uint32_t id : features.DistinctIds(column)) {
      const std::optional<int64_t> place = PlaceOfBucket(seed, features.keys()[id]);
      if (place) buckets_.push_back({(int64_t{column} << 32) + *place, id});
    }
  }
  std::ranges::sort(buckets_, {}, &NumberBucket::place);
}

void NumberSmoother::Smooth(uint32_t first_id, uint32_t end_id, std::span<float> gradients) {
  chosen_.clear();
  own_.clear();
  for (const NumberBucket& bucket : buckets_) {
    if (bucket.id < first_id || bucket.id >= end_id) continue;
    chosen_.push_back(bucket);
    const auto row = gradients.subspan(bucket.id * width_, width_);
    own_.insert(own_.end(), row.begin(), row.end());
  }
  for (const bool upwards : {true, false}) {
    carried_.assign(width_, 0);
    int64_t last = 0;
    for (size_t turn = 0; turn < chosen_.size(); ++turn) {
      const size_t i = upwards ? turn : chosen_.size() - 1 - turn;
      const auto [place, id] = chosen_[i];
      const float share = std::pow(kPassedOn, static_cast<float>(std::abs(place - last)));
      last = place;
      for (size_t value = 0; value < width_; ++value) {
        carried_[value] *= share;
        gradients[id * width_ + value] += carried_[value];
        carried_[value] += own_[i * width_ + value];
      }
    }
  }
}

}  // namespace nightjar
