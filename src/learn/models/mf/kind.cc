#include "learn/models/mf/kind.h"

#include <algorithm>
#include <cmath>
#include <numeric>

#include "learn/models/mf/factorization.h"
#include "registry/model_io/features.h"

namespace nightjar {
namespace {

constexpr uint32_t kDefaultMfRank = 8;
constexpr float kBetaOfDeviation = 4;

// Sets the job's mean rating and range of ratings, and returns their deviation.
float DescribeRatings(std::span<const float> ratings, pb::JobSpec& job) {
  if (ratings.empty()) return 1;
  const auto count = static_cast<double>(ratings.size());
  const double mean = std::reduce(ratings.begin(), ratings.end(), 0.0) / count;
  double squares = 0;
  for (const float rating : ratings) squares += (rating - mean) * (rating - mean);
  job.set_mean_rating(static_cast<float>(mean));
  job.set_lowest_rating(std::ranges::min(ratings));
  job.set_highest_rating(std::ranges::max(ratings));
  return squares > 0 ? static_cast<float>(std::sqrt(squares / count)) : 1;
}

// The matrix will have at least so many rows. An estimate could refuse a job that fits.
uint64_t IdsInSample(const InputSurvey& input, size_t column) {
  if (column >= input.sample.columns.size()) return 0;
  std::vector<Feature> ids = input.sample.columns[column];
  std::ranges::sort(ids);
  return std::unique(ids.begin(), ids.end()) - ids.begin();
}

std::optional<uint32_t> RankOfMf(const pb::JobSpec* job) {
  if (job == nullptr || job->model() != pb::JobSpec::MF) return std::nullopt;
  return job->matrices(kUserMatrix).width() - 1;
}

// For each rating. A small input has few for each user and item, and overfits sooner. So earlier
// nights paid more than one job on the whole series would, which keeps weak tastes small. Tonight
// makes up half of that. All of it would cost sparse ratings: see journal/nights-of-ratings.md.
float DefaultFactorL2(uint64_t rows, uint64_t earlier_rows) {
  const auto of_one_job = [](uint64_t all) {
    return std::clamp(25 / std::sqrt(static_cast<double>(all + 1)), 0.008, 0.1);
  };
  const double l2 = of_one_job(earlier_rows + rows);
  const double overpaid = (of_one_job(earlier_rows) - l2) * static_cast<double>(earlier_rows);
  return static_cast<float>(l2 - overpaid / 2 / static_cast<double>(rows + 1));
}

// The constants suit ratings that deviate by 1. Factors scale as the root of the ratings.
absl::Status AddFactors(const ModelRequest& request, pb::JobSpec& job) {
  const ModelChoices& options = request.options;
  const InputSurvey& input = request.input;
  if (options.weights || options.matrices.value_or(2) != 2 || !options.matrix_tables.empty()) {
    return absl::InvalidArgumentError(
        "--model mf has two matrices, which grow with the input: give only --rank");
  }
  NJ_ASSIGN_OR_RETURN(const uint32_t rank,
                      ChooseRank(request, RankOfMf(request.previous), kDefaultMfRank));
  const bool warm = RankOfMf(request.previous).has_value();
  const float deviation = DescribeRatings(input.sample.labels, job);
  const float scale =
      warm ? request.previous->matrices(kUserMatrix).beta() / kBetaOfDeviation : deviation;
  job.mutable_series()->set_default_l2(!options.l2 &&
                                       (!warm || request.previous->series().default_l2()));
  job.set_factor_l2(
      options.l2.value_or(scale * DefaultFactorL2(input.estimated_rows, job.series().rows())));
  for (const MatrixId id : {kUserMatrix, kItemMatrix}) {
    pb::MatrixSpec& matrix = *job.add_matrices();
    matrix.set_name(id == kUserMatrix ? "users" : "items");
    matrix.add_columns(id);
    matrix.set_rule(pb::MatrixSpec::WINDOW_ADAGRAD);
    matrix.set_width(1 + rank);
    matrix.set_expected_rows(IdsInSample(input, id));
    matrix.set_bias_values(1);
    matrix.set_learning_rate(options.learning_rate.value_or(0.4F * std::sqrt(scale)));
    matrix.set_beta(kBetaOfDeviation * scale);
    // Near 1 the biases' unit and the factors' hardly differ, and one rule for both is faster.
    if (scale < 0.5F || scale > 2) matrix.set_bias_unit(scale);
    matrix.set_init_scale(0.01F * std::sqrt(scale));
    matrix.set_l1(options.l1.value_or(0));
    matrix.set_expire_after(options.expire_after.value_or(
        warm ? request.previous->matrices(kUserMatrix).expire_after() : 0));
    matrix.set_age(matrix.expire_after() > 0 ? 1 : 0);
  }
  return absl::OkStatus();
}

class Factorization : public ModelKind {
 public:
  // Factors grow out of noise, and with too few round trips one of them sometimes fails to.
  ModelTraits traits() const override {
    return {
        .score = ScoreType::kRating, .takes_rank = true, .round_trips = 160, .lockstep_steps = 100};
  }

