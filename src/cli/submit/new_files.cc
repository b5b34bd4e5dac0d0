#include "cli/submit/new_files.h"

#include <absl/strings/str_cat.h>
#include <absl/strings/str_join.h>
#include <spdlog/spdlog.h>

#include <set>

#include "base/percent.h"
#include "cli/submit/trained_files.h"
#include "cli/submit/trained_once.h"
#include "data/input/plan/listing.h"
#include "io/blob/parallel.h"
#include "registry/gate/findings.h"

namespace nightjar {
namespace {

using Files = std::vector<BlobInfo>;

bool IsAccepted(const JobOptions& options, std::string_view name) {
  return std::ranges::count(options.accept, name) > 0;
}

std::string NameSomeFiles(const Files& files) {
  constexpr size_t kMostNamed = 5;
  std::vector<std::string> names;
  for (const BlobInfo& file : std::span(files).first(std::min(files.size(), kMostNamed))) {
    names.push_back(PublicUrl(file.url));
  }
  if (files.size() > kMostNamed)
    names.push_back(absl::StrCat("and ", files.size() - kMostNamed, " more"));
  return absl::StrJoin(names, ", ");
}

// A note saves later runs some work, so a folder that takes none is no reason to train nothing.
void WarnIfNotNoted(const absl::Status& status) {
  if (!status.ok()) spdlog::warn("a note is not up to date: {}", std::string(status.message()));
}

// Sorts the listed files into those that the model has had, and the others.
class FileSorter {
 public:
  FileSorter(const JobOptions& options, const pb::InputHistory& history, const pb::JobSpec& model)
      : options_(options), history_(history), model_(model), trained_(history, model) {}

  absl::Status Sort(const Files& listed) {
    NJ_RETURN_IF_ERROR(ReadNotes());
    const std::vector<uint32_t> inodes = StampInodes(listed);
    for (size_t i = 0; i < listed.size(); ++i) {
      const BlobInfo& file = listed[i];
      if (trained_.HasUntouched(file, inodes[i]) || IsNotedAsHeld(file, inodes[i])) {
        had.push_back(file);
      } else if (file.size > 0) {
        untrained.push_back(file);
      }
    }
    return absl::OkStatus();
  }

  // Reads the untrained files that lie where the model has had one. One that was only touched, or
  // copied over with the same rows, is trained. The others are set aside.
  absl::Status CompareTouchedFiles(std::vector<absl::Status>& problems) {
    Files touched;
    for (BlobInfo& file : std::exchange(untrained, {})) {
      (trained_.HasOneInPlaceOf(file) ? touched : untrained).push_back(std::move(file));
    }
    NJ_RETURN_IF_ERROR(TakeOutAcceptedChanges(touched));
    // Before the reading, so that a change during it is not noted as held.
    const FileNote as_held = LinesOfHeld(touched, model_.id());
    // Once a few files need the user's word, the rest wait unread. Years of them may have changed.
    const size_t most_odd = IsAccepted(options_, "overlap") ? SIZE_MAX : 5;
    std::atomic<size_t> odd = 0;
    std::vector<std::optional<FileComparison>> compared(touched.size());
    NJ_RETURN_IF_ERROR(ForEachInParallel(touched.size(), [&](size_t i) -> absl::Status {
      if (odd >= most_odd) return absl::OkStatus();
      NJ_ASSIGN_OR_RETURN(const FileComparison found, trained_.Compare(touched[i]));
      if (!CountsAsTrained(touched[i], found)) ++odd;
      compared[i] = found;
      return absl::OkStatus();
    }));
    FileNote held;
    Files changed;
    Files doubtful;
    std::string doubt;
    for (size_t i = 0; i < touched.size(); ++i) {
      const std::optional<FileComparison>& found = compared[i];
      if (!found) continue;
      const bool is_unknown = found->kind == FileComparison::kUnknown;
      if (CountsAsTrained(touched[i], *found)) {
        if (!is_unknown) held.insert(*as_held.find(PublicUrl(touched[i].url)));
        had.push_back(touched[i]);
      } else if (IsAccepted(options_, "overlap")) {
        untrained.push_back(touched[i]);
      } else {
        (is_unknown ? doubtful : changed).push_back(touched[i]);
        if (doubt.empty()) doubt = found->doubt;
      }
    }
    if (!options_.no_publish) WarnIfNotNoted(UpdateFileNote(options_.out, kHeldNote, held));
    if (!doubtful.empty()) problems.push_back(DoubtAbout(doubtful, doubt));
    if (!changed.empty()) problems.push_back(RefusalOfChanged(changed));
    return absl::OkStatus();
  }

