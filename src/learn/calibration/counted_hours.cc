#include "learn/calibration/counted_hours.h"

#include <algorithm>
#include <cmath>
#include <optional>
#include <set>

#include "data/input/encode/column_encoder.h"
#include "learn/calibration/stretches.h"

namespace nightjar {
namespace {

// TrainedTotals.hours has each hour's weight without a click, and then that with one. For each of
// those, EvalSums.hours has these.
enum HourSum : int {
  kHourWeight,
  kHourClicks,         // Predicted.
  kHourSquaredClicks,  // The same, with each row's chance squared.
  kHourSquaredWeights,
  kHourSums
};

// Calls `visit(row, place)` for each row that has one of the counted hours.
void VisitHours(const pb::JobSpec& job, std::span<const Feature> hours, auto visit) {
  const auto& counted = job.counted_hours().features();
  auto found = counted.end();
  for (size_t row = 0; row < hours.size(); ++row) {
    if (row == 0 || hours[row] != hours[row - 1]) found = std::ranges::find(counted, hours[row]);
    if (found != counted.end()) visit(row, static_cast<int>(found - counted.begin()));
  }
}

struct HourMiss {
  Feature hour;
  double level;     // What its margins lack.
  double variance;  // Of that, by the chance in its clicks and in the sample.
  double slope;     // Of its predicted clicks.
};

std::optional<HourMiss> MissOfHour(const pb::JobSpec& job, const pb::EvalSums& sample,
                                   const pb::TrainedTotals& totals, int place) {
  constexpr double kFewestRows = 16;  // Of each label. Fewer cannot tell their own variance.
  const double weight = totals.hours(2 * place) + totals.hours(2 * place + 1);
  double predicted = 0;
  double slope = 0;
  double variance = 0;
  for (const int part : {2 * place, 2 * place + 1}) {
    const double* own = &sample.hours()[part * kHourSums];
    const double rows = own[kHourWeight] * own[kHourWeight] / own[kHourSquaredWeights];
    const double share = totals.hours(part) / weight;
    if (!(rows >= kFewestRows && share > 0)) return std::nullopt;
    const double mean = own[kHourClicks] / own[kHourWeight];
    const double square = own[kHourSquaredClicks] / own[kHourWeight];
    predicted += share * mean;
    slope += share * (mean - square);
    variance += share * share * (square - mean * mean) / rows;
  }
  const auto log_odds = [](double chance) { return std::log(chance / (1 - chance)); };
  const double rate = totals.hours(2 * place + 1) / weight;
  const double level = (log_odds(rate) - log_odds(predicted)) * predicted * (1 - predicted) / slope;
  if (!std::isfinite(level)) return std::nullopt;
  const double impressions = weight / job.series().weight_unit() / std::max(job.epochs(), 1U);
  return HourMiss{job.counted_hours().features(place), level,
                  1 / (impressions * slope) + variance / (slope * slope), weight * slope};
}

void CentreMisses(std::vector<HourMiss>& misses) {
  double levels = 0;
  double slopes = 0;
  for (const HourMiss& miss : misses) {
    levels += miss.slope * miss.level;
    slopes += miss.slope;
  }
  for (HourMiss& miss : misses) miss.level -= levels / slopes;
}

// The variance of the centred misses, less what chance explains.
double TrueSpread(std::span<const HourMiss> misses) {
  double excess = 0;
  double precision = 0;
  for (const HourMiss& miss : misses) {
    excess += miss.level * miss.level / miss.variance - 1;
    precision += 1 / miss.variance;
  }
  return excess / precision;
}

}  // namespace

void PlanCountedHours(const Rows& sample, pb::JobSpec& job) {
  job.clear_counted_hours();
  if (!job.has_level_sample() || job.latest_level()) return;
  for (const pb::ColumnShares& part : job.hours()) {
    // Small numbers, such as a banner's position, are listed there too.
    const int place = PlaceOfColumn(job.input(), part.column());
    if (job.input().encodings(place).type() == pb::ColumnEncoding::HOUR) return;
  }
  size_t fewest_runs = sample.size() / 2;  // Rows in no order have nearly one each.
  for (int column = 0; column < job.input().encodings_size() && sample.size() > 0; ++column) {
    if (job.input().encodings(column).type() != pb::ColumnEncoding::HOUR) continue;
    std::vector<Feature> runs;
    std::ranges::unique_copy(sample.columns[column], std::back_inserter(runs));
    std::set<Feature> hours(runs.begin(), runs.end());
    hours.erase(EmptyFeatureOf(job.input(), column));
    if (runs.size() >= fewest_runs || hours.size() < 2 || hours.size() > 24) continue;
    fewest_runs = runs.size();
    job.mutable_counted_hours()->set_column(column);
    job.mutable_counted_hours()->mutable_features()->Assign(hours.begin(), hours.end());
  }
}

std::span<const Feature> CountedHoursOf(const pb::JobSpec& job, const Rows& rows) {
  if (!job.has_counted_hours() || rows.size() == 0) return {};
  return rows.columns[job.counted_hours().column()];
}

std::vector<double> CountHours(const pb::JobSpec& job, std::span<const Feature> hours,
                               std::span<const float> labels, std::span<const float> weights) {
  std::vector<double> counts(2UL * job.counted_hours().features_size());
  VisitHours(job, hours, [&](size_t row, size_t place) {
    counts[2 * place] += double{weights[row]} * (1 - labels[row]);
    counts[2 * place + 1] += double{weights[row]} * labels[row];
  });
  return counts;
}

void AddHourSums(const pb::JobSpec& job, const Rows& rows, std::span<const float> margins,
                 pb::EvalSums& sums) {
  sums.mutable_hours()->Resize(2 * job.counted_hours().features_size() * kHourSums, 0);
  VisitHours(job, CountedHoursOf(job, rows), [&](size_t row, int place) {
    const double chance = 1 / (1 + std::exp(-double{margins[row]}));
    for (const int label : {0, 1}) {
      const double weight =
          rows.weights[row] * (label == 1 ? rows.labels[row] : 1 - rows.labels[row]);
      double* own = sums.mutable_hours()->Mutable((2 * place + label) * kHourSums);
      own[kHourWeight] += weight;
      own[kHourClicks] += weight * chance;
      own[kHourSquaredClicks] += weight * chance * chance;
      own[kHourSquaredWeights] += weight * weight;
    }
  });
}

void MendCountedHours(const pb::JobSpec& job, const pb::EvalSums& sample,
                      const pb::TrainedTotals& totals, pb::ColumnAverages& averages) {
  constexpr double kMostMiss = 0.3;  // More is no fault of the order, but an outage or the like.
  const int hours = job.counted_hours().features_size();
  if (totals.hours_size() != 2 * hours || sample.hours_size() != 2 * hours * kHourSums) return;
  std::vector<HourMiss> misses;
  for (int place = 0; place < hours; ++place) {
    if (const auto miss = MissOfHour(job, sample, totals, place)) misses.push_back(*miss);
  }
  CentreMisses(misses);
  const double spread = TrueSpread(misses);
  if (!(spread > 0)) return;
  // One night's hours may be unusual, so they count as its rows do.
  const double rows = static_cast<double>(totals.rows()) / std::max(job.epochs(), 1U);
  const double share = rows / (rows + static_cast<double>(job.series().rows()));
  for (HourMiss& miss : misses) {
    miss.level =
        share * std::clamp(miss.level * spread / (spread + miss.variance), -kMostMiss, kMostMiss);
  }
  CentreMisses(misses);
  auto& levels = *averages.mutable_columns(static_cast<int>(job.counted_hours().column()))
                      ->mutable_day_levels();
  for (const HourMiss& miss : misses) {
    const auto found = std::ranges::find(levels, miss.hour, &pb::DayLevel::feature);
    pb::DayLevel& level = found == levels.end() ? *levels.Add() : *found;
    level.set_feature(miss.hour);
    level.set_level(static_cast<float>(level.level() + miss.level));
  }
}

}  // namespace nightjar
