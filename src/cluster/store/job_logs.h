// Reads what a job's processes have written in one state folder.
#pragma once

#include "cluster/records/cluster.pb.h"
#include "cluster/store/state_folder.h"

namespace nightjar {

// A master's log holds the job's decisions.
inline bool IsMasterLog(const pb::ProcessLog& log) { return log.name().starts_with("master-"); }

// Leaves out empty logs. Answers any query, and in a size that fits a frame. Blocks.
pb::AgentLogs ReadJobLogs(const StateFolder& folder, const pb::LogQuery& query);

}  // namespace nightjar
