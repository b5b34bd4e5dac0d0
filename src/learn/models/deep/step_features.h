// Numbers the distinct features of a step's rows, and counts them.
#pragma once

#include "learn/models/deep/embedded_rows.h"
#include "learn/models/distinct.h"
#include "nightjar/types.h"

namespace nightjar {

// Use: Add any number of times, Seal, and Clear for the next step.
class StepFeatures {
 public:
  explicit StepFeatures(const pb::InputSpec& input);

  void Clear();
  void Add(const Rows& rows);
  // An id is frequent if it occurs `often` times, which is at least twice. A number's bucket needs
  // only `often_for_numbers`, since it learns together with its neighbours, and its count is then
  // raised.
  void Seal(uint32_t often, uint32_t often_for_numbers);

  // These two are by id. Columns that share a table each have an id of their own for a key.
  std::span<const Key> keys() const { return keys_; }
  std::span<const uint32_t> counts() const { return counts_; }
  // The ids below these are frequent, and occur more than once.
  uint32_t frequent() const { return frequent_; }
  uint32_t repeated() const { return repeated_; }
  std::span<const uint32_t> ColumnIds(size_t column) const {
    return std::span(ids_).subspan(column * column_step(), rows_);
  }
  std::span<const uint32_t> DistinctIds(size_t column) const {
    return std::span(found_marks_).subspan(groups_[column].first_found, groups_[column].distinct);
  }
  // Leaves the width and the values to the caller.
  EmbeddedRows OfRows(size_t first_row, size_t count) const;

 private:
  // One column's features, or those of all lists' items. Numbering them apart keeps each table of
  // distinct ones in cache.
  struct Group {
    std::vector<Feature> features;
    bool of_numbers = false;
    size_t distinct = 0;  // These two are of the last step that was sealed.
    size_t first_found = 0;
  };

  // An odd number of cache lines, or a row's ids would all compete for one set of the cache.
  size_t column_step() const { return PadTo(kGridBlock, rows_) + kGridLanes; }

  FeatureLister lister_;
  size_t rows_ = 0;
  std::vector<Group> groups_;  // The items come last.
  std::vector<ItemUse> items_;

  Distinct<Feature, uint32_t> distinct_;
  PlainVector<Feature> found_;         // The groups' distinct features, end to end.
  std::vector<uint32_t> found_marks_;  // For each of those: its count, and then its id.

  PlainVector<uint32_t> ids_;  // Of each group's features, a column_step() apart.
  PlainVector<Key> keys_;
  PlainVector<uint32_t> counts_;
  uint32_t frequent_ = 0;
  uint32_t repeated_ = 0;
};

}  // namespace nightjar
