// The hashes by which rows are known again on later nights.
#pragma once

#include "data/input/encode/column_encoder.h"
#include "job/job.pb.h"
#include "job/tallies.h"
#include "nightjar/rows.h"

namespace nightjar {

// Leaves out what can change while the rows stay the same: a cross, a weekday that the model may
// not yet tell apart, a dated folder's value, a feature that a later night added, and the raw
// numbers that a worker may ask for.
bool IsHashed(const pb::ColumnEncoding& encoding);

// Whether a row may well come once every night, as a total or a rating does. One night then cannot
// show how often rows recur by chance. Weights alone do not make rows totals.
inline bool RowsAreTotals(const pb::InputSpec& spec) {
  return !spec.trials().empty() || spec.format() == pb::InputSpec::RATINGS;
}

// What a value adds to the hash of its row, through all the features that its column gives.
uint64_t HashOfValue(const pb::InputSpec& spec, int column, std::string_view text);

// Hashes rows by their label, weight and features, so a row has one hash however it was stored.
// Neither the order of the columns nor an empty one changes it. Stored histories hold these hashes.
// A column that gets its type late gives other features, so its `untyped_values` keep their hashes.
class RowHasher {
 public:
  explicit RowHasher(const pb::InputSpec& spec);

  // Gives the hashes of the rows from `first` on. They never have kRunBit. The labels 0 and 1
  // differ only in kClickedBit, so a row is sampled whether or not it was clicked.
  // A row's outcome is its label and its weight.
  void Hash(const Rows& rows, size_t first, std::vector<uint64_t>& hashes,
            bool with_outcome = true) const;

  // Sums each of a few columns over the clicked rows from `first` on. Unlike a row's hash, such a
  // sum stays the same when another column is ignored.
  void AddClicks(const Rows& rows, size_t first, Tallies& tallies) const;

  // The seeds and places of those columns, by seed. Only csv can leave columns out, so it alone has
  // any.
  const std::vector<std::pair<uint64_t, uint32_t>>& summed() const { return summed_; }
  uint64_t columns_digest() const { return all_empty_ + retypings_; }

 private:
  // Rows that have this feature in this column get `shift` added.
  struct Correction {
    uint32_t column;
    Feature feature;
    uint64_t shift;
  };

  void KeepUntypedHashes(const pb::InputSpec& spec, int column);

  std::vector<Correction> corrections_;
  uint64_t retypings_ = 0;  // A digest of how often each column has got another type.
  std::vector<uint32_t> columns_;
  std::vector<std::pair<uint64_t, uint32_t>> summed_;
  uint64_t all_empty_ = 0;  // The sum of those columns' empty features.
};

}  // namespace nightjar
