#include "learn/models/id_estimate.h"

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <array>
#include <cmath>
#include <span>
#include <vector>

namespace nightjar {
namespace {

// An id that the sample has more often than this says nothing about those that it lacks.
constexpr uint32_t kMostRare = 8;
// By how often an id is in the sample, from 0 on.
using Spectrum = std::array<double, kMostRare + 1>;

// Ids that are equally frequent. Each is in the sample a Poisson number of times.
struct RateClass {
  RateClass(double mean, double count) : rate(mean), ids(count) {
    chance[0] = std::exp(-rate);
    for (uint32_t k = 1; k <= kMostRare; ++k) chance[k] = chance[k - 1] * rate / k;
  }

  double rate;
  double ids;
  Spectrum chance{};
};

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

// A power law. Twice the pairs' occurrences fall to each factor of e in rarity, times the rarity to
// the power of `rise`. That is 0 under Zipf's law, and 1 if all ids are equally frequent. The law
// goes on to ever rarer ids, until it has explained those that the sample has once.
std::vector<RateClass> FirstGuess(const Spectrum& seen, double growth) {
  constexpr double kLogStep = 0.25;
  const double least_rate = 0.001 / growth;  // Hardly any such id recurs in the input.
  const double pairs = seen[2] + 1;
  // The triples tell the rise, but they are few. So it is taken lower by two of their deviations.
  const double rise = std::max(0.0, 1 - 3 * (seen[3] + 2 * std::sqrt(seen[3] + 1)) / pairs);
  std::vector<RateClass> classes;
  double singles = seen[1];
  for (double rate = 2 * kMostRare; rate > 1 || (singles > 0.5 && rate > least_rate);) {
    rate *= std::exp(-kLogStep);
    double occurrences = rate > least_rate ? 2 * pairs * std::pow(rate, -rise) * kLogStep : singles;
    if (rate < 1) occurrences = std::clamp(singles * std::exp(rate), 0.0, occurrences);
    singles -= occurrences * std::exp(-rate);
    classes.emplace_back(rate, occurrences / rate);
  }
  return classes;
}

Spectrum ExpectedSpectrum(std::span<const RateClass> classes) {
  Spectrum expected{};
  for (const RateClass& each : classes) {
    for (uint32_t k = 0; k <= kMostRare; ++k) expected[k] += each.ids * each.chance[k];
  }
  return expected;
}

// Moves ids between the classes by expectation maximization, until they explain the sample within
// its noise. So the first guess stands wherever the sample cannot tell.
void Fit(const Spectrum& seen, std::span<RateClass> classes) {
  constexpr int kMostRounds = 300;
  for (int round = 0; round < kMostRounds; ++round) {
    const Spectrum expected = ExpectedSpectrum(classes);
    double chi_square = 0;
    for (uint32_t k = 1; k <= kMostRare; ++k) {
      chi_square += std::pow(seen[k] - expected[k], 2) / (std::max(seen[k], expected[k]) + 1);
    }
    if (chi_square < kMostRare) return;
    for (RateClass& each : classes) {
      double wanted = 0;
      double given = 0;
      for (uint32_t k = 1; k <= kMostRare; ++k) {
        wanted += expected[k] > 0 ? k * each.chance[k] * seen[k] / expected[k] : 0;
        given += k * each.chance[k];
      }
      each.ids *= wanted / given;
    }
  }
}

// The input is `growth` times as large as the sample.
void AddIdsOfColumn(std::span<const Feature> sample, double growth, uint32_t min_count,
                    IdEstimate& estimate) {
  absl::flat_hash_map<Feature, uint32_t> counts;
  for (const Feature feature : sample) ++counts[feature];
  Spectrum seen{};
  for (const auto& [feature, count] : counts) {
    if (count <= kMostRare) {
      ++seen[count];
    } else if (count * growth >= min_count) {
      ++estimate.admitted;
    }
  }
  std::vector<RateClass> classes = FirstGuess(seen, growth);
  Fit(seen, classes);
  const Spectrum expected = ExpectedSpectrum(classes);
  // The fit allows for noise, but a column without rare ids in the sample gets no unseen ones.
  const double rare_share = std::min(1.0, (seen[1] + seen[2]) / (expected[1] + expected[2] + 1e-9));
  double unseen = 0;
  double admitted = 0;
  for (const RateClass& each : classes) {
    const double later = each.rate * (growth - 1);  // Its mean count in the rest of the input.
    unseen += rare_share * each.ids * each.chance[0] * ChanceOfAtLeast(1, later);
    for (uint32_t k = 0; k <= kMostRare; ++k) {
      const double scale = k == 0 ? rare_share : expected[k] > 0 ? seen[k] / expected[k] : 0;
      admitted += scale * each.ids * each.chance[k] *
                  ChanceOfAtLeast(min_count - std::min(k, min_count), later);
    }
  }
  estimate.distinct += counts.size() + std::llround(unseen);
  estimate.admitted += std::llround(admitted);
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
