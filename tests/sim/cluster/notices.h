// The oracle for notices. All or most of one shard's machines get notice, and go when it has run
// out. Nothing may be lost if the other machines have room, or if the job keeps save points.
#pragma once

#include "sim/cluster/masters.h"

namespace nightjar::sim {

// Turns offers that just fit the job into those of a run with notices. It also chooses how large
// the shards are by then, and whether the job keeps save points.
void SetUpForNotices(Scenario& scenario, std::vector<Offer>& offers, Random& random);

// Returns once the machines with notice have gone.
void PreemptWithNotice(Stage& stage, std::deque<Machine>& machines, const Masters& masters);

}  // namespace nightjar::sim
