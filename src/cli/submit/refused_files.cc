#include "cli/submit/refused_files.h"

#include <absl/container/flat_hash_set.h>
#include <absl/strings/str_cat.h>
#include <absl/time/clock.h>
#include <xxhash.h>

#include <set>

#include "cli/submit/content_digest.h"
#include "cli/submit/new_files.h"
#include "io/os/logins.h"

namespace nightjar {
namespace {

// The words of a line in the note. The files of one refusal have the same time. A line from a
// refused version has only two, and one of an earlier release has no words at all.
enum RefusedWord { kRefusedTime, kRefusedStamp, kRefusedCase, kRefusedFiles, kRefusedCheck };

std::string WordOfLine(const std::vector<std::string>& words, RefusedWord place) {
  return place < words.size() ? words[place] : "";
}

std::string StampOfRefused(const BlobInfo& file) {
  return absl::StrCat(IdentifyFile(file) + StampInodes({&file, 1})[0]);
}

// A digest of what a verdict was about: the files, and the checks that were lifted.
std::string CaseOf(const JobOptions& options, std::span<const BlobInfo> files) {
  std::set<std::string> words(options.accept.begin(), options.accept.end());
  words.erase(kAcceptChanged);
  for (const BlobInfo& file : files) words.insert(StampOfRefused(file));
  uint64_t digest = 0;
  for (const std::string& word : words) {
    digest = XXH3_64bits_withSeed(word.data(), word.size(), digest);
  }
  return absl::StrCat(digest);
}

}  // namespace

absl::Status NoteRefusal(const JobOptions& options, std::span<const BlobInfo> files,
                         const std::string& check) {
  const std::string time = absl::StrCat(absl::ToUnixMicros(absl::Now()));
  const std::string digest = CaseOf(options, files);
  const std::string of_files = CaseOf({}, files);
  FileNote lines;
  for (const BlobInfo& file : files) {
    lines[PublicUrl(file.url)] = {time, StampOfRefused(file), digest, of_files, check};
  }
  return UpdateFileNote(options.out, kRefusedNote, lines);
}

absl::StatusOr<RefusedFiles> RefusedFiles::Read(const std::string& out) {
  RefusedFiles refused;
  refused.out_ = out;
  NJ_ASSIGN_OR_RETURN(refused.note_, ReadFileNote(out, kRefusedNote));
  return refused;
}

absl::Status RefusedFiles::AddThoseOfVersions(const ModelFolder& folder,
                                              std::span<const BlobInfo> untrained) {
  const auto is_noted = [&](const BlobInfo& file) { return note_.contains(PublicUrl(file.url)); };
  for (const auto& [number, version] : folder.versions()) {
    // The command that published the current version has noted the refusals before that.
    if (folder.current() == nullptr || number <= folder.current()->number) break;
    if (std::ranges::all_of(untrained, is_noted)) break;
    if (folder.StateOf(version) != VersionState::kRefused) continue;
    const absl::StatusOr<pb::InputHistory> history = ReadInputHistory(folder.url(), version);
    if (IsTransient(history.status())) return history.status();
    if (!history.ok() || history->nights().empty()) continue;
    const auto& own = history->nights().rbegin()->files();
    const absl::flat_hash_set<uint64_t> had(own.begin(), own.end());
    const std::string time = absl::StrCat(version.job().generation());
    for (const BlobInfo& file : untrained) {
      if (!had.contains(IdentifyFile(file)) || is_noted(file)) continue;
      const std::string url = PublicUrl(file.url);
      of_versions_[url] = note_[url] = {time, StampOfRefused(file)};
    }
  }
  return absl::OkStatus();
}

absl::Status RefusedFiles::Store(std::span<const BlobInfo> trained,
                                 std::span<const BlobInfo> listed) const {
  if (note_.empty()) return absl::OkStatus();
  std::vector<std::string> dropped;
  for (const BlobInfo& file : trained) {
    if (std::string url = PublicUrl(file.url); note_.contains(url))
      dropped.push_back(std::move(url));
  }
  // A file that is not listed may be another command's. While nothing is, a share may be unmounted.
  FileNote unlisted = listed.empty() ? FileNote() : note_;
  for (const BlobInfo& file : listed) unlisted.erase(PublicUrl(file.url));
  for (const auto& [url, words] : unlisted) {
    if (absl::IsNotFound(StatBlob(url).status())) dropped.push_back(url);
  }
  return UpdateFileNote(out_, kRefusedNote, of_versions_, dropped);
}

bool RefusedFiles::HasUnchanged(const BlobInfo& file) const {
  const auto line = note_.find(PublicUrl(file.url));
  return line != note_.end() &&
         (line->second.empty() || WordOfLine(line->second, kRefusedStamp) == StampOfRefused(file));
}

std::vector<RefusedGroup> RefusedFiles::TakeOut(const JobOptions& options,
                                                std::vector<BlobInfo>& files,
                                                std::span<const std::string> trained) const {
  std::map<std::pair<std::string, bool>, Delivery> by_refusal;
  for (BlobInfo& file : std::exchange(files, {})) {
    const auto line = note_.find(PublicUrl(file.url));
    Delivery& place =
        line == note_.end()
            ? files
            : by_refusal[{WordOfLine(line->second, kRefusedTime), !HasUnchanged(file)}];
    place.push_back(std::move(file));
  }
  std::vector<RefusedGroup> groups;
  for (const auto& [refusal, own] : by_refusal) {
    const std::vector<std::string>& words = note_.at(PublicUrl(own[0].url));
    const bool are_same = WordOfLine(words, kRefusedFiles) == CaseOf({}, own);
    groups.push_back({.deliveries = DivideIntoDeliveries(own, trained),
                      .is_mended = refusal.second,
                      .is_settled = WordOfLine(words, kRefusedCase) == CaseOf(options, own),
                      .check = are_same ? WordOfLine(words, kRefusedCheck) : ""});
  }
  return groups;
}

}  // namespace nightjar
