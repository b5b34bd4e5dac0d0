#pragma once

#include <string>
#include <vector>

#include "base/status.h"
#include "core/protocol/agent.pb.h"

namespace nightjar {

// Fills in the hosts that the user left out. Whoever shares the store can probably reach the
// address from which this machine reaches it; with an embedded store, that is loopback.
// An agent that joins through `seeds` may have a way only to those. Unavailable while this machine
// has a way to neither.
absl::StatusOr<pb::ListenSpec> CompleteListenSpec(pb::ListenSpec given,
                                                  const std::string& store_url,
                                                  const std::vector<std::string>& seeds = {});

}  // namespace nightjar
