// `replay`: trains the nights after a version again, each as a candidate that starts from the one
// before, and then promotes the last.
#include <absl/strings/str_format.h>
#include <absl/strings/str_join.h>
#include <absl/time/time.h>
#include <sys/wait.h>

#include <nlohmann/json.hpp>

#include "cli/commands/commands.h"
#include "cli/commands/train_guard.h"
#include "cli/roles/spawn.h"
#include "cli/submit/option_table.h"
#include "cluster/store/job_store.h"
#include "data/input/plan/listing.h"
#include "io/blob/parallel.h"
#include "io/os/logins.h"
#include "registry/model_io/fingerprint.h"
#include "registry/model_io/input_history.h"
#include "registry/model_io/versions.h"

namespace nightjar {
namespace {

struct ReplayOptions {
  std::string model;
  uint32_t version = 0;
  std::vector<std::string> corrections;  // Jobs that were no nights of their own.
  std::vector<std::string> shortened;    // Jobs whose nights may have lost files.
  std::vector<std::string> late;  // Jobs that were the first to read late files of earlier nights.
  std::vector<std::string> passed_on;  // To each `train`.
  OptionTexts given;                   // The same options, by name.
  // How to read doubtful input, for each night that was trained without that option.
  std::map<std::string, std::string> fallbacks;
};

bool HaveSamePaths(const pb::TrainedNight& a, const pb::TrainedNight& b) {
  return std::ranges::equal(a.data(), b.data());
}

// The nights of the current model that came after `start`.
absl::StatusOr<NightList> FindLaterNights(const std::string& model, const Manifest& start,
                                          const NightList& all) {
  const auto own = std::ranges::find(all, start.job().id(), &pb::TrainedNight::job);
  if (own != all.end()) return NightList(own + 1, all.end());
  // A model of release 0.1.0 has no list of nights, so the list begins with its child.
  if (!all.empty()) {
    const absl::StatusOr<Manifest> child = ReadVersionOfJob(model, all.front()->job());
    if (child.ok() && child->parent_job == start.job().id()) return all;
    if (!absl::IsNotFound(child.status())) NJ_RETURN_IF_ERROR(child.status());
  }
  return absl::InvalidArgumentError(
      absl::StrCat("the current model does not descend from version ", start.number));
}

// The paths of `again` are to be trained only once, for `first`, which loses the rows that they no
// longer hold. A new night under an old name can leave the same history as a correction, so only
// the user can say that those rows are to go.
absl::Status CheckIsCorrection(const ReplayOptions& options, const pb::TrainedNight& first,
                               const pb::TrainedNight& again, bool replays_first) {
  const std::string paths = absl::StrJoin(again.data(), " ");
  if (replays_first && std::ranges::count(options.corrections, again.job()) > 0) {
    absl::FPrintF(stderr,
                  "Job %s corrected job %s, so %s is trained once, without the rows that the "
                  "correction replaced.\n",
                  again.job(), first.job(), paths);
    return absl::OkStatus();
  }
  return absl::InvalidArgumentError(absl::StrCat(
      "several nights were read from ", paths, ", which can hold only one of them now. If job ",
      again.job(), " corrected job ", first.job(), ", ",
      replays_first ? "" : "replay from a version before that, and ", "add --correction ",
      again.job(), ". If it was a new night, roll back to version ", options.version,
      ", and train each later night from its own files"));
}

absl::StatusOr<NightList> NightsAfter(const ReplayOptions& options, const Manifest& start,
                                      const pb::InputHistory& history) {
  const NightList all = NightsOf(history);
  NJ_ASSIGN_OR_RETURN(const NightList later, FindLaterNights(options.model, start, all));
  NightList nights;
  std::set<std::string> unused(options.corrections.begin(), options.corrections.end());
  for (const pb::TrainedNight* night : later) {
    if (night->arguments().empty()) {
      return absl::InvalidArgumentError(absl::StrCat(
          "job ", night->job(),
          " cannot be replayed: it had a custom worker or a URL with a query, or is from before "
          "release 0.3.0. Roll back to version ",
          start.number, ", and train each later night"));
    }
    const auto same = [&](const pb::TrainedNight* other) { return HaveSamePaths(*other, *night); };
    NightList before;
    std::copy_if(all.begin(), std::ranges::find(all, night), std::back_inserter(before), same);
    if (before.empty()) {
      nights.push_back(night);
      continue;
    }
    unused.erase(night->job());
    const bool is_replayed = std::ranges::count(nights, before.front()) > 0;
    if (is_replayed && night->accepts_overlap() && KeepsAllRows(*night, *before.back())) {
      absl::FPrintF(stderr, "Job %s had all the rows of job %s, so %s is trained once.\n",
                    night->job(), before.back()->job(), absl::StrJoin(night->data(), " "));
    } else {
      NJ_RETURN_IF_ERROR(CheckIsCorrection(options, *before.front(), *night, is_replayed));
    }
  }
  if (!unused.empty()) {
    return absl::InvalidArgumentError(absl::StrCat("--correction ", *unused.begin(),
                                                   " names no job after version ", start.number,
                                                   " that read the paths of an earlier night"));
  }
  if (!nights.empty()) return nights;
  return absl::InvalidArgumentError(
      absl::StrCat("the current model holds no night after version ", start.number));
}

std::string ValueToPassOn(const std::string& option, const std::string& value) {
  // A span is for the whole replay, and must not start again with each night.
  const int64_t deadline = OutlineJobRequest("", {{option, {value}}}).deadline_unix_ms;
  if (deadline == 0) return WithLogin(value);
  return absl::FormatTime(absl::RFC3339_full, absl::FromUnixMillis(deadline), absl::UTCTimeZone());
}

// The night's paths that still exist. A job of --only-new has one for each of its files.
absl::StatusOr<std::vector<std::string>> PathsLeft(const ReplayOptions& options,
                                                   const pb::TrainedNight& night) {
  std::vector<std::string> paths(night.data().begin(), night.data().end());
  NJ_RETURN_IF_ERROR(ForEachInParallel(paths.size(), [&](size_t i) {
    const absl::Status listed = ListGrowingInput({paths[i]}).status();
    if (absl::IsNotFound(listed)) paths[i].clear();
    return IsTransient(listed) ? listed : absl::OkStatus();
  }));
  const auto gone = std::ranges::find(paths, "");
  if (gone != paths.end() && std::ranges::count(options.shortened, night.job()) == 0) {
    return absl::InvalidArgumentError(absl::StrCat(
        night.data(static_cast<int>(gone - paths.begin())), ", which job ", night.job(),
        " trained, has gone, so the current model stays. Bring it back or, to go on without its "
        "rows, add --fewer-files ",
        night.job()));
  }
  std::erase(paths, "");
  return paths;
}

// Returns the candidate.
absl::StatusOr<Manifest> TrainAgain(const ReplayOptions& options, const Manifest& parent,
                                    const pb::TrainedNight& night,
                                    const std::vector<std::string>& paths) {
  std::vector<std::string> words{"train", "--replayed", "--out=" + WithLogin(options.model),
                                 "--init=" + WithLogin(VersionUrl(options.model, parent.number))};
  for (const std::string& path : paths) words.push_back("--data=" + path);
  words.insert(words.end(), night.arguments().begin(), night.arguments().end());
  for (const auto& [name, value] : options.fallbacks) {
    const std::string start = absl::StrCat("--", name, "=");
    const auto gives_it = [&](const std::string& word) { return word.starts_with(start); };
    if (std::ranges::none_of(night.arguments(), gives_it)) words.push_back(start + value);
  }
  if (night.accepts_overlap()) words.emplace_back("--accept=overlap");
  words.insert(words.end(), options.passed_on.begin(), options.passed_on.end());
  NJ_ASSIGN_OR_RETURN(const ModelFolder before, ModelFolder::Read(options.model));
  NJ_ASSIGN_OR_RETURN(const pid_t child, Spawn(OwnCommand(std::move(words))));
  int status = 0;
  TEMP_FAILURE_RETRY(waitpid(child, &status, 0));
  if (!WIFEXITED(status)) {
    return absl::UnknownError(absl::StrCat("the night's command ended with ", DescribeExit(status),
                                           ", and the current model stays"));
  }
  if (status != 0) {  // It has written --metrics-file, with the gate's objections.
    absl::FPrintF(stderr, "nightjar: the replay stops here, and the current model stays\n");
    throw CLI::RuntimeError(WEXITSTATUS(status));
  }
  NJ_ASSIGN_OR_RETURN(const ModelFolder folder, ModelFolder::Read(options.model));
  // Someone may have trained another candidate from the same version meanwhile.
  for (const auto& [number, version] : folder.versions()) {
    if (number < before.NextNumber() || folder.StateOf(version) != VersionState::kCandidate ||
        version.parent_job != parent.job().id()) {
      continue;
    }
    NJ_ASSIGN_OR_RETURN(const auto history, ReadInputHistory(options.model, version));
    if (std::ranges::equal(NightsOf(history).back()->data(), paths)) return version;
  }
  return absl::FailedPreconditionError("the night left no candidate; run the command again");
}

std::set<uint64_t> PlacesOf(const pb::TrainedNight& night) {
  std::set<uint64_t> places;
  for (const uint64_t file : night.files()) places.insert(PlaceOfFile(file));
  return places;
}

// How many of the files of `later` have rows, and were also read for `earlier`.
int CountSharedFiles(const pb::TrainedNight& earlier, const pb::TrainedNight& later) {
  const std::set<uint64_t> files(earlier.files().begin(), earlier.files().end());
  const std::set<uint64_t> digests(earlier.file_digests().begin(), earlier.file_digests().end());
  int shared = 0;
  for (int i = 0; i < std::min(later.files_size(), later.file_digests_size()); ++i) {
    const uint64_t digest = later.file_digests(i);
    if (digest != 0 && (files.contains(later.files(i)) || digests.contains(digest))) ++shared;
  }
  return shared;
}

// A night as it was first trained, and as the replay has trained it.
struct ReplayedNight {
  const pb::TrainedNight& then;
  const pb::TrainedNight& now;