  // The repeat check refuses most renamed files, but it cannot know a small file of few different
  // rows. A job of --only-new has named each of its files, so the names that are gone can be tried.
  absl::Status TakeOutRenamed(const Files& listed) {
    constexpr size_t kMostTries = 10'000'000;  // They take about a second.
    if (untrained.empty()) return absl::OkStatus();
    absl::flat_hash_set<std::string_view> there;
    for (const BlobInfo& file : listed) there.insert(file.url);
    std::vector<std::string_view> gone;
    for (const pb::TrainedNight& night : history_.nights()) {
      for (const std::string& path : night.data()) {
        if (!there.contains(path)) gone.push_back(path);
      }
    }
    const auto latest = std::span(gone).last(std::min(gone.size(), kMostTries / untrained.size()));
    Files renamed;
    for (BlobInfo& file : std::exchange(untrained, {})) {
      NJ_ASSIGN_OR_RETURN(const bool is_renamed, trained_.HadRenamed(file, latest));
      (is_renamed ? renamed : untrained).push_back(std::move(file));
    }
    if (!options_.no_publish) WarnIfNotNoted(NoteHeldFiles(options_.out, renamed, model_.id()));
    had.insert(had.end(), renamed.begin(), renamed.end());
    return absl::OkStatus();
  }

  // A line has the file's stamp, and then the job whose model has its rows, if it has any.
  static FileNote LinesOfHeld(std::span<const BlobInfo> files, const std::string& job) {
    const std::vector<uint32_t> inodes = StampInodes(files);
    FileNote lines;
    for (size_t i = 0; i < files.size(); ++i) {
      auto& words =
          lines[PublicUrl(files[i].url)] = {absl::StrCat(IdentifyFile(files[i]) + inodes[i])};
      if (!job.empty()) words.push_back(job);
    }
    return lines;
  }

  Files had;
  Files untrained;

 private:
  absl::Status ReadNotes() {
    for (const std::string& folder : std::set{options_.out, FolderOf(options_.init)}) {
      if (folder.empty()) continue;
      NJ_ASSIGN_OR_RETURN(held_notes_.emplace_back(), ReadFileNote(folder, kHeldNote));
      NJ_ASSIGN_OR_RETURN(changed_notes_.emplace_back(), ReadFileNote(folder, kChangedNote));
    }
    return absl::OkStatus();
  }

  // A change of owner or of mode also stamps the inode, and is no sign of other rows.
  bool CountsAsTrained(const BlobInfo& file, const FileComparison& found) const {
    return found.kind == FileComparison::kSame ||
           (found.kind == FileComparison::kUnknown && trained_.HasItsStamp(file));
  }

  // After a rollback the model may no longer hold the file's rows.
  bool IsNotedAsHeld(const BlobInfo& file, uint32_t inode) const {
    return std::ranges::any_of(held_notes_, [&](const FileNote& note) {
      const auto line = note.find(PublicUrl(file.url));
      if (line == note.end() || line->second.empty()) return false;
      const std::vector<std::string>& words = line->second;
      return words[0] == absl::StrCat(IdentifyFile(file) + inode) &&
             (words.size() == 1 ? !trained_.HasOneInPlaceOf(file) : trained_.HasJob(words[1]));
    });
  }

