// Rows from places spread evenly along the input, from which the planner judges its order.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <optional>

#include "input/cut_input.h"

namespace nightjar {

// Places are compared by this many of their first records.
constexpr uint64_t kComparedRecords = 256;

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

// Rows in little memory: each feature is hashed to one of a few slots.
struct SketchedRows {
  using Slot = uint16_t;
  static constexpr size_t kSlots = 1 << 16;

  std::vector<float> labels;
  std::vector<uint32_t> starts = {0};
  std::vector<Slot> slots;

  size_t size() const { return labels.size(); }
  std::span<const Slot> operator[](size_t row) const {
    return std::span(slots).subspan(starts[row], starts[row + 1] - starts[row]);
  }
};

struct SampledPlace {
  double time = 0;
  PlaceTally tally;                            // Of all that was read.
  SketchedRows sketch;                         // Its first part.
  absl::flat_hash_map<Feature, float> shares;  // Of the features in its first rows.
  std::optional<Feature> hour;                 // That most of those have.
};

// For all places together. Reading at each ends with its share of either.
struct SampleSize {
  double clicks = 0;
  uint64_t bytes = 0;
};

// Reads the heads of some of the segments, which are all of the input, in order. No place is empty.
absl::StatusOr<std::vector<SampledPlace>> SamplePlaces(const CutInput& input,
                                                       std::span<const Segment> segments,
                                                       SampleSize size);

}  // namespace nightjar
