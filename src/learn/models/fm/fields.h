// The formula of --model fm, for one row at a time. Part of the model format.
//
// A row's log odds are those of lr plus, for each two of its features, the product of their values,
// of their factors, and of a weight for their two fields. It knows nothing of the cluster.
#pragma once

#include <algorithm>
#include <span>
#include <string>
#include <vector>

#include "core/protocol/shard_map.h"
#include "data/input/encode/column_encoder.h"
#include "nightjar/types.h"
#include "registry/model_io/features.h"

namespace nightjar {

// The matrices that follow those of the linear weights. Both are sparse.
constexpr MatrixId FactorMatrix(int matrices) { return matrices - 2; }  // The key is the feature.
constexpr MatrixId PairMatrix(int matrices) { return matrices - 1; }

// Whether the formula can be applied to `job`, which may come from a damaged file.
inline bool IsMachine(const pb::JobSpec& job) {
  const int linear = LinearMatrices(job);
  return linear > 0 && IsSparse(job.matrices(linear)) && IsSparse(job.matrices(linear + 1)) &&
         job.matrices(linear + 1).width() == 1;
}

// A pair of fields weighs this, plus the value at its PairKey.
constexpr float kFirstPairWeight = 0.1F;

// A field is a column. One more, the bag, holds the features that are in no column of their own.
class Fields {
 public:
  // With more, the pairs would cost too much, and a new model's columns all go to the bag.
  static constexpr size_t kMostColumns = 64;

  // `names` are those of the input's columns, without the crosses. `has_entries` says whether rows
  // have a sparse part.
  Fields(std::span<const std::string> names, bool has_entries,
         pb::InputSpec::Fields kept = pb::InputSpec::BY_NUMBER) {
    const bool own = kept == pb::InputSpec::BY_NUMBER ? names.size() <= kMostColumns
                                                      : kept == pb::InputSpec::OWN;
    if (own) own_columns_ = names.size();
    for (const std::string& name : names.first(own_columns_)) seeds_.push_back(ColumnSeed(name));
    if (has_entries || own_columns_ < names.size()) seeds_.push_back(1);
  }

  size_t size() const { return seeds_.size(); }
  // Columns below this are the fields of the same number.
  size_t own_columns() const { return own_columns_; }
  bool has_bag() const { return size() > own_columns_; }
  size_t bag() const { return own_columns_; }

  // Calls `visit(f, g, key)`, with f <= g, for each pair of fields that a row's features can be in.
  void ForEachPair(auto visit) const {
    for (size_t f = 0; f < size(); ++f) {
      for (size_t g = f < own_columns_ ? f + 1 : f; g < size(); ++g) {
        visit(f, g, Key{Mix64(seeds_[f] + seeds_[g])});
      }
    }
  }

 private:
  size_t own_columns_ = 0;
  std::vector<uint64_t> seeds_;
};

inline Fields FieldsOf(const pb::InputSpec& input) {
  const std::vector<std::string> names(input.columns().begin(),
                                       input.columns().begin() + PlainColumns(input));
  return {names, input.format() == pb::InputSpec::LIBSVM || HasLists(input), input.fields()};
}

// Use: Clear, Add each of a row's features that has factors, and Score.
class RowInteractions {
 public:
  RowInteractions(const Fields& fields, size_t rank)
      : fields_(fields.size()), bag_(fields.bag()), rank_(rank), sums_((rank + 7) / 8 * fields_) {}

  void Clear() {
    std::ranges::fill(sums_, Slice{});
    bag_squares_ = 0;
  }

  void Add(size_t field, const float* factors, float value) {
    for (size_t first = 0; first < rank_; first += 8) {
      Slice slice{};
      if (first + 8 <= rank_) {
        std::memcpy(&slice, factors + first, sizeof slice);
      } else {
        std::memcpy(&slice, factors + first, (rank_ - first) * sizeof(float));
      }
      sums_[first / 8 * fields_ + field].Add(value, slice);
      if (field == bag_) bag_squares_ += value * value * Total(slice.Times(slice));
    }
  }

  // `weights` has one for each pair, in the order of Fields::ForEachPair.
  float Score(std::span<const float> weights) const {
    Four total{};
    for (size_t first = 0; first < sums_.size(); first += fields_) {
      const Slice* sums = &sums_[first];
      const float* weight = weights.data();
      for (size_t f = 0; f < fields_; ++f) {
        Slice others{};
        if (f == bag_) others.Add(*weight / 2, sums[f]);
        for (size_t g = f + 1; g < fields_; ++g) others.Add(*weight++, sums[g]);
        total += others.Times(sums[f]);
      }
    }
    // The square of the bag's sum also pairs each feature with itself.
    return Total(total) - (bag_ < fields_ ? weights.back() / 2 * bag_squares_ : 0);
  }

 private:
  // Every processor has vectors of this width, so all give the same score.
  using Four = float __attribute__((vector_size(16)));
  struct Slice {
    Four low;
    Four high;

    void Add(float scale, const Slice& other) {
      low += scale * other.low;
      high += scale * other.high;
    }
    Four Times(const Slice& other) const { return low * other.low + high * other.high; }
  };
  static float Total(Four x) { return (x[0] + x[2]) + (x[1] + x[3]); }

  size_t fields_;
  size_t bag_;
  size_t rank_;
  std::vector<Slice> sums_;  // [slice][field]
  float bag_squares_ = 0;
};

}  // namespace nightjar
