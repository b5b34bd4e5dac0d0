#include "learn/models/one_hot_column.h"

#include <algorithm>
#include <bit>
#include <numeric>

#include "base/prefetch.h"
#include "learn/models/distinct.h"

namespace nightjar {
namespace {

// The dictionary is reviewed whenever a step's rows have doubled, from this many on.
constexpr size_t kFirstReview = 512;
constexpr size_t kRowsAfterChange = 8192;  // The sample that replaces a stale dictionary.
// A hot key is pulled in every step, so it must be in nearly all of them.
constexpr uint32_t kLeastCountInStep = 4;
constexpr uint32_t kLeastCountInPart = 2;

// Only by their powers of two, which takes no comparisons.
template <typename Counted>
std::vector<Counted> SortByFallingCount(const std::vector<Counted>& keys) {
  std::array<uint32_t, 32> next{};
  for (const Counted& key : keys) ++next[std::countl_zero(key.count)];
  std::exclusive_scan(next.begin(), next.end(), next.begin(), uint32_t{0});
  std::vector<Counted> sorted(keys.size());
  for (const Counted& key : keys) sorted[next[std::countl_zero(key.count)]++] = key;
  return sorted;
}

}  // namespace

template <typename StoredKey>
OneHotColumn<StoredKey>::OneHotColumn(uint64_t matrix_rows, size_t expected_rows)
    : matrix_rows_(matrix_rows), expected_rows_(expected_rows) {}

template <typename StoredKey>
void OneHotColumn<StoredKey>::Clear() {
  const bool steps_have_shrunk = hot_.keys().size() > rows_ / 2 + 32;
  if (rows_ > kRowsAfterChange && IsStale()) {
    // The latest rows are the best guide to the next step, and the choice may not last.
    ChooseHotKeys(kRowsAfterChange, kLeastCountInPart);
  } else if (rows_ > 0 && (steps_have_shrunk || HasOutgrownDictionary(2))) {
    ChooseHotKeys(rows_, kLeastCountInStep);
  }
  waiting_.clear();
  rows_ = 0;
  codes_.clear();
  cold_keys_.clear();
  cold_rows_.clear();
}

// The columns take turns in the first-level cache. So keys wait until they are enough to repay
// fetching the dictionary.
template <typename StoredKey>
void OneHotColumn<StoredKey>::Add(std::span<const Feature> features) {
  while (!features.empty()) {
    const size_t enough = std::max(hot_.slots().size() / 2, kFirstReview);
    const size_t count = std::min(features.size(), enough - waiting_.size());
    waiting_.resize(waiting_.size() + count);
    WriteKeys(features.first(count), matrix_rows_, &waiting_[waiting_.size() - count]);
    features = features.subspan(count);
    if (waiting_.size() == enough) Seal();
  }
}

template <typename StoredKey>
void OneHotColumn<StoredKey>::Seal() {
  Prefetch(hot_.slots().data(), 0, hot_.slots().size());
  for (std::span<const StoredKey> keys = waiting_; !keys.empty();) {
    if (rows_ >= kFirstReview && std::has_single_bit(rows_) && HasOutgrownDictionary(8)) Recode();
    const size_t count = std::min(keys.size(), kFirstReview);
    CodeKeys(keys.first(count));
    keys = keys.subspan(count);
  }
  waiting_.clear();
}

template <typename StoredKey>
void OneHotColumn<StoredKey>::CodeKeys(std::span<const StoredKey> keys) {
  static_assert(kFirstReview == HotKeys<StoredKey>::kMostKeys);
  const size_t cold = cold_keys_.size();
  const size_t rows = rows_ + keys.size();
  const size_t room = keys.size() + CodedRows<StoredKey>::kSpare;
  // Doubling would leave a quarter of a step's memory unused, and huge pages make it real.
  const auto grow = [&](auto& values, size_t size) {
    if (size > values.capacity()) {
      const size_t at_end = size * expected_rows_ / rows + size / 16;
      values.reserve(rows <= expected_rows_ ? std::min(4 * size, at_end) : 2 * size);
    }
    values.resize(size);
  };
  grow(codes_, (rows * hot_.code_bytes() + 1) / 2);
  grow(cold_keys_, cold + room);
  grow(cold_rows_, cold + room);
  char* const codes = reinterpret_cast<char*>(codes_.data()) + rows_ * hot_.code_bytes();
  const size_t more =
      hot_.Code(keys, {static_cast<uint32_t>(rows_), codes, &cold_keys_[cold], &cold_rows_[cold]});
  cold_keys_.resize(cold + more);
  cold_rows_.resize(cold + more);
  rows_ = rows;
}

// With one counter for each code, the additions to a frequent one would wait for each other.
template <typename StoredKey>
std::vector<uint32_t> OneHotColumn<StoredKey>::CountCodes(size_t first_row) const {
  constexpr size_t kCopies = 4;
  std::vector<uint32_t> counts(kCopies * hot_.codes());
  VisitCodes([&](auto codes) {
    ForEachInLines(
        codes.subspan(first_row),
        [&](size_t code, size_t i) { ++counts[kCopies * code + i % kCopies]; },
        [](const auto& code) { Prefetch(&code, 512); });
  });
  for (size_t code = 0; code < hot_.codes(); ++code) {
    counts[code] = std::reduce(&counts[kCopies * code], &counts[kCopies * code] + kCopies);
  }
  counts.resize(hot_.codes());
  return counts;
}

template <typename StoredKey>
bool OneHotColumn<StoredKey>::IsStale() const {
  return static_cast<double>(cold_keys_.size()) >
         static_cast<double>(rows_) * (1.25 * cold_share_ + 0.02) + 16;
}

template <typename StoredKey>
bool OneHotColumn<StoredKey>::HasOutgrownDictionary(size_t growth) const {
  return IsStale() || (rows_ >= growth * sample_rows_ && 256 * cold_keys_.size() > rows_);
}

template <typename StoredKey>
void OneHotColumn<StoredKey>::ChooseHotKeys(size_t rows, uint32_t least_count) {
  const std::span<const StoredKey> cold_keys =
      std::span(cold_keys_)
          .last(cold_rows_.end() - std::ranges::lower_bound(cold_rows_, rows_ - rows));

  std::vector<CountedKey<StoredKey>> frequent;
  const auto consider = [&](std::span<const StoredKey> keys, std::span<const uint32_t> counts) {
    for (size_t i = 0; i < keys.size(); ++i) {
      if (counts[i] >= least_count) frequent.push_back({keys[i], counts[i]});
    }
  };
  const std::vector<uint32_t> hot_counts = CountCodes(rows_ - rows);
  consider(hot_.keys(), std::span(hot_counts).subspan(1));

  Distinct<StoredKey, uint32_t> distinct;
  distinct.Clear(cold_keys.size() / 2);
  PlainVector<uint32_t> ids(cold_keys.size());
  distinct.Add(cold_keys, ids.data());
  std::vector<uint32_t> cold_counts(distinct.hashes().size());
  for (const uint32_t id : ids) ++cold_counts[id];
  consider(distinct.hashes(), cold_counts);

  const size_t covered = hot_.Choose(SortByFallingCount(frequent));
  sample_rows_ = rows;
  // A sample flatters the keys that are chosen from it, by about one row each.
  cold_share_ =
      static_cast<double>(rows - covered + hot_.keys().size()) / static_cast<double>(rows);
}

// Changes the dictionary in the middle of a step.
template <typename StoredKey>
void OneHotColumn<StoredKey>::Recode() {
  std::vector<StoredKey> by_code = {0};
  by_code.insert(by_code.end(), hot_.keys().begin(), hot_.keys().end());
  PlainVector<StoredKey> keys(rows_);
  Expand(by_code.data(), keys.data());
  for (size_t i = 0; i < cold_keys_.size(); ++i) keys[cold_rows_[i]] = cold_keys_[i];
  ChooseHotKeys(rows_, kLeastCountInPart);
  rows_ = 0;
  cold_keys_.clear();
  cold_rows_.clear();
  while (rows_ < keys.size()) CodeKeys(std::span(keys).subspan(rows_, kFirstReview));
}

template class OneHotColumn<uint32_t>;
template class OneHotColumn<Key>;

}  // namespace nightjar
