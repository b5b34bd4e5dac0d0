// Counts and hashes of the rows that a job has read, from which its fingerprint is made. Each step
// carries those of its own rows to one shard, whose ledger adds them exactly once.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <string>

#include "base/bytes.h"
#include "core/protocol/shard_map.h"

namespace nightjar {

constexpr ShardId kTallyKeeper = 0;

// The two lowest bits of a sampled hash.
constexpr uint64_t kClickedBit = 1;  // The row's label, or that of the run's last row, is above 0.
constexpr uint64_t kRunBit = 2;      // It is of a run of consecutive rows, and not of one.

// In place of Tally::file, for the rows that InputSummary.watched names.
constexpr uint64_t kWatchedRows = 1;

// How often one sampled hash came in a file or, if `hash` is 0, the file's totals. The totals of a
// column have its seed for `file`, and only a `sum`: see RowHasher::AddClicks.
struct Tally {
  uint64_t file = 0;  // A hash of its URL.
  uint64_t hash = 0;
  uint64_t count = 0;
  uint64_t variety = 0;  // Totals only: each row sets one of these bits, chosen by its hash.
  __uint128_t sum = 0;   // Totals only: of the rows' hashes. It is exact, so epochs divide it.
};

// The result does not depend on the order of the additions.
class Tallies {
 public:
  void Add(const Tally& tally) {
    Tally& kept =
        entries_.try_emplace({tally.file, tally.hash}, Tally{tally.file, tally.hash}).first->second;
    kept.count += tally.count;
    kept.variety |= tally.variety;
    kept.sum += tally.sum;
  }

  // Takes any number of results of Serialize, joined.
  void Add(ByteView serialized) {
    for (ByteReader reader(serialized); const auto tally = reader.Take<Tally>();) Add(*tally);
  }

  std::string Serialize() const { return std::string(AsBytes<Tally>(Sorted())); }

  // By file, and then by hash.
  std::vector<Tally> Sorted() const {
    std::vector<Tally> sorted;
    sorted.reserve(entries_.size());
    for (const auto& [key, tally] : entries_) sorted.push_back(tally);
    std::ranges::sort(sorted, {},
                      [](const Tally& each) { return std::pair(each.file, each.hash); });
    return sorted;
  }

  // All zeros if nothing was added for that file.
  Tally TotalsOf(uint64_t file) const {
    const auto found = entries_.find(std::pair(file, uint64_t{0}));
    return found == entries_.end() ? Tally() : found->second;
  }

 private:
  absl::flat_hash_map<std::pair<uint64_t, uint64_t>, Tally> entries_;
};

}  // namespace nightjar
