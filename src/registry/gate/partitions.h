// A job of --only-new may hold only some partitions of its hours, as when one region's file came
// late. Its click rate is then that of those partitions, and not that of the whole traffic.
#pragma once

#include "job/job.pb.h"
#include "registry/gate/series.h"

namespace nightjar {

// The click rate that earlier jobs had in tonight's key=value folders, over the rate of all their
// rows. It is 1 if the job has the usual folders, or if their past is too small to tell. `url` is
// that of any of its files, and `plan` has its slices.
double LiftOfPartitions(const pb::InputSpec& spec, const std::string& url,
                        const pb::GatePlan& plan);

// Old jobs lose their slices. But where partitions now come in separate jobs, only an old job shows
// them side by side, until the series has seen each hour of each alone. So this returns the tallies
// that each job must keep: for each column of few values, those of the latest job that had the
// most.
std::vector<std::string> SlicesToKeepOfPartitions(const pb::InputSpec& spec, const Nights& jobs);

}  // namespace nightjar
