// Runs the real agent on a simulated machine, where it starts real masters, servers and sessions.
#pragma once

#include "cluster/agent/agent.h"
#include "sim/cluster/machine.h"

namespace nightjar::sim {

// The process owns the agent.
Agent& HostAgent(Machine& machine, Process& process);

}  // namespace nightjar::sim
