#pragma once

#include <span>

#include "nightjar/rows.h"
#include "nightjar/types.h"

namespace nightjar {

// Leaves the range of ratings to WidenRange.
void AddLabels(const Rows& rows, LabelSums& sums);
void WidenRange(std::span<const float> ratings, LabelSums& sums);
void AddLabels(const LabelSums& more, LabelSums& sums);

}  // namespace nightjar
