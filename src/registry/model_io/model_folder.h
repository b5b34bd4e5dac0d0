// A model's folder as it was at one moment, and the swaps that change it.
//
// A version comes into being as versions/N.json. It becomes current when report.json is swapped
// for a copy of that file with a new History. No lock is held: a swap fails if its file is no
// longer as it was read, and its caller then reads the folder again. After each swap, a copy
// of report.json is left in versions/, so that the History outlives the loss of that file.
#pragma once

#include <functional>
#include <map>
#include <set>

#include "registry/model_io/job_files.h"
#include "registry/model_io/manifest.h"

namespace nightjar {

enum class VersionState { kCurrent, kEarlier, kRefused, kRolledBack, kCandidate };

inline bool AwaitsPromotion(std::optional<VersionState> state) {
  return state == VersionState::kRefused || state == VersionState::kCandidate;
}

// DataLoss if a part of the version, or of one of its bases, is missing or has the wrong size.
absl::Status CheckWhole(const std::string& folder, const Manifest& version);
// The same, and if a checksum is wrong. Reads every part that has no `read_back`: see read_back.h.
absl::Status VerifyChecksums(const std::string& folder, const Manifest& version);

// What a version's file holds while it is being removed.
inline constexpr std::string_view kRemovedVersion = "removed\n";

// The name of a file that Nightjar did not write, in a folder without a report.json. Else empty.
absl::StatusOr<std::string> FindForeignFile(const std::string& folder);

// Has the last word on a swap, at a point after which another writer's swap makes it start over.
using SwapGuard = std::function<absl::Status()>;

class ModelFolder {
 public:
  using Versions = std::map<uint32_t, Manifest, std::greater<>>;

  // Succeeds also for a folder that is absent, or whose report.json is damaged.
  static absl::StatusOr<ModelFolder> Read(const std::string& url);

  const std::string& url() const { return url_; }
  // Not OK if report.json is damaged or lost. The history is then rebuilt from the other files.
  const absl::Status& damage() const { return damage_; }
  // The only version, if no report.json is known to have named it, or else null. Release 0.2.0 left
  // the same files before a folder's first swap as after the loss of that report.json. Either way,
  // the version's own job may swap it in: there is no other version to prefer.
  const Manifest* SoleUnreportedVersion() const;
  // False if nothing says which version was current before that damage, or the copies disagree.
  bool knows_last_current() const { return knows_last_current_; }
  const Manifest* current() const { return Find(current_); }
  // WebDAV lets a MOVE delete its destination first, so a web server can lose report.json by
  // itself. If it has, and a copy says which version was current, this is that version. Else null.
  const Manifest* CurrentBeforeLostMove() const;
  const History& history() const { return history_; }
  // The newest first: every version whose file can be read, kept or not.
  const Versions& versions() const { return versions_; }
  // Versions whose files are marked as being removed, or were emptied by a loss of power.
  const std::set<uint32_t>& blank() const { return blank_; }
  // Versions that are kept, or may be, but whose files cannot be read. Nothing says which parts are
  // theirs. With what is wrong.
  const std::map<uint32_t, absl::Status>& unreadable() const { return unreadable_; }
  // The jobs' files in versions/, by name.
  const std::map<std::string, FolderFile>& job_files() const { return job_files_; }
  // The URLs of the copies of report.json that `kept` newer ones have followed. A loss of power may
  // take the newest with report.json.
  std::vector<std::string> OldCopies(uint64_t kept = 3) const;

  // Null if there is none.
  const Manifest* Find(uint32_t number) const;
  const Manifest* FindJob(const std::string& id) const;
  // Nothing if the version is not kept: it has been dropped, or its job has yet to swap it in.
  std::optional<VersionState> StateOf(const Manifest& version) const;
  uint32_t NextNumber() const;
  // If not, a part that no version here names may still be needed.
  bool HasReadEveryKeptVersion() const;
  // Of any version, and of any job that has been submitted for this folder.
  uint64_t HighestGeneration() const;
  // Whether report.json is older than one of its copies, as after a backup was restored over the
  // folder. Until the next swap, the loss of report.json would undo that.
  bool HasLaterCopy() const { return !copies_.empty() && *copies_.begin() > report_sequence_; }
  bool HasChangedSince(const ModelFolder& earlier) const;

  // Writes the current model's version file if that is damaged, or if the model predates versions.
  absl::Status SaveCurrentAsVersion() const;

  // Writes the copy of report.json, if that is missing.
  absl::Status SaveHistory() const;

  // These return kAborted if the file has changed since the folder was read.
  absl::Status SwapVersion(uint32_t number, const std::string& text,
                           const SwapGuard& guard = {}) const;
  // `name` is added to history.swaps.
  absl::Status SwapCurrent(Manifest version, History history, const std::string& name,
                           const SwapGuard& guard = {}) const;

 private:
  absl::StatusOr<std::set<uint32_t>> ListVersions();
  absl::Status ReadVersions(const std::set<uint32_t>& numbers);
  void AddCurrent(Manifest current);
  absl::Status RebuildHistory();
  absl::Status RebuildHistoryAroundCurrent(bool is_from_version_file);
  void ForgetUnkeptUnreadable();
  bool HasHadReport() const;

  std::string url_;
  std::optional<std::string> report_;
  absl::Status damage_;
  uint32_t current_ = 0;
  uint64_t report_sequence_ = 0;  // What report.json itself says, and not a rebuilt history.
  bool current_is_saved_ = true;
  bool knows_last_current_ = true;
  History history_;
  Versions versions_;
  std::set<uint32_t> blank_;
  std::map<uint32_t, absl::Status> unreadable_;
  std::map<std::string, FolderFile> job_files_;
  std::set<uint64_t, std::greater<>> copies_;  // Of report.json, by History::sequence.
  std::map<uint32_t, std::string> files_;      // The text of each version's file.
};

}  // namespace nightjar
