// Finds the counts by the hour that same_hours.h compares. A label's level table has exact ones if
// the rows have a column of times. Otherwise they come from the gate's record of earlier jobs.
#pragma once

#include <functional>

#include "job/job.pb.h"
#include "registry/gate/same_hours.h"

namespace nightjar {

// What is known of one label in tonight's job and in earlier ones.
struct LabelCounts {
  pb::Night tonight;
  // Picks the label out of an earlier job's record, and gives no rows if that lacks it. Without
  // this function the label is the first one, whose hours the jobs' slices also tell apart.
  std::function<pb::Night(const pb::Night&)> in_record;
  // The label's averages before and after training, which hold its level table. May be null.
  const pb::ColumnAverages* before = nullptr;
  const pb::ColumnAverages* after = nullptr;
  double lift =
      1;  // The rates of tonight's hours are divided by it, as that of `tonight` has been.
};

// The verdict is empty in a series of nights.
HoursVerdict JudgeByHours(const pb::InputSpec& spec, const pb::GatePlan& plan,
                          const LabelCounts& label);

// Such as "the hour 12" or "the hours 0-5, 9".
std::string NameOfHours(uint32_t hours);
// The reason for a refusal.
std::string DescribeClickRate(const OddHours& odd);

// Drops the slices of a job that is too old for slices.h, except the tallies in `kept` and those
// that tell its hours apart.
void KeepOnlySlicesOfHours(const pb::InputSpec& spec, std::string kept, pb::Night& job);

}  // namespace nightjar
