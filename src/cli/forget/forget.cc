#include "cli/forget/forget.h"

#include "cli/forget/forget_in_report.h"
#include "cli/forget/proof.h"
#include "cli/submit/kept_ratings.h"
#include "io/blob/parallel.h"
#include "job/outputs.h"
#include "learn/calibration/cells.h"
#include "registry/model_io/revise_versions.h"

namespace nightjar {
namespace {

// Each proof holds a little of two versions in memory, and reads them with threads of its own.
constexpr size_t kProofsAtOnce = 4;

// A probe that an earlier release scored last has no margins, so its version is asked for them.
absl::StatusOr<MarginsOfTables> FindMissingMargins(const pb::JobSpec& job,
                                                   const RevisionProof& proof) {
  MarginsOfTables margins;
  for (int output = 0; output < OutputCount(job.input()); ++output) {
    const pb::JobSpec view = ViewOfOutput(job, output);
    const pb::ProbeRows probe = TableOf(view).probe();
    if (probe.row_ends().empty() || !probe.margins().empty()) continue;
    NJ_ASSIGN_OR_RETURN(margins[view.averages().tables(0)], proof.MarginsOf(probe, output));
  }
  return margins;
}

// `index` names the parts that lack the values.
absl::StatusOr<Manifest> ProvenRevision(const std::string& folder, const Manifest& version,
                                        const pb::ModelIndex& index,
                                        const ForgottenValues& forgotten) {
  NJ_ASSIGN_OR_RETURN(const RevisionProof proof, RevisionProof::Begin(folder, version, forgotten));
  NJ_ASSIGN_OR_RETURN(const auto margins, FindMissingMargins(version.job(), proof));
  Manifest revision = RevisedManifest(version, index, [&](auto& report) {
    ForgetInReport(forgotten, forgotten.sources.at(version.number), margins, report);
  });
  NJ_RETURN_IF_ERROR(proof.Check(revision));
  return revision;
}

}  // namespace

absl::StatusOr<Forgetting> Forget(const std::string& folder, const std::string& column,
                                  const std::vector<std::string>& values) {
  if (FolderOf(folder) != folder) {
    return absl::InvalidArgumentError("name the model's folder, since all its versions change");
  }
  Forgetting done;
  ForgottenValues forgotten;
  const auto plan = [&](std::span<const Manifest* const> versions) -> absl::Status {
    NJ_ASSIGN_OR_RETURN(forgotten, ForgottenValues::Find(folder, versions, column, values));
    return absl::OkStatus();
  };
  const auto revise = [&](std::span<const Manifest* const> versions,
                          const pb::JobSpec& reviser) -> absl::StatusOr<std::vector<Manifest>> {
    NJ_ASSIGN_OR_RETURN(auto reduced, RemoveRows(versions, forgotten.keys, reviser));
    std::vector<Manifest> revisions(versions.size());
    const auto revise_one = [&](size_t i) -> absl::Status {
      pb::ModelIndex& index = reduced[i].index;
      index.mutable_job()->mutable_series()->set_forgotten_at(reviser.generation());
      NJ_ASSIGN_OR_RETURN(revisions[i], ProvenRevision(folder, *versions[i], index, forgotten));
      return absl::OkStatus();
    };
    NJ_RETURN_IF_ERROR(ForEachInParallel(versions.size(), revise_one, kProofsAtOnce));
    for (size_t i = 0; i < versions.size(); ++i) {
      uint64_t& removed = done.removed_rows[versions[i]->number];
      removed = std::max(removed, reduced[i].removed_rows);  // An earlier pass may have done it.
    }
    // A job that starts from a revision must find no such ratings to refit.
    NJ_RETURN_IF_ERROR(ForgetKeptRatings(folder, forgotten.features));
    return revisions;
  };
  NJ_RETURN_IF_ERROR(ReviseVersions(folder, plan, revise));
  // A job that has now been overtaken may have added its own ratings meanwhile.
  NJ_RETURN_IF_ERROR(ForgetKeptRatings(folder, forgotten.features));
  done.has_hashed_keys = forgotten.has_hashed_keys;
  done.has_shared_keys = forgotten.has_shared_keys;
  return done;
}

}  // namespace nightjar
