// Two averages in one row would count twice how their columns go together. See pb::Covariance.
#pragma once

#include <vector>

#include "learn/models/column_averages.h"

namespace nightjar {

// Finds the rows in which both columns of a covariance have unseen values.
class CovarianceFinder {
 public:
  explicit CovarianceFinder(const pb::ColumnAverages& averages);

  // To be called for every column, with the same rows. `weights` are their stored ones.
  void Note(uint32_t column, const ColumnAverage& average, std::span<const Feature> features,
            const float* weights);

  // Calls `visit(row, covariance)`.
  void Visit(auto visit) const {
    for (const pb::Covariance* covariance : covariances_) {
      const Column& first = columns_[covariance->first()];
      const Column& second = columns_[covariance->second()];
      if (!first.has_unseen || !second.has_unseen) continue;
      for (size_t row = 0; row < first.unseen.size(); ++row) {
        if ((first.unseen[row] & second.unseen[row]) != 0) visit(row, *covariance);
      }
    }
  }

  void Subtract(std::span<float> margins) const {
    Visit(
        [&](size_t row, const pb::Covariance& covariance) { margins[row] -= covariance.weight(); });
  }

 private:
  struct Column {
    bool has_covariance = false;
    bool has_unseen = false;
    std::vector<uint8_t> unseen;  // By row.
  };

  std::vector<const pb::Covariance*> covariances_;  // They lie in the constructor's argument.
  std::vector<Column> columns_;
};

}  // namespace nightjar
