#include "registry/model_io/revise_versions.h"

#include <absl/strings/str_cat.h>
#include <absl/time/clock.h>

#include "io/blob/blob.h"
#include "io/os/process.h"
#include "registry/model_io/claims.h"
#include "registry/model_io/cleaning.h"
#include "registry/model_io/versions.h"

namespace nightjar {
namespace {

absl::Status CheckCanRevise(const ModelFolder& folder) {
  NJ_RETURN_IF_ERROR(SuggestRollback(folder.damage(), folder.url()));
  if (folder.versions().empty()) return absl::NotFoundError("no model in " + folder.url());
  if (folder.current() == nullptr) {
    return absl::FailedPreconditionError(
        folder.url() + " has no current version. Promote one first, or delete the folder");
  }
  for (const auto& [number, damage] : folder.unreadable()) {
    return absl::DataLossError(absl::StrCat(damage.message(), ". Mend that file, or delete it"));
  }
  return CheckWebServerSyncs(JoinUrl(folder.url(), kManifestName));
}

// Another reviser's claim counts too, so that of two the one that has seen the other is the newer.
pb::JobSpec NewReviser(const ModelFolder& folder) {
  uint64_t highest = folder.HighestGeneration();
  for (const auto& [name, file] : folder.job_files()) {
    if (file.kind == FolderFile::kClaim) highest = std::max(highest, file.generation);
  }
  pb::JobSpec reviser;
  reviser.set_id("forget" + RandomHex(4));
  reviser.set_generation(std::max<uint64_t>(highest + 1, absl::ToUnixMicros(absl::Now())));
  reviser.set_out(folder.url());
  reviser.set_no_publish(true);
  return reviser;
}

// Says which version to give up for a damaged part, since the part's name does not.
absl::Status ExplainDamage(const ModelFolder& folder, std::span<const Manifest* const> versions,
                           const absl::Status& status) {
  if (!absl::IsDataLoss(status)) return status;
  for (const Manifest* version : versions) {
    const absl::Status own = VerifyChecksums(folder.url(), *version);
    if (!absl::IsDataLoss(own)) continue;
    if (version == folder.current()) return SuggestRollback(own, folder.url());
    return absl::DataLossError(absl::StrCat(own.message(), ". Restore it, or give up version ",
                                            version->number, " by deleting ",
                                            VersionUrl(folder.url(), version->number)));
  }
  return status;
}

// Aborted if another writer has come between.
absl::Status SwapInRevisions(const ModelFolder& folder, const pb::JobSpec& reviser, Revise revise) {
  std::vector<const Manifest*> kept;
  std::vector<uint32_t> others;
  for (const auto& [number, version] : folder.versions()) {
    folder.StateOf(version) ? kept.push_back(&version) : others.push_back(number);
  }
  NJ_RETURN_IF_ERROR(ClaimCandidate(reviser));
  const absl::StatusOr<std::vector<Manifest>> revisions = revise(kept, reviser);
  // Parts go missing when a job publishes, and its version needs a revision too.
  NJ_ASSIGN_OR_RETURN(const ModelFolder now, ModelFolder::Read(folder.url()));
  if (const bool has_changed = now.HasChangedSince(folder); has_changed || !revisions.ok()) {
    RemoveFilesOfJob(folder, reviser);
    if (has_changed) return absl::AbortedError("it keeps changing");
    return ExplainDamage(folder, kept, revisions.status());
  }
  for (const uint32_t number : others) {
    NJ_RETURN_IF_ERROR(folder.SwapVersion(number, std::string(kRemovedVersion)));
  }
  for (const Manifest& revision : *revisions) {
    NJ_RETURN_IF_ERROR(folder.SwapVersion(revision.number, Reformat(revision)));
  }
  const auto current = std::ranges::find(*revisions, folder.current()->number, &Manifest::number);
  return SwapInRevisedCurrent(folder, *current, reviser.generation());
}

// A job may have added a withheld version meanwhile, for which it needs no swap of report.json.
// Another reviser may have overwritten a version's file with its revision of the old text.
absl::Status CheckAllAreRevised(const ModelFolder& folder, const pb::JobSpec& reviser) {
  for (const auto& [number, listed] : folder.versions()) {
    NJ_ASSIGN_OR_RETURN(const Manifest version, ReadManifest(VersionUrl(folder.url(), number)));
    const uint64_t revised_at = version.job().series().forgotten_at();
    const bool is_later = version.job().generation() > reviser.generation();
    const bool is_anew = is_later && folder.FindJob(version.parent_job) == nullptr;
    if (revised_at != reviser.generation() && !is_anew) {
      return absl::AbortedError("it keeps changing");
    }
  }
  return absl::OkStatus();
}

}  // namespace

absl::Status ReviseVersions(const std::string& url, Revise revise) {
  NJ_RETURN_IF_ERROR(RestoreLostReport(url));
  return UpdateFolder(url, [&](const ModelFolder& folder) -> absl::Status {
    NJ_RETURN_IF_ERROR(CheckCanRevise(folder));
    const pb::JobSpec reviser = NewReviser(folder);
    NJ_RETURN_IF_ERROR(SwapInRevisions(folder, reviser, revise));
    NJ_ASSIGN_OR_RETURN(const ModelFolder revised, ModelFolder::Read(url));
    NJ_RETURN_IF_ERROR(CheckCanRevise(revised));
    NJ_RETURN_IF_ERROR(CheckAllAreRevised(revised, reviser));
    NJ_RETURN_IF_ERROR(revised.SaveHistory());
    return RemoveAllButVersions(revised, reviser.generation());
  });
}

}  // namespace nightjar
