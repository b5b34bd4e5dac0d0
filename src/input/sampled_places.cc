#include "input/sampled_places.h"

#include <algorithm>
#include <cmath>
#include <numeric>

#include "base/numbers.h"
#include "blob/parallel.h"
#include "input/column_names.h"

namespace nightjar {
namespace {

constexpr int kPlaces = 72;
constexpr int kPlaceFiles = 128;
constexpr size_t kComparedFeatures = 16'384;
constexpr size_t kSketchedFeatures = 32 << 20;  // In all places together.

// The segments from one place to the next.
struct Stretch {
  double time = 0;
  std::span<const Segment> segments;
};

std::vector<Stretch> ChooseStretches(std::span<const Segment> segments) {
  double total = 0;
  for (const Segment& segment : segments) total += static_cast<double>(segment.bytes());
  std::vector<Stretch> stretches;
  double before = 0;
  for (size_t i = 0, first = 0; i < segments.size(); ++i) {
    const double time = before / total;
    before += static_cast<double>(segments[i].bytes());
    if (i == 0 || std::floor(time * kPlaces) > std::floor(stretches.back().time * kPlaces)) {
      stretches.push_back({.time = time});
      first = i;
    }
    stretches.back().segments = segments.subspan(first, i + 1 - first);
  }
  return stretches;
}

pb::Split HeadOf(const CutInput& input, const Stretch& stretch, uint64_t room) {
  pb::Split split;
  for (const Segment& segment : stretch.segments) {
    if (room == 0 || split.pieces_size() == kPlaceFiles) break;
    const Segment head{segment.file, segment.begin, std::min(segment.end, segment.begin + room)};
    if (input.SeekBytes(head) > kMaxCutArchiveBytes) continue;
    *split.add_pieces() = input.PieceOf(head);
    room -= head.bytes();
  }
  return split;
}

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

void CountFeatures(const Rows& rows, SampledPlace& place) {
  std::vector<Feature> features(rows.features.begin(), rows.features.end());
  for (const auto& column : rows.columns)
    features.insert(features.end(), column.begin(), column.end());
  features.resize(std::min(features.size(), kComparedFeatures));
  for (const Feature feature : features) {
    place.shares[feature] += 1 / static_cast<float>(features.size());
  }
}

void Sketch(const Rows& rows, SketchedRows& sketch) {
  const auto add = [&](uint64_t feature) {
    sketch.slots.push_back(static_cast<SketchedRows::Slot>(Mix64(feature)));
  };
  for (size_t row = 0, entry = 0; row < rows.size(); ++row) {
    for (const auto& column : rows.columns) add(column[row]);
    // A real value counts by its sign and size.
    for (; !rows.row_ends.empty() && entry < rows.row_ends[row]; ++entry) {
      add(rows.features[entry] + (std::bit_cast<uint32_t>(rows.values[entry]) >> 22));
    }
    sketch.labels.push_back(rows.labels[row]);
    sketch.starts.push_back(static_cast<uint32_t>(sketch.slots.size()));
  }
}

absl::Status ReadPlace(const pb::InputSpec& spec, pb::Split split, double clicks, size_t features,
                       SampledPlace& place) {
  SplitReader reader(spec, std::move(split));
  for (Rows rows; place.tally.clicks < clicks; rows.clear()) {
    NJ_ASSIGN_OR_RETURN(const uint64_t records, reader.Read(kComparedRecords, rows));
    if (records == 0) break;
    if (place.shares.empty()) {
      CountFeatures(rows, place);
      if (const auto column = HourColumn(spec)) place.hour = Majority(rows.columns[*column]);
    }
    if (place.sketch.slots.size() + place.sketch.size() < features) Sketch(rows, place.sketch);
    const auto count = static_cast<double>(rows.size());
    place.tally.Add(
        {count, std::reduce(rows.labels.begin(), rows.labels.end(), 0.0), count * place.time});
  }
  return absl::OkStatus();
}

}  // namespace

absl::StatusOr<std::vector<SampledPlace>> SamplePlaces(const CutInput& input,
                                                       std::span<const Segment> segments,
                                                       SampleSize size) {
  const std::vector<Stretch> stretches = ChooseStretches(segments);
  const size_t count = stretches.size();
  std::vector<SampledPlace> places(count);
  NJ_RETURN_IF_ERROR(ForEachInParallel(count, [&](size_t i) {
    places[i].time = stretches[i].time;
    return ReadPlace(input.spec(), HeadOf(input, stretches[i], size.bytes / count),
                     size.clicks / static_cast<double>(count), kSketchedFeatures / count,
                     places[i]);
  }));
  std::erase_if(places, [](const SampledPlace& place) { return place.tally.rows == 0; });
  return places;
}

}  // namespace nightjar
