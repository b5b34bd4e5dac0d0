#pragma once

#include "job/gate.pb.h"
#include "registry/model_io/manifest.h"

namespace nightjar {

struct GateResults {
  pb::GatePlan plan;
  bool judged = false;  // The checks after training have run too.
  std::vector<Refusal> refusals = {};
};

// What the page shows of the versions in `out` and of tonight's checks, as a JSON object. It is
// made at submission and after publishing, so that no viewer can make the master wait for storage.
std::string MakeOverview(const std::string& out, const GateResults& gate);

}  // namespace nightjar
