// Collects a job's logs from the machines that ran it, through the links that they keep to the
// delegates.
#pragma once

#include <set>

#include "cluster/store/job_store.h"

namespace nightjar {

struct GatheredLogs {
  std::vector<pb::AgentLogs> answers;
  std::vector<std::string> silent;  // The agents that are listed, and did not answer.
};

// Asks every listed agent, a few at a time, so that a running job hardly notices.
absl::StatusOr<GatheredLogs> GatherLogs(const JobStore& store, const pb::LogQuery& query);

// Those of `agents` that do not answer a query for no logs through that delegate. Blocks for a few
// seconds if there are any.
std::set<std::string> FindSilentAgents(const std::string& secret, const std::string& delegate,
                                       std::set<std::string> agents);

}  // namespace nightjar
