#include "cli/submit/job_result.h"

#include "registry/model_io/model_folder.h"

namespace nightjar {
namespace {

bool CurrentDescendsFrom(const ModelFolder& folder, const std::string& job) {
  const Manifest* version = folder.current();
  // Bounded, since versions that were copied in could name each other.
  for (size_t steps = 0; version != nullptr && steps < folder.versions().size(); ++steps) {
    if (version->parent_job == job) return true;
    version = version->parent_job.empty() ? nullptr : folder.FindJob(version->parent_job);
  }
  return false;
}

}  // namespace

absl::StatusOr<JobResult> FindResult(const pb::JobSpec& job) {
  // The usual answer takes one read.
  absl::StatusOr<Manifest> current = ReadManifest(job.out());
  if (absl::IsUnavailable(current.status())) return current.status();
  if (current.ok() && current->job().id() == job.id()) {
    return JobResult{JobResult::kCurrent, *std::move(current)};
  }
  NJ_ASSIGN_OR_RETURN(const ModelFolder folder, ModelFolder::Read(job.out()));
  const Manifest* own = folder.FindJob(job.id());
  const std::optional<VersionState> state = own != nullptr ? folder.StateOf(*own) : std::nullopt;
  if (!state) return JobResult{};
  if (state == VersionState::kCurrent) return JobResult{JobResult::kCurrent, *own};
  if (state == VersionState::kCandidate) return JobResult{JobResult::kCandidate, *own};
  if (state == VersionState::kRefused) return JobResult{JobResult::kRefused, *own};
  if (folder.current() == nullptr) return JobResult{};  // Its swap may still be to come.
  const bool is_held = CurrentDescendsFrom(folder, job.id());
  return JobResult{is_held ? JobResult::kAncestor : JobResult::kUndone, *own};
}

}  // namespace nightjar
