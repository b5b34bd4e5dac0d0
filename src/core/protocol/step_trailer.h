// What a step carries beside its pushes. A ledger takes it in exactly once, with the step, by the
// rules that are given here. Only the worker, and whoever finishes the job, know what it means.
//
//   trailer  = [span] [keyed] [kept] [counters]
//   span     = SectionHeader Position
//   keyed    = SectionHeader KeyedCounter*
//   kept     = SectionHeader u64*
//   counters = SectionHeader u32 u32 f64 f64+ [f32 f32]     StepCounters, field by field
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/inlined_vector.h>

#include <optional>
#include <string>
#include <vector>

#include "base/bytes.h"
#include "base/ids.h"
#include "base/status.h"
#include "core/protocol/shape.pb.h"
#include "nightjar/types.h"

namespace nightjar {

constexpr size_t kMaxCounterSums = 64;

// Every shard gets these, and adds them up. The master shows their totals in the job's status.
struct StepCounters {
  uint32_t weighed_rows = 0;
  uint32_t count = 0;
  double weight = 0;  // Of the weighed rows. The step's loss is a sum over this much weight.
  absl::InlinedVector<double, 2> sums = {0};  // At least one, and at most kMaxCounterSums.
  // The totals keep the widest range. This one is empty if `lowest` is above `highest`.
  float lowest = 1;
  float highest = 0;
};

// The most that a step's counters take, without their header.
constexpr size_t kMaxCountersBytes = (3 + kMaxCounterSums) * sizeof(double);

void AddCounters(const StepCounters& step, pb::Counters& totals);

// Only this shard gets a step's keyed counters. It hands their totals over with its export, and to
// a read that asks for them.
constexpr ShardId kKeyedCounterKeeper = 0;

struct KeyedCounter {
  uint64_t key = 0;
  uint64_t subkey = 0;
  uint64_t count = 0;   // Added.
  uint64_t bits = 0;    // United.
  __uint128_t sum = 0;  // Added.
};

// One total for each key and subkey, whatever the order of the additions.
class KeyedCounters {
 public:
  void Add(const KeyedCounter& counter) {
    KeyedCounter& total =
        totals_
            .try_emplace({counter.key, counter.subkey}, KeyedCounter{counter.key, counter.subkey})
            .first->second;
    total.count += counter.count;
    total.bits |= counter.bits;
    total.sum += counter.sum;
  }
  // Takes any number of results of Serialize, joined.
  void Add(ByteView serialized);

  // All zeros if nothing was added for it.
  KeyedCounter Find(uint64_t key, uint64_t subkey) const;
  // By key, and then by subkey.
  std::vector<KeyedCounter> Sorted() const;
  // Only the totals whose keys lie from `first_key` to `last_key`.
  std::string Serialize(uint64_t first_key = 0, uint64_t last_key = UINT64_MAX) const;
  // Of all totals, once they are serialized.
  size_t bytes() const { return totals_.size() * sizeof(KeyedCounter); }

 private:
  absl::flat_hash_map<std::pair<uint64_t, uint64_t>, KeyedCounter> totals_;
};

// A shard ignores a step's kept bytes if it would then have more than this, so that all fit one
// reply.
constexpr size_t kMaxKeptBytes = size_t{120} << 20;

// The views point into a frame or a log entry.
struct StepTrailer {
  StepCounters counters;
  // In a read, one counter asks for the totals whose keys lie from its `key` to its `subkey`.
  ByteView keyed_counters;
  // Whole 64-bit words, which the shard appends to those that it has. In a read, empty ones ask for
  // all of those.
  std::optional<ByteView> kept;
  std::optional<Position> span_end;  // Makes it a fast step: see span.h.
};

// Ends a step. An empty trailer takes no bytes.
void AppendTrailer(const StepTrailer& trailer, Bytes& step);

struct SectionHeader;
// A section belongs to the trailer if its header names no matrix, but this number or a higher one.
constexpr uint16_t kFirstTrailerSection = 0xfffc;
// Reads what follows such a header. Without a `trailer`, only kept bytes are allowed.
absl::Status TakeTrailerSection(const SectionHeader& header, ByteReader& reader,
                                StepTrailer* trailer);

}  // namespace nightjar
