#include "cli/submit/young_series.h"

#include <absl/strings/str_cat.h>

#include <cmath>
#include <iostream>

#include "cli/submit/kept_ratings.h"
#include "learn/models/mf/rating.h"
#include "learn/models/mf/refit.h"
#include "registry/model_io/input_history.h"
#include "registry/model_io/model_folder.h"
#include "registry/model_io/refit_files.h"
#include "registry/model_io/warm_start.h"

namespace nightjar {
namespace {

// A refit of so many takes one core a few seconds. See journal/refit-of-ratings.md.
constexpr uint64_t kMostRefittedRatings = 4'000'000;
constexpr double kGrowthBetweenRefits = 1.25;

// Whether a series of so many ratings is still refitted. A refit would bring back the users and
// items that have expired.
bool IsYoung(const pb::JobSpec& job, uint64_t rows) {
  return job.model() == pb::JobSpec::MF && job.matrices(kUserMatrix).expire_after() == 0 &&
         rows <= kMostRefittedRatings;
}

bool WantsRatings(const pb::JobSpec& version) {
  return !version.series().keeps_no_ratings() && IsYoung(version, version.series().rows());
}

// A refit is due when the last night took the series past a power of kGrowthBetweenRefits. That
// follows from the parent alone, and so holds after a rollback too.
bool IsRefitDue(const pb::InputHistory& history, const pb::JobSpec& job) {
  const uint64_t rows = job.series().rows();
  if (!IsYoung(job, rows) || history.nights_size() < 2) return false;
  const uint64_t before = rows - std::min(rows, history.nights().rbegin()->row_count());
  const auto power = [](uint64_t count) {
    return std::floor(std::log(static_cast<double>(count + 1)) / std::log(kGrowthBetweenRefits));
  };
  return power(rows) > power(before);
}

// The jobs whose ratings a later refit may need, whatever becomes of tonight's job: the nights of
// the current version and of those that may yet be promoted, and the jobs that are under way.
absl::StatusOr<std::set<std::string>> JobsInUse(const std::string& model) {
  NJ_ASSIGN_OR_RETURN(const ModelFolder folder, ModelFolder::Read(model));
  // A version that wants no ratings ends the claims of all that came before it, refused ones too.
  const Manifest* current = folder.current();
  const uint32_t first = current != nullptr && !WantsRatings(current->job()) ? current->number : 0;
  std::set<std::string> jobs;
  for (const auto& [number, version] : folder.versions()) {
    const bool may_go_on = &version == folder.current() || AwaitsPromotion(folder.StateOf(version));
    if (!may_go_on || number < first || !WantsRatings(version.job())) continue;
    const absl::StatusOr<pb::InputHistory> history = ReadInputHistory(model, version);
    if (IsTransient(history.status())) return history.status();
    if (!history.ok()) continue;  // No job can start from a version without its list.
    for (const pb::TrainedNight& night : history->nights()) {
      // A version that was refused before a rollback still lists the nights that were undone.
      const Manifest* own = folder.FindJob(night.job());
      const bool is_undone = own != nullptr && folder.StateOf(*own) == VersionState::kRolledBack;
      if (&version == folder.current() || !is_undone) jobs.insert(night.job());
    }
  }
  for (const auto& [name, file] : folder.job_files()) {
    if (file.generation > folder.history().generation && folder.FindJob(file.job) == nullptr) {
      jobs.insert(file.job);
    }
  }
  return jobs;
}

absl::Status UpdateKeptRatings(bool keeps, const pb::InputHistory& history,
                               const InputSurvey& tonight, const pb::JobSpec& job) {
  NJ_ASSIGN_OR_RETURN(const std::set<std::string> spared, JobsInUse(job.out()));
  return keeps ? KeepRatings(history, tonight.files, spared, job)
               : RemoveKeptRatings(spared, job.out());
}

void ReportStaleCopies(const absl::Status& status) {
  if (status.ok()) return;
  std::cerr << "The copies of the ratings are not up to date: " << status.message() << ".\n";
}

// A refit replaces every row of the parent, so it needs every rating of the series.
absl::StatusOr<std::vector<Rows>> ReadEarlierRatings(const pb::InputHistory& history,
                                                     const pb::JobSpec& job) {
  const uint64_t expected = job.series().rows();
  const uint64_t at_once = std::clamp<uint64_t>(expected / 128, 1, 1024);
  std::vector<Rows> ratings;
  uint64_t rows = 0;
  uint64_t forgotten = 0;
  for (const pb::TrainedNight& night : history.nights()) {
    NJ_ASSIGN_OR_RETURN(const KeptRatings of_night, ReadRatingsOfNight(night, job));
    for (const KeptRating& kept : of_night) {
      if (kept.is_forgotten()) {
        ++forgotten;
        continue;
      }
      if (rows++ % at_once == 0) ratings.push_back({.columns = {{}, {}}});
      ratings.back().columns[0].push_back(kept.user);
      ratings.back().columns[1].push_back(kept.item);
      ratings.back().labels.push_back(kept.rating);
      ratings.back().weights.push_back(kept.weight);
    }
  }
  if (rows > 0 && rows + forgotten == expected) return ratings;
  return absl::NotFoundError(absl::StrCat("as tonight's options read them, the recorded files do ",
                                          "not hold the series' ", expected, " ratings"));
}

}  // namespace

absl::Status RefitYoungSeries(const pb::InputHistory& history, const InputSurvey& tonight,
                              pb::JobSpec& job) {
  if (!IsRefitDue(history, job)) return absl::OkStatus();
  const absl::StatusOr<std::vector<Rows>> ratings = ReadEarlierRatings(history, job);
  if (!ratings.ok()) {
    std::cerr << "The earlier nights are not refitted: " << ratings.status().message() << ".\n";
    return absl::OkStatus();
  }
  pb::JobSpec one_shard = job;
  one_shard.set_servers(1);
  NJ_ASSIGN_OR_RETURN(const std::unique_ptr<Weights> parent, InitialWeights(one_shard, 0));
  NJ_ASSIGN_OR_RETURN(const std::unique_ptr<Weights> refit, Refit(job, *ratings));
  // Tonight's ratings are new to both. Where tastes drift, the parent may well be the better.
  if (SquaredError(job, *refit, tonight.sample) >= SquaredError(job, *parent, tonight.sample)) {
    return absl::OkStatus();
  }
  std::cerr << "Starting from a refit of the " << job.series().rows() << " earlier ratings.\n";
  return WriteRefit(*refit, job);
}

void KeepRatingsOfYoungSeries(const pb::InputHistory& history, const InputSurvey& tonight,
                              const pb::JobSpec& job) {
  if (job.model() != pb::JobSpec::MF) return;
  const bool keeps = !job.series().keeps_no_ratings() &&
                     IsYoung(job, job.series().rows() + tonight.estimated_rows);
  if (keeps && history.nights().empty()) {
    std::cerr << "A copy of the ratings stays in the model's folder until the series has 4 million."
                 " To keep none, give --keep-ratings no.\n";
  }
  ReportStaleCopies(UpdateKeptRatings(keeps, history, tonight, job));
}

void RemoveRatingsOfOldSeries(const std::string& model) {
  const absl::StatusOr<Manifest> current = ReadManifest(model);
  if (!current.ok() || current->job().model() != pb::JobSpec::MF || WantsRatings(current->job())) {
    return;
  }
  const absl::StatusOr<std::set<std::string>> spared = JobsInUse(model);
  ReportStaleCopies(spared.ok() ? RemoveKeptRatings(*spared, model) : spared.status());
}

}  // namespace nightjar
