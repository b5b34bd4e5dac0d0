#include "cli/roles/dormant_watch.h"

#include <algorithm>

#include "cli/roles/handover_records.h"
#include "cli/submit/gather_logs.h"
#include "cluster/records/earlier_jobs.h"
#include "core/master/stored_files.h"

namespace nightjar {
namespace {

// Without news from the roll call, a new machine or a drain's move is noticed within this time.
constexpr Duration kStateReadInterval = 10s;

std::set<std::string> AgentsInBoth(const std::set<std::string>& a, const std::set<std::string>& b) {
  std::set<std::string> both;
  std::ranges::set_intersection(a, b, std::inserter(both, both.end()));
  return both;
}

}  // namespace

absl::Status DormantWatch::Look(const pb::CurrentJob& current) {
  std::erase_if(known_, [&](const auto& entry) {
    const pb::CurrentJob* job = FindJobRecord(current, entry.first);
    return job == nullptr || !IsDormant(*job);
  });
  std::set<std::string> holders;
  for (const auto& [job, known] : known_)
    holders.insert(known.holders.begin(), known.holders.end());
  const std::set<std::string> silent = FindSilentAgents(store_.secret(), own_address_, holders);
  absl::Status status;
  for (const pb::CurrentJob* job : DormantJobs(current)) {
    status.Update(Review(*job, silent, known_[job->job()]));
  }
  return status;
}

absl::Status DormantWatch::Review(const pb::CurrentJob& job, const std::set<std::string>& silent,
                                  Known& known) {
  const Time now = Time::clock::now();
  if (now < known.next_read && AgentsInBoth(known.holders, silent) == known.silent) {
    return absl::OkStatus();
  }
  NJ_ASSIGN_OR_RETURN(const MasterLog log, store_.ReadMaster(job.job()));
  NJ_ASSIGN_OR_RETURN(const std::optional<pb::MasterState> saved, log.State());
  const pb::MasterState state = saved.value_or(pb::MasterState());
  Known latest{.next_read = now + kStateReadInterval};
  for (const auto& [agent, servers] : FilesByAgent(state)) latest.holders.insert(agent);
  latest.silent = AgentsInBoth(latest.holders, silent);
  // The record changes only once every holder has been called.
  if (!std::ranges::includes(known.holders, latest.holders)) {
    known = {.holders = latest.holders};
    return absl::OkStatus();
  }
  NJ_ASSIGN_OR_RETURN(const std::set<std::string> copiers,
                      FindCopiers(store_, job.job(), state, latest.silent));
  if (!std::ranges::equal(job.silent(), latest.silent) ||
      !std::ranges::equal(job.copiers(), copiers)) {
    const absl::Status updated = store_.UpdateCurrent([&](pb::CurrentJob& current) {
      pb::CurrentJob* record = FindJobRecord(current, job.job());
      if (record == nullptr || record->run() != job.run()) return false;
      record->mutable_silent()->Assign(latest.silent.begin(), latest.silent.end());
      record->mutable_copiers()->Assign(copiers.begin(), copiers.end());
      return true;
    });
    if (!absl::IsAborted(updated)) NJ_RETURN_IF_ERROR(updated);
  }
  if (!copiers.empty()) latest.next_read = now;
  known = std::move(latest);
  return absl::OkStatus();
}

}  // namespace nightjar
