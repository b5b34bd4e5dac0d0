// A torn line has lost its weight, so nothing says how many clicks it held. Lines that are torn at
// random take the same share of clicks as of rows, on average, and --max-damaged allows that.
#pragma once

#include "job/tallies.h"
#include "registry/gate/findings.h"

namespace nightjar {

// Objects, as `lost-clicks`, if more of such lines show a click than chance explains.
void CheckUnweighedClicks(const pb::JobSpec& job, const Tallies& tallies, Findings& findings);

}  // namespace nightjar
