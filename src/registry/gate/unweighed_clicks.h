// Nothing in a line that has lost its weight or trials says how many clicks it held. "1,ad7" reads
// the same whether it weighed 10 or 40,000, so only the user can bound it.
#pragma once

#include "job/job.pb.h"
#include "job/tallies.h"
#include "registry/gate/findings.h"

namespace nightjar {

// Objects to any such line, as `lost-clicks`. With --max-weight, it charges each that many clicks,
// and objects if they may then hold more than --max-damaged of all clicks.
void CheckUnweighedClicks(const pb::JobSpec& job, const Tallies& tallies,
                          const pb::LabelTotals& trained, Findings& findings);

}  // namespace nightjar
