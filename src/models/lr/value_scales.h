#pragma once

#include "nightjar/rows.h"
#include "protocol/job.pb.h"

namespace nightjar {

// AdaGrad moves every weight by about the same amount, which suits values near 1. This gives a
// divisor to the sample's most frequent features whose values are far from that.
void ChooseValueScales(const Rows& sample, pb::InputSpec& spec);

}  // namespace nightjar
