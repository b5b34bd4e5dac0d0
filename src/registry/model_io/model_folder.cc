#include "registry/model_io/model_folder.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_cat.h>
#include <absl/strings/strip.h>

#include "io/blob/parallel.h"
#include "registry/model_io/read_back.h"
#include "registry/model_io/swap_file.h"
#include "registry/model_io/version_rows.h"

namespace nightjar {
namespace {

absl::StatusOr<std::optional<std::string>> ReadIfPresent(const std::string& url) {
  absl::StatusOr<std::string> text = ReadBlob(url);
  if (absl::IsNotFound(text.status())) return std::nullopt;
  NJ_RETURN_IF_ERROR(text.status());
  return *std::move(text);
}

struct ManifestFile {
  std::optional<std::string> text;
  absl::StatusOr<Manifest> manifest = absl::NotFoundError("");
};

// One reply may be wrong, so a file counts as damaged or absent only after a second reading.
absl::StatusOr<ManifestFile> ReadManifestFile(const std::string& url) {
  ManifestFile file;
  for (int reading = 0; reading < 2 && !file.manifest.ok(); ++reading) {
    NJ_ASSIGN_OR_RETURN(std::optional<std::string> text, ReadIfPresent(url));
    if (text) file = {text, ParseManifest(url, *text)};
  }
  if (absl::IsUnimplemented(file.manifest.status())) return file.manifest.status();
  return file;
}

absl::Status SwapIfUnchanged(const std::string& url, const std::optional<std::string>& seen,
                             const std::string& text, const SwapGuard& guard) {
  NJ_RETURN_IF_ERROR(CheckWebServerSyncs(url));
  bool changed = false;
  NJ_RETURN_IF_ERROR(SwapFile(url, text, [&](const auto& contents) -> absl::StatusOr<bool> {
    if (guard && contents == seen) NJ_RETURN_IF_ERROR(guard());
    // A swap whose reply was lost finds its own text.
    changed = contents != seen && contents != text;
    return contents == seen;
  }));
  return changed ? absl::AbortedError(url + " was changed by another writer") : absl::OkStatus();
}

// The number in a name that is exactly that number between `before` and `after`.
template <typename Number>
std::optional<Number> NumberIn(const std::string& name, const char* before, const char* after) {
  Number number = 0;
  const bool parsed =
      absl::SimpleAtoi(absl::StripSuffix(absl::StripPrefix(name, before), after), &number);
  return parsed && name == absl::StrCat(before, number, after) ? std::optional(number)
                                                               : std::nullopt;
}

// 0 for any other name.
uint32_t VersionNumberIn(const std::string& name) {
  return NumberIn<uint32_t>(name, "", ".json").value_or(0);
}

std::optional<uint64_t> CopyNumberIn(const std::string& name) {
  return NumberIn<uint64_t>(name, "report-", ".copy");
}

std::string CopyUrl(const std::string& folder, uint64_t sequence) {
  return JoinUrl(JoinUrl(folder, kVersionsFolder), absl::StrCat("report-", sequence, ".copy"));
}

std::string LatestCopyUrl(const std::string& folder) {
  return JoinUrl(JoinUrl(folder, kVersionsFolder), kLatestCopyName);
}

bool IsBlank(const std::string& text) {
  return text == kRemovedVersion || text.find_first_not_of('\0') == std::string::npos;
}

// `name` is that of a file in the folder's parts/ or versions/.
absl::StatusOr<bool> IsOwnFile(const std::string& folder, const std::string& name) {
  if (IsHiddenName(name) || ParseFolderFile(name) || CopyNumberIn(name) ||
      name == kLatestCopyName) {
    return true;
  }
  if (VersionNumberIn(name) == 0) return false;
  NJ_ASSIGN_OR_RETURN(const auto text, ReadIfPresent(VersionUrl(folder, VersionNumberIn(name))));
  return !text || IsBlank(*text) || !absl::IsDataLoss(ParseManifest(name, *text).status());
}

// `forget` may replace a version's parts while they are checked, which is no damage. The check then
// goes on with the revision.
absl::Status ForEachPartFile(
    const std::string& folder, const Manifest& version,
    absl::FunctionRef<absl::Status(const pb::ModelPart&, PartKind)> visit) {
  const std::vector<LayeredPart> parts = PartsOfAllLayers(version.index);
  absl::Status status = ForEachInParallel(
      2 * parts.size(), [&](size_t i) { return visit(parts[i / 2].part, kPartKinds[i % 2]); },
      IsRemoteUrl(folder) ? kThreadsForRequests : kUsualThreads);
  if (status.ok() || IsTransient(status) || version.number == 0) return status;
  const absl::StatusOr<Manifest> now = ReadManifest(VersionUrl(FolderOf(folder), version.number));
  const bool is_revised =
      now.ok() && now->job().id() == version.job().id() &&
      now->job().series().forgotten_at() > version.job().series().forgotten_at();
  return is_revised ? ForEachPartFile(folder, *now, visit) : status;
}

bool Lists(const std::vector<uint32_t>& numbers, uint32_t number) {
  return std::ranges::count(numbers, number) > 0;
}

}  // namespace

absl::Status CheckWhole(const std::string& folder, const Manifest& version) {
  return ForEachPartFile(folder, version, [&](const pb::ModelPart& part, PartKind kind) {
    return FindPartFile(FileOf(folder, part, kind)).status();
  });
}

absl::Status VerifyChecksums(const std::string& folder, const Manifest& version) {
  return ForEachPartFile(folder, version, std::bind_front(VerifyPart, folder));
}

absl::StatusOr<std::string> FindForeignFile(const std::string& folder) {
  const absl::Status report = StatBlob(JoinUrl(folder, kManifestName)).status();
  if (report.ok()) return "";
  if (!absl::IsNotFound(report)) return report;
  NJ_ASSIGN_OR_RETURN(const auto entries, ListNames(folder));
  for (const std::string& entry : entries) {
    const std::string top(absl::StripSuffix(entry, "/"));
    if (IsHiddenName(top) || top == "lost+found" || top == "lost%2Bfound" || top == kManifestName) {
      continue;
    }
    if (top != kPartsFolder && top != kVersionsFolder) return top;
    NJ_ASSIGN_OR_RETURN(const auto names, ListNames(JoinUrl(folder, top)));
    for (const std::string& name : names) {
      NJ_ASSIGN_OR_RETURN(const bool own, IsOwnFile(folder, name));
      if (!own) return JoinUrl(top, name);
    }
  }
  return "";
}

absl::StatusOr<ModelFolder> ModelFolder::Read(const std::string& url) {
  ModelFolder folder;
  folder.url_ = url;
  // report.json comes first, since the files that it names were written before it.
  const std::string report_url = JoinUrl(url, kManifestName);
  NJ_ASSIGN_OR_RETURN(ManifestFile file, ReadManifestFile(report_url));
  folder.report_ = std::move(file.text);
  NJ_ASSIGN_OR_RETURN(std::set<uint32_t> numbers, folder.ListVersions());
  absl::StatusOr<Manifest>& current = file.manifest;
  if (absl::IsDataLoss(current.status())) folder.damage_ = current.status();
  if (current.ok()) {
    folder.history_ = current->history.value_or(History());
    folder.report_sequence_ = folder.history_.sequence;
    // A stale listing must not make a kept version seem lost.
    numbers.insert(folder.history_.earlier.begin(), folder.history_.earlier.end());
    numbers.insert(folder.history_.set_aside.begin(), folder.history_.set_aside.end());
    if (current->number != 0) numbers.insert(current->number);
  }
  NJ_RETURN_IF_ERROR(folder.ReadVersions(numbers));
  if (current.ok()) {
    const bool has_history = current->history.has_value();
    const bool has_number = current->number != 0;
    folder.AddCurrent(*std::move(current));
    if (!has_history) NJ_RETURN_IF_ERROR(folder.RebuildHistoryAroundCurrent(has_number));
    folder.ForgetUnkeptUnreadable();
    return folder;
  }
  if (!folder.report_ && folder.HasHadReport()) {
    NJ_ASSIGN_OR_RETURN(const auto report, ReadIfPresent(report_url));
    if (report) return Read(url);  // The first publication has come between.
    folder.damage_ = absl::DataLossError(report_url + " does not exist, though it has before");
  }
  NJ_RETURN_IF_ERROR(folder.RebuildHistory());
  folder.ForgetUnkeptUnreadable();
  return folder;
}

absl::StatusOr<std::set<uint32_t>> ModelFolder::ListVersions() {
  const std::string url = JoinUrl(url_, kVersionsFolder);
  NJ_ASSIGN_OR_RETURN(std::vector<std::string> names, ListNames(url));
  if (names.empty()) {  // A 404 may be wrong.
    NJ_ASSIGN_OR_RETURN(names, ListNames(url));
  }
  std::set<uint32_t> numbers;
  for (const std::string& name : names) {
    if (const uint32_t number = VersionNumberIn(name)) numbers.insert(number);
    if (const std::optional<uint64_t> copy = CopyNumberIn(name)) copies_.insert(*copy);
    if (const std::optional<FolderFile> file = ParseFolderFile(name)) job_files_[name] = *file;
  }
  return numbers;
}

// A first job that has yet to swap its version in leaves no copy.
bool ModelFolder::HasHadReport() const {
  return !copies_.empty() || std::ranges::any_of(versions_, [&](const auto& entry) {
    const Manifest& version = entry.second;
    if (version.withheld() && !version.promoted) return false;
    if (!version.leaves_copy) return true;
    // A job may start from a candidate or a refused version, which has never been current.
    const Manifest* parent = FindJob(version.parent_job);
    if (parent != nullptr && parent->withheld() && !parent->promoted) return false;
    return version.continues && version.parent_number != 0;
  });
}

const Manifest* ModelFolder::SoleUnreportedVersion() const {
  return !report_ && copies_.empty() && NextNumber() == 2 ? Find(1) : nullptr;
}

const Manifest* ModelFolder::CurrentBeforeLostMove() const {
  if (!IsWebUrl(url_) || report_ || !knows_last_current_ || history_.earlier.empty())
    return nullptr;
  return Find(history_.earlier.front());
}

absl::Status ModelFolder::ReadVersions(const std::set<uint32_t>& numbers) {
  const std::vector<uint32_t> order(numbers.begin(), numbers.end());
  std::vector<ManifestFile> files(order.size());
  NJ_RETURN_IF_ERROR(ForEachInParallel(order.size(), [&](size_t i) -> absl::Status {
    NJ_ASSIGN_OR_RETURN(files[i], ReadManifestFile(VersionUrl(url_, order[i])));
    return absl::OkStatus();
  }));
  std::vector<uint32_t> denied;
  for (size_t i = 0; const uint32_t number : order) {
    auto& [text, version] = files[i++];
    if (!text) {
      denied.push_back(number);
      continue;
    }
    files_[number] = *text;
    if (version.ok() && version->number == number) {
      versions_[number] = *std::move(version);
      continue;
    }
    if (IsBlank(*text)) blank_.insert(number);
    if (*text != kRemovedVersion) {
      unreadable_[number] =
          version.ok() ? absl::DataLossError(VersionUrl(url_, number) + " has another number")
                       : version.status();
    }
  }
  if (denied.empty()) return absl::OkStatus();
  // A file is gone only if a listing agrees.
  NJ_ASSIGN_OR_RETURN(const std::set<uint32_t> listed, ListVersions());
  for (const uint32_t number : denied) {
    if (!listed.contains(number)) continue;
    unreadable_[number] =
        absl::DataLossError(VersionUrl(url_, number) + " is listed, but cannot be found");
  }
  return absl::OkStatus();
}

void ModelFolder::AddCurrent(Manifest current) {
  const Manifest* saved = FindJob(current.job().id());
  current_is_saved_ = saved != nullptr;
  if (saved != nullptr) {
    current.number = saved->number;
  } else if (current.number == 0 || versions_.contains(current.number)) {
    current.number = NextNumber();  // It predates versions, or was copied in from another folder.
  }
  current.history.reset();
  current_ = current.number;
  blank_.erase(current_);
  unreadable_.erase(current_);
  versions_[current_] = std::move(current);
}

absl::Status ModelFolder::RebuildHistory() {
  std::optional<Manifest> last;
  for (const uint64_t copy : copies_) {
    NJ_ASSIGN_OR_RETURN(ManifestFile file, ReadManifestFile(CopyUrl(url_, copy)));
    if (!file.manifest.ok()) continue;
    last = *std::move(file.manifest);
    break;
  }
  knows_last_current_ = last.has_value();
  NJ_ASSIGN_OR_RETURN(ManifestFile restored,
                      last ? ReadManifestFile(LatestCopyUrl(url_)) : ManifestFile());
  const auto sequence = [](const Manifest& copy) {
    return copy.history.value_or(History()).sequence;
  };
  if (last && restored.manifest.ok() && sequence(*restored.manifest) < sequence(*last) &&
      restored.manifest->job().id() != last->job().id()) {
    // A writer that was paused may also leave an older text there, so the user must choose.
    last = *std::move(restored.manifest);
    knows_last_current_ = false;
  }
  if (last && last->history) {
    history_ = *last->history;
  } else {  // Nothing says how many the user wanted, so none must go.
    history_.keep = std::max<uint32_t>(history_.keep, versions_.size());
    history_.seen = 0;
  }
  // Those that are newer than the copy may have become current since. One that its swap saw and
  // left out was never published, or was taken back by restoring a backup.
  std::vector<uint32_t> line;
  uint32_t parent = UINT32_MAX;  // Of the last in the line.
  for (const auto& [number, version] : versions_) {
    const bool was_seen = history_.seen != UINT32_MAX && number <= history_.seen;
    const bool is_newer = version.job().generation() > history_.generation && !was_seen;
    if (!is_newer || (version.withheld() && !version.promoted)) continue;
    // Without a copy, a rollback shows only in a later night that started from an older version.
    if (!last && number > parent) {
      history_.set_aside.push_back(number);
      continue;
    }
    line.push_back(number);
    const Manifest* from = FindJob(version.parent_job);
    parent = from != nullptr ? from->number : UINT32_MAX;
  }
  const Manifest* was_current = last ? FindJob(last->job().id()) : nullptr;
  if (was_current != nullptr && !Lists(line, was_current->number)) {
    line.push_back(was_current->number);
  }
  if (was_current == nullptr && last && unreadable_.contains(last->number)) {
    line.push_back(last->number);
  }
  std::ranges::copy_if(history_.earlier, std::back_inserter(line), [&](uint32_t number) {
    return Find(number) != nullptr || unreadable_.contains(number);
  });
  history_.earlier = std::move(line);
  return absl::OkStatus();
}

// A report.json has no history if it was put back from versions/N.json, or is all that the folder
// has. That counts as a rollback to it.
absl::Status ModelFolder::RebuildHistoryAroundCurrent(bool is_from_version_file) {
  NJ_RETURN_IF_ERROR(RebuildHistory());
  history_.generation = std::max(history_.generation, current()->job().generation());
  // The job of a newer version may have yet to swap it in. Its copy would show that it has.
  std::erase_if(history_.earlier, [&](uint32_t number) {
    const Manifest* version = Find(number);
    return version != nullptr && version->job().generation() > history_.generation &&
           (version->leaves_copy || !is_from_version_file);
  });
  std::vector<uint32_t>& line = history_.earlier;
  if (const auto at = std::ranges::find(line, current_); at != line.end()) {
    history_.set_aside.insert(history_.set_aside.begin(), line.begin(), at);
    line.erase(line.begin(), at + 1);
  }
  std::erase(history_.set_aside, current_);
  for (const uint32_t number : history_.set_aside) {
    if (const Manifest* version = Find(number); version != nullptr && !version->withheld()) {
      history_.generation = std::max(history_.generation, version->job().generation());
    }
  }
  return absl::OkStatus();
}

// One that came after the last swap may be a candidate or a refused version.
void ModelFolder::ForgetUnkeptUnreadable() {
  const uint32_t seen = history_.seen != UINT32_MAX ? history_.seen : current_;
  std::erase_if(unreadable_, [&](const auto& entry) {
    const uint32_t number = entry.first;
    return number <= seen && !Lists(history_.earlier, number) && !Lists(history_.set_aside, number);
  });
}

std::vector<std::string> ModelFolder::OldCopies(uint64_t kept) const {
  std::vector<std::string> urls;
  for (const uint64_t copy : copies_) {
    if (copy + kept <= history_.sequence) urls.push_back(CopyUrl(url_, copy));
  }
  return urls;
}

const Manifest* ModelFolder::Find(uint32_t number) const {
  const auto found = versions_.find(number);
  return found == versions_.end() ? nullptr : &found->second;
}

const Manifest* ModelFolder::FindJob(const std::string& id) const {
  for (const auto& [number, version] : versions_) {
    if (version.job().id() == id) return &version;
  }
  return nullptr;
}

std::optional<VersionState> ModelFolder::StateOf(const Manifest& version) const {
  if (version.number == current_) return VersionState::kCurrent;
  if (Lists(history_.earlier, version.number)) return VersionState::kEarlier;
  const VersionState waiting =
      version.refusals.empty() ? VersionState::kCandidate : VersionState::kRefused;
  if (Lists(history_.set_aside, version.number)) {
    // It was set aside while it could not be read, and its job has yet to swap it in.
    if (!version.withheld() && knows_last_current_ &&
        version.job().generation() > history_.generation) {
      return std::nullopt;
    }
    return version.withheld() && !version.promoted ? waiting : VersionState::kRolledBack;
  }
  // Its job left report.json alone, so the history lists it only from the next swap on.
  const bool is_new =
      version.job().generation() > history_.generation || version.number > history_.seen;
  if (version.withheld() && is_new) return waiting;
  return std::nullopt;
}

uint32_t ModelFolder::NextNumber() const {
  return 1 + std::max({current_, files_.empty() ? 0 : files_.rbegin()->first,
                       unreadable_.empty() ? 0 : unreadable_.rbegin()->first});
}

bool ModelFolder::HasReadEveryKeptVersion() const {
  const auto was_read = [&](uint32_t number) { return Find(number) != nullptr; };
  return unreadable_.empty() && std::ranges::all_of(history_.earlier, was_read) &&
         std::ranges::all_of(history_.set_aside, was_read);
}

uint64_t ModelFolder::HighestGeneration() const {
  uint64_t highest = history_.generation;
  for (const auto& [number, version] : versions_) {
    highest = std::max(highest, version.job().generation());
  }
  for (const auto& [name, file] : job_files_) {
    if (file.kind == FolderFile::kInputHistory) highest = std::max(highest, file.generation);
  }
  return highest;
}

bool ModelFolder::HasChangedSince(const ModelFolder& earlier) const {
  return report_ != earlier.report_ || files_ != earlier.files_;
}

// Every swap has a sequence of its own, so writers that race write the same.
absl::Status ModelFolder::SaveHistory() const {
  if (!report_ || !damage_.ok() || copies_.contains(history_.sequence)) return absl::OkStatus();
  NJ_RETURN_IF_ERROR(WriteBlob(LatestCopyUrl(url_), *report_));
  return WriteBlob(CopyUrl(url_, history_.sequence), *report_);
}

absl::Status ModelFolder::SaveCurrentAsVersion() const {
  return current_is_saved_ ? absl::OkStatus() : SwapVersion(current_, Reformat(*current()));
}

absl::Status ModelFolder::SwapVersion(uint32_t number, const std::string& text,
                                      const SwapGuard& guard) const {
  const auto seen = files_.find(number);
  return SwapIfUnchanged(VersionUrl(url_, number),
                         seen == files_.end() ? std::nullopt : std::optional(seen->second), text,
                         guard);
}

absl::Status ModelFolder::SwapCurrent(Manifest version, History history, const std::string& name,
                                      const SwapGuard& guard) const {
  constexpr size_t kNamedSwaps = 16;
  history.seen = NextNumber() - 1;
  history.sequence = 1 + std::max(history_.sequence, copies_.empty() ? 0 : *copies_.begin());
  history.swaps = history_.swaps;
  history.swaps.insert(history.swaps.begin(), name);
  history.swaps.resize(std::min(history.swaps.size(), kNamedSwaps));
  version.history = std::move(history);
  return SwapIfUnchanged(JoinUrl(url_, kManifestName), report_, Reformat(version), guard);
}

}  // namespace nightjar
