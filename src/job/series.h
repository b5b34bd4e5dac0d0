// What a job hands on to the next warm start, beside its weights.
#pragma once

#include "job/job.pb.h"

namespace nightjar {

// Takes in the range of the trained ratings, if the master has found one.
void AdoptRatingRange(const pb::ColumnAverages& found, pb::JobSpec& job);

// The job as its model records it. `rows_trained` covers all epochs.
pb::JobSpec AsPublished(pb::JobSpec job, uint64_t rows_trained);

// For a model from before 0.3.0, which tells only the `rows` of its last job.
void GuessSeries(uint64_t rows, pb::JobSpec& model);

// Two versions with the same revision have the same weights. `forget` changes those of a job.
inline std::string RevisionOf(const pb::JobSpec& model) {
  return model.id() + "-" + std::to_string(model.series().forgotten_at());
}

}  // namespace nightjar
