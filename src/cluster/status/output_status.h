// What the rows that are trained so far show of each output, in a job that lists its outputs.
#pragma once

#include <string>
#include <vector>

#include "core/protocol/status.pb.h"

namespace nightjar {

struct OutputStatus {
  std::string label;
  uint64_t rows = 0;  // That have taught it.
  double mean = 0;    // Of their labels.
  double loss = 0;    // Their mean log loss or deviance.
};

std::vector<OutputStatus> OutputsIn(const pb::JobStatus& status);

}  // namespace nightjar
