// No model is published if a file of its input has changed. That takes a request for each remote
// file once the model is exported, and one machine would need ten seconds for a large night's. So
// workers ask. They only ever say that all is well: for anything else the master asks again itself,
// and has the patience and the words for what it finds.
#pragma once

#include "data/input/plan/planner.h"

namespace nightjar {

// The training files, the held-out ones and the empty ones.
absl::StatusOr<std::vector<BlobInfo>> FilesToCheck(const pb::InputPlan& plan);

// Splits of purpose INPUT_CHECK that hold all of the remote ones. None if the master alone would be
// as quick.
std::vector<pb::Split> PlanInputChecks(std::vector<BlobInfo> files, uint32_t workers);

// The number of the split's files, if all are soon found unchanged. Otherwise 0.
uint64_t CountUnchangedFiles(const pb::Split& split);

// Like CheckUnchanged. `found_unchanged` is the sum of those counts.
absl::Status CheckRestOfInput(std::vector<BlobInfo> files, uint64_t found_unchanged);

}  // namespace nightjar
