#include "registry/model_io/reviser_turns.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_cat.h>
#include <absl/time/clock.h>
#include <spdlog/spdlog.h>

#include <nlohmann/json.hpp>

#include "io/blob/blob.h"
#include "io/os/process.h"
#include "registry/model_io/cleaning.h"
#include "registry/model_io/versions.h"

namespace nightjar {
namespace {

constexpr char kReviserPrefix[] = "forget";

bool IsClaimOfReviser(const FolderFile& file) {
  return file.kind == FolderFile::kClaim && file.job.starts_with(kReviserPrefix);
}

std::string UrlOfClaim(const ModelFolder& folder, const std::string& name) {
  return JoinUrl(JoinUrl(folder.url(), kVersionsFolder), name);
}

// A claim holds the seconds for which jobs should wait, or nothing.
constexpr char kEndedTurn[] = "0";

absl::Status AwaitEndOfTurn(const std::string& url, absl::Time deadline) {
  constexpr absl::Duration kLookInterval = absl::Milliseconds(200);
  for (; absl::Now() < deadline; absl::SleepFor(kLookInterval)) {
    const absl::StatusOr<std::string> claim = ReadBlob(url);
    if (absl::IsNotFound(claim.status()) || claim.value_or("") == kEndedTurn) break;
    if (IsTransient(claim.status())) return claim.status();
  }
  return absl::OkStatus();
}

}  // namespace

// Another reviser's claim counts too, so that of two the one that has seen the other is the newer.
pb::JobSpec NewReviser(const ModelFolder& folder) {
  uint64_t highest = folder.HighestGeneration();
  for (const auto& [name, file] : folder.job_files()) {
    if (file.kind == FolderFile::kClaim) highest = std::max(highest, file.generation);
  }
  pb::JobSpec reviser;
  reviser.set_id(kReviserPrefix + RandomHex(4));
  reviser.set_generation(std::max<uint64_t>(highest + 1, absl::ToUnixMicros(absl::Now())));
  reviser.set_out(folder.url());
  reviser.set_no_publish(true);
  return reviser;
}

std::set<std::string> ClaimedRevisers(const ModelFolder& folder) {
  std::set<std::string> revisers;
  for (const auto& [name, file] : folder.job_files()) {
    if (IsClaimOfReviser(file)) revisers.insert(file.job);
  }
  return revisers;
}

// A reviser reads the folder before it claims, and swaps a file only if that is still as it read
// it. So once each file has a new text, no further version can come to name its copies.
absl::Status EvictRevisers(const ModelFolder& folder) {
  const std::string turn = RandomHex(8);
  const auto with_new_text = [&](const Manifest& version) {
    return RevisedManifest(version, version.index, [&](auto& report) { report["turn"] = turn; });
  };
  for (const auto& [number, version] : folder.versions()) {
    if (!folder.StateOf(version)) continue;
    NJ_RETURN_IF_ERROR(folder.SwapVersion(number, Reformat(with_new_text(version))));
  }
  NJ_RETURN_IF_ERROR(
      SwapInRevisedCurrent(folder, with_new_text(*folder.current()), /*generation=*/0));
  NJ_ASSIGN_OR_RETURN(const ModelFolder after, ModelFolder::Read(folder.url()));
  if (after.current() == nullptr || !after.HasReadEveryKeptVersion()) return absl::OkStatus();
  RemoveUnkeptFiles(after);  // The old parts of the versions that they have revised.
  RemoveUnusedCopies(after, ClaimedRevisers(folder));
  return absl::OkStatus();
}

absl::StatusOr<bool> AwaitOtherRevisers(const ModelFolder& folder, const std::set<std::string>& own,
                                        absl::Duration patience) {
  const absl::Time deadline = absl::Now() + patience;
  bool has_waited = false;
  for (const auto& [name, file] : folder.job_files()) {
    if (!IsClaimOfReviser(file) || own.contains(file.job)) continue;
    if (!std::exchange(has_waited, true)) spdlog::warn("waiting for another `forget`");
    NJ_RETURN_IF_ERROR(AwaitEndOfTurn(UrlOfClaim(folder, name), deadline));
  }
  return has_waited;
}

absl::Status AskJobsToWait(const pb::JobSpec& reviser, absl::Duration time) {
  return WriteBlob(ClaimUrl(reviser), absl::StrCat(absl::ToInt64Seconds(time)));
}

void EndTurn(const pb::JobSpec& reviser) {
  if (StatBlob(ClaimUrl(reviser)).ok()) WriteBlob(ClaimUrl(reviser), kEndedTurn).IgnoreError();
}

absl::Status YieldToRevisers(const ModelFolder& folder) {
  for (const auto& [name, file] : folder.job_files()) {
    int64_t seconds = 0;
    if (!IsClaimOfReviser(file) ||
        !absl::SimpleAtoi(ReadBlob(UrlOfClaim(folder, name)).value_or(""), &seconds)) {
      continue;
    }
    // The reviser's clock may be ahead of this one.
    const absl::Time began =
        std::min(absl::FromUnixMicros(static_cast<int64_t>(file.generation)), absl::Now());
    const absl::Time deadline = began + absl::Seconds(seconds);
    if (deadline <= absl::Now()) continue;
    spdlog::warn("waiting for `forget` to finish with {}", PublicUrl(folder.url()));
    NJ_RETURN_IF_ERROR(AwaitEndOfTurn(UrlOfClaim(folder, name), deadline));
    if (absl::Now() < deadline) {
      return absl::AbortedError(folder.url() + " was revised meanwhile; run the command again");
    }
  }
  return absl::OkStatus();
}

}  // namespace nightjar