  // Predictions are clipped to the range of all trained ratings. The job's own range is only that
  // of a sample, and of its parent.
  bool NeedsCalibration(const pb::JobSpec& /*job*/) const override { return true; }
  pb::Calibration Calibrate(const pb::JobSpec& job, const pb::EvalSums& /*sample*/,
                            const pb::TrainedTotals& totals) const override {
    pb::Calibration found;
    if (!totals.labels().has_ratings()) return found;
    const pb::RatingRange& trained = totals.labels().ratings();
    pb::RatingRange& range = *found.mutable_averages()->mutable_ratings();
    range.set_lowest(std::min(trained.lowest(), job.lowest_rating()));
    range.set_highest(std::max(trained.highest(), job.highest_rating()));
    return found;
  }

  absl::Status CheckFormat(pb::InputSpec::Format format) const override {
    if (format == pb::InputSpec::RATINGS) return absl::OkStatus();
    return absl::InvalidArgumentError("--model mf needs --format ratings");
  }

  absl::Status Configure(const ModelRequest& request, pb::JobSpec& job) const override {
    NJ_RETURN_IF_ERROR(AddFactors(request, job));
    job.mutable_matrices(kBiasMatrix)->set_summed_rows(1);
    job.set_cooled_at_rows(request.input.estimated_rows * job.epochs());
    const bool has_kept =
        request.previous == nullptr || !request.previous->series().keeps_no_ratings();
    job.mutable_series()->set_keeps_no_ratings(!request.options.keep_ratings.value_or(has_kept));
    if (const pb::JobSpec* previous = request.previous) {
      job.set_lowest_rating(std::min(job.lowest_rating(), previous->lowest_rating()));
      job.set_highest_rating(std::max(job.highest_rating(), previous->highest_rating()));
    }
    return absl::OkStatus();
  }

  // Factors need several passes to settle, and fewer where most ratings have been learnt before.
  uint32_t DefaultEpochs(uint64_t rows, uint64_t earlier_rows) const override {
    const uint64_t most = 2 * earlier_rows > rows ? 5 : 10;
    return static_cast<uint32_t>(
        std::clamp<uint64_t>(4'000'000 / (earlier_rows + rows + 1), 3, most));
  }

  bool Accepts(const pb::JobSpec& job) const override { return IsFactorization(job); }

  std::unique_ptr<Batch> NewBatch(const pb::JobSpec& job) const override {
    return std::make_unique<FactorizationBatch>(job);
  }
};

}  // namespace

void MakeFirstJobOfRatings(uint64_t rows, pb::JobSpec& job) {
  job.mutable_series()->set_rows(0);
  job.set_epochs(FactorizationKind().DefaultEpochs(rows, 0));
  job.set_cooled_at_rows(rows * job.epochs());
  if (!job.series().default_l2()) return;
  const float scale = job.matrices(kUserMatrix).beta() / kBetaOfDeviation;
  job.set_factor_l2(scale * DefaultFactorL2(rows, 0));
}

const ModelKind& FactorizationKind() {
  static const Factorization kind;
  return kind;
}

}  // namespace nightjar
