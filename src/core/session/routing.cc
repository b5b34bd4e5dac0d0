#include "core/session/routing.h"

#include <absl/strings/str_cat.h>

#include <algorithm>
#include <numeric>

#include "base/prefetch.h"
#include "base/vectorize.h"
#include "core/protocol/embedding_sections.h"
#include "core/protocol/packed_rows.h"
#include "core/session/repeated_keys.h"

namespace nightjar {
namespace {

// Divides by multiplying with the inverse.
class Divider {
 public:
  struct Result {
    uint64_t quotient;
    uint32_t remainder;
  };

  explicit Divider(uint32_t divisor) : divisor_(divisor), inverse_(~uint64_t{0} / divisor) {}

  Result operator()(uint64_t value) const {
    const auto estimate = static_cast<uint64_t>((static_cast<__uint128_t>(value) * inverse_) >> 64);
    const uint64_t rest = value - estimate * divisor_;
    const uint64_t short_by = rest >= divisor_;  // The estimate is at most 1 too low.
    return {estimate + short_by, static_cast<uint32_t>(rest - (-short_by & divisor_))};
  }

 private:
  uint64_t divisor_;
  uint64_t inverse_;
};

// Keys of 32 bits are divided several at a time.
NJ_VECTORIZED void LocateShortKeys(std::span<const Key> keys, uint32_t shards, uint32_t* shard_of,
                                   uint32_t* row_of) {
  const uint32_t inverse = UINT32_MAX / shards;
  for (size_t i = 0; i < keys.size(); ++i) {
    const auto key = static_cast<uint32_t>(keys[i]);
    const auto estimate = static_cast<uint32_t>(uint64_t{key} * inverse >> 32);
    const uint32_t rest = key - estimate * shards;
    shard_of[i] = rest >= shards ? rest - shards : rest;
    row_of[i] = rest >= shards ? estimate + 1 : estimate;
  }
}

NJ_VECTORIZED void LocateIds(std::span<const Key> keys, uint32_t shards, uint32_t* shard_of) {
  for (size_t i = 0; i < keys.size(); ++i) shard_of[i] = ShardOfSlot(SlotOf(keys[i]), shards);
}

NJ_VECTORIZED Key Largest(std::span<const Key> keys) {
  Key largest = 0;
  for (const Key key : keys) largest = std::max(largest, key);
  return largest;
}

template <typename WireKey>
void SortByShard(std::span<const WireKey> keys, const uint32_t* shard_of, RoutedKeys& routed) {
  uint32_t* const counts = routed.starts.data() + 1;
  for (size_t index = 0; index < keys.size(); ++index) ++counts[shard_of[index]];
  std::partial_sum(routed.starts.begin(), routed.starts.end(), routed.starts.begin());

  std::vector<uint32_t> next = routed.starts;
  auto* wire = reinterpret_cast<WireKey*>(routed.wire_keys.Extend(keys.size_bytes()));
  auto* origins = reinterpret_cast<uint32_t*>(routed.origins.Extend(keys.size() * 4));
  for (uint32_t index = 0; index < keys.size(); ++index) {
    const uint32_t place = next[shard_of[index]]++;
    // Two streams for each shard are more than the processor can follow.
    Prefetch(wire + place, kCacheLine / sizeof *wire);
    Prefetch(origins + place, kCacheLine / sizeof *origins);
    wire[place] = keys[index];
    origins[place] = index;
  }
  for (const size_t start : routed.starts) routed.wire_starts.push_back(start * sizeof(WireKey));
}

// The shards of a run of dense keys, and their rows there.
struct Locations {
  static constexpr size_t kRun = 1024;
  alignas(64) uint32_t shards[kRun];
  alignas(64) uint32_t rows[kRun];
};

void Locate(std::span<const Key> keys, Key largest, uint32_t shards, uint32_t* shard_of,
            uint32_t* row_of) {
  if (largest <= UINT32_MAX) return LocateShortKeys(keys, shards, shard_of, row_of);
  const Divider divide(shards);
  for (size_t i = 0; i < keys.size(); ++i) {
    const auto [row, shard] = divide(keys[i]);
    shard_of[i] = shard;
    row_of[i] = static_cast<uint32_t>(row);
  }
}

NJ_VECTORIZED void SplitRows(const Locations& run, size_t count, uint32_t regions,
                             uint32_t* __restrict bucket_of, uint16_t* __restrict lows) {
  for (size_t i = 0; i < count; ++i) {
    bucket_of[i] = run.shards[i] * regions + (run.rows[i] >> kRegionBits);
    lows[i] = static_cast<uint16_t>(run.rows[i]);
  }
}

// Whether no bucket is below the one before it.
NJ_VECTORIZED bool AreRising(std::span<const uint32_t> buckets) {
  uint32_t falls = 0;
  for (size_t i = 1; i < buckets.size(); ++i) falls |= buckets[i] < buckets[i - 1] ? 1 : 0;
  return falls == 0;
}

// A counting sort. Replaces each key's bucket with its place, and returns the buckets' ends.
// Counting and placing are separate loops, because a counter's load would wait for the address of
// the store before it.
std::vector<uint32_t> SortByBucket(std::span<uint32_t> places, size_t buckets,
                                   std::unique_ptr<uint16_t[]>& lows) {
  std::vector<uint32_t> next(buckets);
#pragma GCC unroll 8
  for (const uint32_t bucket : places) ++next[bucket];
  std::exclusive_scan(next.begin(), next.end(), next.begin(), uint32_t{0});
  auto sorted = std::make_unique_for_overwrite<uint16_t[]>(places.size());
  for (size_t first = 0; first < places.size(); first += Locations::kRun) {
    const size_t end = std::min(first + Locations::kRun, places.size());
#pragma GCC unroll 8
    for (size_t i = first; i < end; ++i) places[i] = next[places[i]]++;
#pragma GCC unroll 8
    for (size_t i = first; i < end; ++i) sorted[places[i]] = lows[i];
  }
  lows = std::move(sorted);
  return next;
}

std::vector<uint32_t> FindEnds(std::span<const uint32_t> rising, size_t buckets) {
  std::vector<uint32_t> ends(buckets);
  for (size_t bucket = 0, end = 0; bucket < buckets; ends[bucket++] = end) {
    for (size_t stride = 64; stride > 0; stride /= 8) {
      while (end + stride <= rising.size() && rising[end + stride - 1] == bucket) end += stride;
    }
  }
  return ends;
}

// With a bucket for each region of each shard. The built-in models give their keys in this order.
void SortByRegion(std::span<const Key> keys, Key largest, uint32_t regions, RoutedKeys& routed) {
  const size_t shards = routed.starts.size() - 1;
  const std::span places(reinterpret_cast<uint32_t*>(routed.places.Extend(keys.size() * 4)),
                         keys.size());
  auto lows = std::make_unique_for_overwrite<uint16_t[]>(keys.size());
  for (size_t first = 0; first < keys.size(); first += Locations::kRun) {
    const size_t count = std::min(Locations::kRun, keys.size() - first);
    Locations run;
    Locate(keys.subspan(first, count), largest, shards, run.shards, run.rows);
    SplitRows(run, count, regions, &places[first], &lows[first]);  // Buckets, for now.
  }
  const bool in_order = AreRising(places);
  const std::vector<uint32_t> ends =
      in_order ? FindEnds(places, shards * regions) : SortByBucket(places, shards * regions, lows);
  if (in_order) routed.places = {};
  std::vector<uint32_t> counts(ends.size());
  std::adjacent_difference(ends.begin(), ends.end(), counts.begin());

  routed.form = KeyForm::kPacked;
  routed.wire_keys.Reserve(PackedRowsBytes(counts.size(), keys.size()) + shards * 16);
  routed.wire_starts = {0};
  for (ShardId shard = 0; shard < shards; ++shard) {
    const size_t first = size_t{shard} * regions;
    routed.starts[shard + 1] = ends[first + regions - 1];
    routed.wire_keys.AppendPadded(AsBytes<uint32_t>({&counts[first], regions}));
    routed.wire_keys.AppendPadded(
        AsBytes<uint16_t>({lows.get() + routed.starts[shard], routed.CountIn(shard)}));
    routed.wire_starts.push_back(routed.wire_keys.size());
  }
}

void MarkOccurrences(std::span<const uint32_t> counts, RoutedKeys& routed) {
  std::vector<uint32_t> repeats;
  if (counts.empty()) {
    repeats.assign(routed.sent(), routed.ids.empty() ? 1 : 0);
    for (const uint32_t id : routed.ids) ++repeats[id];
    counts = repeats;
  }
  routed.marks.resize(routed.sent());
  std::ranges::transform(
      AsSpan<uint32_t>(routed.origins.view()), routed.marks.begin(), [counts](uint32_t origin) {
        return kHasGradient | std::min<uint32_t>(counts[origin], kMostOccurrences);
      });
}

}  // namespace

absl::StatusOr<std::shared_ptr<const RoutedKeys>> RouteKeys(const pb::JobShape& job,
                                                            MatrixId matrix,
                                                            std::span<const Key> keys,
                                                            std::span<const uint32_t> counts,
                                                            EpochPlace place) {
  NJ_RETURN_IF_ERROR(CheckMatrix(matrix, job.matrices_size()));
  if (!counts.empty() && counts.size() != keys.size()) {
    return absl::InvalidArgumentError(
        absl::StrCat(keys.size(), " keys need as many counts, not ", counts.size()));
  }
  const pb::MatrixSpec& spec = job.matrices(static_cast<int>(matrix));
  if (keys.size() > UINT32_MAX)
    return absl::InvalidArgumentError("a key set holds under 2^32 keys");
  auto routed = std::make_shared<RoutedKeys>();
  routed->matrix = matrix;
  if (spec.restarts_each_epoch()) routed->place = place;
  routed->starts.resize(ShardMap(job).shards() + 1);
  const uint32_t shards = ShardMap(job).shards();
  std::optional<DistinctKeys> distinct;
  if (IsEmbedding(spec)) {
    if (counts.empty()) distinct = MergeAllRepeats(keys);
  } else if (IsSparse(spec) || spec.width() > 1) {
    distinct = MergeRepeats(keys);  // A dense row of one value is as cheap to send as to look up.
  }
  if (distinct) {
    keys = distinct->keys;
    routed->ids = std::move(distinct->ids);
  }
  if (IsSparse(spec)) {
    const Divider divide(shards);
    const auto shard_of = std::make_unique_for_overwrite<uint32_t[]>(keys.size());
    if (IsEmbedding(spec)) {
      LocateIds(keys, shards, shard_of.get());
    } else {
      for (size_t i = 0; i < keys.size(); ++i) shard_of[i] = divide(Mix64(keys[i])).remainder;
    }
    SortByShard(keys, shard_of.get(), *routed);
    if (IsEmbedding(spec)) MarkOccurrences(counts, *routed);
    return routed;
  }
  const Key largest = Largest(keys);
  if (largest >= spec.rows()) {
    return absl::InvalidArgumentError(absl::StrCat("key ", largest, " is beyond the ", spec.rows(),
                                                   " rows of matrix '", spec.name(), "'"));
  }
  const size_t regions = RegionsOf(job, matrix);
  if (spec.width() == 1 && !HasBands(spec) &&
      keys.size() >= kLeastRowsInRegion * regions * shards) {
    SortByRegion(keys, largest, regions, *routed);
    return routed;
  }
  const auto shard_of = std::make_unique_for_overwrite<uint32_t[]>(keys.size());
  const auto row_of = std::make_unique_for_overwrite<uint32_t[]>(keys.size());
  if (const ShardMap map(job); HasBands(spec)) {
    for (size_t i = 0; i < keys.size(); ++i) {
      shard_of[i] = map.ShardOf(spec, keys[i]);
      row_of[i] = static_cast<uint32_t>(map.LocalKey(spec, keys[i]));
    }
  } else {
    Locate(keys, largest, shards, shard_of.get(), row_of.get());
  }
  SortByShard<uint32_t>({row_of.get(), keys.size()}, shard_of.get(), *routed);
  return routed;
}

absl::Status CheckMatrix(MatrixId matrix, int matrices) {
  if (matrix < static_cast<MatrixId>(matrices)) return absl::OkStatus();
  return absl::InvalidArgumentError(
      absl::StrCat("there is no matrix ", matrix, ": the job has ", matrices));
}

absl::Status CheckShape(const pb::JobShape& job, const RoutedKeys& keys, Encoding encoding,
                        size_t values) {
  const pb::MatrixSpec& spec = job.matrices(static_cast<int>(keys.matrix));
  const bool integer = spec.rule() == pb::MatrixSpec::INTEGER_SUM;
  if (integer != IsInteger(encoding)) {
    return absl::InvalidArgumentError(
        absl::StrCat("matrix '", spec.name(), "' holds ", integer ? "64-bit integers" : "floats"));
  }
  if ((encoding == Encoding::kInt8 || encoding == Encoding::kCoarse) && !IsEmbedding(spec)) {
    return absl::InvalidArgumentError(
        absl::StrCat("matrix '", spec.name(),
                     "' takes no 8-bit or coarse values: its rule is not rowwise-adagrad"));
  }
  if (values != keys.size() * spec.width()) {
    return absl::InvalidArgumentError(absl::StrCat(keys.size(), " keys of matrix '", spec.name(),
                                                   "' have ", keys.size() * spec.width(),
                                                   " values, not ", values));
  }
  return absl::OkStatus();
}

}  // namespace nightjar
