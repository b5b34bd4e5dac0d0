// Turns --cross into columns of the schema. ColumnEncoder makes their features.
#pragma once

#include "base/status.h"
#include "job/job.pb.h"

namespace nightjar {

// Appends the crosses of a warm start's model, if its columns remain, and those of `spec.crosses`.
// `previous` may be null.
absl::Status AddCrosses(const pb::InputSpec* previous, pb::InputSpec& spec);

}  // namespace nightjar
