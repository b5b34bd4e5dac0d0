#pragma once

#include "nightjar/rows.h"
#include "nightjar/types.h"

namespace nightjar {

// These leave the range of ratings as it is.
void AddLabels(const Rows& rows, LabelSums& sums);
void AddLabels(const LabelSums& more, LabelSums& sums);

}  // namespace nightjar
