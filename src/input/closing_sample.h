// A model is calibrated to the rows that it saw last, yet it serves all of the next day. Where the
// input's end is unlike its whole, a share of it is drawn evenly from all parts and trained last.
#pragma once

#include <optional>

#include "input/cut_input.h"

namespace nightjar {

// How the rows change from the input's start to its end.
enum class Course {
  kSteady,       // Not at all, or by drift. The latest rows are the best guide to tomorrow.
  kUnevenRate,   // The click rate has a daily cycle, or the last hour lacks its clicks.
  kRunsOfKinds,  // At some place, most features give way to others, or one sorts the rows.
};

// Reads the heads of some of the segments, which are all of the input, in order.
absl::StatusOr<Course> FindCourse(const CutInput& input, std::span<const Segment> segments);

// What has changed since the rows of a closing sample, which are half a day old on average.
struct Drift {
  double level = 0;         // The log odds of a click.
  bool of_effects = false;  // Enough that old rows would harm the weights.
  std::optional<double>
      rise;  // In the level, from the input's start to its end. For the next night.
};

// For an uneven rate. It reads more than FindCourse.
absl::StatusOr<Drift> MeasureDrift(const CutInput& input, std::span<const Segment> segments,
                                   std::optional<double> rise_before);

// Takes `share` of the text out of `segments`, and returns it in order, in bits of at least
// `least_bytes` where the files allow. Each is the head of a segment, which is cheap to reach.
std::vector<Segment> HoldBack(double share, uint64_t least_bytes, std::vector<Segment>& segments);

}  // namespace nightjar
