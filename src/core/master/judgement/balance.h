// Moves healthy attempts, by one rule: only to a better place. See journal/placement.md.
#pragma once

#include "core/master/judgement/preference.h"

namespace nightjar {

// Adds moves that can all be made now, side by side.
void PlanBalance(Arrangement& arrangement, ServerChooser& chooser);

}  // namespace nightjar
