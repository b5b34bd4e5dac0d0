// A warm start copies all rows of its parent's tables, and --init-tables all rows of the lender's.
// That includes the rows of features that the new job neither reads nor lists as absent, such as a
// dropped cross. The series lists these as *retired*, so that `forget` knows of their rows.
#pragma once

#include "job/job.pb.h"

namespace nightjar {

// `source` is the model from which `job` takes rows.
void NoteRetiredColumns(const pb::JobSpec& source, pb::JobSpec& job);

}  // namespace nightjar
