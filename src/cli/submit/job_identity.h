// Whether a request repeats a stored job. docs/reference/jobs.md says what makes a job the same.
#pragma once

#include "cli/submit/option_table.h"
#include "cluster/store/job_store.h"
#include "io/blob/blob.h"

namespace nightjar {

struct InputDigests {
  uint64_t listing = 0;
  uint64_t content = 0;
  uint64_t with_logins = 0;     // The listing, as a record of version 1 holds it.
  uint64_t with_weak_tags = 0;  // As one of 0.3.0 holds it, and a trained night.
};

absl::StatusOr<InputDigests> DigestInput(std::span<const BlobInfo> train,
                                         std::span<const BlobInfo> eval);

// Does not judge the input: the stored plan says how to read it, perhaps by an earlier release's
// rules.
absl::StatusOr<bool> HasSameInput(const JobOptions& options, const pb::JobRecord& stored);

// The options as a job's record keeps them, with a signature in the place of each param's value.
std::map<std::string, std::string> OptionsToStore(const JobRequest& request,
                                                  std::string_view secret);
// JobRecord.params_signature of such a record. Earlier releases stored the values, less logins.
inline constexpr char kEachParamIsSigned[] = "each";

// A module's params are published, since `nt.load` needs them. Refuses one that may be a URL with a
// password or a token, unless --public-param names it.
absl::Status CheckParamsMayBePublished(const JobOptions& options);

// Names an option that differs. Empty if there is none. The files of --code are not compared.
std::string FirstDifference(const pb::CurrentJob& job, const pb::JobRecord& stored,
                            const JobRequest& request, const JobStore& store);

// A changed file may be a mended program or only a log, so the error asks the user which.
absl::Status CheckCodeIsSame(const JobRequest& request, const pb::JobSpec& job,
                             const JobStore& store);

}  // namespace nightjar
