#include "cluster/records/earlier_jobs.h"

namespace nightjar {
namespace {

// A command that follows a job may see its end only after the next job has started.
constexpr uint32_t kAlwaysRemembered = 2;
// Every agent reads the list, and keeps the replicas of the unfinished jobs in it.
constexpr int kMostRemembered = 8;

void TakeAgentsAway(pb::CurrentJob& job) {
  ReleaseMaster(job);
  job.clear_page();
  job.clear_loans();
  job.clear_gathering();
  if (job.has_demand()) job.mutable_demand()->clear_machines_for_resize();  // It resumes as it is.
}

}  // namespace

pb::CurrentJob PutFirst(pb::CurrentJob current, pb::CurrentJob next) {
  next.set_newest_job(NewestJob(current));
  next.clear_earlier();
  // A cluster is named after its first job.
  next.set_cluster(current.cluster().empty() ? next.job() : current.cluster());
  if (current.job().empty()) return next;
  std::vector<pb::CurrentJob> jobs(current.earlier().begin(), current.earlier().end());
  current.set_suspended(current.suspended());  // Left out, it would be read as true.
  current.clear_earlier();
  current.clear_newest_job();
  current.clear_cluster();
  jobs.insert(jobs.begin(), std::move(current));
  for (pb::CurrentJob& job : jobs) {
    if (job.job() == next.job()) continue;
    if (job.out() == next.out()) {  // It could no longer publish.
      if (!job.ended()) job.set_abandoned(kReplacedByFresh);
      job.set_ended(true);
      job.set_discarded(true);
    }
    if (job.ended()) {
      TakeAgentsAway(job);
      job.clear_logins();  // The command that resumes it brings its own.
    }
    *next.add_earlier() = std::move(job);
  }
  return next;
}

pb::CurrentJob Succeed(pb::CurrentJob current, pb::CurrentJob next) {
  next = PutFirst(std::move(current), std::move(next));
  int resumable = 0;
  int unreported = 0;
  const pb::CurrentJob all = next;
  for (pb::CurrentJob& job : std::exchange(*next.mutable_earlier(), {})) {
    if (job.ended()) job.set_starts_since_end(job.starts_since_end() + 1);
    const bool stays = !job.ended() || (NeedsReplicas(job) && ++resumable <= kMostRemembered) ||
                       (AwaitsItsCommand(job) && ++unreported <= kMostRemembered) ||
                       job.starts_since_end() <= kAlwaysRemembered || IsFallback(all, job.job());
    if (stays) *next.add_earlier() = std::move(job);
  }
  return next;
}

uint32_t LastRunWithoutCommand(const pb::CurrentJob& job) {
  constexpr uint32_t kRunsOfACommand = 10'000;
  return (job.run() / kRunsOfACommand + 1) * kRunsOfACommand - 1;
}

pb::CurrentJob NextRun(pb::CurrentJob job) {
  job.set_run((job.ended() ? LastRunWithoutCommand(job) : job.run()) + 1);
  // Only a master that has ended the job itself is known to have stopped publishing.
  if (job.ended() && job.abandoned().empty()) job.clear_publishing();
  if (job.ended()) job.clear_continuations();
  job.clear_ended();
  job.clear_abandoned();
  job.clear_suspended();
  job.clear_starts_since_end();
  TakeAgentsAway(job);
  ForgetMasters(job);
  return job;
}

void ForgetMasters(pb::CurrentJob& job) {
  ReleaseMaster(job);
  job.clear_page();
  job.clear_fruitless_claims();
  job.clear_stranded();
  job.clear_in_doubt();
  job.clear_opinions();
  job.clear_exposed();
  job.clear_failed_on();
  job.clear_attempt_without_out();
  job.clear_last_crash();
  job.clear_silent();
  job.clear_copiers();
  job.clear_outgrown();
}

void ReleaseMaster(pb::CurrentJob& job) {
  job.clear_agent();
  job.clear_address();
}

void Suspend(pb::CurrentJob& job) {
  job.set_suspended(true);
  TakeAgentsAway(job);
}

const pb::CurrentJob* FindJobRecord(const pb::CurrentJob& current, const std::string& job) {
  if (current.job() == job) return &current;
  const auto found = std::ranges::find(current.earlier(), job, &pb::CurrentJob::job);
  return found == current.earlier().end() ? nullptr : &*found;
}

const pb::CurrentJob* FindJobFor(const pb::CurrentJob& current, const std::string& out) {
  if (current.out() == out) return &current;
  const auto found = std::ranges::find(current.earlier(), out, &pb::CurrentJob::out);
  return found == current.earlier().end() ? nullptr : &*found;
}

bool DiscardCopies(pb::CurrentJob& current, const std::string& job) {
  pb::CurrentJob* found = FindJobRecord(current, job);
  if (found == nullptr || !found->ended()) return false;
  found->set_discarded(true);
  return true;
}

}  // namespace nightjar
