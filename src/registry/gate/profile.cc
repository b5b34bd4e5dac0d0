#include "registry/gate/profile.h"

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include <algorithm>
#include <cmath>
#include <cstring>
#include <utility>

#include "data/input/encode/column_encoder.h"
#include "data/input/encode/feature_hash.h"
#include "io/blob/parallel.h"

namespace nightjar {
namespace {

constexpr size_t kFrequentValues = 32;
constexpr double kRareRows = 5;  // Values with fewer rows are pooled.
constexpr double kChanceDeviations = 4;
// Enough rows for an expected count to be more than noise.
constexpr double kTellingCount = 30;

// The rows that have one value.
struct ValueTally {
  double rows = 0;
  double odd_rows = 0;
  double labels = 0;

  void Add(size_t row, float label) {
    ++rows;
    odd_rows += static_cast<double>(row % 2);
    labels += label;
  }
};
using ValueTallies = absl::flat_hash_map<Feature, ValueTally>;

using ShortHash = uint32_t;

// Even rows choose the values and odd rows measure them. One set of rows for both would overstate
// values that are frequent in the sample only by chance.
void NoteFrequentValues(const ValueTallies& values, double rows, bool numeric,
                        pb::ColumnProfile& column) {
  std::vector<std::pair<double, Feature>> ranking;
  for (const auto& [value, tally] : values)
    ranking.emplace_back(tally.odd_rows - tally.rows, value);
  const size_t count = std::min(ranking.size(), kFrequentValues);
  std::ranges::partial_sort(ranking, ranking.begin() + static_cast<ptrdiff_t>(count));
  ranking.resize(count);
  std::vector<ShortHash> hashes;
  std::string shares;
  double hits = 0;
  for (const auto& [rank, value] : ranking) {
    hashes.push_back(static_cast<ShortHash>(value));
    hits += values.at(value).odd_rows;
    shares += static_cast<char>(std::lround(values.at(value).rows / rows * UINT8_MAX));
  }
  if (hits < kTellingCount) return;
  column.set_frequent(hashes.data(), hashes.size() * sizeof(ShortHash));
  if (numeric) column.set_frequent_shares(shares);
  column.set_frequent_per_row(static_cast<float>(hits / std::floor(rows / 2)));
}

void NoteKeptValues(const ValueTallies& values, double rows, const pb::ColumnProfile* before,
                    pb::ColumnProfile& column) {
  if (before == nullptr || !(before->frequent_per_row() * rows >= kTellingCount)) return;
  // The buckets of a number's old tail would take in much of it after a change of unit, so each
  // counts for no more rows than it had.
  const std::string& shares = before->frequent_shares();
  absl::flat_hash_map<ShortHash, double> most_rows;
  for (size_t at = 0; at + sizeof(ShortHash) <= before->frequent().size();
       at += sizeof(ShortHash)) {
    ShortHash hash = 0;
    std::memcpy(&hash, &before->frequent()[at], sizeof hash);
    const size_t rank = at / sizeof(ShortHash);
    most_rows[hash] = HUGE_VAL;
    if (rank >= shares.size()) continue;
    // A rare bucket's share was rounded to 0.
    most_rows[hash] = rows * std::max<uint8_t>(static_cast<uint8_t>(shares[rank]), 1) / UINT8_MAX;
  }
  double hits = 0;
  for (const auto& [value, tally] : values) {
    const auto found = most_rows.find(static_cast<ShortHash>(value));
    if (found != most_rows.end()) hits += std::min(tally.rows, found->second);
  }
  column.set_kept(static_cast<float>(hits / rows / before->frequent_per_row()));
}

struct LabelPower {
  double explained = 0;
  double certain = 0;
};

// How well a division of the rows into groups predicts their labels: an analysis of variance, less
// the most that chance explains.
LabelPower PowerOf(const std::vector<ValueTally>& groups, const pb::SampleProfile& sample) {
  constexpr double kUnlikelyNats = 25;
  const auto rows = static_cast<double>(sample.rows());
  const double mean = sample.label_mean();
  const double variance = sample.label_deviation() * sample.label_deviation();
  if (variance == 0) return {};
  double between = 0;
  double chance_variance = 0;
  double certain_clicks = 0;
  for (const ValueTally& group : groups) {
    if (group.rows == 0) continue;
    between += group.rows * std::pow(group.labels / group.rows - mean, 2);
    // A group that expects less than a click can stand out far by chance.
    chance_variance += 2 + 1 / (group.rows * variance);
    if (group.labels >= 0.98 * group.rows && -group.rows * std::log(mean) >= kUnlikelyNats) {
      certain_clicks += group.labels;
    }
  }
  const auto freedom = static_cast<double>(groups.size() - 1);
  const double by_chance = freedom + kChanceDeviations * std::sqrt(chance_variance);
  return {std::max(between / variance - by_chance, 0.0) / rows,
          certain_clicks > 0 ? certain_clicks / (mean * rows) : 0};
}

// The pool shows a leak such as a click's own id, which is different in every clicked row.
std::vector<ValueTally> PoolRareValues(const ValueTallies& values) {
  std::vector<ValueTally> groups(1);
  for (const auto& [value, tally] : values) {
    ValueTally& group = tally.rows < kRareRows ? groups.front() : groups.emplace_back();
    group.rows += tally.rows;
    group.labels += tally.labels;
  }
  return groups;
}

void ProfileColumn(const std::string& name, const pb::ColumnEncoding& encoding,
                   const std::vector<Feature>& features, const std::vector<float>& labels,
                   const pb::SampleProfile& parent, const pb::SampleProfile& sample,
                   pb::ColumnProfile& column) {
  const pb::ColumnEncoding::Type type = encoding.type();
  const auto rows = static_cast<double>(features.size());
  ValueTallies values;
  double repeats = 0;
  for (size_t row = 0; row < features.size(); ++row) {
    values[features[row]].Add(row, labels[row]);
    if (row > 0 && features[row] == features[row - 1]) ++repeats;
  }
  double commonest = 0;
  double chance_of_repeat = 0;
  for (const auto& [value, tally] : values) {
    commonest = std::max(commonest, tally.rows / rows);
    chance_of_repeat += std::pow(tally.rows / rows, 2);
  }
  const LabelPower power = PowerOf(PoolRareValues(values), sample);
  column.set_name(name);
  column.set_values(values.size());
  column.set_commonest(static_cast<float>(commonest));
  column.set_grouped(type == pb::ColumnEncoding::HOUR || type == pb::ColumnEncoding::WEEKDAY ||
                     (repeats + 1) / rows >= (1 + chance_of_repeat) / 2);
  column.set_explained(static_cast<float>(power.explained));
  column.set_certain(static_cast<float>(power.certain));
  if (const auto empty = values.extract(HashText(SeedOfValues(name, encoding), ""))) {
    column.set_empty(static_cast<float>(empty.mapped().rows / rows));
  }
  NoteFrequentValues(values, rows, IsBucketed(type), column);
  NoteKeptValues(values, rows, FindColumn(parent, name), column);
}

// Rows do not say which list an item is from, so `own` gives those that the survey saw in this one.
void ProfileItems(const std::vector<Feature>& own, const Rows& rows,
                  const pb::SampleProfile& parent, const pb::SampleProfile& sample,
                  pb::ColumnProfile& column) {
  absl::flat_hash_map<Feature, size_t> next_row;  // A row counts once, though it repeat an item.
  for (const Feature item : own) next_row[item] = 0;
  ValueTallies values;
  for (size_t row = 0, entry = 0; row < rows.size(); ++row) {
    for (; entry < rows.row_ends[row]; ++entry) {
      const auto item = next_row.find(rows.features[entry]);
      if (item != next_row.end() && std::exchange(item->second, row + 1) <= row) {
        values[item->first].Add(row, rows.labels[row]);
      }
    }
  }
  std::vector<ValueTally> groups = PoolRareValues(values);
  groups.front() = {};  // The pool would count a row once for each of its rare items.
  pb::ColumnProfile& items = *column.mutable_items();
  items.set_name(column.name());
  items.set_values(values.size());
  items.set_explained(static_cast<float>(PowerOf(groups, sample).explained));
  const auto count = static_cast<double>(rows.size());
  const pb::ColumnProfile* before = FindColumn(parent, column.name());
  if (before != nullptr) before = &before->items();
  NoteFrequentValues(values, count, /*numeric=*/false, items);
  NoteKeptValues(values, count, before, items);
}

// A libsvm feature may tell the label by its presence or by its value, so the column's power is
// that of the best pair of a feature and a rough value.
void ProfileListedFeatures(const Rows& rows, const pb::SampleProfile& parent,
                           pb::SampleProfile& sample) {
  const auto count = static_cast<double>(rows.size());
  ValueTallies features;
  ValueTallies with_values;
  size_t entry = 0;
  for (size_t row = 0; row < rows.size(); ++row) {
    for (; entry < rows.row_ends[row]; ++entry) {
      features[rows.features[entry]].Add(row, rows.labels[row]);
      with_values[HashNumber(rows.features[entry], rows.values[entry])].Add(row, rows.labels[row]);
    }
  }
  sample.set_features_per_row(static_cast<double>(entry) / count);
  LabelPower best;
  for (const ValueTallies* tallies : {&features, &with_values}) {
    for (const auto& [value, with] : *tallies) {
      const ValueTally without{.rows = count - with.rows,
                               .labels = sample.label_mean() * count - with.labels};
      if (std::min(with.rows, without.rows) < 2 * kRareRows) continue;
      const LabelPower power = PowerOf({with, without}, sample);
      best = {std::max(best.explained, power.explained), std::max(best.certain, power.certain)};
    }
  }
  pb::ColumnProfile& column = *sample.add_columns();
  column.set_name(std::string(kLibsvmColumn));
  column.set_explained(static_cast<float>(best.explained));
  column.set_certain(static_cast<float>(best.certain));
  NoteFrequentValues(features, count, /*numeric=*/false, column);
  NoteKeptValues(features, count, FindColumn(parent, column.name()), column);
}

// Column by column, so that one row's hash need not wait for the last.
size_t CountDistinctRows(const Rows& rows) {
  std::vector<uint64_t> hashes;
  for (const float label : rows.labels) hashes.push_back(std::bit_cast<uint32_t>(label));
  for (const auto& column : rows.columns) {
    std::ranges::transform(hashes, column, hashes.begin(), HashWord);
  }
  for (size_t row = 0, entry = 0; row < rows.row_ends.size(); ++row) {
    for (; entry < rows.row_ends[row]; ++entry) {
      hashes[row] = HashWord(HashWord(hashes[row], rows.features[entry]),
                             std::bit_cast<uint32_t>(rows.values[entry]));
    }
  }
  return absl::flat_hash_set<uint64_t>(hashes.begin(), hashes.end()).size();
}

// The share of the labels' variance that a column must explain to matter.
double LeastExplained(const pb::SampleProfile& sample) {
  const double deviation = std::max(sample.label_deviation(), 1e-9);
  const double rate = sample.label_mean();
  return std::pow((rate >= 0 && rate <= 1 ? rate * (1 - rate) / deviation : 1) / 10, 2);
}

}  // namespace

pb::SampleProfile ProfileSample(const InputSurvey& input, const Rows& rows,
                                const pb::SampleProfile& parent) {
  const pb::InputSpec& spec = input.spec;
  pb::SampleProfile sample;
  sample.set_rows(rows.size());
  if (rows.size() == 0) return sample;
  const auto count = static_cast<double>(rows.size());
  double sum = 0;
  for (const float label : rows.labels) sum += label;
  double squares = 0;
  for (const float label : rows.labels) squares += std::pow(label - sum / count, 2);
  sample.set_label_mean(sum / count);
  sample.set_label_deviation(std::sqrt(squares / count));
  if (rows.size() < kLeastProfileRows) return sample;
  sample.set_repeated(static_cast<float>(1 - static_cast<double>(CountDistinctRows(rows)) / count));
  if (spec.format() == pb::InputSpec::LIBSVM) ProfileListedFeatures(rows, parent, sample);
  std::vector<pb::ColumnProfile> columns(PlainColumns(spec));
  ForEachInParallel(columns.size(), [&](size_t i) {
    const std::string& name = spec.columns(static_cast<int>(i));
    ProfileColumn(name, EncodingOf(spec, name), rows.columns[i], rows.labels, parent, sample,
                  columns[i]);
    if (spec.encodings(static_cast<int>(i)).type() == pb::ColumnEncoding::LIST) {
      ProfileItems(input.columns[i].items, rows, parent, sample, columns[i]);
    }
    return absl::OkStatus();
  }).IgnoreError();
  sample.mutable_columns()->Add(columns.begin(), columns.end());
  return sample;
}

std::string ListWithItem(const InputSurvey& input, uint32_t item) {
  const auto low_bits = [](Feature feature) { return static_cast<uint32_t>(feature); };
  for (int column = 0; column < PlainColumns(input.spec); ++column) {
    if (std::ranges::count(input.columns[column].items, item, low_bits) > 0) {
      return input.spec.columns(column);
    }
  }
  return "";
}

bool ValuesWereReplaced(const pb::ColumnProfile& column) {
  constexpr double kLost = 0.1;
  return column.has_kept() && column.kept() < kLost;
}

bool Predicts(const pb::ColumnProfile& column, const pb::SampleProfile& sample) {
  constexpr double kLeastClicks = 100;
  return std::abs(sample.label_mean()) * static_cast<double>(sample.rows()) >= kLeastClicks &&
         column.explained() > LeastExplained(sample);
}

bool MayPredict(const pb::ColumnProfile& column, const pb::SampleProfile& sample) {
  const double hidden = kChanceDeviations * std::sqrt(2.0 * column.values());
  return 4 * LeastExplained(sample) * static_cast<double>(sample.rows()) < 2 * hidden;
}

pb::ColumnEncoding EncodingOf(const pb::InputSpec& spec, const std::string& column) {
  const auto index = std::ranges::find(spec.columns(), column) - spec.columns().begin();
  const bool known = index < std::min(spec.columns_size(), spec.encodings_size());
  return known ? spec.encodings(static_cast<int>(index)) : pb::ColumnEncoding();
}

const pb::ColumnProfile* FindColumn(const pb::SampleProfile& profile, const std::string& name) {
  const auto found = std::ranges::find(profile.columns(), name, &pb::ColumnProfile::name);
  return found == profile.columns().end() ? nullptr : &*found;
}

}  // namespace nightjar
