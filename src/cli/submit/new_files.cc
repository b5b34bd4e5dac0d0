#include "cli/submit/new_files.h"

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>
#include <absl/strings/str_cat.h>
#include <absl/strings/str_join.h>
#include <absl/strings/str_split.h>

#include "base/percent.h"
#include "cli/submit/content_digest.h"
#include "cli/submit/trained_once.h"
#include "data/input/plan/listing.h"
#include "io/blob/final_slash.h"
#include "registry/gate/findings.h"
#include "registry/model_io/model_folder.h"

namespace nightjar {
namespace {

using Files = std::vector<BlobInfo>;

// Notes in the model's folder, with a line for each file. The underscore hides them from the checks
// of that folder.
constexpr char kRefusedNote[] = "_refused";
constexpr char kChangedNote[] = "_changed";

absl::StatusOr<absl::flat_hash_set<std::string>> ReadNote(const std::string& out,
                                                          const char* name) {
  const absl::StatusOr<std::string> text = ReadBlob(JoinUrl(out, name));
  if (!absl::IsNotFound(text.status())) NJ_RETURN_IF_ERROR(text.status());
  const std::string lines = text.value_or("");
  return absl::flat_hash_set<std::string>(absl::StrSplit(lines, '\n', absl::SkipEmpty()));
}

// A folder without a model gets no note: a refused first night has no earlier one to differ from,
// and may only have been too small.
absl::Status WriteNote(const std::string& out, const char* name,
                       const std::vector<std::string>& lines) {
  NJ_ASSIGN_OR_RETURN(const std::optional<Manifest> model, ReadManifestIfAny(out));
  if (!model) return absl::OkStatus();
  return WriteBlob(JoinUrl(out, name), absl::StrJoin(lines, "\n") + "\n");
}

// What every file of a path or a pattern begins with.
std::string FixedStartOf(const std::string& path) {
  const size_t wildcard = path.find_first_of("*?[{");
  return wildcard == path.npos ? WithoutFinalSlash(path)
                               : path.substr(0, path.rfind('/', wildcard));
}

// The URL itself, and then each folder above it.
std::vector<std::string> StartsOf(const std::string& url) {
  std::vector<std::string> starts{url};
  for (size_t end = url.size(); end > 0 && (end = url.rfind('/', end - 1)) != url.npos;) {
    starts.push_back(url.substr(0, end));
  }
  return starts;
}

// What a model's list of inputs says about the files that are there now.
class TrainedFiles {
 public:
  TrainedFiles(const pb::InputHistory& history, const pb::InputSpec& spec) : spec_(spec) {
    for (const pb::TrainedNight& night : history.nights()) {
      for (const uint64_t file : night.files()) {
        identities_.insert(file);
        by_place_[PlaceOfFile(file)].push_back(&night);
      }
      for (const std::string& path : night.data()) {
        if (night.files().empty()) unlisted_.insert(WithoutFinalSlash(path));
        if (IsWebUrl(path)) web_paths_[PercentDecoded(FixedStartOf(path))] = FixedStartOf(path);
      }
    }
  }

  // A night that is too old to list its files is taken to have had all that its paths name.
  bool Has(const BlobInfo& file) const {
    const auto is_unlisted = [&](const std::string& path) { return unlisted_.contains(path); };
    const auto is_known = [&](const BlobInfo& spelt) {
      return identities_.contains(IdentifyFile(spelt)) ||
             (!unlisted_.empty() && std::ranges::any_of(StartsOf(spelt.url), is_unlisted));
    };
    return is_known(file) || std::ranges::any_of(SpellingsOf(file), is_known);
  }

  bool HasOneInPlaceOf(const BlobInfo& file) const {
    return std::ranges::any_of(
        SpellingsOf(file), [&](const BlobInfo& spelt) { return !NightsAtPlaceOf(spelt).empty(); });
  }

  enum class Past { kNone, kSameRows, kOtherRows };
  // What the model has had in the place of a file that it does not know by its size and stamp.
  absl::StatusOr<Past> PastOf(const BlobInfo& file) const {
    Past past = Past::kNone;
    for (const BlobInfo& spelt : SpellingsOf(file)) {
      const NightList nights = NightsAtPlaceOf(spelt);
      if (nights.empty()) continue;
      const absl::StatusOr<bool> is_same =
          HasTrainedRows(nights, {.spec = spec_, .files = {spelt}});
      if (IsTransient(is_same.status())) return is_same.status();
      if (is_same.value_or(false)) return Past::kSameRows;
      past = Past::kOtherRows;
    }
    return past;
  }

