// A job of --only-new may hold only some partitions of its hours, as when one region's file came
// late. Its click rate is then that of those partitions, and not that of the whole traffic.
#pragma once

#include "job/job.pb.h"

namespace nightjar {

// The click rate that earlier jobs had in tonight's key=value folders, over the rate of all their
// rows. It is 1 if the job has the usual folders, or if their past is too small to tell. `url` is
// that of any of its files, and `plan` has its slices.
double LiftOfPartitions(const pb::InputSpec& spec, const std::string& url,
                        const pb::GatePlan& plan);

}  // namespace nightjar
