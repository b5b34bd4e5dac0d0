// The jobs that a cluster's current record lists. cluster/store/earlier_jobs.h has the rules for
// that list.
#pragma once

#include <vector>

#include "cluster/records/records.pb.h"

namespace nightjar {

// The current job, if there is one, and then the earlier ones.
inline std::vector<pb::CurrentJob> JobRecords(const pb::CurrentJob& current) {
  std::vector<pb::CurrentJob> jobs(current.earlier().begin(), current.earlier().end());
  if (!current.job().empty()) jobs.insert(jobs.begin(), current);
  return jobs;
}

// Whether the agents must keep the job's replicas.
inline bool NeedsReplicas(const pb::CurrentJob& job) {
  return !job.succeeded() && !job.discarded();
}

inline bool RunsCustomWorker(const pb::AgentRecord& agent, bool job_brings_code) {
  return job_brings_code ? agent.allows_code() : agent.has_program();
}

}  // namespace nightjar
