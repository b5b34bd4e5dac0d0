#pragma once

#include <string>

#include "protocol/agent.pb.h"

namespace nightjar {

// Fills in the hosts that the user left out. Whoever shares the store can probably reach the
// address from which this machine reaches it; with an embedded store, that is loopback.
pb::ListenSpec CompleteListenSpec(pb::ListenSpec given, const std::string& store_url);

}  // namespace nightjar
