#include "registry/model_io/pruning.h"

#include "io/blob/parallel.h"
#include "registry/model_io/chains.h"
#include "registry/model_io/cleaning.h"
#include "registry/model_io/input_history.h"
#include "registry/model_io/read_back.h"
#include "registry/model_io/version_rows.h"

namespace nightjar {
namespace {

// Only reading a version shows a flipped bit. Before any version goes, those that stay are read
// until one is sound, whatever that takes, and then up to this total. See
// journal/bugs/rotten-version-pushes-out-sound-one.md.
constexpr uint64_t kMostRereadBytes = 256 << 20;

}  // namespace

absl::Status VerifyInputHistory(const std::string& folder, const Manifest& version) {
  absl::Status listed = ReadInputHistory(folder, version).status();
  return absl::IsNotFound(listed) ? MissingFile(std::string(listed.message())) : listed;
}

uint64_t Pruner::UnreadBytes(const std::string& folder, const Manifest& version) const {
  uint64_t bytes = 0;
  for (const LayeredPart& at : PartsOfAllLayers(version.index)) {
    for (const PartKind kind : kPartKinds) {
      const PartFile file = FileOf(folder, at.part, kind);
      if (!read_.contains(file.url)) bytes += file.bytes;
    }
  }
  return bytes;
}

// Fails wherever a rollback to the version would.
absl::Status Pruner::Read(const std::string& folder, const Manifest& version) {
  const std::vector<LayeredPart> parts = PartsOfAllLayers(version.index);
  const auto file = [&](size_t i) { return FileOf(folder, parts[i / 2].part, kPartKinds[i % 2]); };
  std::vector<absl::Status> verdicts(2 * parts.size());
  NJ_RETURN_IF_ERROR(ForEachInParallel(verdicts.size(), [&](size_t i) {
    const auto known = read_.find(file(i).url);
    verdicts[i] = known != read_.end() ? known->second
                                       : VerifyPart(folder, parts[i / 2].part, kPartKinds[i % 2]);
    return absl::OkStatus();
  }));
  absl::Status status;
  for (size_t i = 0; i < verdicts.size(); ++i) {
    if (read_.emplace(file(i).url, verdicts[i]).second) read_bytes_ += file(i).bytes;
    status.Update(verdicts[i]);
  }
  return status.ok() ? VerifyInputHistory(folder, version) : status;
}

absl::Status Pruner::DropOldVersions(const ModelFolder& folder, const Manifest& next,
                                     std::set<std::string> held, History& history) {
  const bool may_drop = history.earlier.size() > history.keep;
  bool keeps_sound_one = false;
  const auto check = [&](const Manifest& version) -> absl::Status {
    NJ_RETURN_IF_ERROR(CheckWhole(folder.url(), version));
    // The servers of a warm start have just read its parent.
    keeps_sound_one |= next.continues && !next.withheld() && next.parent_job == version.job().id();
    const uint64_t unread = UnreadBytes(folder.url(), version);
    if (!may_drop || (keeps_sound_one && unread > 0 && read_bytes_ + unread > kMostRereadBytes)) {
      return absl::OkStatus();
    }
    absl::Status status = Read(folder.url(), version);
    keeps_sound_one |= status.ok();
    // An outage and a bad block look alike. Such a version neither counts nor goes, and it stops no
    // publication.
    if (IsTransient(status)) {
      held.insert(version.job().id());
      return absl::DataLossError(status.message());
    }
    // A file that storage has archived cannot be read, but it is not damaged.
    return absl::IsDataLoss(status) ? status : absl::OkStatus();
  };
  size_t length = 0;
  uint32_t whole = 0;
  const Manifest* last_whole = &next;
  bool ends_within_chain = false;
  while (whole < history.keep && length < history.earlier.size()) {
    const Manifest* version = folder.Find(history.earlier[length++]);
    if (version == nullptr) continue;
    const absl::Status status = check(*version);
    if (!absl::IsDataLoss(status)) NJ_RETURN_IF_ERROR(status);
    if (!status.ok()) continue;
    ++whole;
    ends_within_chain = AreOfOneChain(*std::exchange(last_whole, version), *version);
  }
  // A delta keeps its spare even behind a whole version, which may be whole because of damage.
  if (ends_within_chain || (whole > 0 && !last_whole->index.bases().empty())) {
    NJ_ASSIGN_OR_RETURN(
        const Manifest* const spare,
        FindSpareVersion(folder, std::span(history.earlier).subspan(length), *last_whole, check));
    if (spare != nullptr) held.insert(spare->job().id());
  }
  held.merge(HeldJobs(folder, history.generation));
  const auto refusal = std::ranges::find_if(history.set_aside, [&](uint32_t number) {
    const Manifest* version = folder.Find(number);
    return version != nullptr && folder.StateOf(*version) == VersionState::kRefused;
  });
  const uint32_t latest_refusal = refusal != history.set_aside.end() ? *refusal : 0;
  const auto may_go = [&](uint32_t number) {
    if (const Manifest* version = folder.Find(number)) {
      return number != latest_refusal && !held.contains(version->job().id());
    }
    // A hold on a job without a readable version may be on this one.
    return std::ranges::all_of(held,
                               [&](const auto& job) { return folder.FindJob(job) != nullptr; });
  };
  std::vector<uint32_t>& earlier = history.earlier;
  earlier.erase(
      std::remove_if(earlier.begin() + static_cast<ptrdiff_t>(length), earlier.end(), may_go),
      earlier.end());
  // Candidates, and so a replay's steps, are counted apart. They must not push out a version to
  // which a user may want to return.
  uint32_t candidates = 0;
  uint32_t others = 0;
  for (const uint32_t number : std::exchange(history.set_aside, {})) {
    const Manifest* version = folder.Find(number);
    const bool is_candidate =
        version != nullptr && folder.StateOf(*version) == VersionState::kCandidate;
    uint32_t& newer = is_candidate ? candidates : others;
    const bool is_old =
        version != nullptr ? newer++ >= history.keep : candidates + others >= history.keep;
    if (!is_old || !may_go(number)) history.set_aside.push_back(number);
  }
  // An empty file cannot be mended, so it goes with the versions of its age.
  const uint32_t oldest = history.earlier.empty() ? UINT32_MAX : std::ranges::min(history.earlier);
  std::erase_if(history.set_aside, [&](uint32_t number) {
    return folder.blank().contains(number) && whole >= history.keep && number < oldest;
  });
  return absl::OkStatus();
}

}  // namespace nightjar
