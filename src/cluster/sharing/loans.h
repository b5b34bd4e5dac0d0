// Which job each agent is lent to. Every agent works that out from the cluster's current record.
#pragma once

#include "cluster/records/job_records.h"

namespace nightjar {

// What stands for an agent in CurrentJob.loans.
uint64_t LoanKey(const std::string& agent);

// False while at most one job runs, and that has no --max-cores. It then has every agent, and the
// record lists no loans.
bool IsShared(const pb::CurrentJob& current);

// A running job within `current`. Null if the agent is lent to none.
const pb::CurrentJob* BorrowerOf(const pb::CurrentJob& current, const std::string& agent);

// Why a job that has not ended has no master, as a clause. Empty if it should have one.
std::string WhyJobWaits(const pb::CurrentJob& current, const pb::CurrentJob& job);

}  // namespace nightjar
