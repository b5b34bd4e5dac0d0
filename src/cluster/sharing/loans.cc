#include "cluster/sharing/loans.h"

#include <absl/strings/str_cat.h>

#include "base/numbers.h"

namespace nightjar {

uint64_t LoanKey(const std::string& agent) {
  uint64_t key = 0;
  for (const unsigned char letter : agent) key = Mix64(key + letter);
  return key;
}

bool IsShared(const pb::CurrentJob& current) {
  const JobsByRank running = RunningJobs(current);
  return running.size() > 1 || (running.size() == 1 && running[0]->max_cores() != 0);
}

const pb::CurrentJob* BorrowerOf(const pb::CurrentJob& current, const std::string& agent) {
  const JobsByRank running = RunningJobs(current);
  if (!IsShared(current)) return running.empty() ? nullptr : running[0];
  const uint64_t key = LoanKey(agent);
  const pb::CurrentJob* borrower = nullptr;
  for (const pb::CurrentJob* job : running) {
    // An agent may claim a master just as it is recalled, and then stays with that job.
    if (job->agent() == agent) return job;
    if (std::ranges::binary_search(job->loans(), key)) borrower = job;
  }
  return borrower;
}

std::string WhyJobWaits(const pb::CurrentJob& current, const pb::CurrentJob& job) {
  if (IsRunning(job)) return job.gathering() ? "its machines have yet to leave other jobs" : "";
  const JobsByRank running = RunningJobs(current);
  if (running.empty()) return "suspended until an agent that may run the master resumes it";
  const pb::CurrentJob& first = *running[0];
  return absl::StrCat("suspended for job ", first.job(), " of ", first.owner(),
                      first.priority() > job.priority() ? ", which has a higher priority"
                                                        : ", as there is no room for both",
                      "; it resumes by itself");
}

}  // namespace nightjar
