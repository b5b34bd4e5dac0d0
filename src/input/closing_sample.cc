#include "input/closing_sample.h"

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <cmath>
#include <numeric>
#include <set>

#include "blob/parallel.h"
#include "input/column_names.h"

namespace nightjar {
namespace {

constexpr int kPlaces = 72;
// Reading at one place ends with its share of these clicks, or with this many bytes or files.
constexpr double kClicks = 30'000;
constexpr uint64_t kPlaceBytes = 2 << 20;
constexpr int kPlaceFiles = 128;
constexpr uint64_t kComparedRecords = 256;
constexpr size_t kComparedFeatures = 16'384;

struct PlaceTally {
  double rows = 0;
  double clicks = 0;
  double times = 0;  // The sum of each row's time: the share of the input that lies before it.

  void Add(const PlaceTally& other) {
    rows += other.rows;
    clicks += other.clicks;
    times += other.times;
  }
  double rate() const { return clicks / rows; }
  double time() const { return times / rows; }
};

struct SampledPlace {
  double time = 0;
  pb::Split split;
  PlaceTally tally;
  absl::flat_hash_map<Feature, float> shares;  // Of the features in its first rows.
  std::optional<Feature> hour;                 // That most of those have.
};

// The column that gives the hour, unless the input is known to span several days.
std::optional<int> HourColumn(const pb::InputSpec& spec) {
  constexpr std::array<std::string_view, 2> kWords{"hour", "hr"};
  std::optional<int> found;
  for (int column = 0; column < spec.encodings_size(); ++column) {
    const pb::ColumnEncoding& encoding = spec.encodings(column);
    if (encoding.type() == pb::ColumnEncoding::WEEKDAY && !encoding.one_day()) return std::nullopt;
    const bool is_hour =
        encoding.type() == pb::ColumnEncoding::HOUR || NameHasWord(encoding.source(), kWords);
    if (is_hour && !found) found = column;
  }
  return found;
}

std::optional<Feature> Majority(std::vector<Feature> features) {
  if (features.empty()) return std::nullopt;
  std::ranges::sort(features);
  const Feature median = features[features.size() / 2];
  const bool has_most = 2 * std::ranges::count(features, median) > std::ssize(features);
  return has_most ? std::optional(median) : std::nullopt;
}

std::vector<SampledPlace> ChoosePlaces(const CutInput& input, std::span<const Segment> segments) {
  double total = 0;
  for (const Segment& segment : segments) total += static_cast<double>(segment.bytes());
  std::vector<SampledPlace> places;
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

void CountFeatures(const Rows& rows, SampledPlace& place) {
  std::vector<Feature> features(rows.features.begin(), rows.features.end());
  for (const auto& column : rows.columns)
    features.insert(features.end(), column.begin(), column.end());
  features.resize(std::min(features.size(), kComparedFeatures));
  for (const Feature feature : features) {
    place.shares[feature] += 1 / static_cast<float>(features.size());
  }
}

absl::Status ReadPlace(const pb::InputSpec& spec, double clicks, SampledPlace& place) {
  SplitReader reader(spec, std::move(place.split));
  for (Rows rows; place.tally.clicks < clicks; rows.clear()) {
    NJ_ASSIGN_OR_RETURN(const uint64_t records, reader.Read(kComparedRecords, rows));
    if (records == 0) break;
    if (place.shares.empty()) {
      CountFeatures(rows, place);
      if (const auto column = HourColumn(spec)) place.hour = Majority(rows.columns[*column]);
    }
    const auto count = static_cast<double>(rows.size());
    place.tally.Add(
        {count, std::reduce(rows.labels.begin(), rows.labels.end(), 0.0), count * place.time});
  }
  return absl::OkStatus();
}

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

Trend FitTrend(std::span<const SampledPlace> places, const PlaceTally& all, size_t count) {
  std::vector<PlaceTally> periods(std::min(count, places.size()));
  for (size_t i = 0; i < places.size(); ++i) {
    periods[i * periods.size() / places.size()].Add(places[i].tally);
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

}  // namespace

absl::StatusOr<Course> FindCourse(const CutInput& input, std::span<const Segment> segments) {
  std::vector<SampledPlace> places = ChoosePlaces(input, segments);
  const double clicks = kClicks / static_cast<double>(std::max<size_t>(places.size(), 1));
  NJ_RETURN_IF_ERROR(ForEachInParallel(
      places.size(), [&](size_t place) { return ReadPlace(input.spec(), clicks, places[place]); }));
  std::erase_if(places, [](const SampledPlace& place) { return place.tally.rows == 0; });
  if (places.empty()) return Course::kSteady;
  if (HasRunsOfKinds(places)) return Course::kRunsOfKinds;
  PlaceTally all;
  for (const SampledPlace& place : places) all.Add(place.tally);
  // Few periods show a slow cycle best, and many a single odd hour.
  const Trend coarse = FitTrend(places, all, 6);
  const Trend fine = FitTrend(places, all, 24);
  if (fine.IsSteep()) return Course::kRunsOfKinds;
  // A day nearly always has a cycle, so there it is drift that needs the evidence.
  const bool is_day = FollowsTheClock(places);
  if (is_day && all.clicks < kClicks / 2 && fine.explained < 100) return Course::kUnevenRate;
  const double bend = is_day ? 0.03 : 0.1;
  return coarse.Strays(bend) || fine.Strays(bend) ? Course::kUnevenRate : Course::kSteady;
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
