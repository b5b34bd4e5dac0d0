#include "cli/submit/noisy_ratings.h"

#include <absl/container/flat_hash_map.h>

#include <iostream>
#include <numeric>
#include <random>

#include "base/numbers.h"
#include "data/input/read/file_text.h"
#include "data/input/read/split_reader.h"
#include "learn/models/mf/refit.h"
#include "registry/model_io/warm_start.h"

namespace nightjar {
namespace {

constexpr uint64_t kRatingsForEachHeldOut = 8;
constexpr uint64_t kFewestTriedRatings = 8000;   // Fewer leave too few to judge by.
constexpr uint64_t kMostTriedRatings = 200'000;  // More would slow the night, and overfit less.
constexpr uint64_t kLargestTriedSeries = 1'000'000;
// Ratings are not mostly noise if biases, or two epochs, explain this share of their variance.
constexpr double kClearSignal = 1.0 / 3;
constexpr double kClearlyLowerError = 0.995;

// The share of the ratings' variance that the biases of users and items explain. A bias is what the
// ratings of one id have in common, so its variance is their covariance.
double BiasShare(const Rows& sample) {
  const auto rows = static_cast<double>(sample.size());
  const double mean = std::reduce(sample.labels.begin(), sample.labels.end(), 0.0) / rows;
  double share = 0;
  for (const std::vector<Feature>& ids : sample.columns) {
    struct Sums {
      double count = 0;
      double sum = 0;
      double squares = 0;
    };
    absl::flat_hash_map<Feature, Sums> of_ids;
    for (size_t row = 0; row < ids.size(); ++row) {
      Sums& own = of_ids[ids[row]];
      const double deviation = sample.labels[row] - mean;
      own = {own.count + 1, own.sum + deviation, own.squares + deviation * deviation};
    }
    double covariances = 0;
    double variances = 0;
    for (const auto& [id, own] : of_ids) {
      if (own.count < 2) continue;
      covariances += (own.sum * own.sum - own.squares) / (own.count - 1);
      variances += own.squares;
    }
    if (variances > 0) share += covariances / variances;
  }
  return share;
}

struct DividedRatings {
  std::vector<Rows> trained;
  uint64_t trained_rows = 0;
  Rows held_out{.columns = {{}, {}}};
};

absl::StatusOr<DividedRatings> ReadAndDivide(const InputSurvey& tonight, const pb::JobSpec& job) {
  const uint64_t at_once = std::min<uint64_t>(tonight.estimated_rows / 128, 1024);
  SplitReader reader(job.input(), WholeFiles(tonight.files));
  DividedRatings ratings;
  Rows rows;
  for (uint64_t read = at_once, number = 0; read == at_once; rows.clear()) {
    if (number > 2 * kMostTriedRatings) return absl::OutOfRangeError("more ratings than estimated");
    NJ_ASSIGN_OR_RETURN(read, reader.Read(at_once, rows));
    Rows trained{.columns = {{}, {}}};
    for (size_t row = 0; row < rows.size(); ++row) {
      Rows& part = Mix64(++number) % kRatingsForEachHeldOut == 0 ? ratings.held_out : trained;
      part.columns[0].push_back(rows.columns[0][row]);
      part.columns[1].push_back(rows.columns[1][row]);
      part.labels.push_back(rows.labels[row]);
      part.weights.push_back(rows.weights.empty() ? 1 : rows.weights[row]);
    }
    ratings.trained_rows += trained.size();
    if (trained.size() > 0) ratings.trained.push_back(std::move(trained));
  }
  if (tonight.sorted_by_label) {  // The job mixes such input too.
    std::shuffle(ratings.trained.begin(), ratings.trained.end(), std::mt19937_64(job.seed()));
  }
  return ratings;
}

absl::StatusOr<double> HeldOutErrorAfter(uint32_t epochs, const DividedRatings& ratings,
                                         pb::JobSpec job) {
  job.set_servers(1);
  job.set_window_rows(1);
  job.set_epochs(epochs);
  job.set_cooled_at_rows(ratings.trained_rows * epochs);
  NJ_ASSIGN_OR_RETURN(const std::unique_ptr<Weights> weights, InitialWeights(job, 0));
  NJ_RETURN_IF_ERROR(TrainLocally(job, ratings.trained, *weights));
  return SquaredError(job, *weights, ratings.held_out);
}

double ErrorOfMean(const Rows& ratings, double mean) {
  double sum = 0;
  for (size_t row = 0; row < ratings.size(); ++row) {
    sum += ratings.weights[row] * (ratings.labels[row] - mean) * (ratings.labels[row] - mean);
  }
  return sum;
}

absl::StatusOr<uint32_t> TryEpochs(const InputSurvey& tonight, const pb::JobSpec& job) {
  NJ_ASSIGN_OR_RETURN(const DividedRatings ratings, ReadAndDivide(tonight, job));
  NJ_ASSIGN_OR_RETURN(const double of_two, HeldOutErrorAfter(2, ratings, job));
  if (of_two <= (1 - kClearSignal) * ErrorOfMean(ratings.held_out, job.mean_rating())) {
    return job.epochs();
  }
  NJ_ASSIGN_OR_RETURN(const double of_all, HeldOutErrorAfter(job.epochs(), ratings, job));
  if (!(of_two < kClearlyLowerError * of_all)) return job.epochs();
  NJ_ASSIGN_OR_RETURN(const double of_one, HeldOutErrorAfter(1, ratings, job));
  return of_one < kClearlyLowerError * of_two ? 1 : 2;
}

bool IsTrialDue(const InputSurvey& tonight, const pb::JobSpec& job) {
  const uint64_t rows = tonight.estimated_rows;
  return job.model() == pb::JobSpec::MF && rows >= kFewestTriedRatings &&
         rows <= kMostTriedRatings && job.series().rows() + rows <= kLargestTriedSeries &&
         BiasShare(tonight.sample) < kClearSignal;
}

}  // namespace

std::optional<uint32_t> FewerEpochsForNoise(const InputSurvey& tonight, const Manifest* parent,
                                            const pb::JobSpec& job) {
  if (!IsTrialDue(tonight, job)) return std::nullopt;
  pb::JobSpec trial = job;
  if (parent != nullptr) trial.set_init_job(parent->job().id());
  const uint32_t epochs = TryEpochs(tonight, trial).value_or(job.epochs());
  if (epochs == job.epochs()) return std::nullopt;
  std::cerr << "Taking --epochs " << epochs << ", since " << job.epochs()
            << " predicted held-out ratings worse in a trial.\n";
  return epochs;
}

}  // namespace nightjar
