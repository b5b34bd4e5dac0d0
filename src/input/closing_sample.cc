#include "input/closing_sample.h"

#include <algorithm>
#include <cmath>
#include <set>

#include "input/daily_drift.h"

namespace nightjar {
namespace {

constexpr SampleSize kSampleForCourse{.clicks = 30'000, .bytes = 144 << 20};
constexpr SampleSize kSampleForDrift{.clicks = 400'000, .bytes = 1 << 30};
constexpr double kHarmfulDrift = 0.07;  // Old rows then cost about as much as they teach.

// Whether a few places have far less in common with the next one than is usual.
bool HasRunsOfKinds(std::span<const SampledPlace> places) {
  constexpr int kMostBreaks = 8;  // More are the work of a column such as the hour.
  std::vector<double> overlaps;
  for (size_t i = 1; i < places.size(); ++i) {
    const auto& before = places[i - 1];
    if (std::min(before.tally.rows, places[i].tally.rows) < kComparedRecords / 4.0) continue;
    double& overlap = overlaps.emplace_back();
    for (const auto& [feature, share] : places[i].shares) {
      const auto found = before.shares.find(feature);
      if (found != before.shares.end()) overlap += std::min(share, found->second);
    }
  }
  std::ranges::sort(overlaps);
  if (overlaps.empty()) return false;
  const double far_less = 0.7 * overlaps[overlaps.size() / 2] - 0.02;
  const auto breaks = std::ranges::lower_bound(overlaps, far_less) - overlaps.begin();
  return breaks > 0 && breaks <= kMostBreaks;
}

// Whether the rows are known to come hour after hour.
bool FollowsTheClock(std::span<const SampledPlace> places) {
  std::set<Feature> hours;
  for (const SampledPlace& place : places) {
    if (place.hour) hours.insert(*place.hour);
  }
  return hours.size() >= 4;
}

// A straight line through the click rates of some periods.
struct Trend {
  double first_rate = 0;
  double last_rate = 0;
  double explained = 0;  // This and the next are chi-squared.
  double lack_of_fit = 0;
  double freedom = 0;

  // Whether the rates leave the line by more than chance, which is passed about once in a thousand
  // times, and by more than this share of its variance. A single jump leaves a third.
  bool Strays(double bend) const {
    return lack_of_fit > freedom + 3.1 * std::sqrt(2 * freedom) + 6 + bend * explained;
  }
  // No night drifts so far. The input is sorted by something that predicts the label.
  bool IsSteep() const {
    return explained > 50 && std::max(first_rate, last_rate) > 3 * std::min(first_rate, last_rate);
  }
};

PlaceTally Sum(std::span<const PlaceTally> tallies) {
  PlaceTally all;
  for (const PlaceTally& tally : tallies) all.Add(tally);
  return all;
}

Trend FitTrend(std::span<const PlaceTally> places, size_t count) {
  const PlaceTally all = Sum(places);
  std::vector<PlaceTally> periods(std::min(count, places.size()));
  for (size_t i = 0; i < places.size(); ++i) {
    periods[i * periods.size() / places.size()].Add(places[i]);
  }
  const double variance = all.rate() * (1 - all.rate());
  if (periods.size() < 3 || variance <= 0) return {};
  double time_squares = 0;
  double products = 0;
  double rate_squares = 0;
  for (const PlaceTally& period : periods) {
    const double time = period.time() - all.time();
    const double rate = period.rate() - all.rate();
    time_squares += period.rows * time * time;
    products += period.rows * time * rate;
    rate_squares += period.rows * rate * rate;
  }
  const double slope = products / time_squares;
  const double explained = slope * products / variance;
  return {.first_rate = all.rate() + slope * (periods.front().time() - all.time()),
          .last_rate = all.rate() + slope * (periods.back().time() - all.time()),
          .explained = explained,
          .lack_of_fit = rate_squares / variance - explained,
          .freedom = static_cast<double>(periods.size() - 2)};
}

// Few periods show a slow cycle best, and many a single odd hour.
bool LeavesItsTrend(std::span<const PlaceTally> places, double bend) {
  return FitTrend(places, 6).Strays(bend) || FitTrend(places, 24).Strays(bend);
}

}  // namespace

absl::StatusOr<Course> FindCourse(const CutInput& input, std::span<const Segment> segments) {
  NJ_ASSIGN_OR_RETURN(const auto places, SamplePlaces(input, segments, kSampleForCourse));
  if (places.empty()) return Course::kSteady;
  if (HasRunsOfKinds(places)) return Course::kRunsOfKinds;
  std::vector<PlaceTally> tallies;
  for (const SampledPlace& place : places) tallies.push_back(place.tally);
  const Trend trend = FitTrend(tallies, 24);
  if (trend.IsSteep()) return Course::kRunsOfKinds;
  // A day nearly always has a cycle, so there it is drift that needs the evidence. A trend is
  // none: where traffic peaks in the evening, few clicks cannot tell a cycle from a line.
  const bool is_day = FollowsTheClock(places);
  if (is_day && Sum(tallies).clicks < kSampleForCourse.clicks / 2 &&
      PlaceModel(places).DriftOfEffects() == 0) {
    return Course::kUnevenRate;
  }
  const double bend = is_day ? 0.03 : 0.1;
  const bool uneven =
      LeavesItsTrend(tallies, bend) && LeavesItsTrend(PlaceModel(places).TalliesAtOneMix(), bend);
  return uneven ? Course::kUnevenRate : Course::kSteady;
}

absl::StatusOr<Drift> MeasureDrift(const CutInput& input, std::span<const Segment> segments,
                                   std::optional<double> rise_before) {
  NJ_ASSIGN_OR_RETURN(const auto places, SamplePlaces(input, segments, kSampleForDrift));
  const PlaceModel model(places);
  const double of_effects = model.DriftOfEffects();
  const std::optional<double> rise = RiseByDrift(model.levels(), of_effects);
  return Drift{rise ? DriftBeyondMean(*rise, rise_before) : 0, of_effects > kHarmfulDrift, rise};
}

std::vector<Segment> HoldBack(double share, uint64_t least_bytes, std::vector<Segment>& segments) {
  std::vector<Segment> sample;
  double owed = 0;
  for (Segment& segment : segments) {
    owed += share * static_cast<double>(segment.bytes());
    if (owed < static_cast<double>(std::min(least_bytes, segment.bytes()))) continue;
    const uint64_t bytes = std::min(static_cast<uint64_t>(owed), segment.bytes());
    sample.push_back({segment.file, segment.begin, segment.begin + bytes});
    segment.begin += bytes;
    owed -= static_cast<double>(bytes);
  }
  std::erase_if(segments, [](const Segment& segment) { return segment.bytes() == 0; });
  return sample;
}

}  // namespace nightjar
