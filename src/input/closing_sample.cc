#include "input/closing_sample.h"

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <cmath>
#include <numeric>

#include "blob/parallel.h"

namespace nightjar {
namespace {

constexpr int kPlaces = 72;
// Reading at one place ends with this many clicks, bytes or files.
constexpr double kPlaceClicks = 400;
constexpr uint64_t kPlaceBytes = 2 << 20;
constexpr int kPlaceFiles = 128;
constexpr uint64_t kComparedRecords = 256;
constexpr size_t kComparedFeatures = 16'384;

struct Tally {
  double rows = 0;
  double clicks = 0;
  double times = 0;  // The sum of each row's time: the share of the input that lies before it.

  void Add(const Tally& other) {
    rows += other.rows;
    clicks += other.clicks;
    times += other.times;
  }
  double rate() const { return clicks / rows; }
  double time() const { return times / rows; }
};

struct Place {
  double time = 0;
  pb::Split split;
  Tally tally;
  absl::flat_hash_map<Feature, float> shares;  // Of the features in its first rows.
};

std::vector<Place> ChoosePlaces(const CutInput& input, std::span<const Segment> segments) {
  double total = 0;
  for (const Segment& segment : segments) total += static_cast<double>(segment.bytes());
  std::vector<Place> places;
  double before = 0;
  uint64_t room = 0;
  for (const Segment& segment : segments) {
    const double time = before / total;
    before += static_cast<double>(segment.bytes());
    if (places.empty() || std::floor(time * kPlaces) > std::floor(places.back().time * kPlaces)) {
      places.push_back({.time = time});
      room = kPlaceBytes;
    }
    if (room == 0 || places.back().split.pieces_size() == kPlaceFiles) continue;
    const Segment head{segment.file, segment.begin, std::min(segment.end, segment.begin + room)};
    if (input.SeekBytes(head) > kMaxCutArchiveBytes) continue;
    *places.back().split.add_pieces() = input.PieceOf(head);
    room -= head.bytes();
  }
  return places;
}

void CountFeatures(const Rows& rows, Place& place) {
  std::vector<Feature> features(rows.features.begin(), rows.features.end());
  for (const auto& column : rows.columns)
    features.insert(features.end(), column.begin(), column.end());
  features.resize(std::min(features.size(), kComparedFeatures));
  for (const Feature feature : features) {
    place.shares[feature] += 1 / static_cast<float>(features.size());
  }
}

absl::Status ReadPlace(const pb::InputSpec& spec, Place& place) {
  SplitReader reader(spec, std::move(place.split));
  for (Rows rows; place.tally.clicks < kPlaceClicks; rows.clear()) {
    NJ_ASSIGN_OR_RETURN(const uint64_t records, reader.Read(kComparedRecords, rows));
    if (records == 0) break;
    if (place.shares.empty()) CountFeatures(rows, place);
    const auto count = static_cast<double>(rows.size());
    place.tally.Add(
        {count, std::reduce(rows.labels.begin(), rows.labels.end(), 0.0), count * place.time});
  }
  return absl::OkStatus();
}

// Whether a few places have far less in common with the next one than is usual.
bool HasRunsOfKinds(std::span<const Place> places) {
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

// Merges the places into so many periods, and fits a straight line to their click rates. True if
// they stray from it by more than chance, and by more than drift bends.
bool StraysFromTrend(std::span<const Place> places, size_t count) {
  constexpr double kBend = 0.1;  // Of the trend's variance. A single jump leaves a third.
  std::vector<Tally> periods(std::min(count, places.size()));
  Tally all;
  for (size_t i = 0; i < places.size(); ++i) {
    periods[i * periods.size() / places.size()].Add(places[i].tally);
    all.Add(places[i].tally);
  }
  const double variance = all.rate() * (1 - all.rate());
  if (periods.size() < 3 || variance <= 0) return false;
  double time_squares = 0;
  double products = 0;
  double rate_squares = 0;
  for (const Tally& period : periods) {
    const double time = period.time() - all.time();
    const double rate = period.rate() - all.rate();
    time_squares += period.rows * time * time;
    products += period.rows * time * rate;
    rate_squares += period.rows * rate * rate;
  }
  const double trend = products * products / time_squares / variance;
  const double lack_of_fit = rate_squares / variance - trend;
  // Chi-squared exceeds this about once in a thousand times.
  const auto freedom = static_cast<double>(periods.size() - 2);
  const double by_chance = freedom + 3.1 * std::sqrt(2 * freedom) + 6;
  return lack_of_fit > by_chance + kBend * trend;
}

}  // namespace

absl::StatusOr<Course> FindCourse(const CutInput& input, std::span<const Segment> segments) {
  std::vector<Place> places = ChoosePlaces(input, segments);
  NJ_RETURN_IF_ERROR(ForEachInParallel(
      places.size(), [&](size_t place) { return ReadPlace(input.spec(), places[place]); }));
  std::erase_if(places, [](const Place& place) { return place.tally.rows == 0; });
  if (places.empty()) return Course::kSteady;
  if (HasRunsOfKinds(places)) return Course::kRunsOfKinds;
  // Few periods show a slow cycle best, and many a single odd hour.
  const bool uneven = StraysFromTrend(places, 6) || StraysFromTrend(places, 24);
  return uneven ? Course::kUnevenRate : Course::kSteady;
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
