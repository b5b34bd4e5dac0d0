// Finds the numbers that training rows spell otherwise than a typed number is read, such as 4.10.
// A night's sample misses rare ones, so workers look at every row, and their tallies carry the
// numbers to the published model's `doubted_numbers`. See journal/doubts-from-all-rows.md.
#pragma once

#include <absl/container/flat_hash_map.h>

#include "data/input/encode/column_encoder.h"
#include "data/input/encode/number_sieve.h"
#include "job/tallies.h"

namespace nightjar {

// Not thread-safe.
class OddNumbers {
 public:
  // Null for input that can raise no doubts.
  static std::unique_ptr<OddNumbers> For(const pb::InputSpec& spec);
  explicit OddNumbers(const pb::InputSpec& spec);

  // Parsers show it the values of these columns only, and of a list the items.
  bool watches(size_t column) const { return column < columns_.size() && columns_[column]; }

  // Note need see only the texts that this keeps.
  const NumberSieve& sieve(size_t column) const { return columns_[column]->sieve; }
  // A slower and finer test of the same.
  bool MayBeOdd(size_t column, std::string_view text) const;
  // For one row's value.
  void Note(size_t column, std::string_view text) {
    const uint64_t hash = HashText(columns_[column]->seed, text);
    uint64_t& finished = finished_[hash % finished_.size()];
    if (finished != hash && Count(column, text)) finished = hash;
  }
  // For one row's list. Also appends the items' features, which saves a second pass over the text.
  void NoteList(size_t column, const ColumnEncoder& encoder, std::string_view text,
                std::vector<Feature>& features);

  // Adds what was noted since the last call.
  void MoveTo(Tallies& tallies);

 private:
  struct Column {
    ColumnEncoder encoder;
    uint64_t seed = 0;  // Of its hashes in `finished_`.
    NumberSieve sieve;
    uint64_t doubted_lengths = 0;  // Bit n: all whole numbers of n digits are in doubt already.
    absl::flat_hash_map<uint64_t, uint64_t> rows;              // By the typed number's hash.
    absl::flat_hash_map<uint64_t, uint64_t> numbers_of_shape;  // By the packed shape.
  };

  // Returns whether later rows with this text can add nothing.
  bool Count(size_t column, std::string_view text);

  std::vector<std::unique_ptr<Column>> columns_;  // Null unless watched.
  std::array<uint64_t, 1024>
      finished_{};  // A cache of the hashes of texts for which Count gave true.
  std::vector<Tally> noted_;
};

// Puts in doubt the numbers that the tallies of a job's `epochs` passes over its rows list.
void AddTalliedDoubts(const Tallies& tallies, uint32_t epochs, pb::InputSpec& spec);

}  // namespace nightjar
