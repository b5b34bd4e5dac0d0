#include "cli/submit/same_out.h"

#include "cli/submit/cluster_view.h"
#include "cli/submit/paths.h"
#include "cluster/records/earlier_jobs.h"
#include "io/blob/blob.h"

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

absl::StatusOr<Stored<pb::CurrentJob>> ReadCurrentAsSpeltBy(const JobRequest& request,
                                                            const JobStore& store) {
  NJ_ASSIGN_OR_RETURN(Stored<pb::CurrentJob> current, store.ReadCurrent());
  const std::string& out = request.job.out;
  std::error_code ignored;
  if (IsRemoteUrl(out) || !std::filesystem::exists(out, ignored)) return current;
  for (const pb::CurrentJob& job : JobRecords(current.record)) {
    if (!IsSameFolder(job.out(), out)) continue;
    if (job.out() != out && MayGoOn(job, request, store)) {
      FindJobRecord(current.record, job.job())->set_out(out);
    }
    break;
  }
  return current;
}

std::map<std::string, std::string> OptionsAsSpeltBy(const JobRequest& request,
                                                    const pb::CurrentJob& job,
                                                    const pb::JobRecord& stored,
                                                    const JobStore& store) {
  std::map<std::string, std::string> options(stored.options().begin(), stored.options().end());
  for (const char* name : {"out", "init"}) {
    const auto given = request.given.find(name);
    const auto before = options.find(name);
    if (given != request.given.end() && before != options.end() &&
        before->second != given->second && IsSameFolder(before->second, given->second) &&
        MayGoOn(job, request, store)) {
      before->second = given->second;
    }
  }
  return options;
}

}  // namespace nightjar
