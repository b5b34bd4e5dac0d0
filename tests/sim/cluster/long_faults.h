// The two weathers that test when a job gives up. Their faults outlast those of a storm.
#pragma once

#include "sim/cluster/chain.h"

namespace nightjar::sim {

// Destroys all machines of a shard, and perhaps others, in each of the chain's first few jobs.
void LoseRings(Stage& stage, std::deque<Machine>& machines, const Chain& chain);

// Pauses any number of machines for 40 s, several times, or takes one away for over five minutes.
void TryPatience(Stage& stage, std::deque<Machine>& machines, const Chain& chain);

// Asks for other numbers of servers. Meanwhile storage may be away, or a ring may be lost.
void ResizeOften(Stage& stage, std::deque<Machine>& machines, const Chain& chain);

}  // namespace nightjar::sim
