#include "registry/gate/slice_tallies.h"

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <array>
#include <cmath>
#include <cstring>
#include <utility>

#include "data/input/encode/column_encoder.h"
#include "data/input/encode/feature_hash.h"
#include "io/blob/parallel.h"
#include "registry/gate/profile.h"

namespace nightjar {
namespace {

constexpr double kFrequentShare = 0.005;
constexpr size_t kSlicesOfANight = 2048;  // Bounds the size of a report.

// As in Slices.tallies. A column's first one has its totals, and no value.
struct StoredSlice {
  uint32_t column;
  uint32_t value;
  float rows;
  float labels;
};

using SliceTallies = absl::flat_hash_map<Feature, SliceTally>;

double WeightOf(const Rows& rows, size_t row) {
  return rows.weights.empty() ? 1 : rows.weights[row];
}

void AddRow(const Rows& rows, size_t row, SliceTally& tally) {
  tally.rows += WeightOf(rows, row);
  tally.labels += WeightOf(rows, row) * rows.labels[row];
}

// The inverse of the design effect: how many plain rows one unit of weight is worth.
double RowsPerWeight(const Rows& rows, double mean, bool ratings) {
  double plain = 0;
  double weighted = 0;
  for (size_t row = 0; row < rows.weights.size(); ++row) {
    const double square = std::pow(rows.labels[row] - mean, 2);
    plain += rows.weights[row] * (ratings ? square : mean * (1 - mean));
    weighted += std::pow(rows.weights[row], 2) * square;
  }
  return weighted > 0 ? plain / weighted : 1;
}

// A stretch without clicks means nothing in input that is sorted by its labels or by a column.
bool HasStretches(const pb::InputSpec& spec, const Rows& rows, const pb::SampleProfile& profile) {
  double clicks = 0;
  double after_click = 0;
  for (size_t row = 1; row < rows.size(); ++row) {
    clicks += rows.labels[row];
    after_click += rows.labels[row] * rows.labels[row - 1];
  }
  const auto sorts = [&](const pb::ColumnProfile& column) {
    return column.grouped() && column.values() > 2 && !EncodingOf(spec, column.name()).passing();
  };
  return spec.format() != pb::InputSpec::RATINGS &&
         std::ranges::none_of(profile.columns(), sorts) &&
         2 * after_click <= clicks * (1 + profile.label_mean());
}

void NoteWeightGap(const Rows& rows, pb::Slices& slices) {
  struct Moments {
    double count = 0;
    double sum = 0;
    double squares = 0;

    double relative_variance_of_mean() const { return squares / (sum * sum) - 1 / count; }
  };
  Moments clicks;
  Moments others;
  for (size_t row = 0; row < rows.weights.size(); ++row) {
    Moments& moments = rows.labels[row] > 0 ? clicks : others;
    ++moments.count;
    moments.sum += rows.weights[row];
    moments.squares += std::pow(rows.weights[row], 2);
  }
  if (clicks.sum <= 0 || others.sum <= 0) return;
  const double variance = clicks.relative_variance_of_mean() + others.relative_variance_of_mean();
  slices.set_weight_gap(
      static_cast<float>(std::log(clicks.sum / clicks.count * others.count / others.sum)));
  slices.set_weight_gap_error(static_cast<float>(std::sqrt(std::max(variance, 0.0))));
}

bool IsSparsePart(const pb::InputSpec& spec, int column) { return column >= PlainColumns(spec); }

// May leave out the values whose rows weigh less than `least`.
SliceTallies TallyColumn(const pb::InputSpec& spec, const Rows& rows, size_t column, double least) {
  SliceTallies tallies;
  if (!IsSparsePart(spec, static_cast<int>(column))) {
    // A value weighs no more than its bucket, which spares most ids a place in the map.
    constexpr size_t kBuckets = 4096;
    const std::vector<Feature>& values = rows.columns[column];
    std::vector<double> buckets(kBuckets);
    for (size_t row = 0; row < rows.size(); ++row)
      buckets[values[row] % kBuckets] += WeightOf(rows, row);
    for (size_t row = 0; row < rows.size(); ++row) {
      if (buckets[values[row] % kBuckets] >= least) AddRow(rows, row, tallies[values[row]]);
    }
    return tallies;
  }
  absl::flat_hash_map<Feature, size_t> next_row;  // A row counts once, though it repeat an item.
  for (size_t row = 0, entry = 0; row < rows.size(); ++row) {
    for (; entry < rows.row_ends[row]; ++entry) {
      const Feature feature = rows.features[entry];
      if (std::exchange(next_row[feature], row + 1) <= row) AddRow(rows, row, tallies[feature]);
    }
  }
  for (int place = 0; const pb::ColumnEncoding& encoding : spec.encodings()) {
    const VectorColumn vector(spec.columns(place++), VectorWidth(encoding));
    for (const Feature entry : vector.entries()) tallies.erase(entry);  // These are no items.
  }
  return tallies;
}

}  // namespace

uint32_t ColumnKey(const pb::InputSpec& spec, int column) {
  if (IsSparsePart(spec, column)) return 1;
  const pb::ColumnEncoding& encoding = spec.encodings(column);
  uint64_t key = HashWord(SeedOfValues(spec.columns(column), encoding),
                          encoding.type() | OctaveMask(encoding.octave_bits()));
  for (const double cut : encoding.cuts()) key = HashWord(key, std::bit_cast<uint64_t>(cut));
  return static_cast<uint32_t>(key) | 1;
}

pb::Slices TallySlices(const pb::InputSpec& spec, const Rows& rows,
                       const pb::SampleProfile& profile) {
  pb::Slices slices;
  if (profile.columns().empty()) return slices;
  const bool ratings = spec.format() == pb::InputSpec::RATINGS;
  if (!ratings && spec.trials().empty()) NoteWeightGap(rows, slices);
  SliceTally all;
  SliceTallies stretches;
  for (size_t row = 0; row < rows.size(); ++row) {
    AddRow(rows, row, all);
    AddRow(rows, row, stretches[row * kStretches / rows.size()]);
  }
  const double scale = RowsPerWeight(rows, all.mean(), ratings);
  const auto pack = [&](uint32_t key, const SliceTallies& tallies, size_t most) {
    const auto stored = [&](Feature value, const SliceTally& tally) {
      return StoredSlice{key, static_cast<uint32_t>(value), static_cast<float>(scale * tally.rows),
                         static_cast<float>(scale * tally.labels)};
    };
    std::vector<StoredSlice> list;
    for (const auto& [value, tally] : tallies) {
      if (tally.rows >= kFrequentShare * all.rows) list.push_back(stored(value, tally));
    }
    std::ranges::sort(list, {}, [](const StoredSlice& s) { return std::pair(-s.rows, s.value); });
    list.resize(std::min(list.size(), most));
    list.insert(list.begin(), stored(0, all));
    return std::string(reinterpret_cast<const char*>(list.data()), list.size() * sizeof list[0]);
  };
  std::vector<std::string> columns(profile.columns_size() + (HasLists(spec) ? 1 : 0));
  const size_t most = std::max<size_t>(kSlicesOfANight / columns.size(), 2);
  ForEachInParallel(columns.size(), [&](size_t column) {
    columns[column] = pack(ColumnKey(spec, static_cast<int>(column)),
                           TallyColumn(spec, rows, column, kFrequentShare * all.rows), most);
    return absl::OkStatus();
  }).IgnoreError();
  if (HasStretches(spec, rows, profile))
    columns.push_back(pack(kStretchesKey, stretches, kStretches));
  for (const std::string& column : columns) *slices.mutable_tallies() += column;
  return slices;
}

std::string SlicesOfColumn(const std::string& tallies, uint32_t key) {
  std::string own;
  for (size_t at = 0; at + sizeof(StoredSlice) <= tallies.size(); at += sizeof(StoredSlice)) {
    StoredSlice stored{};
    std::memcpy(&stored, &tallies[at], sizeof stored);
    if (stored.column == key) own.append(tallies, at, sizeof stored);
  }
  return own;
}

std::string WithoutSlices(const std::string& tallies, const absl::flat_hash_set<uint32_t>& values) {
  std::string rest;
  for (size_t at = 0; at + sizeof(StoredSlice) <= tallies.size(); at += sizeof(StoredSlice)) {
    StoredSlice stored{};
    std::memcpy(&stored, &tallies[at], sizeof stored);
    if (stored.value < kStretches || !values.contains(stored.value)) {  // Or it is no feature's.
      rest.append(tallies, at, sizeof stored);
    }
  }
  return rest;
}

NightSlices UnpackSlices(const pb::Slices& slices) {
  NightSlices night;
  const std::string& bytes = slices.tallies();
  for (size_t at = 0; at + sizeof(StoredSlice) <= bytes.size(); at += sizeof(StoredSlice)) {
    StoredSlice stored{};
    std::memcpy(&stored, &bytes[at], sizeof stored);
    const auto [column, is_first] = night.try_emplace(stored.column);
    (is_first ? column->second.all : column->second.values[stored.value]) = {stored.rows,
                                                                             stored.labels};
  }
  return night;
}

}  // namespace nightjar
