#include "registry/model_io/recurring_totals.h"

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <cmath>
#include <numeric>
#include <optional>

#include "job/tallies.h"

namespace nightjar {
namespace {

// Of the outcomes that two nights give the same keys: 1 if they are equal.
struct OutcomeAgreement {
  double value;
  double error;  // About its standard error, or more.

  double BeyondChance() const { return value - 5 * error; }
};
using AgreementMeasure = std::optional<OutcomeAgreement> (*)(const pb::Fingerprint&,
                                                             const pb::Fingerprint&);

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

std::optional<OutcomeAgreement> KappaOf(double equal, double by_chance, double keys) {
  if (by_chance >= keys) return std::nullopt;
  return OutcomeAgreement{(equal - by_chance) / (keys - by_chance),
                          std::sqrt(keys) / 2 / (keys - by_chance)};
}

// Cohen's kappa. Unlike the plain share of equal rows, it barely moves when traffic falls.
// Nothing unless most keys recur, and outcomes vary.
std::optional<OutcomeAgreement> KappaOfOutcomes(const pb::Fingerprint& a,
                                                const pb::Fingerprint& b) {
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
  return KappaOf(equal, by_chance, shared);
}

// Likewise for the keys that come twice `tonight`, and agree if either row does. Where old rows lie
// beside new ones, all do. For two new rows, it is at most about twice the kappa of single keys.
std::optional<OutcomeAgreement> KappaOfDoubledKeys(const pb::Fingerprint& tonight,
                                                   const pb::Fingerprint& earlier) {
  if (!KappaOfOutcomes(tonight, earlier)) return std::nullopt;
  const auto before =
      OutcomesOfSingleKeys(earlier, std::min(tonight.key_bound(), earlier.key_bound()));
  std::vector<double> shares(kOutcomeBits + 1);
  absl::flat_hash_map<uint64_t, std::vector<uint64_t>> outcomes;
  for (const uint64_t key : tonight.keys()) {
    shares[key & kOutcomeBits] += 1.0 / tonight.keys_size();
    if (before.contains(key & ~kOutcomeBits))
      outcomes[key & ~kOutcomeBits].push_back(key & kOutcomeBits);
  }
  double doubled = 0;
  double equal = 0;
  double by_chance = 0;
  for (const auto& [key, now] : outcomes) {
    if (now.size() != 2) continue;
    ++doubled;
    equal += std::ranges::count(now, before.at(key)) > 0 ? 1 : 0;
    by_chance += 1 - std::pow(1 - shares[before.at(key)], 2);
  }
  return KappaOf(equal, by_chance, doubled);
}

uint64_t BoundOfClicks(const pb::Fingerprint& print) {
  return std::max(print.bound(), print.click_bound());
}

// In ascending order.
std::vector<uint64_t> ClickedRows(const pb::Fingerprint& print, uint64_t bound) {
  std::vector<uint64_t> clicked;
  for (const uint64_t hash :
       print.click_bound() > print.bound() ? print.clicks() : print.sample()) {
    if (hash < bound && (hash & (kRunBit | kClickedBit)) == kClickedBit) clicked.push_back(hash);
  }
  return clicked;
}

// Rows without clicks are often equal, and under fixed trials nearly always. Those with clicks
// seldom are, so a smaller repeat shows among them.
std::optional<OutcomeAgreement> ShareOfEqualClicks(const pb::Fingerprint& a,
                                                   const pb::Fingerprint& b) {
  if (!KappaOfOutcomes(a, b)) return std::nullopt;
  const uint64_t bound = std::min(BoundOfClicks(a), BoundOfClicks(b));
  const std::vector<uint64_t> first = ClickedRows(a, bound);
  const std::vector<uint64_t> second = ClickedRows(b, bound);
  std::vector<uint64_t> both;
  std::ranges::set_intersection(first, second, std::back_inserter(both));
  // Of the larger side: a quiet night's few clicks are those that any night is likeliest to have.
  const auto clicked = static_cast<double>(std::max(first.size(), second.size()));
  if (clicked == 0) return std::nullopt;
  const double share = static_cast<double>(both.size()) / clicked;
  return OutcomeAgreement{share, std::sqrt(clicked * share * (1 - share) + 1) / clicked};
}

// What one measure has shown in a series. Each figure is the median of the last week's, which one
// accepted repeat does not move.
class UsualAgreement {
 public:
  // `at_first` stands in while the series has no pair of nights.
  UsualAgreement(AgreementMeasure measure, double at_first,
                 std::span<const pb::TrainedNight* const> nights)
      : measure_(measure), at_first_(at_first), nights_(nights) {}

