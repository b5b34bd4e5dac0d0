// Holds a job's click rate to the rates that the same hours had on earlier days. The rate of
// another hour proves nothing: a quiet hour may always have half the rate of a busy one.
//
// This file has the rule, and hourly_rates.h finds the counts. See journal/hourly-gate.md.
#pragma once

#include <span>

#include "registry/gate/series.h"

namespace nightjar {

// A job that covers this many hours of the day is a night.
constexpr int kLeastHoursOfANight = 20;

// One job's rows in one hour, or in all of its hours if nothing tells those apart.
struct HourRows {
  uint32_t hours = 0;  // A bit for each hour of the day.
  pb::Night counts;    // Only the rows and their mean.
  bool of_night = false;
  bool is_minor = false;  // Another hour of its job has far more rows, so these may be late ones.
};

// Sets `of_night` and `is_minor` in all the parts of one job.
void MarkPartsOfJob(std::span<HourRows> parts);

struct OddHours {
  uint32_t hours = 0;
  double rate = 0;
  double usual = 0;
};

struct HoursVerdict {
  std::optional<OddHours> odd;
  bool is_known = false;  // All the job's hours have had enough clicks to vouch for its rate.
};

// Judges the whole job, and each of its hours unless it is a night. `earlier` has the oldest first.
// `whole` has the job's exact totals, while `parts` may come from a sample.
HoursVerdict CompareWithSameHours(std::span<const HourRows> earlier,
                                  std::span<const HourRows> parts, const pb::Night& whole);

}  // namespace nightjar
