// Reads a split and tallies its rows: see job/tallies.h.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <bitset>
#include <map>
#include <optional>

#include "data/input/encode/column_names.h"
#include "data/input/encode/odd_numbers.h"
#include "data/input/read/null_word_counter.h"
#include "data/input/read/row_details.h"
#include "data/input/read/row_hasher.h"
#include "data/input/read/split_reader.h"
#include "job/tallies.h"

namespace nightjar {

// In place of Tally::file, for the lines that have lost their weight.
constexpr uint64_t kUnweighedLines = 3;
static_assert(kUnweighedLines > kKeyedRows && kNullWordRows > kUnweighedLines);

uint64_t FileKey(std::string_view url);  // For Tally::file.
// Likewise, for the totals of its rows without the columns that come from key=value folders.
inline uint64_t BareFileKey(uint64_t file_key) { return ~file_key; }
// Likewise, for the totals and the sample of its rows' ids.
// A job that asks for both hashes of ids (see encode/row_id.h) has the first as a further tally.
enum class IdTally : uint8_t { kOwn, kFirstHash };
inline uint64_t IdFileKey(uint64_t file_key, IdTally tally) {
  return file_key + 1 + static_cast<uint64_t>(tally);
}
// Likewise, for the totals of its rows' details, whose `variety` is DetailHasher::columns_digest.
inline uint64_t DetailFileKey(uint64_t file_key) { return file_key - 1; }
// Likewise, for the count of its damaged lines.
inline uint64_t DamagedFileKey(uint64_t file_key) { return file_key - 2; }

// The columns of --id, in the order in which they are hashed, whatever order the user gave.
Names IdColumns(const pb::InputSpec& spec);

// Not thread-safe.
class TallyingReader {
 public:
  // Lists the rows and the runs of rows that hash below `bound`. If that is 0, it tallies nothing.
  TallyingReader(const pb::InputSpec& spec, pb::Split split, uint64_t bound);
  // For training rows. It also lists their ids and odd numbers, and the rare clicks and the
  // watched rows that `inputs` asks for.
  TallyingReader(const pb::InputSpec& spec, pb::Split split, const pb::InputSummary& inputs);

  // Like SplitReader::Read.
  absl::StatusOr<uint64_t> Read(uint64_t records, Rows& rows, Tallies& tallies);

  // Tallies the rest of the split, and returns how many records that was.
  absl::StatusOr<uint64_t> ReadToEnd(Tallies& tallies);

  // For everything but reading.
  SplitReader& source() { return source_; }

 private:
  static constexpr uint64_t kRunRows = 16;
  static constexpr int kFilterBits = 16;

  // Whether a folder's key is hashed depends on the night's other folders, which may show that it
  // varies or is a time. So rows get a second hash, which no key is part of.
  struct BareHashes {
    RowHasher hasher;
    std::vector<uint64_t> of_read;  // Empty until this Read needs them.
  };

  struct PieceState {
    Tally totals;                // Since the last Read.
    uint64_t run = 0;            // A rolling hash of the latest rows.
    uint64_t rows = 0;           // That this reader has had from the piece.
    BareHashes* bare = nullptr;  // Unless they would be the same.
  };

  TallyingReader(const pb::InputSpec& spec, pb::Split split, uint64_t bound, const Names& ids,
                 pb::InputSummary::IdHashes hashes, std::unique_ptr<OddNumbers> odd_numbers);

  absl::StatusOr<uint64_t> ReadWithIds(uint64_t records, Rows& rows);
  void AddIds(uint64_t file, IdTally tally, size_t begin, size_t end, Tallies& tallies) const;

  void AddDamagedLines(size_t first, Tallies& tallies) const;

  BareHashes* BareHashesFor(std::string_view url);

  void Add(std::span<const uint64_t> hashes, PieceState& piece, Tallies& tallies) const;

  void AddWatched(Tallies& tallies);
  void AddKeyedRows(const Rows& rows, size_t first, Tallies& tallies);

  uint64_t bound_;
  uint64_t click_bound_ = 0;
  absl::flat_hash_map<uint64_t, int> watched_;    // With either label, and how often each has come.
  std::bitset<1 << kFilterBits> may_be_watched_;  // By a hash's highest bits.
  std::vector<std::pair<uint32_t, Feature>> passing_;  // Columns to empty after hashing.
  pb::InputSpec spec_;
  RowHasher hasher_;
  DetailHasher detail_hasher_{spec_};
  std::optional<NullWordCounter> null_words_;        // For training rows.
  std::map<Names, std::optional<BareHashes>> bare_;  // By the keys of a file's folders.
  std::unique_ptr<OddNumbers> odd_numbers_;          // Only for training rows.
  SplitReader source_;
  // The columns of --id, which `source_` reads after the plain ones and callers never see.
  // They come once for each IdTally.
  std::vector<std::vector<Feature>> ids_;
  std::vector<uint64_t> hashes_;
  std::vector<uint64_t> details_;  // Empty if the rows have none.
  std::vector<uint64_t> keys_;
  absl::flat_hash_map<const pb::Piece*, PieceState> pieces_;
  std::vector<const pb::Piece*> touched_;  // By this Read.
};

}  // namespace nightjar
