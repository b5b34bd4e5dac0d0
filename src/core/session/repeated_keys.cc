#include "core/session/repeated_keys.h"

#include <bit>

#include "core/table/arithmetic.h"
#include "core/table/key_index.h"
#include "core/table/row_kernels.h"

namespace nightjar {
namespace {

// Keys that set different bits are different. Most callers give distinct keys, and this shows it
// at a tenth of the cost of numbering them.
bool AreMostlyDistinct(std::span<const Key> keys) {
  constexpr size_t kRun = 256;
  const size_t bits = std::bit_ceil(2 * keys.size() + 64);
  const int shift = std::countl_zero(bits - 1);
  std::vector<uint64_t> seen(bits / 64);
  size_t distinct = 0;
  for (size_t first = 0; first < keys.size(); first += kRun) {
    for (const Key key : keys.subspan(first, std::min(kRun, keys.size() - first))) {
      const uint64_t bit = key * 0xd6e8feb86659fd93 >> shift;
      distinct += ~seen[bit / 64] >> bit % 64 & 1;
      seen[bit / 64] |= uint64_t{1} << bit % 64;
    }
    if (2 * distinct > keys.size()) return true;
  }
  return false;
}

template <typename Value, typename Add>
std::vector<Value> Sum(std::span<const uint32_t> ids, size_t distinct,
                       std::span<const Value> values, Add add) {
  constexpr size_t kRun = 64;
  const size_t width = values.size() / ids.size();
  std::vector<Value> sums(distinct * width);
  for (size_t first = 0; first < ids.size(); first += kRun) {
    const size_t count = std::min(kRun, ids.size() - first);
    char* rows[kRun];
    for (size_t i = 0; i < count; ++i) {
      rows[i] = reinterpret_cast<char*>(&sums[ids[first + i] * width]);
    }
    add(&values[first * width], width, ScatteredRows{{rows, count}});
  }
  return sums;
}

}  // namespace

std::optional<DistinctKeys> MergeRepeats(std::span<const Key> keys) {
  if (keys.empty() || AreMostlyDistinct(keys)) return std::nullopt;
  std::optional<DistinctKeys> distinct = MergeAllRepeats(keys);
  if (!distinct || 2 * distinct->keys.size() > keys.size()) return std::nullopt;
  return distinct;
}

std::optional<DistinctKeys> MergeAllRepeats(std::span<const Key> keys) {
  KeyIndex index(0);
  index.Reserve(keys.size() / 2);
  DistinctKeys distinct;
  distinct.ids.reserve(keys.size());
  index.ForEachSearch(keys, KeyIndex::Search::kMostKeys, 0, [&](KeyIndex::Search& search) {
    index.FindOrAdd(search);
    distinct.ids.insert(distinct.ids.end(), search.places, search.places + search.count);
  });
  if (index.size() == keys.size()) return std::nullopt;
  distinct.keys.assign(index.keys().begin(), index.keys().end());
  return distinct;
}

std::vector<float> SumRepeats(std::span<const uint32_t> ids, size_t distinct,
                              std::span<const float> values) {
  return Sum(ids, distinct, values, [](const float* from, size_t width, ScatteredRows to) {
    AddToRows(from, width, kLargestValue, to);
  });
}

std::vector<int64_t> SumRepeats(std::span<const uint32_t> ids, size_t distinct,
                                std::span<const int64_t> values) {
  return Sum(ids, distinct, values, [](const int64_t* from, size_t width, ScatteredRows to) {
    AddToRows(Encoding::kInt64, reinterpret_cast<const char*>(from), width, to);
  });
}

}  // namespace nightjar
