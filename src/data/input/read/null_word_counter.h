// Counts the rows that have a word such as "None" in a category or list. A night's sample can miss
// such a word, and scorers would then read it as empty although it was trained as itself. See
// data/input/encode/null_words.h.
#pragma once

#include <absl/container/flat_hash_set.h>

#include <array>
#include <bitset>

#include "data/input/encode/null_words.h"
#include "data/input/read/few_features.h"
#include "job/job.pb.h"
#include "job/tallies.h"
#include "nightjar/rows.h"

namespace nightjar {

// In place of Tally::file. Tally::hash is the feature of such a word, or of an empty category.
// Empty rows are counted only in the reads that have such a word, so that other input adds nothing
// to a step. Tally::sum then has all the rows of those reads.
constexpr uint64_t kNullWordRows = 4;
constexpr uint64_t kAllCountedRows = 1;  // In place of such a feature.

class NullWordCounter {
 public:
  explicit NullWordCounter(const pb::InputSpec& spec);

  // Counts the rows from `first` on.
  void Count(const Rows& rows, size_t first, Tallies& tallies) const;

 private:
  static constexpr size_t kFilterBits = 1 << 14;

  struct Category {
    int column;
    Feature empty;
    std::array<Feature, kNullWords.size()> words;  // 0 for those that need no counting.
    FewFeatures searched;                          // The same words.
  };

  std::vector<Category> categories_;
  absl::flat_hash_set<Feature> items_;
  std::bitset<kFilterBits> may_be_item_;
};

// Adds the words that a job has trained to each column's `seen_null_words`. A word is
// left out as a slip if the column has over 10,000 gaps for each row with it, so that a stray "nan"
// does not change the meaning of every request that sends a gap as "nan".
void NoteCountedNullWords(const Tallies& tallies, pb::InputSpec& spec);

}  // namespace nightjar
