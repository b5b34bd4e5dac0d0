// The jobs that a cluster's current record lists. cluster/records/earlier_jobs.h has the rules for
// that list.
#pragma once

#include <algorithm>
#include <vector>

#include "cluster/records/records.pb.h"

namespace nightjar {

// The current job, if there is one, and then the earlier ones.
inline std::vector<pb::CurrentJob> JobRecords(const pb::CurrentJob& current) {
  std::vector<pb::CurrentJob> jobs(current.earlier().begin(), current.earlier().end());
  if (!current.job().empty()) jobs.insert(jobs.begin(), current);
  return jobs;
}

// The job's own id, unless it is a continuation: see cluster/records/continuations.h.
inline const std::string& FirstJobOf(const pb::CurrentJob& job) {
  return job.first_job().empty() ? job.job() : job.first_job();
}

// The id under which the store, the agents and status know the job.
inline const std::string& OwnIdOf(const pb::JobRecord& job) {
  return job.continuation_id().empty() ? job.spec().id() : job.continuation_id();
}

inline bool IsRunning(const pb::CurrentJob& job) {
  return !job.job().empty() && !job.ended() && !job.suspended();
}
inline bool IsSuspended(const pb::CurrentJob& job) { return !job.ended() && job.suspended(); }

// Records within the current one: the highest priority first, and then the oldest. A
// continuation is as old as its first job.
using JobsByRank = std::vector<const pb::CurrentJob*>;

inline JobsByRank RankJobs(const pb::CurrentJob& current, bool (*counts)(const pb::CurrentJob&)) {
  JobsByRank jobs;
  if (counts(current)) jobs.push_back(&current);
  for (const pb::CurrentJob& job : current.earlier()) {
    if (counts(job)) jobs.push_back(&job);
  }
  std::ranges::sort(jobs, [](const pb::CurrentJob* a, const pb::CurrentJob* b) {
    return a->priority() != b->priority() ? a->priority() > b->priority()
                                          : FirstJobOf(*a) < FirstJobOf(*b);
  });
  return jobs;
}
inline JobsByRank RunningJobs(const pb::CurrentJob& current) {
  return RankJobs(current, IsRunning);
}
inline JobsByRank SuspendedJobs(const pb::CurrentJob& current) {
  return RankJobs(current, IsSuspended);
}

inline std::string JoinIds(const JobsByRank& jobs) {
  std::string ids;
  for (const pb::CurrentJob* job : jobs) ids += (ids.empty() ? "" : ", ") + job->job();
  return ids;
}

// The job that a command means if it names none: the latest that is under way, or else the latest.
inline const pb::CurrentJob& LatestJob(const pb::CurrentJob& current) {
  const auto is_under_way = [](const pb::CurrentJob& job) {
    return IsRunning(job) && !job.gathering();
  };
  const auto earlier = std::ranges::find_if(current.earlier(), is_under_way);
  return is_under_way(current) || earlier == current.earlier().end() ? current : *earlier;
}

// Whether the agents must keep the job's replicas.
inline bool NeedsReplicas(const pb::CurrentJob& job) {
  return !job.succeeded() && !job.discarded();
}

// Whether some job of the cluster may yet fall back on the job with this id.
inline bool IsFallback(const pb::CurrentJob& current, const std::string& id) {
  const auto falls_back = [&](const pb::CurrentJob& job) {
    return NeedsReplicas(job) && job.fallback() == id;
  };
  return falls_back(current) || std::ranges::any_of(current.earlier(), falls_back);
}

// Only its record keeps a custom job's repeated command from running it again.
inline bool AwaitsItsCommand(const pb::CurrentJob& job) {
  return job.custom_worker() && job.succeeded() && job.unreported() && !job.discarded();
}

// It may go on, but has no master now to look after its replicas.
inline bool IsDormant(const pb::CurrentJob& job) {
  return !job.job().empty() && NeedsReplicas(job) && !IsRunning(job);
}
inline JobsByRank DormantJobs(const pb::CurrentJob& current) {
  return RankJobs(current, IsDormant);
}

inline bool RunsCustomWorker(const pb::AgentRecord& agent, bool job_brings_code) {
  return job_brings_code ? agent.allows_code() : agent.has_program();
}

// If its roles allow workers at all.
inline bool MayRunWorkersOf(const pb::AgentRecord& agent, const pb::CurrentJob& job) {
  return !job.custom_worker() || RunsCustomWorker(agent, !job.code_sha256().empty());
}

inline bool HoldsFilesOf(const pb::AgentRecord& agent, const pb::CurrentJob& job) {
  return std::ranges::count(agent.holds(), job.job()) > 0;
}

}  // namespace nightjar
