#include "registry/gate/series.h"

#include <absl/strings/str_format.h>

#include <algorithm>
#include <cmath>
#include <numeric>

#include "registry/gate/findings.h"
#include "registry/model_io/metrics.h"

namespace nightjar {
namespace {

constexpr int kWeek = 7;
// Until a whole week has been seen, any night may be the first weekend.
constexpr double kFirstWeekVolumeFactor = 3;
constexpr double kVolumeFactor = 1.7;
// The allowance for a change in the click rate. The changes already seen use it up, down to the
// second figure: otherwise a low weekend would hide a weekday that lost half its clicks.
constexpr double kRateFactor = 1.5;
constexpr double kLeastRateFactor = 1.3;
// Fewer than kSureDeviations, as this is one test a night, of exact totals. Clicks get lost more
// often than other rows do.
constexpr double kFallDeviations = 3.5;
constexpr double kRiseDeviations = 4;
constexpr double kRatingDeviations = 0.5;

template <typename Field>
std::vector<double> SortedValues(const Nights& nights, Field field) {
  std::vector<double> values;
  for (const pb::Night& night : nights) values.push_back(static_cast<double>((night.*field)()));
  std::ranges::sort(values);
  return values;
}

double MedianOf(const std::vector<double>& sorted) { return sorted[sorted.size() / 2]; }

pb::Night PooledPair(const pb::Night& a, const pb::Night& b) {
  pb::Night both;
  both.set_rows(Impressions(a) + Impressions(b));
  const double share =
      static_cast<double>(Impressions(b)) / std::max(static_cast<double>(both.rows()), 1.0);
  both.set_label_mean(std::lerp(a.label_mean(), b.label_mean(), share));
  return both;
}

bool MeansDifferSurely(const pb::Night& a, const pb::Night& b, double variance) {
  const double error = std::sqrt(variance / static_cast<double>(Impressions(a)) +
                                 variance / static_cast<double>(Impressions(b)));
  return std::abs(a.label_mean() - b.label_mean()) > kSureDeviations * error;
}

// How far apart two click rates are, in standard errors. It is the root of the likelihood ratio
// statistic, which holds for few clicks too.
double RateDeviations(const pb::Night& a, const pb::Night& b) {
  const auto nats = [](const pb::Night& night) {
    return static_cast<double>(Impressions(night)) * Entropy(night.label_mean());
  };
  return std::sqrt(2 * std::max(nats(PooledPair(a, b)) - nats(a) - nats(b), 0.0));
}

// Each night, pooled with those that differ from it only by chance. Alone, a night of few clicks
// is no measure, and the unluckiest of fourteen looks like one that lost half of them.
// A jump that was accepted is a new start, which the nights before it must not water down.
Nights PoolLikeNights(const Nights& nights) {
  constexpr double kAlikeDeviations = 3;
  std::vector<int> starts;
  for (const pb::Night& night : nights) {
    starts.push_back((starts.empty() ? 0 : starts.back()) + (night.rate_jumped() ? 1 : 0));
  }
  Nights pools;
  for (int i = 0; i < nights.size(); ++i) {
    pb::Night& pool = *pools.Add();
    for (int j = 0; j < nights.size(); ++j) {
      if (starts[i] != starts[j] || RateDeviations(nights[i], nights[j]) > kAlikeDeviations)
        continue;
      pool = PooledPair(pool, nights[j]);
    }
  }
  return pools;
}

}  // namespace

bool RatesDiffer(const pb::Night& a, const pb::Night& b, double factor) {
  const auto [low, high] = std::minmax({a.label_mean(), b.label_mean()});
  const double pooled = PooledPair(a, b).label_mean();
  return high > low * factor && MeansDifferSurely(a, b, pooled * (1 - pooled));
}

bool RateIsOff(const pb::Night& usual, const pb::Night& tonight, double factor) {
  const auto [low, high] = std::minmax({usual.label_mean(), tonight.label_mean()});
  return high > low * factor &&
         RateDeviations(usual, tonight) >
             (low == tonight.label_mean() ? kFallDeviations : kRiseDeviations);
}

pb::Night Pooled(const Nights& nights) {
  return std::accumulate(nights.begin(), nights.end(), pb::Night(), PooledPair);
}

// More rows than usual harm nothing, and follow every night that was skipped.
std::optional<std::string> OddVolume(const Nights& nights, uint64_t rows, double doubt) {
  if (nights.empty()) return std::nullopt;
  const std::vector<double> volumes = SortedValues(nights, &pb::Night::rows);
  const double usual = MedianOf(volumes);
  const auto tonight = static_cast<double>(rows);
  const bool small = usual < kLeastRowsOfANight;
  // Small jobs come in any size, unless a week of them has shown a schedule.
  if (small &&
      (nights.size() < kWeek || volumes.back() > kFirstWeekVolumeFactor * volumes.front())) {
    return std::nullopt;
  }
  const double factor =
      doubt * (small || nights.size() < kWeek ? kFirstWeekVolumeFactor : kVolumeFactor);
  const auto near = [&](double volume) {
    return tonight * factor >= volume && volume * factor >= tonight;
  };
  if (tonight >= usual || std::ranges::any_of(volumes, near)) {
    return std::nullopt;
  }
  return absl::StrFormat("the input has %s%d rows, where a night has had %.0f",
                         doubt > 1 ? "about " : "", rows, usual);
}

std::optional<std::string> OddTrials(const Nights& nights, const pb::Night& tonight) {
  Nights by_trials;
  for (const pb::Night& night : nights) {
    if (night.trials() > 0) by_trials.Add()->set_rows(night.trials());
  }
  if (tonight.trials() == 0 || !OddVolume(by_trials, tonight.trials(), 1)) return std::nullopt;
  return absl::StrFormat("the input has %d trials, where a night has had %.0f", tonight.trials(),
                         MedianOf(SortedValues(by_trials, &pb::Night::rows)));
}

std::optional<std::string> OddClickRate(const Nights& nights, const pb::Night& tonight) {
  if (nights.empty()) return std::nullopt;
  const Nights pools = PoolLikeNights(nights);
  const std::vector<double> rates = SortedValues(pools, &pb::Night::label_mean);
  const double seen = rates.back() > 0 ? rates.front() / rates.back() : 1;
  const double factor = std::max(kRateFactor * seen, kLeastRateFactor);
  const auto differs = [&](const pb::Night& night) { return RateIsOff(night, tonight, factor); };
  if (!std::ranges::all_of(pools, differs)) return std::nullopt;
  return absl::StrFormat("%.3g%% of the rows are clicks, where a night has had %.3g%%",
                         100 * tonight.label_mean(), 100 * MedianOf(rates));
}

std::optional<std::string> OddMeanRating(const Nights& nights, const pb::Night& tonight,
                                         double deviation) {
  const auto differs = [&](const pb::Night& night) {
    return std::abs(night.label_mean() - tonight.label_mean()) > kRatingDeviations * deviation &&
           MeansDifferSurely(night, tonight, deviation * deviation);
  };
  if (nights.empty() || !std::ranges::all_of(nights, differs)) return std::nullopt;
  return absl::StrFormat("the mean rating is %.3g, where a night has had %.3g",
                         tonight.label_mean(),
                         MedianOf(SortedValues(nights, &pb::Night::label_mean)));
}

}  // namespace nightjar
