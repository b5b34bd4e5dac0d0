// Carries the values of numeric columns through the readers as they are, for custom workers.
#pragma once

#include "job/job.pb.h"
#include "nightjar/rows.h"

namespace nightjar {

// In the order of Rows::numbers.
std::vector<std::string> NumericColumns(const pb::InputSpec& spec);

// A spec whose rows have one more column for each of those.
pb::InputSpec WithRawNumbers(pb::InputSpec spec);

// Likewise, but only if a PyTorch module reads any, since that slows parsing.
pb::InputSpec WithNumbersOf(const pb::ModuleSpec& module, const pb::InputSpec& spec);
// Adds one for each of the spec's outputs but a first of clicks, after any others.
pb::InputSpec WithFurtherLabels(pb::InputSpec spec);
// Likewise. If the spec lists no outputs, it adds the further labels that the module names itself.
pb::InputSpec WithLabelsOf(const pb::ModuleSpec& module, pb::InputSpec spec);

// Moves those columns to `rows.numbers`, and those of WithFurtherLabels to `rows.further_labels`
// and `rows.excesses`. `spec` is the one that they were read with.
void SplitOffNumbers(const pb::InputSpec& spec, Rows& rows);

}  // namespace nightjar
