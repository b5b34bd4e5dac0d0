// Finds a column that is known only after the label, as a conversion is after a click.
#pragma once

#include "job/job.pb.h"
#include "nightjar/rows.h"
#include "registry/gate/findings.h"

namespace nightjar {

// For a first night, which has no parent to show what is usual.
// `sample` has rows from all over the input.
void CheckGiveaways(const pb::InputSpec& input, const Rows& sample, Findings& findings);

}  // namespace nightjar
