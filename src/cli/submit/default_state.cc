#include "cli/submit/default_state.h"

#include <absl/strings/str_format.h>

#include "cli/submit/job_identity.h"
#include "cluster/store/state_folder.h"
#include "data/input/encode/feature_hash.h"
#include "io/os/files.h"

namespace nightjar {
namespace {

// Earlier releases kept a trial's state in the model's usual folder.
bool HoldsSameJob(const StateFolder& folder, const JobRequest& request) {
  std::error_code ignored;
  if (!exists(folder.secret_file(), ignored) || !exists(folder.store_folder(), ignored))
    return false;
  const absl::StatusOr<std::string> secret = ReadOrCreateSecret(folder.secret_file());
  if (!secret.ok()) return false;
  const absl::StatusOr<JobStore> store = JobStore::Open(folder.store_url(), *secret);
  if (!store.ok()) return false;
  const auto current = store->ReadCurrent();
  if (!current.ok()) return false;
  const absl::StatusOr<pb::JobRecord> job = store->ReadJob(current->record.job());
  return job.ok() && FirstDifference(current->record, *job, request, *store).empty();
}

uint64_t DigestOfTrial(const JobRequest& request) {
  uint64_t digest = 0;
  for (const auto& [name, value] : request.given) {
    // A module's description may differ between runs of one program.
    if (name != "module") digest = HashText(HashText(digest, name), value);
  }
  for (const std::string& word : request.program) digest = HashText(digest, word);
  return digest;
}

}  // namespace

std::string DefaultStateFolder(const JobRequest& request) {
  const std::string stem = IsRemoteUrl(request.job.out) ? "nightjar" : request.job.out;
  const std::string usual = stem + ".state";
  const bool is_trial = request.job.no_publish && !request.replayed;
  if (!is_trial || HoldsSameJob(StateFolder(usual), request)) return usual;
  return absl::StrFormat("%s.trial-%012x.state", stem, DigestOfTrial(request) >> 16);
}

}  // namespace nightjar
