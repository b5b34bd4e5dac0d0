#include "learn/models/covariance_finder.h"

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

CovarianceFinder::CovarianceFinder(const pb::ColumnAverages& averages)
    : columns_(averages.overlaps().empty() ? 0 : averages.columns_size()) {
  for (const pb::Covariance& covariance : averages.overlaps()) {
    if (std::max(covariance.first(), covariance.second()) >= columns_.size()) continue;
    covariances_.push_back(&covariance);
    columns_[covariance.first()].has_covariance = columns_[covariance.second()].has_covariance =
        true;
  }
}

void CovarianceFinder::Note(uint32_t column, const ColumnAverage& average,
                            std::span<const Feature> features, const float* weights) {
  if (column >= columns_.size() || !columns_[column].has_covariance) return;
  Column& own = columns_[column];
  own.unseen.resize(features.size());
  own.has_unseen = MarkUnseen(average, features, weights, own.unseen.data());
}

}  // namespace nightjar
