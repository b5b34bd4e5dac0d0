#include "learn/models/key_places.h"

#include <numeric>

#include "base/prefetch.h"
#include "base/vectorize.h"
#include "core/protocol/packed_rows.h"

namespace nightjar {
namespace {

constexpr size_t kRegionRows = size_t{1} << kRegionBits;
constexpr size_t kKeysInRun = 128;

// A key's address is its region and its row there, in 16 bits each.
inline uint32_t AddressOf(uint32_t key, uint32_t shards, uint32_t inverse, uint32_t shard_rows) {
  const auto estimate = static_cast<uint32_t>(uint64_t{key} * inverse >> 32);  // Or 1 too low.
  const uint32_t rest = key - estimate * shards;
  const uint32_t short_by = rest >= shards ? 1 : 0;
  return (rest - (-short_by & shards)) * shard_rows + estimate + short_by;
}

template <typename StoredKey>
NJ_VECTORIZED void WriteAddresses(std::span<const StoredKey> keys, uint32_t shards,
                                  uint32_t regions_in_shard, uint32_t* __restrict addresses) {
  const uint32_t inverse = UINT32_MAX / shards;
  for (size_t i = 0; i < keys.size(); ++i) {
    addresses[i] = AddressOf(keys[i], shards, inverse, regions_in_shard << kRegionBits);
  }
}

NJ_VECTORIZED void WriteKeys(std::span<const uint16_t> lows, uint32_t first_key, uint32_t shards,
                             Key* __restrict keys) {
  for (size_t i = 0; i < lows.size(); ++i) keys[i] = first_key + lows[i] * shards;
}

// Replaces the entries' addresses, which are of one region, with places from `first_place`. Writes
// the distinct ones' low halves, and returns how many they are. `firsts` has a slot for each row of
// a region, and the other two have room for each entry. In one pass, each load from `firsts` would
// wait for the stores before it.
size_t NumberRegion(std::span<RowAndPlace> entries, uint32_t first_place, uint32_t* firsts,
                    uint32_t* places, uint16_t* lows) {
  const auto low = [&](size_t i) { return static_cast<uint16_t>(entries[i].place); };
#pragma GCC unroll 8
  for (auto i = std::ssize(entries) - 1; i >= 0; --i) firsts[low(i)] = i;
  size_t place = first_place;
  ForEachInLines(
      entries,
      [&](RowAndPlace& entry, size_t i) {
        const uint16_t own = low(i);
        places[i] = place;
        lows[place - first_place] = own;
        const uint32_t first = firsts[own];
        entry.place = places[first];
        place += first >= i;  // Cheaper than ==.
      },
      [&](const RowAndPlace& entry) { Prefetch(&entry, entries.size()); });
  return place - first_place;
}

}  // namespace

template <typename StoredKey>
void KeyPlaces<StoredKey>::Clear(size_t rows) {
  matrices_.clear();
  columns_.clear();
  entries_.clear();
  end_row_ = rows;
}

template <typename StoredKey>
void KeyPlaces<StoredKey>::AddMatrix(Columns columns, uint64_t matrix_rows, uint32_t shards,
                                     PlainVector<Key>& keys) {
  Matrix& matrix = matrices_.emplace_back(Matrix{columns, end_row_, entries_.size()});
  size_t count = 0;
  for (const auto& column : columns) {
    count += column.hot().keys().size() + column.cold_keys().size();
    end_row_ += column.hot().codes();
  }
  const size_t entries = entries_.size() + count;
  if (entries > entries_.capacity()) entries_.reserve(entries + entries / 8);
  entries_.resize(entries);
  keys.reserve(entries_.capacity());  // Growing would leave its earlier copies behind.

  const uint64_t in_shard = ((matrix_rows + shards - 1) / shards >> kRegionBits) + 1;
  const uint64_t regions = in_shard * shards;
  if (matrix_rows > 0 && regions <= kRegionRows && count >= kLeastRowsInRegion * regions) {
    matrix.regions = {shards, static_cast<uint32_t>(in_shard)};
    columns_.insert(columns_.end(), columns.size(), {matrices_.size() - 1, keys.size()});
    NumberByRegion(matrix, keys);
  } else {
    NumberByColumn(matrix, keys);
  }
  matrix.end_place = keys.size();
}

// Calls `visit(addresses, rows)` for the keys in the order of PlacesInOrder, a few at a time.
template <typename StoredKey>
void KeyPlaces<StoredKey>::ForEachRun(const Matrix& matrix, auto visit) {
  alignas(64) uint32_t addresses[kKeysInRun];
  alignas(64) uint32_t code_rows[kKeysInRun];
  const auto cut = [&](std::span<const StoredKey> keys, auto rows_from) {
    for (size_t first = 0; first < keys.size(); first += kKeysInRun) {
      const auto run = keys.subspan(first, std::min(kKeysInRun, keys.size() - first));
      Prefetch(run.data(), 4 * kKeysInRun, kKeysInRun);
      WriteAddresses(run, matrix.regions.shards, matrix.regions.in_shard, addresses);
      visit(std::span<const uint32_t>(addresses, run.size()), rows_from(first, run.size()));
    }
  };
  for (size_t row = matrix.first_row; const auto& column : matrix.columns) {
    cut(column.hot().keys(), [&](size_t first, size_t count) -> const uint32_t* {
      std::iota(code_rows, code_rows + count, static_cast<uint32_t>(row + 1 + first));
      return code_rows;
    });
    cut(column.cold_keys(), [&](size_t first, size_t) { return &column.cold_rows()[first]; });
    row += column.hot().codes();
  }
}

// A counting sort. Calls `visit(addresses, rows, positions, count)` with each run's sorted
// positions. They have a loop of their own, because a counter's load would wait for the address of
// a store.
template <typename StoredKey>
void KeyPlaces<StoredKey>::SortByRegion(const Matrix& matrix, std::vector<uint32_t>& ends,
                                        auto visit) {
  ends.assign(matrix.regions.size(), 0);
  uint32_t* const next = ends.data();
  ForEachRun(matrix, [next](std::span<const uint32_t> addresses, const uint32_t*) {
#pragma GCC unroll 8
    for (const uint32_t address : addresses) ++next[address >> kRegionBits];
  });
  std::exclusive_scan(ends.begin(), ends.end(), ends.begin(), uint32_t{0});
  ForEachRun(matrix, [&](std::span<const uint32_t> addresses, const uint32_t* rows) {
    const size_t count = addresses.size();
    Prefetch(rows, 2 * kKeysInRun, kKeysInRun);
    uint32_t positions[kKeysInRun];
#pragma GCC unroll 8
    for (size_t i = 0; i < count; ++i) positions[i] = next[addresses[i] >> kRegionBits]++;
    visit(addresses.data(), rows, positions, count);
  });
}

template <typename StoredKey>
void KeyPlaces<StoredKey>::NumberByRegion(const Matrix& matrix, PlainVector<Key>& keys) {
  RowAndPlace* const entries = entries_.data() + matrix.first_entry;
  SortByRegion(matrix, region_ends_,
               [=](auto* addresses, auto* rows, const uint32_t* positions, size_t count) {
#pragma GCC unroll 8
                 for (size_t i = 0; i < count; ++i) {
                   __builtin_prefetch(entries + positions[i] + 8, 1);
                   entries[positions[i]] = {rows[i], addresses[i]};
                 }
               });

  PlainVector<uint16_t> lows(kRegionRows + 1);
  firsts_.resize(kRegionRows);
  const auto [shards, in_shard] = matrix.regions;
  for (uint32_t shard = 0, region = 0, begin = 0; shard < shards; ++shard) {
    for (uint32_t i = 0; i < in_shard; ++i, begin = region_ends_[region++]) {
      const size_t first = keys.size();
      const std::span of_region(entries + begin, entries + region_ends_[region]);
      places_.resize(of_region.size());
      const size_t count =
          NumberRegion(of_region, first, firsts_.data(), places_.data(), lows.data());
      keys.resize(first + count);
      WriteKeys({lows.data(), count}, (i << kRegionBits) * shards + shard, shards,
                keys.data() + first);
    }
  }
}

template <typename StoredKey>
void KeyPlaces<StoredKey>::NumberByColumn(const Matrix& matrix, PlainVector<Key>& keys) {
  RowAndPlace* entry = entries_.data() + matrix.first_entry;
  for (auto row = static_cast<uint32_t>(matrix.first_row); const auto& column : matrix.columns) {
    columns_.push_back({matrices_.size() - 1, keys.size()});
    for (const StoredKey key : column.hot().keys()) {
      *entry++ = {++row, static_cast<uint32_t>(keys.size())};
      keys.push_back(key);
    }
    ++row;
    const size_t first_cold = keys.size();
    ids_.assign(column.cold_keys().begin(), column.cold_keys().end());
    numbering_.Number(ids_, ids_.size(), keys);
    for (size_t i = 0; i < ids_.size(); ++i) {
      *entry++ = {column.cold_rows()[i], static_cast<uint32_t>(first_cold + ids_[i])};
    }
  }
}

template <typename StoredKey>
std::vector<uint32_t> KeyPlaces<StoredKey>::PlacesInOrder() const {
  std::vector<uint32_t> places(entries_.size());
  std::ranges::transform(entries_, places.begin(), &RowAndPlace::place);
  std::vector<uint32_t> ends;
  for (const Matrix& matrix : matrices_) {
    if (matrix.regions.size() == 0) continue;
    const RowAndPlace* const entries = entries_.data() + matrix.first_entry;
    uint32_t* place = places.data() + matrix.first_entry;
    SortByRegion(matrix, ends, [&](auto*, auto*, const uint32_t* positions, size_t count) {
      for (size_t i = 0; i < count; ++i) *place++ = entries[positions[i]].place;
    });
  }
  return places;
}

template <typename StoredKey>
size_t KeyPlaces<StoredKey>::PlaceOf(size_t column, StoredKey key,
                                     std::span<const Key> keys) const {
  const Matrix& matrix = matrices_[columns_[column].matrix];
  auto from = keys.begin() + static_cast<ptrdiff_t>(columns_[column].place);
  const auto end = keys.begin() + static_cast<ptrdiff_t>(matrix.end_place);
  if (const uint32_t shards = matrix.regions.shards; shards > 0) {
    const auto region = [=](Key of) { return std::pair(of % shards, of / shards >> kRegionBits); };
    from = std::ranges::lower_bound(from, end, region(key), {}, region);
  }
  return std::find(from, end, key) - keys.begin();
}

template class KeyPlaces<uint32_t>;
template class KeyPlaces<Key>;

}  // namespace nightjar
