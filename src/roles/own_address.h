#pragma once

#include <string>

#include "base/status.h"
#include "protocol/agent.pb.h"

namespace nightjar {

// Fills in the hosts that the user left out. Whoever shares the store can probably reach the
// address from which this machine reaches it; with an embedded store, that is loopback.
// Unavailable while this machine has no way to the store.
absl::StatusOr<pb::ListenSpec> CompleteListenSpec(pb::ListenSpec given,
                                                  const std::string& store_url);

}  // namespace nightjar
