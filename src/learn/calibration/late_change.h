// Tells whether the level has moved in the course of a job. A shard keeps its part of the level
// sample in the order of training, so the sample's last rows are the job's last. See
// journal/bugs/deep-misses-calibration.md.
#pragma once

#include <optional>
#include <span>

#include "job/job.pb.h"
#include "nightjar/rows.h"

namespace nightjar {

// `rows` are the next of one shard's sample, and `sums` have all before them.
void AddCourseSums(const pb::JobSpec& job, const Rows& rows, std::span<const float> margins,
                   pb::EvalSums& sums);

// By how much the last rows' level is above the whole job's, in log odds, if that is beyond chance.
std::optional<double> LateChange(const pb::EvalSums& sample);

}  // namespace nightjar
