// Counts and hashes of the rows that a job has read, from which its fingerprint is made. Each step
// carries those of its own rows to one shard, whose ledger adds them exactly once.
#pragma once

#include <bit>
#include <string>

#include "base/bytes.h"
#include "core/protocol/step_trailer.h"

namespace nightjar {

constexpr ShardId kTallyKeeper = kKeyedCounterKeeper;

// The two lowest bits of a sampled hash.
constexpr uint64_t kClickedBit = 1;  // The row's label, or that of the run's last row, is above 0.
constexpr uint64_t kRunBit = 2;      // It is of a run of consecutive rows, and not of one.

// In place of Tally::file, for the rows that InputSummary.watched names.
constexpr uint64_t kWatchedRows = 1;
// Likewise, for a sample of ratings or totals by their *keys*, which are hashes of their features.
// A key's kOutcomeBits are replaced by a hash of the row's label and weight.
constexpr uint64_t kKeyedRows = 2;
constexpr uint64_t kOutcomeBits = 0xfff;

// The keyed counters with keys from the first to the last of these are no tallies. They count the
// cells of the level tables: see learn/calibration/cells.h.
constexpr uint64_t kFirstCellKey = uint64_t{1} << 32;
constexpr uint64_t kLastCellKey = (uint64_t{1} << 40) - 1;

// How often one sampled hash came in a file or, if `hash` is 0, the file's totals. The totals of a
// column have its seed for `file`, and only a `sum`: see RowHasher::AddClicks.
struct Tally {
  uint64_t file = 0;  // A hash of its URL.
  uint64_t hash = 0;
  uint64_t count = 0;
  uint64_t variety = 0;  // Totals only: each row sets one of these bits, chosen by its hash.
  __uint128_t sum = 0;   // Totals only: of the rows' hashes. It is exact, so epochs divide it.
};

// Tallies travel as the core's keyed counters, whose fields they match one for one.
class Tallies {
 public:
  void Add(const Tally& tally) { counters_.Add(std::bit_cast<KeyedCounter>(tally)); }
  // Takes any number of results of Serialize, joined.
  void Add(ByteView serialized) {
    for (ByteReader reader(serialized); const auto each = reader.Take<KeyedCounter>();) {
      if (each->key < kFirstCellKey || each->key > kLastCellKey) counters_.Add(*each);
    }
  }

  std::string Serialize() const { return counters_.Serialize(); }

  // By file, and then by hash.
  std::vector<Tally> Sorted() const {
    std::vector<Tally> sorted;
    for (const KeyedCounter& each : counters_.Sorted())
      sorted.push_back(std::bit_cast<Tally>(each));
    return sorted;
  }

  // All zeros if nothing was added for that file.
  Tally TotalsOf(uint64_t file) const { return std::bit_cast<Tally>(counters_.Find(file, 0)); }

 private:
  KeyedCounters counters_;
};

}  // namespace nightjar