  // Whether `tonight` agrees with some night by more than `factor` times the usual, and `margin`.
  // `test` measures that.
  bool IsExceededBy(const pb::Fingerprint& tonight, AgreementMeasure test, double factor,
                    double margin) const {
    const double usual = WithClosestNight();
    for (size_t lag = 1; lag <= nights_.size(); ++lag) {
      const pb::TrainedNight* night = nights_[nights_.size() - lag];
      const auto found = test(tonight, night->rows());
      if (!found) continue;
      const double excess = found->BeyondChance() - margin;
      if (excess <= factor * usual || excess <= factor * AtLag(lag)) continue;
      // Under a weekly plan, each weekday has a level of its own.
      const bool has_plan = usual > AtLag(1) + margin;
      if (!has_plan || excess > factor * Highest(*night, nights_)) return true;
    }
    return false;
  }

 private:
  static constexpr size_t kNights = 7;

  static double MedianOr(std::vector<double> seen, double otherwise) {
    std::ranges::sort(seen);
    return seen.empty() ? otherwise : std::max(seen[seen.size() / 2], 0.0);
  }

  double Highest(const pb::TrainedNight& night,
                 std::span<const pb::TrainedNight* const> others) const {
    constexpr double kErrorsOfHighest = 3;  // The highest of many is that high by chance.
    double highest = 0;
    for (const pb::TrainedNight* other : others) {
      const auto pair = other != &night ? measure_(other->rows(), night.rows()) : std::nullopt;
      if (pair) highest = std::max(highest, pair->value - kErrorsOfHighest * pair->error);
    }
    return highest;
  }

  // Under a weekly plan, a night is most like the one a week before, and not like its neighbour.
  double WithClosestNight() const {
    std::vector<double> seen;
    for (size_t end = nights_.size(); end >= 2 && seen.size() < kNights; --end) {
      const pb::TrainedNight& night = *nights_[end - 1];
      const auto neighbour = measure_(nights_[end - 2]->rows(), night.rows());
      if (neighbour) seen.push_back(std::max(neighbour->value, Highest(night, nights_.first(end))));
    }
    return MedianOr(std::move(seen), at_first_);
  }

  // This knows such a plan as soon as one night of its second week has been accepted.
  double AtLag(size_t lag) const {
    std::vector<double> seen;
    for (size_t end = nights_.size(); end > lag && seen.size() < kNights; --end) {
      const auto pair = measure_(nights_[end - 1 - lag]->rows(), nights_[end - 1]->rows());
      if (pair) seen.push_back(pair->value);
    }
    return MedianOr(std::move(seen), 0);
  }

  AgreementMeasure measure_;
  double at_first_;
  std::span<const pb::TrainedNight* const> nights_;
};

}  // namespace

bool RepeatsRecurringTotals(const pb::Fingerprint& tonight,
                            std::span<const pb::TrainedNight* const> nights) {
  // The journal has the drift of each measure, from which these margins come.
  const UsualAgreement kappa(KappaOfOutcomes, /*at_first=*/0.15, nights);
  // Chance may give any share of equal clicks, so only the series itself can say what is usual.
  const UsualAgreement clicks(ShareOfEqualClicks, /*at_first=*/1, nights);
  return kappa.IsExceededBy(tonight, KappaOfOutcomes, 1, 0.2) ||
         kappa.IsExceededBy(tonight, KappaOfDoubledKeys, 2, 0.4) ||
         clicks.IsExceededBy(tonight, ShareOfEqualClicks, 1.5, 0.1);
}

}  // namespace nightjar
