// What `from` in a [[matrix]] and --init-tables mean to a submission.
#pragma once

#include "cli/submit/options.h"
#include "data/input/plan/survey.h"
#include "registry/model_io/initial_vectors.h"

namespace nightjar {

// A matrix that the model of --init has goes on from that model, so one job file serves every night
// of a series. Its `from` is then not even looked up.
absl::StatusOr<InitialRows> OpenVectors(const JobOptions& options, const InputSurvey& train);

// Whether the files that `job` started from have changed. The job has its own copy, so files that
// are gone make no difference.
absl::StatusOr<bool> HasOtherVectors(const JobOptions& options, const pb::JobSpec& job);

}  // namespace nightjar
