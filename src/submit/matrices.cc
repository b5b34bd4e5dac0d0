#include "submit/matrices.h"

#include <absl/strings/str_cat.h>
#include <absl/strings/str_join.h>

#include <bit>
#include <cmath>
#include <numeric>

#include "model_io/features.h"
#include "model_io/warm_start.h"

namespace nightjar {
namespace {

constexpr float kLogisticBeta = 10;
constexpr uint32_t kDefaultRank = 8;
constexpr uint32_t kMaxMatrices = 1024;

template <typename... Pieces>
absl::Status Invalid(const Pieces&... pieces) {
  return absl::InvalidArgumentError(absl::StrCat(pieces...));
}

// A margin's spread is shared by the features of its row, so the more there are, the less each
// moves.
float DefaultRate(const InputSurvey& input) {
  if (input.sample.size() == 0) return 0.1F;
  float squares = 0;
  for (const float value : input.sample.values) squares += std::min(value * value, 1.0F);
  const float features = static_cast<float>(input.spec.columns_size()) +
                         squares / static_cast<float>(input.sample.size());
  return 0.5F / std::sqrt(std::clamp(features, 2.0F, 400.0F));
}

// What every matrix of a click model or of a custom job starts from.
pb::MatrixSpec Prototype(const JobOptions& options, const InputSurvey& input) {
  pb::MatrixSpec matrix;
  matrix.set_width(1);
  if (options.model == pb::JobSpec::COUNT) {
    matrix.set_rule(pb::MatrixSpec::INTEGER_SUM);
    return matrix;
  }
  matrix.set_rule(pb::MatrixSpec::WINDOW_ADAGRAD);
  matrix.set_learning_rate(options.learning_rate.value_or(DefaultRate(input)));
  matrix.set_beta(kLogisticBeta);
  matrix.set_l1(options.l1.value_or(0));
  matrix.set_l2(options.l2.value_or(0));
  return matrix;
}

// Distinct features grow about as the root of the input. Most are too rare to mind a collision.
uint64_t DefaultWeights(const InputSurvey& input, const Capacity& capacity, uint32_t replicas) {
  constexpr uint64_t kBytesPerWeight = 10;
  const size_t per_row = input.spec.columns_size() +
                         input.sample.features.size() / std::max<size_t>(input.sample.size(), 1);
  const double entries = static_cast<double>(input.estimated_rows) * static_cast<double>(per_row);
  const uint64_t wanted = std::bit_ceil(static_cast<uint64_t>(512 * std::sqrt(entries)));
  const uint64_t affordable = capacity.memory_bytes / 4 / kBytesPerWeight / replicas;
  return std::max(std::min(wanted, affordable), uint64_t{1} << 20);
}

// Counts are kept by feature, without collisions, unless the user gave a size.
absl::Status ShareWeights(const JobOptions& options, uint64_t default_weights, pb::JobSpec& job) {
  const bool sparse = job.model() == pb::JobSpec::COUNT && !options.weights;
  const uint64_t weights = options.weights.value_or(default_weights);
  const uint64_t matrices = job.matrices_size();
  uint64_t index = 0;
  for (pb::MatrixSpec& matrix : *job.mutable_matrices()) {
    const uint64_t share = weights / matrices + (index++ < weights % matrices ? 1 : 0);
    if (matrix.rows() == 0 && sparse) continue;
    if (matrix.rows() == 0) matrix.set_rows(share);
    if (matrix.rows() < 2) return Invalid("matrix ", matrix.name(), " needs at least 2 weights");
  }
  return absl::OkStatus();
}

absl::Status DealColumns(uint32_t matrices, const pb::MatrixSpec& prototype, pb::JobSpec& job) {
  if (matrices == 0 || matrices > kMaxMatrices) {
    return Invalid("--matrices must be between 1 and ", kMaxMatrices);
  }
  for (uint32_t i = 0; i < matrices; ++i) {
    pb::MatrixSpec& matrix = *job.add_matrices() = prototype;
    matrix.set_name(absl::StrCat("m", i));
  }
  for (int column = 0; column < job.input().columns_size(); ++column) {
    job.mutable_matrices(column % job.matrices_size())->add_columns(column);
  }
  return absl::OkStatus();
}

absl::Status AddTable(const MatrixOptions& table, const pb::MatrixSpec& prototype,
                      pb::JobSpec& job) {
  pb::MatrixSpec& matrix = *job.add_matrices() = prototype;
  matrix.set_name(table.name);
  matrix.set_rows(table.size.value_or(0));
  if (job.model() == pb::JobSpec::CUSTOM) {
    matrix.set_width(table.width);
    matrix.set_rule(table.rule);
    matrix.set_init_scale(table.init_scale);
  }
  if (table.learning_rate) matrix.set_learning_rate(*table.learning_rate);
  if (table.l1) matrix.set_l1(*table.l1);
  if (table.l2) matrix.set_l2(*table.l2);
  const auto& names = job.input().columns();
  for (const std::string& name : table.columns) {
    const auto found = std::find(names.begin(), names.end(), name);
    if (found == names.end()) {
      return Invalid("matrix ", table.name, " names the column '", name,
                     "', but the input's features are: ", absl::StrJoin(names, ", "));
    }
    matrix.add_columns(static_cast<uint32_t>(found - names.begin()));
  }
  return absl::OkStatus();
}

absl::Status CheckEachColumnOnce(const pb::JobSpec& job) {
  std::vector<int> uses(job.input().columns_size());
  for (const pb::MatrixSpec& matrix : job.matrices()) {
    for (const uint32_t column : matrix.columns()) ++uses[column];
  }
  for (int column = 0; column < job.input().columns_size(); ++column) {
    if (uses[column] == 1) continue;
    return Invalid("the column '", job.input().columns(column), "' must be in one matrix, not in ",
                   uses[column]);
  }
  return absl::OkStatus();
}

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

// The constants suit ratings that deviate by 1. Factors scale as the root of the ratings.
absl::Status AddFactors(const JobOptions& options, const InputSurvey& input, pb::JobSpec& job) {
  if (options.weights || options.matrices.value_or(2) != 2 || !options.matrix_tables.empty()) {
    return Invalid("--model mf has two matrices, which grow with the input: give only --rank");
  }
  const float scale = DescribeRatings(input.sample.labels, job);
  // A small input has few ratings for each user and item, and overfits sooner.
  const float l2 = 25 / std::sqrt(static_cast<float>(input.estimated_rows + 1));
  job.set_factor_l2(options.l2.value_or(scale * std::clamp(l2, 0.008F, 0.1F)));
  for (const MatrixId id : {kUserMatrix, kItemMatrix}) {
    pb::MatrixSpec& matrix = *job.add_matrices();
    matrix.set_name(id == kUserMatrix ? "users" : "items");
    matrix.add_columns(id);
    matrix.set_rule(pb::MatrixSpec::WINDOW_ADAGRAD);
    matrix.set_width(1 + options.rank.value_or(kDefaultRank));
    matrix.set_bias_values(1);
    matrix.set_learning_rate(options.learning_rate.value_or(0.2F * std::sqrt(scale)));
    matrix.set_beta(3 * scale);
    matrix.set_init_scale(0.05F * std::sqrt(scale));
    matrix.set_l1(options.l1.value_or(0));
  }
  return absl::OkStatus();
}

absl::Status AddMatrices(const JobOptions& options, const InputSurvey& input,
                         const Capacity& capacity, pb::JobSpec& job) {
  const pb::MatrixSpec prototype = Prototype(options, input);
  for (const MatrixOptions& table : options.matrix_tables) {
    NJ_RETURN_IF_ERROR(AddTable(table, prototype, job));
  }
  if (job.model() == pb::JobSpec::CUSTOM) {
    return job.matrices().empty() ? Invalid("a custom worker's job file needs a [[matrix]] table")
                                  : absl::OkStatus();
  }
  if (job.matrices().empty()) {
    NJ_RETURN_IF_ERROR(DealColumns(options.matrices.value_or(1), prototype, job));
  }
  NJ_RETURN_IF_ERROR(CheckEachColumnOnce(job));
  return ShareWeights(options, DefaultWeights(input, capacity, job.replicas()), job);
}

}  // namespace

absl::Status ChooseMatrices(const JobOptions& options, const InputSurvey& input,
                            const Capacity& capacity, const pb::JobSpec* previous,
                            pb::JobSpec& job) {
  job.clear_matrices();
  NJ_RETURN_IF_ERROR(job.model() == pb::JobSpec::MF ? AddFactors(options, input, job)
                                                    : AddMatrices(options, input, capacity, job));
  if (job.model() == pb::JobSpec::CUSTOM) return absl::OkStatus();
  job.mutable_matrices(kBiasMatrix)->set_summed_rows(1);
  if (previous == nullptr) return absl::OkStatus();

  job.set_lowest_rating(std::min(job.lowest_rating(), previous->lowest_rating()));
  job.set_highest_rating(std::max(job.highest_rating(), previous->highest_rating()));
  const bool shaped =
      options.weights || options.matrices || options.rank || !options.matrix_tables.empty();
  if (!shaped) AdoptMatrices(*previous, job);
  return absl::OkStatus();
}

}  // namespace nightjar