  // Takes out the files whose change the user accepts now, or has accepted before. A line has the
  // file's stamp, and then a digest of its bytes, by which it is known again after a touch.
  absl::Status TakeOutAcceptedChanges(Files& touched) {
    constexpr uint64_t kMostDigestedBytes = uint64_t{4}
                                            << 30;  // Years of logs may have been scrubbed.
    const bool accepts = IsAccepted(options_, kAcceptChanged);
    uint64_t digested = 0;
    FileNote accepted;
    for (BlobInfo& file : std::exchange(touched, {})) {
      // Only its inode shows a further change of a file that has kept its size and its time.
      const uint32_t inode = trained_.HasItsStamp(file) ? StampInodes({&file, 1})[0] : 0;
      std::vector<std::string> words{absl::StrCat(IdentifyFile(file) + inode)};
      const std::string url = PublicUrl(file.url);
      std::set<std::string> noted;
      bool has_digest = false;
      for (const FileNote& note : changed_notes_) {
        if (!note.contains(url)) continue;
        noted.insert(note.at(url).begin(), note.at(url).end());
        has_digest = has_digest || note.at(url).size() > 1;
      }
      const bool is_noted = noted.contains(words[0]);
      if (!is_noted && (accepts ? (digested += file.size) <= kMostDigestedBytes : has_digest)) {
        const absl::StatusOr<uint64_t> digest = DigestBytes(file);
        if (IsTransient(digest.status())) return digest.status();
        if (digest.ok()) words.push_back(absl::StrCat(*digest));
      }
      const bool is_accepted = accepts || noted.contains(words.back());
      if (is_accepted && !is_noted) accepted[url] = words;
      (is_accepted ? had : touched).push_back(std::move(file));
    }
    return UpdateFileNote(options_.out, kChangedNote, accepted);
  }

  absl::Status RefusalOfChanged(const Files& files) const {
    return absl::InvalidArgumentError(absl::StrCat(
        "the model in ", options_.init,
        " was trained on files that have changed since: ", NameSomeFiles(files),
        ". If they were corrected, `nightjar replay` trains them anew from the version before "
        "them. To keep what was learnt from them, as when users were removed from them, run the "
        "command once with --accept changed. --accept overlap would train them a second time"));
  }

  absl::Status DoubtAbout(const Files& files, const std::string& doubt) const {
    return absl::InvalidArgumentError(absl::StrCat(
        "the model in ", options_.init,
        " was trained on files that now have another size or time: ", NameSomeFiles(files),
        ". Nothing tells whether their rows are the same, since ", doubt,
        ". If they are, run the command once with --accept changed. If they were corrected, "
        "`nightjar replay` trains them anew from the version before them"));
  }

