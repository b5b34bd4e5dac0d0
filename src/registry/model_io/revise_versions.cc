#include "registry/model_io/revise_versions.h"

#include <absl/strings/str_cat.h>
#include <absl/time/clock.h>

#include "io/blob/blob.h"
#include "registry/model_io/claims.h"
#include "registry/model_io/cleaning.h"
#include "registry/model_io/reviser_turns.h"
#include "registry/model_io/swap_file.h"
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

std::vector<const Manifest*> KeptVersions(const ModelFolder& folder) {
  std::vector<const Manifest*> kept;
  for (const auto& [number, version] : folder.versions()) {
    if (folder.StateOf(version)) kept.push_back(&version);
  }
  return kept;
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
  const std::vector<const Manifest*> kept = KeptVersions(folder);
  const absl::StatusOr<std::vector<Manifest>> revisions = revise(kept, reviser);
  // Parts go missing when a job publishes, and its version needs a revision too.
  NJ_ASSIGN_OR_RETURN(const ModelFolder now, ModelFolder::Read(folder.url()));
  if (const bool has_changed = now.HasChangedSince(folder); has_changed || !revisions.ok()) {
    RemoveFilesOfJob(folder, reviser);
    if (has_changed) return absl::AbortedError("it keeps changing");
    return ExplainDamage(folder, kept, revisions.status());
  }
  for (const auto& [number, version] : folder.versions()) {
    if (folder.StateOf(version)) continue;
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
    if (version.job().series().forgotten_at() != reviser.generation()) {
      return absl::AbortedError("it keeps changing");
    }
  }
  return absl::OkStatus();
}

// A job that was killed as it published may have left a draft of its report.
absl::Status RemoveDraftOfNextVersion(const ModelFolder& folder) {
  if (folder.url().starts_with("s3://")) return absl::OkStatus();  // It has no drafts.
  const auto leave = [](const auto&) { return false; };
  return SwapFile(VersionUrl(folder.url(), folder.NextNumber()), "", leave);
}

// One command's passes over the folder. Each is Aborted if another writer has come between.
class RevisionPasses {
 public:
  RevisionPasses(PlanRevision plan, Revise revise) : plan_(plan), revise_(revise) {}

  absl::Status Next(const ModelFolder& folder) {
    NJ_RETURN_IF_ERROR(CheckCanRevise(folder));
    NJ_RETURN_IF_ERROR(plan_(KeptVersions(folder)));
    NJ_ASSIGN_OR_RETURN(homes_, FindAllHomesOfParts(folder));
    const std::set<std::string> others = ClaimedRevisers(folder);
    if (others.empty()) return Run(folder);
    // A new command evicts the others at once, since they are most likely dead. One that has lost a
    // race waits first, or two could evict each other for ever.
    if (!std::exchange(has_looked_, true)) passed_ = others;
    NJ_ASSIGN_OR_RETURN(const bool has_waited, AwaitOtherRevisers(folder, passed_, Patience()));
    passed_.insert(others.begin(), others.end());
    if (!has_waited) NJ_RETURN_IF_ERROR(EvictRevisers(folder));
    return absl::AbortedError("other commands keep revising it");
  }

 private:
  absl::Duration Patience() const { return 2 * longest_pass_ + absl::Seconds(10); }

  absl::Status Run(const ModelFolder& folder) {
    const absl::Time start = absl::Now();
    const pb::JobSpec reviser = NewReviser(folder);
    has_looked_ = true;
    passed_.insert(reviser.id());
    absl::Status status = RunAs(reviser, folder);
    longest_pass_ = std::max(longest_pass_, absl::Now() - start);
    if (absl::IsAborted(status)) EndTurn(reviser);
    return status;
  }

  absl::Status RunAs(const pb::JobSpec& reviser, const ModelFolder& folder) const {
    NJ_RETURN_IF_ERROR(ClaimCandidate(reviser));
    if (longest_pass_ > absl::ZeroDuration()) {
      NJ_RETURN_IF_ERROR(AskJobsToWait(reviser, Patience()));
    }
    NJ_RETURN_IF_ERROR(SwapInRevisions(folder, reviser, revise_));
    NJ_ASSIGN_OR_RETURN(const ModelFolder revised, ModelFolder::Read(folder.url()));
    NJ_RETURN_IF_ERROR(CheckCanRevise(revised));
    NJ_RETURN_IF_ERROR(CheckAllAreRevised(revised, reviser));
    NJ_RETURN_IF_ERROR(revised.SaveHistory());
    NJ_RETURN_IF_ERROR(RemoveDraftOfNextVersion(revised));
    return RemoveAllButVersions(revised, homes_, reviser.generation());
  }

  const PlanRevision plan_;
  const Revise revise_;
  std::vector<std::string> homes_;
  bool has_looked_ = false;
  std::set<std::string> passed_;  // Its own revisers, and those that it need not wait for again.
  absl::Duration longest_pass_;
};

}  // namespace

absl::Status ReviseVersions(const std::string& url, PlanRevision plan, Revise revise) {
  NJ_RETURN_IF_ERROR(RestoreLostReport(url));
  RevisionPasses passes(plan, revise);
  return UpdateFolder(url, [&](const ModelFolder& folder) { return passes.Next(folder); });
}

}  // namespace nightjar