  // Whether the model has had this local file at one of the paths in `gone`. A rename keeps the
  // size and the time, which tells it from a file whose few kinds of rows are equal by chance.
  absl::StatusOr<bool> HadRenamed(const BlobInfo& file,
                                  std::span<const std::string_view> gone) const {
    if (IsRemoteUrl(file.url)) return false;
    BlobInfo former = file;
    for (const std::string_view path : gone) {
      former.url = path;
      if (!identities_.contains(IdentifyFile(former))) continue;
      const absl::StatusOr<bool> is_same =
          HasTrainedRows(NightsAtPlaceOf(former), {.spec = spec_, .files = {file}}, &former);
      if (IsTransient(is_same.status()) || is_same.value_or(false)) return is_same;
    }
    return false;
  }

 private:
  // A night's files begin with its path as the user wrote that, such as logs/date=2027-01-08, where
  // a web server's index has date%3D2027-01-08.
  Files SpellingsOf(const BlobInfo& file) const {
    Files spellings{file};
    if (web_paths_.empty()) return spellings;
    for (const std::string& start : StartsOf(file.url)) {
      const auto path = web_paths_.find(PercentDecoded(start));
      if (path == web_paths_.end() || path->second == start) continue;
      spellings.push_back({path->second + file.url.substr(start.size()), file.size, file.version});
    }
    return spellings;
  }

  // A place is a hash of 32 bits, and two of a year's files may well share one. So a night's paths
  // must also lead to the file.
  NightList NightsAtPlaceOf(const BlobInfo& file) const {
    const auto found = by_place_.find(PlaceOfFile(IdentifyFile(file)));
    if (found == by_place_.end()) return {};
    const auto leads_to_it = [&](const std::string& path) {
      return file.url.starts_with(FixedStartOf(path));
    };
    NightList nights = found->second;
    std::erase_if(nights, [&](const pb::TrainedNight* night) {
      return !night->data().empty() && std::ranges::none_of(night->data(), leads_to_it);
    });
    return nights;
  }

  const pb::InputSpec& spec_;
  absl::flat_hash_set<uint64_t> identities_;
  absl::flat_hash_map<uint64_t, NightList> by_place_;
  absl::flat_hash_set<std::string> unlisted_;
  absl::flat_hash_map<std::string, std::string> web_paths_;  // By their text without escapes.
};

// Takes out the trained files whose change the user accepts now, or has accepted before. After a
// rollback the model may no longer have had such a file, which is then new like any other.
absl::Status TakeOutAcceptedChanges(const JobOptions& options, const TrainedFiles& trained,
                                    Files& files) {
  const bool accepts = std::ranges::count(options.accept, kAcceptChanged) > 0;
  NJ_ASSIGN_OR_RETURN(const auto noted, ReadNote(options.out, kChangedNote));
  if (!accepts && noted.empty()) return absl::OkStatus();
  std::vector<std::string> accepted;
  for (BlobInfo& file : std::exchange(files, {})) {
    std::string line = absl::StrCat(IdentifyFile(file), " ", PublicUrl(file.url));
    if ((accepts || noted.contains(line)) && !trained.Has(file) && trained.HasOneInPlaceOf(file)) {
      accepted.push_back(std::move(line));
    } else {
      files.push_back(std::move(file));
    }
  }
  const auto is_noted = [&](const std::string& line) { return noted.contains(line); };
  if (std::ranges::all_of(accepted, is_noted)) return absl::OkStatus();
  return WriteNote(options.out, kChangedNote, accepted);
}

// Leaves the files that the model has not had. One that was only touched, or copied over with the
// same rows, is not among them.
absl::Status KeepUntrained(const JobOptions& options, const TrainedFiles& trained, Files& files) {
  constexpr size_t kMostChangesSought = 5;
  const bool accepts_overlap = std::ranges::count(options.accept, "overlap") > 0;
  NJ_RETURN_IF_ERROR(TakeOutAcceptedChanges(options, trained, files));
  KnownFiles known;
  for (BlobInfo& file : std::exchange(files, {})) {
    if (trained.Has(file) || known.changed.size() == kMostChangesSought) continue;
    NJ_ASSIGN_OR_RETURN(const TrainedFiles::Past past, trained.PastOf(file));
    if (past == TrainedFiles::Past::kOtherRows && !accepts_overlap) {
      known.changed.push_back(files.size());
    }
    if (past != TrainedFiles::Past::kSameRows) files.push_back(std::move(file));
  }
  if (!known.any()) return absl::OkStatus();
  return absl::InvalidArgumentError(
      DescribeOverlap(options.init, files, known) +
      ". If the files have only lost rows, as when users were removed from them, run the command "
      "once with --accept changed, which does not train them again");
}

// The repeat check refuses most renamed files, along with the new ones beside them, but it cannot
// know a small file of few different rows. A job of --only-new has named each of its files, so the
// names that are gone can be tried.
absl::Status TakeOutRenamed(const pb::InputHistory& history, const TrainedFiles& trained,
                            const Files& listed, Files& files) {
  constexpr size_t kMostTries = 10'000'000;  // They take about a second.
  if (files.empty()) return absl::OkStatus();
  absl::flat_hash_set<std::string_view> there;
  for (const BlobInfo& file : listed) there.insert(file.url);
  std::vector<std::string_view> gone;
  for (const pb::TrainedNight& night : history.nights()) {
    for (const std::string& path : night.data()) {
      if (!there.contains(path)) gone.push_back(path);
    }
  }
  const auto latest = std::span(gone).last(std::min(gone.size(), kMostTries / files.size()));
  for (BlobInfo& file : std::exchange(files, {})) {
    NJ_ASSIGN_OR_RETURN(const bool is_renamed, trained.HadRenamed(file, latest));
    if (!is_renamed) files.push_back(std::move(file));
  }
  return absl::OkStatus();
}

// A share that is not mounted leaves an empty folder, where no file would ever be new again.
std::vector<std::string> FindEmptiedPaths(const JobOptions& options, const Files& files,
                                          const pb::InputHistory& history) {
  const auto accepts = [&](const std::string& check) {
    return std::ranges::count(options.accept, check) > 0;
  };
  if (accepts("empty-folder") || accepts(kEveryCheck)) return {};
  const auto plain = [](const std::string& url) {
    return (IsWebUrl(url) ? PercentDecoded(PublicUrl(url)) : PublicUrl(url)) + "/";
  };
  std::vector<std::string> emptied;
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
      emptied.push_back(path);
    }
  }
  return emptied;
}

