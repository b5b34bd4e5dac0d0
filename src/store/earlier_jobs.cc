#include "store/earlier_jobs.h"

namespace nightjar {
namespace {

// A command that follows a job may see its end only after the next job has started.
constexpr int kAlwaysRemembered = 2;
// Every agent reads the list, and keeps the copies of the unfinished jobs in it.
constexpr int kMostRemembered = 8;

}  // namespace

pb::CurrentJob Succeed(pb::CurrentJob current, pb::CurrentJob next) {
  next.set_newest_job(NewestJob(current));
  next.clear_earlier();
  if (current.job().empty()) return next;
  std::vector<pb::CurrentJob> jobs(current.earlier().begin(), current.earlier().end());
  if (!current.ended()) current.set_abandoned("another command replaced it, with --fresh");
  current.set_ended(true);
  current.clear_earlier();
  current.clear_newest_job();
  current.clear_logins();
  current.clear_agent();
  current.clear_address();
  current.clear_page();
  jobs.insert(jobs.begin(), std::move(current));
  for (pb::CurrentJob& job : jobs) {
    if (job.job() == next.job()) continue;
    if (job.out() == next.out()) job.set_discarded(true);  // It could no longer publish.
    if (next.earlier_size() < (NeedsCopies(job) ? kMostRemembered : kAlwaysRemembered)) {
      *next.add_earlier() = std::move(job);
    }
  }
  return next;
}

const pb::CurrentJob* FindJobRecord(const pb::CurrentJob& current, const std::string& job) {
  if (current.job() == job) return &current;
  const auto found = std::ranges::find(current.earlier(), job, &pb::CurrentJob::job);
  return found == current.earlier().end() ? nullptr : &*found;
}

bool DiscardCopies(pb::CurrentJob& current, const std::string& job) {
  auto* found = const_cast<pb::CurrentJob*>(FindJobRecord(current, job));
  if (found == nullptr || !found->ended()) return false;
  found->set_discarded(true);
  return true;
}

}  // namespace nightjar
