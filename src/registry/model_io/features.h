// Where the built-in models keep each feature's weight. Part of the model format.
#pragma once

#include <algorithm>

#include "data/input/encode/feature_hash.h"
#include "job/job.pb.h"
#include "job/model_base.h"
#include "nightjar/rows.h"
#include "nightjar/types.h"

namespace nightjar {

// The bias, or a factorization's global mean, is the first value of this row. Its matrix has
// summed_rows = 1. No feature maps to key 0 of any matrix.
constexpr MatrixId kBiasMatrix = 0;
constexpr Key kBiasKey = 0;

// A deep model's matrices: see learn/models/deep/layout.h.
constexpr MatrixId kEmbeddingMatrix = kBiasMatrix;
constexpr MatrixId kFirstLayerMatrix = 1;

inline size_t EmbeddingWidth(const pb::JobSpec& job) {
  return job.matrices(kEmbeddingMatrix).width() - 1;
}

// The matrices of cross layers begin here.
inline int LayersEnd(const pb::JobSpec& job) {
  return job.matrices_size() - 2 * static_cast<int>(job.cross_layers());
}

// A factorization machine has the matrices of lr, and then those of learn/models/fm/fields.h.
inline int LinearMatrices(const pb::JobSpec& job) {
  return job.matrices_size() - BaseOf(job.model()).added_matrices;
}

// `rows` is MatrixSpec::rows: at least 2, or 0 for a sparse matrix.
constexpr Key KeyOfFeature(Feature feature, uint64_t rows) {
  if (rows == 0) return std::max<Key>(feature, 1);
  return 1 + static_cast<Key>((static_cast<__uint128_t>(feature) * (rows - 1)) >> 64);
}

// Which matrix holds a feature of the sparse part: a libsvm feature, or a list's item. It uses the
// low bits, as the key uses the high ones.
class EntryMatrices {
 public:
  explicit EntryMatrices(const pb::JobSpec& job) : matrices_(LinearMatrices(job)) {
    for (int matrix = 0; matrix < LinearMatrices(job); ++matrix) {
      for (const int column : job.matrices(matrix).columns()) {
        if (!job.input().encodings(column).tags_items()) continue;
        tagged_.emplace_back(TagOfColumn(ColumnSeed(job.input().columns(column))), matrix);
      }
    }
  }

  MatrixId Of(Feature feature) const {
    for (const auto& [tag, matrix] : tagged_) {
      if (tag == TagOfItem(feature)) return matrix;
    }
    return static_cast<MatrixId>(((feature & 0xffffffff) * matrices_) >> 32);
  }

 private:
  uint64_t matrices_;
  std::vector<std::pair<uint16_t, MatrixId>> tagged_;
};

// Whether the model has weights of that part that are dealt to all of its matrices alike.
inline bool SpreadsEntries(const pb::InputSpec& input) {
  const auto spreads = [](const pb::ColumnEncoding& encoding) {
    return encoding.type() == pb::ColumnEncoding::LIST && !encoding.tags_items();
  };
  return input.format() == pb::InputSpec::LIBSVM ||
         std::ranges::any_of(input.encodings(), spreads) ||
         std::ranges::any_of(input.absent(), spreads, &pb::AbsentColumn::encoding);
}

}  // namespace nightjar
