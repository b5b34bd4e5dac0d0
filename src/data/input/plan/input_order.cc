#include "data/input/plan/input_order.h"

#include <absl/container/flat_hash_set.h>
#include <absl/strings/str_format.h>

#include <algorithm>
#include <atomic>
#include <bit>
#include <cmath>
#include <map>
#include <numeric>

#include "data/input/encode/feature_hash.h"
#include "data/input/plan/cut_input.h"
#include "data/input/plan/sampler.h"
#include "io/blob/parallel.h"

namespace nightjar {
namespace {

using FeatureCounts = absl::flat_hash_map<Feature, size_t>;

constexpr size_t kOrderPlaceRows = 128;
constexpr size_t kFewestPlaceRows = 32;  // Fewer may share a feature by chance.
constexpr double kDeviations = 4;        // Of a statistic, for it to be beyond chance.

// The survey's rows count too, so that every caller has the same evidence.
std::vector<size_t> FindHourColumns(const InputSurvey& input, std::span<const Rows> places) {
  constexpr size_t kFewestHours = 18;  // A sample passes over the quietest ones.
  const std::vector<ColumnEncoder> encoders = MakeEncoders(input.spec);
  std::vector<size_t> found;
  for (size_t column = 0; column < std::min(encoders.size(), input.sample.columns.size());
       ++column) {
    const absl::flat_hash_map<Feature, int> hours = HoursByFeature(encoders[column]);
    if (hours.empty()) continue;
    const std::vector<Feature>& surveyed = input.sample.columns[column];
    absl::flat_hash_set<Feature> values(surveyed.begin(), surveyed.end());
    for (const Rows& rows : places) {
      if (rows.size() > 0) values.insert(rows.columns[column].begin(), rows.columns[column].end());
    }
    values.erase(EmptyFeatureOf(input.spec, static_cast<int>(column)));
    const auto is_hour = [&](Feature value) { return hours.contains(value); };
    if (encoders[column].type() == pb::ColumnEncoding::HOUR ||
        (values.size() >= kFewestHours && std::ranges::all_of(values, is_hour))) {
      found.push_back(column);
    }
  }
  return found;
}

// The feature that over half of a place's rows have in a column.
std::optional<Feature> UsualFeature(const Rows& place, size_t column) {
  if (place.size() == 0) return std::nullopt;
  FeatureCounts counts;
  for (const Feature feature : place.columns[column]) {
    if (2 * ++counts[feature] > place.size()) return feature;
  }
  return std::nullopt;
}

// Those of all places that have one. Empty unless most do, as where the column follows file order.
std::vector<Feature> UsualFeatures(std::span<const Rows> places, size_t column) {
  std::vector<Feature> usual;
  for (const Rows& place : places) {
    if (const std::optional<Feature> own = UsualFeature(place, column)) usual.push_back(*own);
  }
  if (2 * usual.size() <= places.size()) usual.clear();
  return usual;
}

// How often the hours go round in file order. Many rounds are undercounted. 0 if they have no
// order.
double CountRounds(const InputSurvey& input, std::span<const Rows> places) {
  constexpr int kLateHours = 3;  // A step back by so few is no new round.
  const std::vector<ColumnEncoder> encoders = MakeEncoders(input.spec);
  int most = 0;
  for (const size_t column : FindHourColumns(input, places)) {
    const absl::flat_hash_map<Feature, int> hours = HoursByFeature(encoders[column]);
    std::vector<Feature> usual = UsualFeatures(places, column);
    std::erase_if(usual, [&](Feature value) { return !hours.contains(value); });
    int passed = 0;
    for (size_t i = 1; i < usual.size(); ++i) {
      passed += (hours.at(usual[i]) - hours.at(usual[i - 1]) + 24 + kLateHours) % 24 - kLateHours;
    }
    most = std::max(most, std::abs(passed));  // The newest rows may come first.
  }
  return most / 24.0;
}

FeatureCounts CountFeatures(const Rows& rows, std::span<const size_t> columns) {
  FeatureCounts counts;
  for (const size_t column : columns) {
    for (const Feature feature : rows.columns[column]) ++counts[feature];
  }
  for (const Feature feature : rows.features) ++counts[feature];
  return counts;
}

Sampling OrderSampling(const InputSurvey& input, uint64_t rows) {
  const uint64_t row_bytes = input.text_bytes() / std::max<uint64_t>(input.estimated_rows, 1) + 1;
  return {.places = kOrderPlaces, .bytes = std::min<uint64_t>(rows * row_bytes, 1 << 20)};
}

absl::StatusOr<std::vector<Rows>> ReadOrderPlaces(const InputSurvey& input, uint64_t rows) {
  NJ_ASSIGN_OR_RETURN(std::vector<Rows> places, ReadPlaces(input, OrderSampling(input, rows)));
  std::erase_if(places, [](const Rows& place) { return place.size() < kFewestPlaceRows; });
  return places;
}

bool HasLocalFeatures(std::span<const Rows> places, std::span<const size_t> columns) {
  std::vector<FeatureCounts> counts;
  for (const Rows& rows : places) counts.push_back(CountFeatures(rows, columns));
  size_t in_groups = 0;
  for (size_t place = 0; place < places.size(); ++place) {
    const size_t rows = places[place].size();
    size_t local = 0;  // Appearances of features that are common here, and absent elsewhere.
    for (const auto& entry : counts[place]) {
      const auto lacks = [&](const FeatureCounts& other) { return !other.contains(entry.first); };
      const bool common = entry.second >= std::max(rows / 8, kFewestPlaceRows / 2);
      if (common && std::ranges::any_of(counts, lacks)) local += entry.second;
    }
    if (local >= rows) ++in_groups;
  }
  return 2 * in_groups >= places.size();
}

double ClicksOf(const Rows& rows) {
  return std::reduce(rows.labels.begin(), rows.labels.end(), 0.0);
}

// Whether the places' click rates differ beyond chance, and by more than a day's cycle makes them.
// Only places of one time are compared, where the columns of `times` tell it.
bool ClickRatesDiffer(std::span<const Rows> places, std::span<const size_t> times) {
  constexpr double kVarianceOfCycle = 0.1;  // Of the log odds.
  std::map<std::vector<Feature>, std::vector<const Rows*>> by_time;
  for (const Rows& place : places) {
    std::vector<Feature> time;
    for (const size_t column : times) {
      const std::vector<Feature>& features = place.columns[column];
      const bool is_one = 2 * std::ranges::count(features, features[0]) > std::ssize(features);
      time.push_back(is_one ? features[0] : 0);
    }
    by_time[time].push_back(&place);
  }
  // Pearson's test. What its statistic has beyond its degrees of freedom grows with the variance.
  double statistic = 0;
  double freedom = 0;
  double information = 0;
  for (const auto& [time, group] : by_time) {
    double rows = 0;
    double clicks = 0;
    for (const Rows* place : group) {
      rows += static_cast<double>(place->size());
      clicks += ClicksOf(*place);
    }
    const double rate = clicks / rows;
    if (rate <= 0 || rate >= 1) continue;
    for (const Rows* place : group) {
      const auto size = static_cast<double>(place->size());
      statistic += std::pow(ClicksOf(*place) - size * rate, 2) / (size * rate * (1 - rate));
      information += size * rate * (1 - rate) * (1 - size / rows);
    }
    freedom += static_cast<double>(group.size() - 1);
  }
  return freedom > 0 && statistic - freedom > std::max(kDeviations * std::sqrt(2 * freedom),
                                                       kVarianceOfCycle * information);
}

// Whether the features tell the better clicked half of the places from the other. If they do not,
// the click rate has only drifted, and the order takes nothing from the weights.
bool FeaturesFollowClicks(std::vector<Rows> places, std::span<const size_t> columns) {
  constexpr double kLeastExplained = 0.1;  // Of the variance. A perfect sort gives about 0.6.
  std::ranges::sort(places, {}, [](const Rows& rows) {
    return ClicksOf(rows) / static_cast<double>(rows.size());
  });
  const std::array halves{JoinRows(std::span(places).first(places.size() / 2)),
                          JoinRows(std::span(places).subspan(places.size() / 2))};
  absl::flat_hash_map<Feature, std::array<double, 2>> counts;
  for (size_t half = 0; const Rows& rows : halves) {
    for (const size_t column : columns) {
      for (const Feature feature : rows.columns[column]) ++counts[feature][half];
    }
    for (size_t i = 0; i < rows.features.size(); ++i) {
      const uint32_t magnitude = std::bit_cast<uint32_t>(rows.values[i]) >> 22;
      ++counts[HashWord(rows.features[i], magnitude)][half];
    }
    ++half;
  }
  const auto rows = static_cast<double>(halves[0].size() + halves[1].size());
  const double share = static_cast<double>(halves[0].size()) / rows;
  double excess = 0;  // Of Pearson's statistic.
  double freedom = 0;
  for (const auto& [feature, count] : counts) {
    const double both = count[0] + count[1];
    if (both < 2) continue;
    excess += std::pow(count[0] - share * both, 2) / (both * share * (1 - share)) - 1;
    ++freedom;
  }
  return excess > std::max(kDeviations * std::sqrt(2 * freedom), kLeastExplained * rows);
}

}  // namespace

absl::StatusOr<bool> IsGrouped(const InputSurvey& input) {
  NJ_ASSIGN_OR_RETURN(std::vector<Rows> places, ReadOrderPlaces(input, kOrderPlaceRows));
  if (places.empty()) return false;

  const Rows sample = JoinRows(places);
  const std::vector<size_t> hours = FindHourColumns(input, places);
  std::vector<size_t> times;
  std::vector<size_t> others;
  for (size_t column = 0; column < static_cast<size_t>(PlainColumns(input.spec)); ++column) {
    const pb::ColumnEncoding& encoding = input.spec.encodings(static_cast<int>(column));
    const bool tells_time = encoding.passing() || encoding.type() == pb::ColumnEncoding::WEEKDAY ||
                            std::ranges::count(hours, column) > 0;
    (tells_time ? times : others).push_back(column);
  }
  if (HasLocalFeatures(places, others)) return true;

  // Where one label is rare, a place needs more rows to show its rate.
  constexpr double kWantedOfRareLabel = 10;
  const double rate = (ClicksOf(sample) + 1) / static_cast<double>(sample.size() + 2);
  const auto rows = static_cast<uint64_t>(kWantedOfRareLabel / std::min(rate, 1 - rate));
  if (rows > 2 * kOrderPlaceRows) {
    NJ_ASSIGN_OR_RETURN(places, ReadOrderPlaces(input, rows));
  }
  return ClickRatesDiffer(places, times) && FeaturesFollowClicks(std::move(places), others);
}

absl::StatusOr<bool> ArePartsSorted(const InputSurvey& input) {
  std::vector<Segment> parts;
  for (size_t file = 0; file < input.texts.size() && parts.size() < Sampling().places; ++file) {
    const FileText& text = input.texts[file];
    if (text.storage != FileText::kParquet && !input.indexes.contains(file)) continue;
    const uint64_t bytes = text.row_groups.empty() ? text.bytes : text.row_groups[0];
    parts.push_back({file, 0, bytes});
  }
  std::vector<size_t> columns(PlainColumns(input.spec));
  std::iota(columns.begin(), columns.end(), 0);
  const uint64_t bytes = OrderSampling(input, kOrderPlaceRows).bytes;
  std::atomic<size_t> sorted = 0;
  NJ_RETURN_IF_ERROR(ForEachInParallel(parts.size(), [&](size_t i) -> absl::Status {
    std::vector<Rows> places;
    for (const uint64_t quarters : {1, 3}) {
      const uint64_t begin = parts[i].bytes() / 4 * quarters;
      NJ_RETURN_IF_ERROR(ReadPlace(input.spec,
                                   PieceOf(input, {parts[i].file, begin, begin + bytes}),
                                   Labels::kRequired, places.emplace_back()));
    }
    const auto has_rows = [](const Rows& rows) { return rows.size() >= kFewestPlaceRows; };
    if (std::ranges::all_of(places, has_rows) && HasLocalFeatures(places, columns)) ++sorted;
    return absl::OkStatus();
  }));
  return 2 * sorted > parts.size();
}

absl::StatusOr<bool> HasTimeOfDay(const InputSurvey& input) {
  if (input.sample.columns.empty()) return false;
  NJ_ASSIGN_OR_RETURN(const std::vector<Rows> places, ReadOrderPlaces(input, kOrderPlaceRows));
  return !FindHourColumns(input, places).empty();
}

absl::StatusOr<TimeOrder> FindTimeOrder(const InputSurvey& input) {
  NJ_ASSIGN_OR_RETURN(const std::vector<Rows> places, ReadOrderPlaces(input, kOrderPlaceRows));
  TimeOrder order{CountRounds(input, places)};
  for (int column = 0; column < PlainColumns(input.spec); ++column) {
    if (input.spec.encodings(column).type() != pb::ColumnEncoding::WEEKDAY) continue;
    const std::vector<Feature> usual = UsualFeatures(places, column);
    const size_t weekdays = absl::flat_hash_set<Feature>(usual.begin(), usual.end()).size();
    if (weekdays <= order.weekdays) continue;
    order.weekdays = weekdays;
    order.day_starts.clear();
    for (size_t place = 1; place < usual.size(); ++place) {
      if (usual[place] == usual[place - 1]) continue;
      order.day_starts.push_back(static_cast<double>(place) / static_cast<double>(usual.size()));
    }
  }
  return order;
}

absl::flat_hash_map<Feature, int> HoursByFeature(const ColumnEncoder& encoder) {
  const bool is_time = encoder.type() == pb::ColumnEncoding::HOUR;
  absl::flat_hash_map<Feature, int> hours;
  if (!is_time && encoder.type() != pb::ColumnEncoding::CATEGORY) return hours;
  for (int hour = 0; hour < 24; ++hour) {
    for (const std::string& text : {std::to_string(hour), absl::StrFormat("%02d", hour)}) {
      const std::optional<Feature> feature = encoder.Encode(is_time ? text + ":00:00" : text);
      if (feature) hours.emplace(*feature, hour);
    }
  }
  return hours;
}

}  // namespace nightjar
