// Shows which servers this machine can reach, without staking a worker on it.
#pragma once

#include <string>

#include "core/protocol/master.pb.h"

namespace nightjar {

// Leaves out those that do not answer. Blocks until all is known, or the survey's patience ends.
pb::LinkSurvey TryLinksToServers(pb::LinkSurvey servers, const std::string& job_key);

}  // namespace nightjar
