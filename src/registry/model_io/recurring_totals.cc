#include "registry/model_io/recurring_totals.h"

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <cmath>
#include <numeric>
#include <optional>

#include "job/tallies.h"

namespace nightjar {
namespace {

// Cohen's kappa of the outcomes that two nights give the same keys: 0 if they are unrelated, and 1
// if they are equal. Unlike the plain share of equal rows, it barely moves when traffic falls.
struct OutcomeAgreement {
  double kappa;
  double error;  // At least its standard error.
};

absl::flat_hash_map<uint64_t, uint64_t> OutcomesOfSingleKeys(const pb::Fingerprint& print,
                                                             uint64_t bound) {
  absl::flat_hash_map<uint64_t, uint64_t> outcomes;
  const auto key = [&](int i) { return print.keys(i) & ~kOutcomeBits; };
  for (int i = 0; i < print.keys_size() && print.keys(i) < bound; ++i) {
    if ((i > 0 && key(i - 1) == key(i)) || (i + 1 < print.keys_size() && key(i + 1) == key(i)))
      continue;
    outcomes[key(i)] = print.keys(i) & kOutcomeBits;
  }
  return outcomes;
}

// Nothing unless most keys recur, and outcomes vary.
std::optional<OutcomeAgreement> AgreementOf(const pb::Fingerprint& a, const pb::Fingerprint& b) {
  const uint64_t bound = std::min(a.key_bound(), b.key_bound());
  const auto first = OutcomesOfSingleKeys(a, bound);
  const auto second = OutcomesOfSingleKeys(b, bound);
  std::vector<double> in_first(kOutcomeBits + 1);
  std::vector<double> in_second(kOutcomeBits + 1);
  double shared = 0;
  double equal = 0;
  for (const auto& [key, outcome] : first) {
    const auto found = second.find(key);
    if (found == second.end()) continue;
    ++shared;
    ++in_first[outcome];
    ++in_second[found->second];
    equal += outcome == found->second ? 1 : 0;
  }
  if (2 * shared <= static_cast<double>(std::min(first.size(), second.size()))) return std::nullopt;
  const double by_chance =
      std::inner_product(in_first.begin(), in_first.end(), in_second.begin(), 0.0) / shared;
  if (by_chance >= shared) return std::nullopt;
  return OutcomeAgreement{(equal - by_chance) / (shared - by_chance),
                          std::sqrt(shared) / 2 / (shared - by_chance)};
}

// The median of the last week's, which one accepted repeat does not move.
double UsualAgreement(std::span<const pb::TrainedNight* const> nights) {
  constexpr size_t kPairs = 7;
  constexpr double kOfRandomTraffic = 0.15;  // journal/bugs/recurring-totals-partly-repeated.md
  std::vector<double> seen;
  for (size_t end = nights.size(); end >= 2 && seen.size() < kPairs; --end) {
    if (const auto pair = AgreementOf(nights[end - 2]->rows(), nights[end - 1]->rows())) {
      seen.push_back(pair->kappa);
    }
  }
  std::ranges::sort(seen);
  return seen.empty() ? kOfRandomTraffic : std::max(seen[seen.size() / 2], 0.0);
}

}  // namespace

bool RepeatsRecurringTotals(const pb::Fingerprint& tonight,
                            std::span<const pb::TrainedNight* const> nights) {
  constexpr double kMostDrift = 0.2;
  constexpr double kErrorsBeyondChance = 5;
  const double most = UsualAgreement(nights) + kMostDrift;
  return std::ranges::any_of(nights, [&](const pb::TrainedNight* night) {
    const std::optional<OutcomeAgreement> found = AgreementOf(tonight, night->rows());
    return found && found->kappa - kErrorsBeyondChance * found->error > most;
  });
}

}  // namespace nightjar
