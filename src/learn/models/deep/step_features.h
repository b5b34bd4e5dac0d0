// Numbers the distinct features of a step's rows, and counts them.
#pragma once

#include <absl/functional/function_ref.h>

#include "learn/models/deep/embedded_rows.h"
#include "learn/models/grouped_ids.h"
#include "nightjar/types.h"

namespace nightjar {

// A column's own feature in one row, or an item of its list.
struct IdUse {
  size_t column;
  size_t id;
  float share = 1;
};

// Use: Add any number of times, Seal, and Clear for the next step.
class StepFeatures {
 public:
  explicit StepFeatures(const pb::InputSpec& input);

  void Clear();
  void Add(const Rows& rows);
  // Before Seal: folds the columns that have at least `repeats` rows for each distinct feature,
  // among the first `rows`.
  void FoldColumns(size_t rows, float repeats);
  // These five are as in GroupedIds.
  void Seal(uint32_t often, uint32_t often_for_numbers, Crew* crew = nullptr);
  std::span<const Key> keys() const { return groups_.keys(); }
  std::span<const uint32_t> counts() const { return groups_.counts(); }
  uint32_t frequent() const { return groups_.frequent(); }
  uint32_t repeated() const { return groups_.repeated(); }

  std::span<const uint32_t> ColumnIds(size_t column) const {
    return std::span(ids_).subspan(places_[column] * column_step(), rows_);
  }
  std::span<const uint32_t> DistinctIds(size_t column) const { return groups_.DistinctIds(column); }
  // By column: its place among the others. The folded ones come last.
  std::span<const uint32_t> places() const { return places_; }
  // A row's columns, and then its items. The order does not depend on the other rows.
  void VisitUses(size_t row, absl::FunctionRef<void(IdUse)> visit) const;
  // All rows, in the columns of each kind. These leave the width and the values to the caller.
  EmbeddedRows Unfolded() const;
  EmbeddedRows Folded() const;

 private:
  // An odd number of cache lines, or a row's ids would all compete for one set of the cache.
  size_t column_step() const { return PadTo(kGridBlock, rows_) + kGridLanes; }

  FeatureLister lister_;
  size_t rows_ = 0;
  GroupedIds groups_;           // One for each column, and then one for all lists' items.
  std::vector<ItemUse> items_;  // Seal replaces their columns with places.
  std::vector<uint32_t> places_;
  size_t folded_ = 0;

  PlainVector<uint32_t> ids_;  // Of each place's features, a column_step() apart.
};

}  // namespace nightjar
