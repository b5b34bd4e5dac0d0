#include "submit/same_out.h"

#include "blob/blob.h"
#include "store/earlier_jobs.h"
#include "submit/cluster_view.h"
#include "submit/paths.h"

namespace nightjar {
namespace {

// A job may have failed because its agents could not follow its spelling, which the user has
// mended.
bool MayGoOn(const pb::CurrentJob& job, const JobRequest& request, const JobStore& store) {
  if (!job.ended()) return true;
  if (request.fresh || job.succeeded() || job.discarded()) return false;
  if (!job.abandoned().empty() || request.store.empty()) return true;
  const absl::StatusOr<pb::JobStatus> outcome = ClusterView(store).Outcome(job);
  return outcome.ok() && outcome->state() == pb::JobStatus::CANCELLED;
}

}  // namespace

JobRequest SpeltLikeUnfinishedJob(JobRequest request, const JobStore& store) {
  std::error_code ignored;
  if (IsRemoteUrl(request.job.out) || !std::filesystem::exists(request.job.out, ignored)) {
    return request;
  }
  // Submitting meets the same errors, and knows what to do about them.
  const auto current = store.ReadCurrent();
  if (!current.ok()) return request;
  const std::vector<pb::CurrentJob> jobs = JobRecords(current->record);
  const auto own = std::ranges::find_if(
      jobs, [&](const pb::CurrentJob& job) { return IsSameFolder(job.out(), request.job.out); });
  if (own == jobs.end() || !MayGoOn(*own, request, store)) return request;
  const absl::StatusOr<pb::JobRecord> stored = store.ReadJob(own->job());
  if (!stored.ok()) return request;
  request.job.out = own->out();
  for (const char* name : {"out", "init"}) {
    const auto given = request.given.find(name);
    const auto before = stored->options().find(name);
    if (given != request.given.end() && before != stored->options().end() &&
        IsSameFolder(before->second, given->second)) {
      given->second = before->second;
    }
  }
  return request;
}

}  // namespace nightjar
