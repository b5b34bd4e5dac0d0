#include "registry/model_io/dead_exports.h"

#include "io/blob/blob.h"
#include "registry/model_io/cleaning.h"
#include "registry/model_io/versions.h"

namespace nightjar {

DeadExports::DeadExports(pb::JobSpec job, uint32_t run)
    : job_(std::move(job)),
      run_(run),
      names_(ListExports(job_).value_or(std::set<std::string>())) {}

void DeadExports::Remove() const {
  if (names_.empty() || !WithdrawPublication(job_, run_).ok()) return;
  const absl::StatusOr<ModelFolder> folder = ModelFolder::Read(job_.out());
  // A version that cannot be read may be the job's own.
  if (folder.ok() && folder->HasReadEveryKeptVersion()) RemoveNamedFiles(*folder, names_);
}

void DeadExports::RemoveSavePoints() const { SweepSavePoints(job_, {.through = UINT32_MAX}); }

void DeadExports::BarRunsThrough(uint32_t run) const {
  // Without its list of inputs in --out, the job cannot publish anyway.
  if (CheckOutKnowsJob(job_).ok()) WriteBlob(WithdrawalUrl(job_, run), "").IgnoreError();
}

}  // namespace nightjar
