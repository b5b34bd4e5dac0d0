#include "data/input/plan/inner_order.h"

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <array>
#include <cmath>
#include <numeric>

#include "data/input/plan/sampler.h"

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

// Pearson's test of whether the places have the same share of each label.
bool LabelsDiffer(std::span<const Rows> places) {
  constexpr double kDeviations = 5;
  absl::flat_hash_map<float, std::vector<double>> counts;
  double rows = 0;
  for (size_t i = 0; i < places.size(); ++i) {
    rows += static_cast<double>(places[i].size());
    for (const float label : places[i].labels) {
      ++counts.try_emplace(std::round(label), places.size()).first->second[i];
    }
  }
  double excess = 0;  // Of the statistic, over what chance gives.
  for (const auto& [label, by_place] : counts) {
    const double share = std::reduce(by_place.begin(), by_place.end()) / rows;
    for (size_t i = 0; i < places.size(); ++i) {
      const double expected = share * static_cast<double>(places[i].size());
      excess += std::pow(by_place[i] - expected, 2) / expected - 1;
    }
  }
  return excess > kDeviations * std::sqrt(2.0 * static_cast<double>(counts.size() * places.size()));
}

// Whether heads misjudge the features of one column, or the sparse ones, for over 5% of the rows.
// A feature counts only if the file's own head and those of all files err the same way. So a
// campaign that happens to begin within this file is not taken for an order.
bool HeadsMislead(const Rows& all, const Rows& own_head, const Rows& heads, auto features_of) {
  constexpr double kMostMisjudged = 0.05;
  constexpr double kDeviations = 3;
  absl::flat_hash_map<Feature, std::array<double, 3>> shares;
  for (size_t kind = 0; const Rows* rows : {&all, &own_head, &heads}) {
    for (const Feature feature : features_of(*rows)) {
      shares[feature][kind] += 1 / static_cast<double>(rows->size());
    }
    ++kind;
  }
  double misjudged = 0;
  for (const auto& [feature, share] : shares) {
    const auto [in_all, in_own_head, in_heads] = share;
    const auto [low, high] = std::minmax({in_own_head, in_heads});
    const double error = std::max(low - in_all, in_all - high);
    const double chance = kDeviations * std::sqrt(std::max(in_all, low) / kRowsOfAPlace);
    misjudged += std::max(error - chance, 0.0);
  }
  return misjudged > kMostMisjudged;
}

}  // namespace

absl::StatusOr<bool> HasInnerOrder(const InputSurvey& survey, size_t file, Labels labels) {
  constexpr double kMostError = 1.25;  // Of the estimate of rows.
  NJ_ASSIGN_OR_RETURN(const WholeFile whole, ReadWholeFile(survey, file, labels));
  const double expected = static_cast<double>(survey.estimated_rows) *
                          static_cast<double>(survey.texts[file].bytes) /
                          static_cast<double>(survey.text_bytes());
  const auto [fewer, more] = std::minmax({expected, static_cast<double>(whole.rows)});
  if (whole.rows == 0 || survey.sample.size() == 0 || more > kMostError * fewer) return true;

  const Rows all = JoinRows(whole.places);
  const auto mislead = [&](auto features_of) {
    return HeadsMislead(all, whole.places[0], survey.sample, features_of);
  };
  bool differ = LabelsDiffer(whole.places) || mislead(std::mem_fn(&Rows::features));
  for (size_t column = 0; !differ && column < all.columns.size(); ++column) {
    differ = mislead([column](const Rows& rows) -> auto& { return rows.columns[column]; });
  }
  return differ;
}

}  // namespace nightjar
