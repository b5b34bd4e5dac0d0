#include "learn/models/fm/kind.h"

#include <cmath>

#include "core/protocol/shard_map.h"
#include "data/input/encode/column_encoder.h"
#include "data/input/read/level_sample.h"
#include "learn/models/feature_matrices.h"
#include "learn/models/fm/machine.h"
#include "learn/models/lr/kind.h"

namespace nightjar {
namespace {

constexpr uint32_t kDefaultRank = 8;

// The features of the bag share one pair weight, so the more there are, the less each may move.
constexpr float kSmallBag = 20;

pb::MatrixSpec& AddSparseMatrix(const char* name, uint32_t width, pb::JobSpec& job) {
  pb::MatrixSpec& matrix = *job.add_matrices();
  matrix.set_name(name);
  matrix.set_rule(pb::MatrixSpec::WINDOW_ADAGRAD);
  matrix.set_width(width);
  return matrix;
}

std::optional<uint32_t> RankOfFm(const pb::JobSpec* job) {
  if (job == nullptr || job->model() != pb::JobSpec::FM) return std::nullopt;
  return job->matrices(LinearMatrices(*job)).width();
}

float FeaturesInBag(const Rows& sample, const pb::InputSpec& input) {
  const size_t others = FieldsOf(input).own_columns() + input.columns_size() - PlainColumns(input);
  return FeaturesInRow(sample, input) - static_cast<float>(others);
}

// Factors start as noise with tiny gradients, so under the full beta a small night can end before
// they have found an interaction. The full beta keeps them from learning noise, which grows with a
// row's pairs of features. So only a small series of narrow rows gets a lower share of it, and the
// share never falls. The constants are measured in journal/bugs/fm-sticks-on-pure-interactions.md.
float ChooseBetaShare(const ModelRequest& request, const pb::JobSpec& job) {
  if (job.input().format() == pb::InputSpec::LIBSVM) return 1;
  const float width = FeaturesInRow(request.input.sample, job.input()) / 20;
  const uint64_t rows = job.series().rows() + request.input.estimated_rows * job.epochs();
  const float size = static_cast<float>(rows) / 120e3F;
  const float least = RankOfFm(request.previous) ? FactorBetaShare(*request.previous) : 0.03F;
  return std::min(std::max({width * width * width, size * size * size, least}), 1.0F);
}

class Machine : public ModelKind {
 public:
  ModelTraits traits() const override {
    return {.score = ScoreType::kLogOdds,
            .takes_rank = true,
            .hashes_features = true,
            .has_day_levels = true};
  }

  absl::Status CheckFormat(pb::InputSpec::Format format) const override {
    if (format != pb::InputSpec::RATINGS) return absl::OkStatus();
    return absl::InvalidArgumentError("--model fm predicts clicks: use --model mf for ratings");
  }

  absl::Status Configure(const ModelRequest& request, pb::JobSpec& job) const override {
    // A sample cannot show that no row repeats an index, and one that did would pair with itself.
    job.mutable_input()->set_sums_repeats(job.input().format() == pb::InputSpec::LIBSVM);
    NJ_RETURN_IF_ERROR(LogisticKind().Configure(request, job));
    // Pair weights and factors are learnt for one kind of field, whatever columns come and go.
    if (RankOfFm(request.previous)) {
      const bool own = FieldsOf(request.previous->input()).own_columns() > 0;
      job.mutable_input()->set_fields(own ? pb::InputSpec::OWN : pb::InputSpec::SHARED);
    }
    const Rows& sample = request.input.sample;
    const float scale = kSmallBag / std::max(FeaturesInBag(sample, job.input()), kSmallBag);
    NJ_ASSIGN_OR_RETURN(const uint32_t rank,
                        ChooseRank(request, RankOfFm(request.previous), kDefaultRank));
    if (job.level_sample().rows() > 0 && KeepsFactorGradients(job)) {
      *job.mutable_level_sample() =
          PlanLevelSample(sample, request.input.estimated_rows, job.epochs(), job.servers(), rank);
    }
    pb::MatrixSpec& factors = AddSparseMatrix("factors", rank, job);
    factors.set_learning_rate(0.1F * scale);
    factors.set_beta(3 * WeightUnit(sample) / scale);
    factors.set_l2(request.options.l2.value_or(0));
    pb::MatrixSpec& pairs = AddSparseMatrix("pairs", 1, job);
    pairs.set_learning_rate(0.06F);
    pairs.set_beta(10 * WeightUnit(sample));
    job.set_factor_beta_share(ChooseBetaShare(request, job));
    ApplyBetaShare(job.factor_beta_share(), job);
    // A larger input can ask for more evidence, and has more features that would pass on less.
    const double repeats = std::sqrt(static_cast<double>(request.input.estimated_rows)) / 500;
    job.set_repeats_for_factors(std::max(static_cast<uint32_t>(repeats), 4U));
    return absl::OkStatus();
  }

  bool Accepts(const pb::JobSpec& job) const override { return IsMachine(job); }

  std::unique_ptr<Batch> NewBatch(const pb::JobSpec& job) const override {
    return std::make_unique<MachineBatch>(job);
  }
};

}  // namespace

// A pair's weight that wanders to 0 stops the gradients of its factors. So under a low share the
// factors also get a higher rate, and the pairs' weights wait for them.
void ApplyBetaShare(float share, pb::JobSpec& job) {
  pb::MatrixSpec& factors = *job.mutable_matrices(LinearMatrices(job));
  pb::MatrixSpec& pairs = *job.mutable_matrices(LinearMatrices(job) + 1);
  factors.set_beta(factors.beta() * share);
  factors.set_learning_rate(factors.learning_rate() * std::pow(share, -0.15F));
  pairs.set_beta(pairs.beta() * std::pow(share, -2.0F / 3));
}

const ModelKind& MachineKind() {
  static const Machine kind;
  return kind;
}

}  // namespace nightjar