  bool HasLostAPlace() const { return !std::ranges::includes(PlacesOf(now), PlacesOf(then)); }
};

// A file has not gone if its place still holds rows, as after a correction, or if its rows have a
// new place, as after they were compressed.
int CountGoneFiles(const ReplayedNight& night) {
  const std::set<uint64_t> old_places = PlacesOf(night.then);
  std::set<uint64_t> filled;
  std::multiset<uint64_t> moved;
  for (int i = 0; i < std::min(night.now.files_size(), night.now.file_digests_size()); ++i) {
    if (night.now.file_digests(i) == 0) continue;
    const uint64_t place = PlaceOfFile(night.now.files(i));
    filled.insert(place);
    if (!old_places.contains(place)) moved.insert(night.now.file_digests(i));
  }
  int gone = 0;
  for (int i = 0; i < std::min(night.then.files_size(), night.then.file_digests_size()); ++i) {
    const uint64_t digest = night.then.file_digests(i);
    if (digest == 0 || filled.contains(PlaceOfFile(night.then.files(i)))) continue;
    if (moved.extract(digest).empty()) ++gone;
  }
  return gone;
}

// Each row counts once for every epoch.
uint64_t RowsTrained(const Manifest& version) {
  return nlohmann::json::parse(version.text).value("rows_trained", uint64_t{0});
}

// A night's rows in the replay and before it, counted in the same way.
struct RowCounts {
  uint64_t now;
  std::optional<uint64_t> then;  // Nothing for an earlier release's night whose version is gone.
};

absl::StatusOr<RowCounts> CountRows(const std::string& model, const ReplayedNight& night,
                                    const Manifest& candidate) {
  if (night.now.row_count() != 0 && night.then.row_count() != 0) {
    return RowCounts{night.now.row_count(), night.then.row_count()};
  }
  const absl::StatusOr<Manifest> original = ReadVersionOfJob(model, night.then.job());
  if (absl::IsNotFound(original.status())) return RowCounts{RowsTrained(candidate), std::nullopt};
  NJ_RETURN_IF_ERROR(original.status());
  return RowCounts{RowsTrained(candidate), RowsTrained(*original)};
}

// A file that was deleted on purpose looks like one that has expired, so the user must say which.
// `then` is the last job that read the paths which `candidate` has read again.
absl::Status CheckNoFileHasGone(const ReplayOptions& options, const pb::TrainedNight& then,
                                const Manifest& candidate) {
  NJ_ASSIGN_OR_RETURN(const auto history, ReadInputHistory(options.model, candidate));
  const pb::TrainedNight& now = *NightsOf(history).back();
  if (now.rows().digest() == then.rows().digest()) return absl::OkStatus();
  NJ_ASSIGN_OR_RETURN(const RowCounts counts, CountRows(options.model, {then, now}, candidate));
  const auto& [rows, had] = counts;
  // Spark gives the files of a corrected day new names.
  if (rows == had) return absl::OkStatus();
  const bool may_have_shrunk = !had || rows < *had;
  std::string change = absl::StrCat(absl::StrJoin(then.data(), " "), " now has ", rows, " rows");
  change += had ? absl::StrCat(", where it had ", *had) : ", which may be fewer than it had";
  const int gone = CountGoneFiles({then, now});
  // A very old night no longer lists its files.
  const bool lacks_files = then.files().empty() ? may_have_shrunk : gone > 0;
  if (lacks_files && std::ranges::count(options.shortened, then.job()) == 0) {
    return absl::InvalidArgumentError(absl::StrCat(
        change, ", and ", gone > 0 ? absl::StrCat("lacks ", gone) : "may lack some",
        " of the files that job ", then.job(),
        " trained, so the current model stays. Bring them back or, to go on without their rows, "
        "add --fewer-files ",
        then.job()));
  }
  if (lacks_files || may_have_shrunk) absl::FPrintF(stderr, "%s.\n", change);
  return absl::OkStatus();
}

// `later.now`, without the files that have since come into a folder which both nights name.
// Where a file has gone, a new one may be that file under another name, so none counts as late.
// A file that the later night has read counts only if it `had_late_files`, by the user's word,
// since an inbox that has gained the later night's own files leaves the same history.
pb::TrainedNight WithoutLateFiles(const ReplayedNight& earlier, const ReplayedNight& later,
                                  bool had_late_files) {
  if (earlier.HasLostAPlace() || later.HasLostAPlace()) return later.now;
  std::set<uint64_t> late = PlacesOf(earlier.now);
  for (const uint64_t place : PlacesOf(earlier.then)) late.erase(place);
  // A file that has the rows of an old one is no late file either.
  std::set<uint64_t> known(earlier.then.file_digests().begin(), earlier.then.file_digests().end());
  if (!had_late_files) {
    for (const uint64_t place : PlacesOf(later.then)) late.erase(place);
    known.insert(later.then.file_digests().begin(), later.then.file_digests().end());
  }
  pb::TrainedNight rest;
  for (int i = 0; i < std::min(later.now.files_size(), later.now.file_digests_size()); ++i) {
    const uint64_t digest = later.now.file_digests(i);
    if (late.contains(PlaceOfFile(later.now.files(i))) && !known.contains(digest)) continue;
    rest.add_files(later.now.files(i));
    rest.add_file_digests(digest);
  }
  return rest;
}

// A night's --accept overlap was given for the files that it shared then, and for late ones beside
// them. If it shares more now, it has overwritten those of an earlier night. `candidate` holds all
// of `nights` again.
absl::Status CheckNoNewOverlap(const ReplayOptions& options,
                               std::span<const pb::TrainedNight* const> nights,
                               const Manifest& candidate) {
  if (!nights.back()->accepts_overlap()) return absl::OkStatus();
  NJ_ASSIGN_OR_RETURN(const auto history, ReadInputHistory(options.model, candidate));
  const NightList all = NightsOf(history);
  // The list is shorter if a step has gone on without its parent's.
  for (size_t age = 1; age < std::min(nights.size(), all.size()); ++age) {
    const ReplayedNight earlier{*nights[nights.size() - 1 - age], *all[all.size() - 1 - age]};
    const ReplayedNight last{*nights.back(), *all.back()};
    const auto shares_more = [&](bool had_late_files) {
      return CountSharedFiles(earlier.now, WithoutLateFiles(earlier, last, had_late_files)) >
             CountSharedFiles(earlier.then, last.then);
    };
    const std::string& job = last.then.job();
    if (!shares_more(std::ranges::count(options.late, job) > 0)) continue;
    const std::string advice =
        shares_more(true)
            ? "Roll"
            : absl::StrCat("If those files came late, and belong to both nights, add --late-files ",
                           job, ". Otherwise roll");
    return absl::InvalidArgumentError(absl::StrCat(
        "the paths of job ", earlier.then.job(), " now hold files of job ", job,
        ", which candidate ", candidate.number, " has twice, so the current model stays. ", advice,
        " back to version ", options.version, ", and train each later night from its own files"));
  }
  return absl::OkStatus();
}

// The version that was current before this one, by the copies of report.json. 0 if they do not
// tell.
absl::StatusOr<uint32_t> FindFormerCurrent(const ModelFolder& folder, uint32_t current) {
  for (const std::string& url : folder.OldCopies(/*kept=*/0)) {
    const absl::StatusOr<std::string> text = ReadBlob(url);
    if (IsTransient(text.status())) return text.status();
    const absl::StatusOr<Manifest> copy = ParseManifest(url, text.value_or(""));
    if (!copy.ok()) break;
    if (copy->number != current) return copy->number;
  }
  return 0;
}

// A later version than the one that the last rollback undid was rolled back before. Its nights may
// have been bad, or the user may have gone back in two steps.
absl::Status CheckWasRolledBackLast(const ModelFolder& folder, uint32_t start, uint32_t number) {
  NJ_ASSIGN_OR_RETURN(const uint32_t former, FindFormerCurrent(folder, start));
  if (former <= start || former >= number) return absl::OkStatus();
  return absl::InvalidArgumentError(absl::StrFormat(
      "version %d was rolled back last, and version %d before that. Make the one current whose "
      "nights are to be replayed, with `nightjar rollback MODEL VERSION`, and repeat this command",
      former, number));
}

// The version whose nights are replayed: the current one or, after a rollback to `start`, the
// latest that was rolled back. A damaged base leaves no way to make that one current again.
absl::StatusOr<Manifest> FindLastVersion(const std::string& model, const Manifest& current,
                                         const Manifest& start) {
  if (current.number != start.number) return current;
  NJ_ASSIGN_OR_RETURN(const ModelFolder folder, ModelFolder::Read(model));
  for (const auto& [number, version] : folder.versions()) {
    if (number < start.number || folder.StateOf(version) != VersionState::kRolledBack) continue;
    const absl::StatusOr<pb::InputHistory> history = ReadInputHistory(model, version);
    if (absl::IsDataLoss(history.status()) || absl::IsNotFound(history.status())) {
      // Passing it over would drop its night without a word.
      return absl::InvalidArgumentError(
          absl::StrCat(history.status().message(), ", so the nights of version ", number,
                       " are not known. Restore that file, or train each night after version ",
                       start.number, " again"));
    }
    NJ_RETURN_IF_ERROR(history.status());
    const absl::Status descends = FindLaterNights(model, start, NightsOf(*history)).status();
    if (absl::IsInvalidArgument(descends)) continue;
    NJ_RETURN_IF_ERROR(descends);
    NJ_RETURN_IF_ERROR(CheckWasRolledBackLast(folder, start.number, number));
    absl::FPrintF(stderr, "Replaying the nights of version %d, which was rolled back.\n", number);
    return version;
  }
  return current;
}

absl::Status Replay(const ReplayOptions& options, int64_t deadline_unix_ms) {
  NJ_ASSIGN_OR_RETURN(const Manifest current, ReadManifest(options.model));
  NJ_ASSIGN_OR_RETURN(Manifest latest, ReadManifest(VersionUrl(options.model, options.version)));
  NJ_ASSIGN_OR_RETURN(const Manifest last, FindLastVersion(options.model, current, latest));
  NJ_ASSIGN_OR_RETURN(const pb::InputHistory history, ReadInputHistory(options.model, last));
  NJ_ASSIGN_OR_RETURN(NightList nights, NightsAfter(options, latest, history));
  std::map<const pb::TrainedNight*, std::vector<std::string>> paths;
  for (const pb::TrainedNight* night : nights) {
    NJ_ASSIGN_OR_RETURN(paths[night], PathsLeft(options, *night));
  }
  std::erase_if(nights, [&](const pb::TrainedNight* night) { return paths[night].empty(); });
  if (nights.empty()) {
    return absl::InvalidArgumentError(absl::StrCat("no file is left of the nights after version ",
                                                   options.version, ", so roll back to it"));
  }
  for (size_t done = 0; const pb::TrainedNight* night : nights) {
    absl::FPrintF(stderr, "Night %d of %d: %s\n", ++done, nights.size(), night->data(0));
    NJ_ASSIGN_OR_RETURN(latest, TrainAgain(options, latest, *night, paths[night]));
    NJ_RETURN_IF_ERROR(CheckNoNewOverlap(options, std::span(nights).first(done), latest));
    const auto last_reader =
        std::find_if(history.nights().rbegin(), history.nights().rend(),
                     [&](const pb::TrainedNight& other) { return HaveSamePaths(other, *night); });
    NJ_RETURN_IF_ERROR(CheckNoFileHasGone(options, *last_reader, latest));
  }
  if (deadline_unix_ms != 0 && UnixMillis() >= deadline_unix_ms) {
    return absl::DeadlineExceededError("the deadline has passed, and the current model stays");
  }
  NJ_RETURN_IF_ERROR(Promote(options.model, latest.number, current.number).status());
  absl::PrintF("Version %d is now current, in place of version %d.\n", latest.number,
               current.number);
  return absl::OkStatus();
}

absl::Status RunReplay(ReplayOptions options) {
  options.model = AbsoluteUrl(options.model);
  while (options.model.ends_with('/')) options.model.pop_back();
  options.given["out"] = {WithLogin(options.model)};
  const JobRequest outline = OutlineJobRequest("", options.given);
  const TrainGuard guard(outline);
  absl::Status result = Replay(options, outline.deadline_unix_ms);
  result.Update(FlushOutput());
  RecordRun(outline, result);
  return result;
}

}  // namespace

void AddReplayCommand(CLI::App& app) {
  const auto options = std::make_shared<ReplayOptions>();
  CLI::App* command = app.add_subcommand(
      "replay", "Train the nights after a version again, from their files as they are now");
  command->add_option("MODEL", options->model, "The model's folder: a path or a URL")->required();
  command->add_option("VERSION", options->version, "The last version that is right")->required();
  command
      ->add_option("--correction", options->corrections,
                   "A job that read an earlier night's paths to correct it, and was no new night")
      ->type_name("JOB")
      ->allow_extra_args(false);
  command
      ->add_option("--fewer-files", options->shortened,
                   "A job whose night is to be trained although some of its files have gone")
      ->type_name("JOB")
      ->allow_extra_args(false);
  command
      ->add_option("--late-files", options->late,
                   "A job that read files which came too late for an earlier night that names them")
      ->type_name("JOB")
      ->allow_extra_args(false);
  for (const OptionInfo& info : OptionTable()) {
    if (info.name == "header" || info.name == "quote" || info.name == "max-damaged" ||
        info.name == "max-weight" || info.name == "may-be-empty" || info.name == "id") {
      const auto keep = [options, name = info.name](const std::string& value) {
        options->fallbacks[name] = value;
      };
      command->add_option_function<std::string>("--" + info.name, keep, "For nights that had none")
          ->type_name(info.placeholder);
    }
    const bool is_where = info.group == kWhereGroup && info.kind != OptionInfo::kFlag;
    if (!is_where && info.name != "accept") continue;
    const auto pass_on = [options, name = info.name](const std::string& value) {
      const std::string passed = ValueToPassOn(name, value);
      options->passed_on.push_back(absl::StrCat("--", name, "=", passed));
      options->given[name] = {passed};
    };
    command->add_option_function<std::string>("--" + info.name, pass_on, info.help)
        ->type_name(info.placeholder);
  }
  command->footer("Example: nightjar replay model 12 --store etcd://10.0.0.1:2379");
  SetAction(command, [options] { return RunReplay(*options); });
}

}  // namespace nightjar
