#include "cli/forget/forget.h"

#include "cli/forget/forget_in_report.h"
#include "cli/forget/forgotten_values.h"
#include "cli/submit/kept_ratings.h"
#include "registry/model_io/revise_versions.h"

namespace nightjar {

absl::StatusOr<Forgetting> Forget(const std::string& folder, const std::string& column,
                                  const std::vector<std::string>& values) {
  if (FolderOf(folder) != folder) {
    return absl::InvalidArgumentError("name the model's folder, since all its versions change");
  }
  Forgetting done;
  ForgottenValues forgotten;
  const auto revise = [&](std::span<const Manifest* const> versions,
                          const pb::JobSpec& reviser) -> absl::StatusOr<std::vector<Manifest>> {
    NJ_ASSIGN_OR_RETURN(forgotten, ForgottenValues::Find(versions, column, values));
    NJ_ASSIGN_OR_RETURN(auto reduced, RemoveRows(versions, forgotten.keys, reviser));
    std::vector<Manifest> revisions;
    for (size_t i = 0; i < versions.size(); ++i) {
      pb::ModelIndex& index = reduced[i].index;
      index.mutable_job()->mutable_series()->set_forgotten_at(reviser.generation());
      revisions.push_back(RevisedManifest(*versions[i], index,
                                          [&](auto& json) { ForgetInReport(forgotten, json); }));
      uint64_t& removed = done.removed_rows[versions[i]->number];
      removed = std::max(removed, reduced[i].removed_rows);  // An earlier pass may have done it.
    }
    // A job that starts from a revision must find no such ratings to refit.
    NJ_RETURN_IF_ERROR(ForgetKeptRatings(folder, forgotten.features));
    return revisions;
  };
  NJ_RETURN_IF_ERROR(ReviseVersions(folder, revise));
  // A job that has now been overtaken may have added its own ratings meanwhile.
  NJ_RETURN_IF_ERROR(ForgetKeptRatings(folder, forgotten.features));
  done.has_hashed_keys = forgotten.has_hashed_keys;
  done.has_shared_keys = forgotten.has_shared_keys;
  return done;
}

}  // namespace nightjar
