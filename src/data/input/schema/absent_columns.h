// Columns may come and go in a series of warm starts. A model remembers those that have gone, so
// that their weights serve again when they are back.
#pragma once

#include <string>
#include <vector>

#include "job/job.pb.h"

namespace nightjar {

// The columns and crosses of a model, and then those that it remembers. `input` may be null.
std::vector<pb::AbsentColumn> KnownColumns(const pb::InputSpec* input);

bool IsAbsent(const std::string& name, const pb::InputSpec& input);

// Has `spec` remember the columns that `previous` knows and it lacks. AddCrosses does the crosses.
void NoteAbsentColumns(const pb::InputSpec* previous, pb::InputSpec& spec);

}  // namespace nightjar
