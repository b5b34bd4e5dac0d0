// Logs are filed in folders such as date=2027-01-31/hour=18, but a request has no folder. If the
// rows have the same time in a field, a model that learnt from both would divide the daily cycle
// between them, and a request would get only the field's part. So such a folder is no feature.
// See journal/time-folders.md.
#pragma once

#include "data/input/schema/schema.h"

namespace nightjar {

// ChooseEncodings, which also takes those folders out of `spec` and `sample`. A folder stays if
// an option or a cross names it, or if a field repeats it only in part. Every scored row must then
// give it.
absl::Status ChooseEncodingsOfFeatures(TextSample& sample, const SchemaHints& hints,
                                       pb::InputSpec& spec);

}  // namespace nightjar
