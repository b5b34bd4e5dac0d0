#include "registry/model_io/claims.h"

#include <absl/time/clock.h>

#include "io/blob/blob.h"

namespace nightjar {
namespace {

// A job stops relying on its claim a day before cleaning stops obeying it, as their clocks differ.
constexpr absl::Duration kClaimIsObeyed = absl::Hours(7 * 24);
constexpr absl::Duration kClaimIsReliedOn = absl::Hours(6 * 24);
constexpr uint32_t kFirstFormatWithClaims = 6;

bool HasClaim(const ModelFolder& folder, const std::string& job_id, absl::Duration oldest) {
  return std::ranges::any_of(folder.job_files(), [&](const auto& entry) {
    const FolderFile& file = entry.second;
    return file.kind == FolderFile::kClaim && file.job == job_id &&
           absl::Now() - absl::FromUnixMicros(static_cast<int64_t>(file.generation)) < oldest;
  });
}

// Release 0.5.0 and earlier remove a claimed job's files all the same.
bool LatestJobObeysClaims(const ModelFolder& folder) {
  return std::ranges::any_of(folder.versions(), [&](const auto& entry) {
    const Manifest& version = entry.second;
    return version.job().generation() == folder.history().generation &&
           version.index.version() >= kFirstFormatWithClaims;
  });
}

}  // namespace

absl::Status ClaimCandidate(const pb::JobSpec& job) {
  // A replay publishes nothing once another version has become current.
  if (!job.no_publish() || job.replayed()) return absl::OkStatus();
  NJ_RETURN_IF_ERROR(WriteBlob(ClaimUrl(job), ""));
  // Cleaning lists the folder after its swap. So it sees the claim, or this reading sees the swap.
  NJ_ASSIGN_OR_RETURN(const ModelFolder folder, ModelFolder::Read(job.out()));
  if (folder.history().generation < job.generation()) return absl::OkStatus();
  NJ_RETURN_IF_ERROR(RemoveBlob(ClaimUrl(job)));
  return absl::AbortedError(job.out() + " got another model meanwhile; run the command again");
}

bool IsSparedByClaim(const ModelFolder& folder, const std::string& job_id) {
  return folder.FindJob(job_id) == nullptr && HasClaim(folder, job_id, kClaimIsObeyed);
}

bool HasRevisedSource(const ModelFolder& folder, const pb::JobSpec& job) {
  if (job.vectors().has_tables_forgotten_at()) {
    const Manifest* lender = folder.FindJob(job.vectors().tables_job());
    if (lender == nullptr) lender = folder.current();  // Nothing holds a lender.
    return lender != nullptr &&
           lender->job().series().forgotten_at() > job.vectors().tables_forgotten_at();
  }
  // A folder that began as a copy of --init has the same jobs, and revisions of its own. If --init
  // is only another name of this folder, the job's hold is here.
  const bool has_hold = std::ranges::any_of(folder.job_files(), [&](const auto& entry) {
    return entry.second.kind == FolderFile::kHold && entry.second.IsOf(job);
  });
  if (FolderOf(job.init()) != job.out() && !has_hold) return false;
  const Manifest* parent = folder.FindJob(job.init_job());
  return parent != nullptr && parent->job().series().forgotten_at() > job.series().forgotten_at();
}

bool MayHaveForgottenSince(const pb::JobSpec& job) {
  const absl::StatusOr<Manifest> current = ReadManifest(job.out());
  return current.ok() && current->job().series().forgotten_at() > job.series().forgotten_at();
}

bool IsOvertaken(const ModelFolder& folder, const pb::JobSpec& job) {
  // A job that began during a `forget` is the newer of the two, but has the old weights.
  if (HasRevisedSource(folder, job)) return true;
  if (folder.history().generation < job.generation()) return false;
  const Manifest* own = folder.FindJob(job.id());
  if (own != nullptr && !folder.StateOf(*own)) return true;  // Its version has been dropped.
  return !HasClaim(folder, job.id(), kClaimIsReliedOn) || !LatestJobObeysClaims(folder);
}

}  // namespace nightjar
