#include "learn/models/overlap_finder.h"

#include "base/vectorize.h"

namespace nightjar {
namespace {

NJ_VECTORIZED bool MarkUnseen(ColumnAverage average, std::span<const Feature> features,
                              const float* weights, uint8_t* __restrict unseen) {
  uint8_t any = 0;
  for (size_t i = 0; i < features.size(); ++i) {
    any |= unseen[i] = average.IsUnseen(features[i], weights[i]) ? 1 : 0;
  }
  return any != 0;
}

}  // namespace

OverlapFinder::OverlapFinder(const pb::ColumnAverages& averages)
    : columns_(averages.overlaps().empty() ? 0 : averages.columns_size()) {
  for (const pb::Overlap& overlap : averages.overlaps()) {
    if (std::max(overlap.first(), overlap.second()) >= columns_.size()) continue;
    overlaps_.push_back(&overlap);
    columns_[overlap.first()].overlaps = columns_[overlap.second()].overlaps = true;
  }
}

void OverlapFinder::Note(uint32_t column, const ColumnAverage& average,
                         std::span<const Feature> features, const float* weights) {
  if (column >= columns_.size() || !columns_[column].overlaps) return;
  Column& own = columns_[column];
  own.unseen.resize(features.size());
  own.has_unseen = MarkUnseen(average, features, weights, own.unseen.data());
}

}  // namespace nightjar
