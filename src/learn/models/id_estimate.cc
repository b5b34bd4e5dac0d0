#include "learn/models/id_estimate.h"

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <cmath>
#include <map>
#include <span>

namespace nightjar {
namespace {

// That a Poisson count with this mean reaches `count`.
double ChanceOfAtLeast(uint32_t count, double mean) {
  double below = 0;
  double term = std::exp(-mean);
  for (uint32_t i = 1; i <= count; ++i) {
    below += term;
    term *= mean / i;
  }
  return std::max(0.0, 1 - below);
}

// The `singles`, which the sample has once, stand for the whole tail. Their occurrences are dealt
// out to ever rarer ids. Twice the `pairs` fall to each factor of e in rarity, times the rarity to
// the power of `rise`. That is 0 under Zipf's law, and 1 if all ids are equally frequent.
IdEstimate IdsOfTail(double singles, double pairs, double rise, double growth, uint32_t min_count) {
  constexpr double kLogStep = 0.25;
  IdEstimate tail;
  // The rarity is the samples for each occurrence of an id. Past its limit, hardly any id recurs.
  for (double rarity = 1; singles > 0;) {
    rarity = std::min(rarity * std::exp(kLogStep), 1000 * growth);
    const double occurrences = std::min(singles, 2 * pairs * std::pow(rarity, rise) * kLogStep);
    singles -= occurrences;
    const double ids = occurrences * rarity;
    tail.distinct += std::llround(ids * ChanceOfAtLeast(1, growth / rarity));
    tail.admitted += std::llround(ids * ChanceOfAtLeast(min_count, growth / rarity));
  }
  return tail;
}

// The input is `growth` times as large as the sample.
void AddIdsOfColumn(std::span<const Feature> sample, double growth, uint32_t min_count,
                    IdEstimate& estimate) {
  absl::flat_hash_map<Feature, uint32_t> counts;
  for (const Feature feature : sample) ++counts[feature];
  std::map<uint32_t, double> ids_seen;  // By how often.
  for (const auto& [feature, count] : counts) {
    ++ids_seen[count];
    estimate.distinct += count > 1 ? 1 : 0;
    estimate.admitted += count > 1 && count * growth >= min_count ? 1 : 0;
  }
  // The triples tell the rise, but they are few. So it may be lower by two of their deviations.
  const double pairs = ids_seen[2] + 1;
  const auto tail = [&](double triples) {
    return IdsOfTail(ids_seen[1], pairs, std::max(0.0, 1 - 3 * triples / pairs), growth, min_count);
  };
  const IdEstimate likely = tail(ids_seen[3]);
  const IdEstimate longer = tail(ids_seen[3] + 2 * std::sqrt(ids_seen[3] + 1));
  estimate.distinct += std::min(likely.distinct, longer.distinct);
  estimate.admitted += std::min(likely.admitted, longer.admitted);
}

}  // namespace

IdEstimate EstimateIds(const Rows& sample, uint64_t rows, uint32_t min_count) {
  IdEstimate estimate;
  if (sample.size() == 0) return estimate;
  const double growth =
      std::max(1.0, static_cast<double>(rows) / static_cast<double>(sample.size()));
  for (const auto& column : sample.columns) AddIdsOfColumn(column, growth, min_count, estimate);
  AddIdsOfColumn(sample.features, growth, min_count, estimate);
  return estimate;
}

}  // namespace nightjar
