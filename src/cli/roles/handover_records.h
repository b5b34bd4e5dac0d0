// The part of a handover that needs the store: choosing where a server's files go, and recording
// that they have gone. Delegates do it for the other agents, which may have no way to the store.
#pragma once

#include <set>

#include "cluster/records/cluster.pb.h"
#include "cluster/store/job_store.h"
#include "core/protocol/master_state.pb.h"

namespace nightjar {

// Blocks. A question may be repeated, also to several agents at once.
pb::HandoverAnswer AnswerFromStore(const JobStore& store, const pb::HandoverQuestion& question);

// The agents whose files of a suspended job need a twin, and have somewhere to go. Blocks.
absl::StatusOr<std::set<std::string>> FindCopiers(const JobStore& store, const std::string& job,
                                                  const pb::MasterState& state,
                                                  const std::set<std::string>& silent);

}  // namespace nightjar
