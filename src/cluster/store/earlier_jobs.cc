#include "cluster/store/earlier_jobs.h"

namespace nightjar {
namespace {

// A command that follows a job may see its end only after the next job has started.
constexpr int kAlwaysRemembered = 2;
// Every agent reads the list, and keeps the replicas of the unfinished jobs in it.
constexpr int kMostRemembered = 8;

// Like Succeed, but forgets no job.
pb::CurrentJob Displace(pb::CurrentJob current, pb::CurrentJob next) {
  next.set_newest_job(NewestJob(current));
  next.clear_earlier();
  // A cluster is named after its first job.
  next.set_cluster(current.cluster().empty() ? next.job() : current.cluster());
  if (current.job().empty()) return next;
  std::vector<pb::CurrentJob> jobs(current.earlier().begin(), current.earlier().end());
  if (!current.ended() && !Outranks(next.priority(), next.out(), current)) {
    current.set_abandoned(kReplacedByFresh);
    current.set_ended(true);
  }
  current.clear_earlier();
  current.clear_newest_job();
  current.clear_cluster();
  current.clear_agent();
  current.clear_address();
  current.clear_page();
  jobs.insert(jobs.begin(), std::move(current));
  for (pb::CurrentJob& job : jobs) {
    if (job.job() == next.job()) continue;
    if (job.ended()) job.clear_logins();  // The command that resumes it brings its own.
    if (job.out() == next.out()) job.set_discarded(true);  // It could no longer publish.
    *next.add_earlier() = std::move(job);
  }
  return next;
}

}  // namespace

pb::CurrentJob Succeed(pb::CurrentJob current, pb::CurrentJob next) {
  next = Displace(std::move(current), std::move(next));
  int resumable = 0;
  for (pb::CurrentJob& job : std::exchange(*next.mutable_earlier(), {})) {
    const bool stays =
        !job.ended() || (NeedsReplicas(job) ? ++resumable <= kMostRemembered
                                            : next.earlier_size() < kAlwaysRemembered);
    if (stays) *next.add_earlier() = std::move(job);
  }
  return next;
}

pb::CurrentJob NextRun(pb::CurrentJob job) {
  job.set_run(job.run() + 1);
  // Only a master that has ended the job itself is known to have stopped publishing.
  if (job.ended() && job.abandoned().empty()) job.clear_publishing();
  job.clear_ended();
  job.clear_abandoned();
  job.clear_agent();
  job.clear_address();
  job.clear_fruitless_claims();
  job.clear_stranded();
  job.clear_failed_on();
  job.clear_last_crash();
  job.clear_silent();
  job.clear_copiers();
  job.clear_outgrown();
  return job;
}

bool ResumeSuspended(pb::CurrentJob& current) {
  const auto suspended = std::ranges::find(current.earlier(), false, &pb::CurrentJob::ended);
  if (!current.ended() || suspended == current.earlier().end()) return false;
  current = Displace(current, NextRun(*suspended));
  return true;
}

const pb::CurrentJob* FindJobRecord(const pb::CurrentJob& current, const std::string& job) {
  if (current.job() == job) return &current;
  const auto found = std::ranges::find(current.earlier(), job, &pb::CurrentJob::job);
  return found == current.earlier().end() ? nullptr : &*found;
}

bool DiscardCopies(pb::CurrentJob& current, const std::string& job) {
  pb::CurrentJob* found = FindJobRecord(current, job);
  if (found == nullptr || !found->ended()) return false;
  found->set_discarded(true);
  return true;
}

}  // namespace nightjar
