#pragma once

#include "protocol/gate.pb.h"

namespace nightjar {

// What the page shows of the versions in `out` and of tonight's checks, as a JSON object. It is
// made at submission, so that no viewer can make the master wait for storage.
std::string MakeOverview(const std::string& out, const pb::GatePlan& gate);

}  // namespace nightjar
