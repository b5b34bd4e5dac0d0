// A step's rows as a sparse matrix X, with one place for each distinct feature.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <memory>
#include <span>
#include <vector>

#include "learn/models/batch.h"
#include "learn/models/plain_vector.h"
#include "registry/model_io/features.h"

namespace nightjar {

class DesignMatrix {
 public:
  // For the job's input format. `job` must outlive it.
  static std::unique_ptr<DesignMatrix> Create(const pb::JobSpec& job);
  virtual ~DesignMatrix() = default;

  virtual void Clear() = 0;
  virtual void Add(const Rows& rows) = 0;

  // Ends the adding. Sizes `values` to one for each place, and divides them by matrix. The last
  // part is `bias`.
  template <typename Value>
  std::vector<KeyedValues> Seal(Precision precision, std::vector<Value>& values, Value& bias) {
    AssignPlaces();
    values.reserve(keys_.capacity());
    values.resize(keys_.size());
    std::vector<KeyedValues> parts;
    const size_t matrices = matrix_ends_.size() / rounds_;
    size_t begin = 0;
    for (const size_t end : matrix_ends_) {
      parts.push_back({static_cast<MatrixId>(parts.size() % matrices), precision,
                       std::span(keys_).subspan(begin, end - begin),
                       std::span(values).subspan(begin, end - begin)});
      begin = end;
    }
    parts.push_back({kBiasMatrix, Precision::kFloat32, {&kBiasKey, 1}, std::span(&bias, 1)});
    return parts;
  }

  // How many features the rows have, all together.
  virtual size_t entries() const = 0;
  // per_row += X per_place
  virtual void Multiply(std::span<const float> per_place, std::span<float> per_row) const = 0;
  // The same, but slower: a row's terms are added in order, so it has the same sum in any step.
  virtual void MultiplyInOrder(std::span<const float> per_place, std::span<float> per_row) const {
    Multiply(per_place, per_row);
  }
  // per_place += X' per_row
  virtual void MultiplyTransposed(std::span<const float> per_row,
                                  std::span<float> per_place) const = 0;
  // Slow, and in no particular order. A feature that a row repeats comes once, with its sum.
  using EntryVisitor = std::function<void(size_t row, size_t place, float value)>;
  virtual void VisitEntries(const EntryVisitor& visit) const = 0;
  virtual void VisitColumns(std::span<const float> /*per_place*/,
                            const ColumnVisitor& /*visit*/) const {}
  // Sets the places of each column's features to that column's value. Entries' places stay.
  virtual void SpreadByColumn(std::span<const float> /*per_column*/,
                              std::span<float> /*per_place*/) const {}
  // Sets the places of the listed features that `per_entry` has to their values there.
  virtual void SpreadByEntry(const absl::flat_hash_map<Feature, float>& /*per_entry*/,
                             std::span<float> /*per_place*/) const {}
  // Adds 1 for each appearance of a feature, whatever its value.
  virtual void Count(std::span<int64_t> per_place) const = 0;
  // The places of features that are in every row of this step, beyond what chance explains: the
  // input is grouped by them.
  virtual std::vector<size_t> GroupingPlaces() const { return {}; }
  // The places of features that have been in every row so far, such as a night's date.
  virtual std::vector<size_t> ConstantPlaces() const { return {}; }

 protected:
  // Fills the two members below. A key may have several places, or be in no row.
  virtual void AssignPlaces() = 0;

  PlainVector<Key> keys_;            // By place.
  std::vector<size_t> matrix_ends_;  // Each matrix's places follow those of the one before.
  size_t rounds_ = 1;                // How many times `matrix_ends_` goes through the matrices.

  friend class ColumnsAndLists;
};

}  // namespace nightjar
