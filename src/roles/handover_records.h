// The part of a handover that needs the store: choosing where a server's files go, and recording
// that they have gone. Candidates do it for the other agents, which may have no way to the store.
#pragma once

#include "protocol/cluster.pb.h"
#include "store/job_store.h"

namespace nightjar {

// Blocks. A question may be repeated, also to several agents at once.
pb::HandoverAnswer AnswerFromStore(const JobStore& store, const pb::HandoverQuestion& question);

}  // namespace nightjar
