// Decides which jobs run, and on which agents. It keeps nothing but the current record, which it
// changes by compare-and-swap, so any delegate can take its place. A wrong or outdated decision
// costs only time: an agent leaves a running job only once that job's master has emptied it, and
// a job is not suspended while it is exposed.
#pragma once

#include <map>

#include "base/status.h"
#include "base/time.h"
#include "cluster/sharing/division.h"

namespace nightjar {

// `after` is `before` with one more job, at its head. Lends that job its agents, and suspends jobs
// that it outranks if only that makes room. ResourceExhausted, with a clause, if it has to wait.
absl::StatusOr<pb::CurrentJob> MakeRoom(const pb::CurrentJob& before, pb::CurrentJob after,
                                        const PresentAgents& agents);

// The agents that the job would have in an idle cluster. Fails if its --max-cores is too low.
absl::StatusOr<PresentAgents> AgentsWithinMaxCores(const pb::CurrentJob& job,
                                                   const PresentAgents& agents);

// The record in which the first suspended job runs again, if there is one and no job runs.
std::optional<pb::CurrentJob> ResumeInIdleCluster(const pb::CurrentJob& current);

class Scheduler {
 public:
  // Takes each reading of the store. Returns the agent that should schedule: that of the first
  // master by rank that beats, since the election has already made it the only one. Empty if no
  // master beats.
  std::string Observe(Time now, const pb::CurrentJob& current);

  // Whether Decide could change anything.
  static bool HasWork(const pb::CurrentJob& current);
  // Returns the record to swap in, if any.
  std::optional<pb::CurrentJob> Decide(Time now, const pb::CurrentJob& current,
                                       const PresentAgents& agents);

 private:
  std::map<std::string, std::pair<uint64_t, Time>> beats_;  // By job: the count, and since when.
  Time decided_;
  Time stuck_since_ = Time::max();
};

}  // namespace nightjar
