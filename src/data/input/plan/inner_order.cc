#include "data/input/plan/inner_order.h"

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <bit>
#include <cmath>

namespace nightjar {
namespace {

constexpr size_t kRowsOfAPlace = 512;
constexpr size_t kMostPlaces = 32;

struct WholeFile {
  std::vector<Rows> places;  // Evenly spaced from the first rows on, and then the last rows.
  uint64_t rows = 0;
};

absl::StatusOr<WholeFile> ReadWholeFile(const InputSurvey& survey, size_t file, Labels labels) {
  SplitReader reader(survey.spec, WholeFiles({&survey.files[file], 1}), labels);
  reader.Prefetch(kRowsOfAPlace);
  WholeFile whole;
  Rows rows;
  Rows last;
  for (uint64_t batch = 0, spacing = 1;; ++batch, rows.clear()) {
    NJ_ASSIGN_OR_RETURN(const uint64_t records, reader.Read(kRowsOfAPlace, rows));
    whole.rows += rows.size();
    if (records < kRowsOfAPlace) break;
    if (batch % spacing != 0) {
      std::swap(rows, last);
      continue;
    }
    whole.places.push_back(rows);
    last.clear();
    if (whole.places.size() < kMostPlaces) continue;
    for (size_t i = 1; i < kMostPlaces / 2; ++i) whole.places[i] = std::move(whole.places[2 * i]);
    whole.places.resize(kMostPlaces / 2);
    spacing *= 2;
  }
  whole.places.push_back(std::move(last));
  whole.places.push_back(std::move(rows));
  std::erase_if(whole.places, [](const Rows& place) { return place.size() == 0; });
  return whole;
}

// Pearson's test of whether the places have the same shares of each value. It overlooks values and
// differences that concern less than `least_share` of the rows.
bool PlacesDiffer(std::span<const Rows> places, double least_share, auto values_of) {
  constexpr double kDeviations = 5;
  absl::flat_hash_map<Feature, std::vector<double>> counts;
  absl::flat_hash_map<Feature, double> totals;
  double rows = 0;
  for (const Rows& place : places) {
    rows += static_cast<double>(place.size());
    for (const Feature value : values_of(place)) ++totals[value];
  }
  for (const auto& [value, total] : totals) {
    if (total >= least_share * rows) counts[value].resize(places.size());
  }
  for (size_t i = 0; i < places.size(); ++i) {
    for (const Feature value : values_of(places[i])) {
      if (const auto found = counts.find(value); found != counts.end()) ++found->second[i];
    }
  }
  double excess = 0;  // Of the statistic, over what chance gives.
  for (const auto& [value, by_place] : counts) {
    for (size_t i = 0; i < places.size(); ++i) {
      const double expected = totals.at(value) * static_cast<double>(places[i].size()) / rows;
      excess += std::pow(by_place[i] - expected, 2) / expected - 1;
    }
  }
  const auto freedom = static_cast<double>(counts.size() * places.size());
  return excess > std::max(kDeviations * std::sqrt(2 * freedom), least_share * rows);
}

}  // namespace

absl::StatusOr<bool> HasInnerOrder(const InputSurvey& survey, size_t file, Labels labels) {
  constexpr double kMostError = 1.25;  // Of the estimate of rows.
  NJ_ASSIGN_OR_RETURN(const WholeFile whole, ReadWholeFile(survey, file, labels));
  const double expected = static_cast<double>(survey.estimated_rows) *
                          static_cast<double>(survey.texts[file].bytes) /
                          static_cast<double>(survey.text_bytes());
  const auto [fewer, more] = std::minmax({expected, static_cast<double>(whole.rows)});
  if (whole.rows == 0 || more > kMostError * fewer) return true;

  const auto labels_of = [](const Rows& place) {
    std::vector<Feature> values;
    for (const float label : place.labels) values.push_back(std::bit_cast<uint32_t>(label));
    return values;
  };
  // The rows of one session share rare features without biasing a sample. Rare clicks do count.
  constexpr double kFrequent = 0.01;
  bool differ = PlacesDiffer(whole.places, 0, labels_of) ||
                PlacesDiffer(whole.places, kFrequent, std::mem_fn(&Rows::features));
  for (size_t column = 0; !differ && column < whole.places[0].columns.size(); ++column) {
    differ = PlacesDiffer(
        whole.places,
        kFrequent, [column](const Rows& place) -> auto& { return place.columns[column]; });
  }
  return differ;
}

}  // namespace nightjar
