#include "model_io/versions.h"

#include <absl/functional/function_ref.h>
#include <absl/strings/str_cat.h>
#include <absl/strings/str_join.h>

#include "blob/blob.h"
#include "model_io/cleaning.h"

namespace nightjar {
namespace {

// What a step returns after a swap of its own, to go on from a fresh reading of the folder.
absl::Status ReadAgain() { return absl::AbortedError("it keeps changing"); }

// Calls `step` on the folder as it now is, until no other writer comes between.
absl::Status Update(const std::string& url,
                    absl::FunctionRef<absl::Status(const ModelFolder&)> step) {
  constexpr int kMostReadings = 30;
  absl::Status status;
  for (int reading = 0; reading < kMostReadings; ++reading) {
    NJ_ASSIGN_OR_RETURN(const ModelFolder folder, ModelFolder::Read(url));
    status = step(folder);
    if (!absl::IsAborted(status)) return status;
  }
  return absl::UnavailableError(absl::StrCat("cannot update ", url, ": ", status.message()));
}

// The history once `next` is current, with every kept version still in it. Going to an earlier
// version sets aside those after it; going to any other adds to the line of earlier ones.
History HistoryWith(const ModelFolder& folder, const Manifest& next) {
  History history = {.generation = std::max(folder.history().generation, next.job().generation()),
                     .keep = folder.history().keep};
  if (folder.current() != nullptr) history.earlier.push_back(folder.current()->number);
  std::ranges::copy_if(folder.history().earlier, std::back_inserter(history.earlier),
                       [&](uint32_t number) { return folder.Find(number) != nullptr; });
  if (const auto at = std::ranges::find(history.earlier, next.number);
      at != history.earlier.end()) {
    history.earlier.erase(history.earlier.begin(), at + 1);
  }
  for (const auto& [number, version] : folder.versions()) {
    if (!folder.StateOf(version) || number == next.number) continue;
    if (std::ranges::count(history.earlier, number) == 0) history.set_aside.push_back(number);
  }
  return history;
}

// A damaged version does not count towards `keep`, or it could push out the last good one.
absl::Status DropOldVersions(const ModelFolder& folder, History& history) {
  size_t length = 0;
  for (uint32_t whole = 0; whole < history.keep && length < history.earlier.size(); ++length) {
    const absl::Status status = CheckWhole(folder.url(), *folder.Find(history.earlier[length]));
    if (!absl::IsDataLoss(status)) NJ_RETURN_IF_ERROR(status);
    whole += status.ok() ? 1 : 0;
  }
  history.earlier.resize(length);
  history.set_aside.resize(std::min<size_t>(history.set_aside.size(), history.keep));
  return absl::OkStatus();
}

// Publishing would undo a rollback, or lose the night that another job has added.
std::optional<Refusal> CheckParentIsCurrent(const ModelFolder& folder, const pb::JobSpec& job) {
  const Manifest* current = folder.current();
  if (job.init() != job.out() || current == nullptr || current->job().id() == job.init_job()) {
    return std::nullopt;
  }
  return Refusal{"parent", absl::StrCat("version ", current->number,
                                        " became current after this job started from another")};
}

absl::Status Refused(const std::string& folder, const Manifest& version) {
  const auto describe = [](std::string* text, const Refusal& refusal) {
    absl::StrAppend(text, refusal.reason, " (", refusal.check, ")");
  };
  return absl::FailedPreconditionError(absl::StrCat(
      "the quality gate refused the model: ", absl::StrJoin(version.refusals, "; ", describe),
      ". It is kept in ", folder, " as version ", version.number,
      ", which `nightjar promote` publishes"));
}

absl::Status AddVersion(const ModelFolder& folder, const pb::JobSpec& job, Manifest version) {
  if (absl::Status whole = CheckWhole(folder.url(), version); !whole.ok()) {
    if (!absl::IsDataLoss(whole)) return whole;
    // Parts also go missing when another master publishes first.
    if (ReadVersionOfJob(folder.url(), job.id()).ok()) return ReadAgain();
    return absl::DataLossError(
        absl::StrCat(whole.message(), "; every machine must see the same output folder"));
  }
  NJ_RETURN_IF_ERROR(folder.SaveCurrentAsVersion());
  version.number = folder.NextNumber();
  NJ_RETURN_IF_ERROR(folder.SwapVersion(version.number, Reformat(version)));
  return ReadAgain();
}

absl::Status SwapIn(const ModelFolder& folder, const pb::JobSpec& job, Manifest version) {
  if (const std::optional<Refusal> refusal = CheckParentIsCurrent(folder, job)) {
    version.refusals.push_back(*refusal);
    NJ_RETURN_IF_ERROR(folder.SwapVersion(version.number, Reformat(version)));
    return ReadAgain();
  }
  History history = HistoryWith(folder, version);
  if (job.has_keep()) history.keep = job.keep();
  NJ_RETURN_IF_ERROR(DropOldVersions(folder, history));
  NJ_RETURN_IF_ERROR(folder.SaveCurrentAsVersion());
  NJ_RETURN_IF_ERROR(folder.SwapCurrent(std::move(version), history));
  return ReadAgain();
}

// Takes the publication one swap further, from wherever any master has left it.
absl::Status AdvancePublication(const ModelFolder& folder, const pb::JobSpec& job,
                                const Manifest& fresh) {
  NJ_RETURN_IF_ERROR(SuggestRollback(folder.damage(), folder.url()));
  const Manifest* own = folder.FindJob(job.id());
  const std::optional<VersionState> state = own != nullptr ? folder.StateOf(*own) : std::nullopt;
  if (state == VersionState::kRefused) {
    RemoveScratchOfJob(folder, job);
    RemoveOldRefusals(folder, std::max(job.has_keep() ? job.keep() : folder.history().keep, 1U));
    return Refused(folder.url(), *own);
  }
  if (state && folder.current() != nullptr) {
    RemoveUnkeptFiles(folder);
    return absl::OkStatus();
  }
  if (folder.history().generation >= job.generation()) {
    RemoveFilesOfJob(folder, job);
    return absl::FailedPreconditionError(job.out() + " holds the model of a newer job");
  }
  return own == nullptr ? AddVersion(folder, job, fresh) : SwapIn(folder, job, *own);
}

absl::StatusOr<uint32_t> PreviousVersion(const ModelFolder& folder) {
  for (const uint32_t number : folder.history().earlier) {
    if (folder.Find(number) == nullptr) continue;
    const absl::Status status = CheckWhole(folder.url(), *folder.Find(number));
    if (status.ok()) return number;
    if (!absl::IsDataLoss(status)) return status;
  }
  return absl::FailedPreconditionError(folder.url() + " keeps no earlier version that is whole");
}

// A repeated promotion must find its own work done, and not go on to an older refusal.
absl::StatusOr<uint32_t> LatestRefusal(const ModelFolder& folder) {
  for (const auto& [number, version] : folder.versions()) {
    const std::optional<VersionState> state = folder.StateOf(version);
    if (!state || version.refusals.empty()) continue;
    if (state == VersionState::kEarlier && folder.current() != nullptr) break;
    return number;
  }
  return absl::FailedPreconditionError(folder.url() + " keeps no refused version to promote");
}

absl::Status MakeCurrent(const ModelFolder& folder, uint32_t number, bool despite_refusals) {
  const Manifest* found = folder.Find(number);
  const std::optional<VersionState> state =
      found != nullptr ? folder.StateOf(*found) : std::nullopt;
  if (!state) {
    return absl::NotFoundError(absl::StrCat(folder.url(), " keeps no version ", number,
                                            "; `nightjar versions` lists those that it does"));
  }
  if (state == VersionState::kRefused && !despite_refusals) {
    return absl::FailedPreconditionError(absl::StrCat(
        "version ", number, " was refused, so only `nightjar promote` can publish it"));
  }
  NJ_RETURN_IF_ERROR(CheckWhole(folder.url(), *found));
  if (state == VersionState::kCurrent) return absl::OkStatus();
  Manifest version = *found;
  if (state == VersionState::kRefused && !std::exchange(version.promoted, true)) {
    // From here on, RemoveOldRefusals spares it.
    NJ_RETURN_IF_ERROR(folder.SwapVersion(number, Reformat(version)));
  }
  NJ_RETURN_IF_ERROR(folder.SaveCurrentAsVersion());
  return folder.SwapCurrent(version, HistoryWith(folder, version));
}

absl::StatusOr<VersionChange> Choose(const std::string& url, std::optional<uint32_t> number,
                                     absl::StatusOr<uint32_t> (*by_default)(const ModelFolder&),
                                     bool despite_refusals) {
  VersionChange change;
  NJ_RETURN_IF_ERROR(Update(url, [&](const ModelFolder& folder) -> absl::Status {
    if (folder.versions().empty()) {
      return folder.damage().ok() ? absl::NotFoundError("no model in " + url) : folder.damage();
    }
    // Chosen once: after a lost race, a second choice could go back twice.
    if (!number) {
      NJ_ASSIGN_OR_RETURN(number, by_default(folder));
    }
    change = {folder.current() != nullptr ? folder.current()->number : 0, *number};
    return MakeCurrent(folder, *number, despite_refusals);
  }));
  return change;
}

}  // namespace

absl::Status PublishModel(const pb::JobSpec& job, const std::vector<pb::ModelPart>& parts,
                          const Report& report) {
  NJ_ASSIGN_OR_RETURN(const Manifest fresh, ParseManifest(JoinUrl(job.out(), kManifestName),
                                                          FormatManifest(job, parts, report)));
  return Update(job.out(),
                [&](const ModelFolder& folder) { return AdvancePublication(folder, job, fresh); });
}

absl::StatusOr<Manifest> ReadVersionOfJob(const std::string& url, const std::string& job_id) {
  // Any server can give the current model, even one that lists no folders.
  if (auto current = ReadManifest(url); current.ok() && current->job().id() == job_id) {
    return current;
  }
  NJ_ASSIGN_OR_RETURN(const ModelFolder folder, ModelFolder::Read(FolderOf(url)));
  const Manifest* version = folder.FindJob(job_id);
  if (version != nullptr && folder.StateOf(*version)) return *version;
  return absl::NotFoundError(absl::StrCat(url, " keeps no model of job ", job_id));
}

absl::StatusOr<VersionChange> RollBack(const std::string& folder, std::optional<uint32_t> number) {
  return Choose(folder, number, PreviousVersion, /*despite_refusals=*/false);
}

absl::StatusOr<VersionChange> Promote(const std::string& folder, std::optional<uint32_t> number) {
  return Choose(folder, number, LatestRefusal, /*despite_refusals=*/true);
}

}  // namespace nightjar
