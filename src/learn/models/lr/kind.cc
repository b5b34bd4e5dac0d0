#include "learn/models/lr/kind.h"

#include <cmath>

#include "data/input/encode/column_encoder.h"
#include "data/input/plan/sampler.h"
#include "data/input/read/level_sample.h"
#include "learn/models/column_averages.h"
#include "learn/models/feature_matrices.h"
#include "learn/models/lr/alike_columns.h"
#include "learn/models/lr/logistic.h"
#include "learn/models/lr/rare_values.h"
#include "learn/models/lr/thinning.h"
#include "learn/models/table_sizing.h"
#include "learn/models/value_scales.h"

namespace nightjar {
namespace {

// A warm start keeps its parent's beta. The measure holds for one pass over rows of equal weight,
// whose features are all columns.
bool MeasuresBeta(const ModelRequest& request, const pb::JobSpec& job) {
  const Rows& sample = request.input.sample;
  return request.previous == nullptr && job.epochs() == 1 && job.input().weight().empty() &&
         sample.size() > 0 && sample.features.empty();
}

class Logistic : public ModelKind {
 public:
  ModelTraits traits() const override {
    return {.score = ScoreType::kLogOdds, .hashes_features = true, .has_day_levels = true};
  }

  absl::Status CheckFormat(pb::InputSpec::Format format) const override {
    if (format != pb::InputSpec::RATINGS) return absl::OkStatus();
    return absl::InvalidArgumentError("--model lr predicts clicks: use --model mf for ratings");
  }

  absl::Status Configure(const ModelRequest& request, pb::JobSpec& job) const override {
    if (job.input().format() == pb::InputSpec::LIBSVM) {
      NJ_RETURN_IF_ERROR(ScaleValues(request, *job.mutable_input()));
    }
    job.mutable_input()->set_distinct_items(HasLists(job.input()));
    *job.mutable_level_sample() = PlanLevelSample(
        request.input.sample, request.input.estimated_rows, job.epochs(), job.servers());
    if (request.previous == nullptr) job.set_initial_bias(InitialBias(request.input.sample));
    job.mutable_series()->set_weight_unit(UnitOfSeries(request));
    // The trials that a row of totals sums are clicks of their own.
    const float click =
        job.input().weight().empty() ? 1 : WeightUnit(request.input.sample, HUGE_VALF);
    job.mutable_series()->set_heavy_click(click > 1 ? click / job.series().weight_unit() : 0);
    job.set_least_push(LeastPush(request, job));
    const float features = FeaturesInRow(request.input.sample, job.input());
    pb::MatrixSpec prototype = AdaGradMatrix(request, job.input(), /*is_centred=*/true);
    if (MeasuresBeta(request, job)) {
      NJ_ASSIGN_OR_RETURN(const float beta, MeasureBeta(request.input, features));
      prototype.set_beta(prototype.beta() * (beta / kClickBeta));
    }
    NJ_RETURN_IF_ERROR(
        AddFeatureMatrices(request, prototype, DefaultWeights(request, job.replicas()), job));
    InheritAverages(request.previous, job);
    const std::vector<float> crowding = MeasureCrowding(request.input.sample, features);
    job.mutable_crowding()->Assign(crowding.begin(), crowding.end());
    NoteCrowdedEntries(request.input.sample, features, job);
    return absl::OkStatus();
  }

  std::unique_ptr<Batch> NewBatch(const pb::JobSpec& job) const override {
    return std::make_unique<LogisticBatch>(job);
  }
};

}  // namespace

// Repeats that were scaled one by one would count as many features. Outside `fm`, only a series
// whose first night shows any pays for the search for them.
absl::Status ScaleValues(const ModelRequest& request, pb::InputSpec& input) {
  ValueScaler merger(input);
  const auto merged = [&](Rows rows) {
    const Rows& once = merger.MergeRepeats(rows, /*sums=*/true);
    rows.row_ends = once.row_ends;
    rows.features = once.features;
    rows.values = once.values;
    return rows;
  };
  const Rows& given = request.input.sample;
  if (!input.sums_repeats()) {
    input.set_sums_repeats(request.previous != nullptr
                               ? request.previous->input().sums_repeats()
                               : merged(given).features.size() < given.features.size());
  }
  const Rows sample = input.sums_repeats() ? merged(given) : given;
  if (request.previous != nullptr) {
    ExtendValueScales(sample, request.previous->input(), input);
  } else if (HasUnitsOfTheirOwn(sample)) {
    const Sampling larger{.bytes = 1 << 20};
    NJ_ASSIGN_OR_RETURN(const std::vector<Rows> more, ReadPlaces(request.input, larger));
    ChooseValueScales(input.sums_repeats() ? merged(JoinRows(more)) : JoinRows(more), input);
  } else {
    ChooseValueScales(sample, input);
  }
  return absl::OkStatus();
}

const ModelKind& LogisticKind() {
  static const Logistic kind;
  return kind;
}

}  // namespace nightjar