  const JobOptions& options_;
  const pb::InputHistory& history_;
  const pb::JobSpec& model_;
  const TrainedFiles trained_;
  std::vector<FileNote> held_notes_;  // These two have the notes of --out and of --init.
  std::vector<FileNote> changed_notes_;
};

// A share that is not mounted leaves an empty folder, where no file would ever be new again.
absl::Status CheckNoPathIsEmptied(const JobOptions& options, const Files& files,
                                  const pb::InputHistory& history) {
  if (IsAccepted(options, "empty-folder") || IsAccepted(options, kEveryCheck))
    return absl::OkStatus();
  const auto plain = [](const std::string& url) {
    return (IsWebUrl(url) ? PercentDecoded(PublicUrl(url)) : PublicUrl(url)) + "/";
  };
  for (const std::string& path : options.data) {
    const std::string start = plain(FixedStartOf(AbsoluteUrl(path)));
    const auto lies_there = [&](const std::string& url) { return plain(url).starts_with(start); };
    const auto came_from_there = [&](const pb::TrainedNight& night) {
      return std::ranges::any_of(night.data(), lies_there);
    };
    const auto names_it = [&](const std::string& pattern) { return IsInFolder(start, pattern); };
    if (std::ranges::none_of(files, lies_there, &BlobInfo::url) &&
        std::ranges::none_of(options.may_be_empty, names_it) &&
        std::ranges::any_of(history.nights(), came_from_there)) {
      return absl::InvalidArgumentError(
          "the model has had files from " + PublicUrl(path) +
          ", which now has none at all, as when a share is not mounted. If files are removed once "
          "they "
          "are trained, put this in the job file: accept = [\"empty-folder\"]");
    }
  }
  return absl::OkStatus();
}

// The identities of the files of the folder's latest job, if that may yet make a version.
absl::StatusOr<absl::flat_hash_set<uint64_t>> FilesOfUnfinishedJob(const ModelFolder& folder) {
  pb::JobSpec job;
  job.set_out(folder.url());
  job.set_generation(folder.history().generation);
  for (const auto& [name, file] : folder.job_files()) {
    if (file.kind != FolderFile::kInputHistory || file.generation <= job.generation()) continue;
    job.set_generation(file.generation);
    job.set_id(file.job);
  }
  absl::flat_hash_set<uint64_t> files;
  const Manifest* version = folder.FindJob(job.id());
  if (job.id().empty() || (version != nullptr && folder.StateOf(*version))) return files;
  const absl::StatusOr<pb::InputHistory> history = ReadOwnHistory(job);
  if (IsTransient(history.status())) return history.status();
  if (!history.ok()) return files;
  const auto& own = history->nights().rbegin()->files();
  files.insert(own.begin(), own.end());
  return files;
}

// A model from another folder must not bring in the files that this folder has refused.
absl::Status CheckInitHasNoRefusedFile(const JobOptions& options, const RefusedFiles& refused,
                                       const Files& in_init) {
  Files files;
  std::ranges::copy_if(in_init, std::back_inserter(files),
                       [&](const BlobInfo& file) { return refused.HasUnchanged(file); });
  if (files.empty()) return absl::OkStatus();
  NJ_ASSIGN_OR_RETURN(const std::optional<Manifest> replaced, ReadManifestIfAny(options.out));
  if (!replaced) return absl::OkStatus();
  NJ_ASSIGN_OR_RETURN(const pb::InputHistory history, ReadInputHistory(options.out, *replaced));
  const TrainedFiles in_out(history, replaced->job());
  std::erase_if(files, [&](const BlobInfo& file) { return in_out.HasItsStamp(file); });
  if (files.empty()) return absl::OkStatus();
  return absl::InvalidArgumentError(absl::StrCat(
      "the model in ", options.init, " has learnt from files that were refused for ", options.out,
      ": ", NameSomeFiles(files), ". If they are bad, roll that model back. If they are right, ",
      "first train them in ", options.out, " with the --accept that their refusal names"));
}

// The latest files of the model, whether or not they are still there.
std::vector<std::string> LatestTrainedUrls(const pb::InputHistory& history, const Files& had) {
  constexpr size_t kMostUrls = 10'000;
  std::vector<std::string> urls;
  for (const BlobInfo& file : std::span(had).last(std::min(had.size(), kMostUrls))) {
    urls.push_back(file.url);
  }
  for (auto night = history.nights().rbegin(); night != history.nights().rend(); ++night) {
    // The paths of any other job are not all files.
    if (night->data_size() != night->files_size()) continue;
    for (auto path = night->data().rbegin(); path != night->data().rend(); ++path) {
      if (urls.size() == 2 * kMostUrls) return urls;
      urls.push_back(*path);
    }
  }
  return urls;
}

absl::Status DivideFiles(const JobOptions& options, const pb::InputHistory& history,
                         const Files& listed, const Files& had, Files untrained, NewFiles& found) {
  NJ_ASSIGN_OR_RETURN(RefusedFiles refused, RefusedFiles::Read(options.out));
  absl::flat_hash_set<uint64_t> unfinished;
  if (!untrained.empty()) {
    NJ_ASSIGN_OR_RETURN(const ModelFolder folder, ModelFolder::Read(options.out));
    NJ_RETURN_IF_ERROR(refused.AddThoseOfVersions(folder, untrained));
    if (found.jobs_add_up) {
      NJ_ASSIGN_OR_RETURN(unfinished, FilesOfUnfinishedJob(folder));
    }
  }
  if (!options.no_publish) {
    WarnIfNotNoted(refused.Store(found.jobs_add_up ? had : Files(), listed));
    if (!found.jobs_add_up && !refused.empty()) {
      NJ_RETURN_IF_ERROR(CheckInitHasNoRefusedFile(options, refused, had));
    }
  }
  const std::vector<std::string> trained = LatestTrainedUrls(history, had);
  found.refused = refused.TakeOut(options, untrained, trained);
  Files begun;
  Files arrived;
  for (const BlobInfo& file : untrained) {
    (unfinished.contains(IdentifyFile(file)) ? begun : arrived).push_back(file);
  }
  const bool resumes = begun.size() == unfinished.size();
  if (resumes) found.begun = DivideIntoDeliveries(begun, trained);
  found.arrived = DivideIntoDeliveries(resumes ? arrived : untrained, trained);
  return absl::OkStatus();
}

// The model that a job replaces may have had odd deliveries by the user's consent.
absl::Status FindVouched(const std::string& out, NewFiles& found) {
  NJ_ASSIGN_OR_RETURN(const std::optional<Manifest> replaced, ReadManifestIfAny(out));
  if (!replaced) return absl::OkStatus();
  const absl::StatusOr<pb::InputHistory> history = ReadInputHistory(out, *replaced);
  if (!history.ok()) return IsTransient(history.status()) ? history.status() : absl::OkStatus();
  const TrainedFiles in_out(*history, replaced->job());
  const auto is_in_out = [&](const BlobInfo& file) {
    return in_out.HasUntouched(file, StampInodes({&file, 1})[0]);
  };
  for (Delivery& one : std::exchange(found.arrived, {})) {
    (std::ranges::all_of(one, is_in_out) ? found.vouched : found.arrived).push_back(std::move(one));
  }
  return absl::OkStatus();
}

absl::Status CheckNoneIsAbandoned(const std::vector<UnfinishedFile>& files) {
  const auto file = std::ranges::find_if(files, &UnfinishedFile::is_abandoned);
  if (file == files.end()) return absl::OkStatus();
  return absl::InvalidArgumentError(
      absl::StrCat(PublicUrl(file->url),
                   file->sign.ends_with("footer") ? " still has no Parquet footer"
                                                  : " is still marked as unfinished",
                   ", so its rows are not trained. Write it again, or remove it"));
}

}  // namespace

bool NewFiles::HasAll(std::span<const BlobInfo> files) const {
  absl::flat_hash_set<uint64_t> lacking;
  for (const BlobInfo& file : files) lacking.insert(IdentifyFile(file));
  const auto strike_off = [&](const Delivery& delivery) {
    for (const BlobInfo& file : delivery) lacking.erase(IdentifyFile(file));
  };
  std::ranges::for_each(begun, strike_off);
  std::ranges::for_each(arrived, strike_off);
  std::ranges::for_each(vouched, strike_off);
  for (const RefusedGroup& group : refused) std::ranges::for_each(group.deliveries, strike_off);
  return lacking.empty();
}

absl::StatusOr<NewFiles> FindNewFiles(const JobOptions& given) {
  JobOptions options = given;
  NJ_RETURN_IF_ERROR(StartFirstNightFromNothing(options));
  NJ_ASSIGN_OR_RETURN(const BlobListing listing, ListGrowingInput(options.data));
  NewFiles found;
  found.jobs_add_up = (options.first_night || options.init == options.out) && !options.no_publish;
  pb::InputHistory history;
  if (!options.first_night) {
    NJ_ASSIGN_OR_RETURN(found.parent, ReadManifest(options.init));
    absl::StatusOr<pb::InputHistory> read = ReadInputHistory(options.init, *found.parent);
    NJ_RETURN_IF_ERROR(SuggestRollback(read.status(), options.init));
    history = *std::move(read);
  }
  FileSorter sorter(options, history,
                    found.parent ? found.parent->job() : pb::JobSpec::default_instance());
  NJ_RETURN_IF_ERROR(sorter.Sort(listing.files));
  NJ_RETURN_IF_ERROR(sorter.CompareTouchedFiles(found.problems));
  NJ_RETURN_IF_ERROR(sorter.TakeOutRenamed(listing.files));
  NJ_ASSIGN_OR_RETURN(found.unfinished, TakeOutUnfinished(listing, sorter.untrained));
  NJ_RETURN_IF_ERROR(
      DivideFiles(options, history, listing.files, sorter.had, sorter.untrained, found));
  if (found.parent && options.init != options.out)
    NJ_RETURN_IF_ERROR(FindVouched(options.out, found));
  constexpr size_t kMostLastTrained = 10'000;
  const auto last = std::span(sorter.had).last(std::min(sorter.had.size(), kMostLastTrained));
  found.last_trained.assign(last.begin(), last.end());
  found.problems.push_back(CheckNoneIsAbandoned(found.unfinished));
  found.problems.push_back(CheckNoPathIsEmptied(options, listing.files, history));
  std::erase(found.problems, absl::OkStatus());
  return found;
}

absl::Status NoteHeldFiles(const std::string& out, std::span<const BlobInfo> files,
                           const std::string& job) {
  return UpdateFileNote(out, kHeldNote, FileSorter::LinesOfHeld(files, job));
}

}  // namespace nightjar