// The identities of the files of the folder's latest job, if that may yet make a version.
absl::StatusOr<absl::flat_hash_set<uint64_t>> FilesOfUnfinishedJob(const std::string& out) {
  NJ_ASSIGN_OR_RETURN(const ModelFolder folder, ModelFolder::Read(out));
  pb::JobSpec job;
  job.set_out(out);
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

absl::Status DivideIntoJobs(const JobOptions& options, const Files& files, NewFiles& jobs) {
  absl::flat_hash_set<uint64_t> begun;
  absl::flat_hash_set<std::string> refused;
  // Otherwise a second job would not build on the first.
  const bool adds_to_out = options.first_night || options.init == options.out;
  if (adds_to_out && !options.no_publish && !files.empty()) {
    NJ_ASSIGN_OR_RETURN(begun, FilesOfUnfinishedJob(options.out));
    NJ_ASSIGN_OR_RETURN(refused, ReadNote(options.out, kRefusedNote));
  }
  const auto is_begun = [&](const BlobInfo& file) {
    return begun.contains(IdentifyFile(file)) && !refused.contains(PublicUrl(file.url));
  };
  const bool resumes = std::cmp_equal(std::ranges::count_if(files, is_begun), begun.size());
  for (const BlobInfo& file : files) {
    FileUrls& job = refused.contains(PublicUrl(file.url)) ? jobs.refused
                    : resumes && is_begun(file)           ? jobs.begun
                                                          : jobs.arrived;
    job.push_back(file.url);
  }
  return absl::OkStatus();
}

}  // namespace

bool NewFiles::HasAll(const FileUrls& files) const {
  absl::flat_hash_set<std::string_view> lacking(files.begin(), files.end());
  for (const FileUrls* job : {&begun, &arrived, &refused}) {
    for (const std::string& url : *job) lacking.erase(url);
  }
  return lacking.empty();
}

absl::StatusOr<NewFiles> FindNewFiles(const JobOptions& given) {
  JobOptions options = given;
  NJ_RETURN_IF_ERROR(StartFirstNightFromNothing(options));
  NJ_ASSIGN_OR_RETURN(const BlobListing listing, ListGrowingInput(options.data));
  Files files = listing.files;
  std::erase_if(files, [](const BlobInfo& file) { return file.size == 0; });
  NewFiles found;
  if (!options.first_night) {
    NJ_ASSIGN_OR_RETURN(const Manifest model, ReadManifest(options.init));
    const absl::StatusOr<pb::InputHistory> history = ReadInputHistory(options.init, model);
    NJ_RETURN_IF_ERROR(SuggestRollback(history.status(), options.init));
    const TrainedFiles trained(*history, model.job().input());
    NJ_RETURN_IF_ERROR(KeepUntrained(options, trained, files));
    NJ_RETURN_IF_ERROR(TakeOutRenamed(*history, trained, listing.files, files));
    found.emptied = FindEmptiedPaths(options, listing.files, *history);
  }
  NJ_ASSIGN_OR_RETURN(found.unfinished, TakeOutUnfinished(listing, files));
  NJ_RETURN_IF_ERROR(DivideIntoJobs(options, files, found));
  return found;
}

absl::Status NoteRefusedFiles(const std::string& out, const FileUrls& files) {
  if (files.empty()) return RemoveBlob(JoinUrl(out, kRefusedNote));
  std::vector<std::string> lines;
  for (const std::string& url : files) lines.push_back(PublicUrl(url));
  return WriteNote(out, kRefusedNote, lines);
}

}  // namespace nightjar
