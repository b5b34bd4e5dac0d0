#include "cli/submit/young_series.h"

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>
#include <absl/strings/str_cat.h>

#include <cmath>
#include <iostream>

#include "data/input/plan/listing.h"
#include "data/input/read/file_text.h"
#include "data/input/read/split_reader.h"
#include "learn/models/mf/rating.h"
#include "learn/models/mf/refit.h"
#include "registry/model_io/refit_files.h"
#include "registry/model_io/warm_start.h"

namespace nightjar {
namespace {

// A refit of so many takes one core a few seconds. See journal/refit-of-ratings.md.
constexpr uint64_t kMostRefittedRatings = 4'000'000;
constexpr double kGrowthBetweenRefits = 1.25;

// A refit is due when the last night took the series past a power of kGrowthBetweenRefits. That
// follows from the parent alone, and so holds after a rollback too.
bool IsRefitDue(const pb::InputHistory& history, const pb::JobSpec& job) {
  // A refit would bring back the users and items that have expired.
  if (job.model() != pb::JobSpec::MF || job.matrices(kUserMatrix).expire_after() > 0) return false;
  const uint64_t rows = job.series().rows();
  if (history.nights_size() < 2 || rows > kMostRefittedRatings) return false;
  const uint64_t before = rows - std::min(rows, history.nights().rbegin()->row_count());
  const auto power = [](uint64_t count) {
    return std::floor(std::log(static_cast<double>(count + 1)) / std::log(kGrowthBetweenRefits));
  };
  return power(rows) > power(before);
}

// In the order of their training. Each must have its place, size and stamp of then.
absl::StatusOr<std::vector<BlobInfo>> FindEarlierFiles(const pb::InputHistory& history) {
  absl::flat_hash_set<std::string> listed;
  absl::flat_hash_map<uint64_t, BlobInfo> known;
  std::vector<BlobInfo> files;
  for (const pb::TrainedNight& night : history.nights()) {
    for (const std::string& path : night.data()) {
      if (!listed.insert(path).second) continue;
      NJ_ASSIGN_OR_RETURN(const std::vector<BlobInfo> there, ListUnjudged({path}));
      for (const BlobInfo& file : there) known[IdentifyFile(file)] = file;
    }
    for (const uint64_t identity : night.files()) {
      const auto found = known.find(identity);
      if (found == known.end()) {
        return absl::NotFoundError(absl::StrCat("a file of ",
                                                night.data().empty() ? "a night" : night.data(0),
                                                " is gone or has changed"));
      }
      files.push_back(found->second);
    }
  }
  return files;
}

// A refit replaces every row of the parent, so it needs every rating of the series.
absl::StatusOr<std::vector<Rows>> ReadEarlierRatings(const pb::InputHistory& history,
                                                     const pb::JobSpec& job) {
  NJ_ASSIGN_OR_RETURN(const std::vector<BlobInfo> files, FindEarlierFiles(history));
  const uint64_t expected = job.series().rows();
  const uint64_t at_once = std::clamp<uint64_t>(expected / 128, 1, 1024);
  SplitReader reader(job.input(), WholeFiles(files));
  std::vector<Rows> ratings;
  uint64_t rows = 0;
  for (uint64_t read = at_once; read == at_once && rows <= expected;) {
    Rows some;
    NJ_ASSIGN_OR_RETURN(read, reader.Read(at_once, some));
    rows += some.size();
    if (some.size() > 0) ratings.push_back(std::move(some));
  }
  if (rows == expected) return ratings;
  return absl::NotFoundError(
      absl::StrCat("as tonight's options read them, the recorded files do "
                   "not hold the series' ",
                   expected, " ratings"));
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

}  // namespace nightjar
