// Shows whether this machine can reach a server again, without staking a worker on it.
#pragma once

#include <string>

#include "base/status.h"

namespace nightjar {

// Blocks until the server has answered, or the connection has failed.
absl::Status TryLinkToServer(const std::string& address, const std::string& job_key);

}  // namespace nightjar
