#include "learn/models/mf/factorization.h"

#include <cmath>
#include <functional>
#include <numeric>

#include "registry/model_io/features.h"

namespace nightjar {
namespace {

constexpr float kLeastRestraint = 0.15F;
constexpr float kHarmlessGain = 3;  // With more, a spare factor fits the noise of small nights.

// A high rate lets every factor grow out of its noise in time, but leaves the rows jittering. So
// gradients fade through the job's second half, which AdaGrad is too slow to make up for. They keep
// a tenth, since the job's size is an estimate.
float Cooling(const pb::JobSpec& job, uint64_t job_rows) {
  if (job.cooled_at_rows() == 0) return 1;
  const float done = static_cast<float>(job_rows) / static_cast<float>(job.cooled_at_rows());
  return std::clamp(2 * (1 - done), 0.1F, 1.0F);
}

// Every pass over a warm start's ratings pulls the rows away from the earlier ones, which are not
// there to pull back. So gradients shrink with tonight's share of all ratings. They keep enough for
// new users and items. The constants are fitted: see journal/nights-of-ratings.md.
float Restraint(const pb::JobSpec& job) {
  if (job.series().rows() == 0 || job.cooled_at_rows() == 0) return 1;
  const float earlier = static_cast<float>(job.series().rows()) * static_cast<float>(job.epochs());
  const float share = 1 / (1 + earlier / static_cast<float>(job.cooled_at_rows()));
  return std::max({share * share, 0.65F * std::sqrt(share), kLeastRestraint});
}

// The factors of the rows `id_of(at)`, for some `at` below `count`, end to end.
template <typename IdOf>
std::vector<float> SampleFactors(size_t count, IdOf id_of, size_t width,
                                 std::span<const float> values) {
  constexpr size_t kSampledRows = 1024;
  std::vector<float> factors;
  for (size_t at = 0; at < count; at += count / kSampledRows + 1) {
    const std::span row = values.subspan(id_of(at) * width, width);
    factors.insert(factors.end(), row.begin() + 1, row.end());
  }
  return factors;
}

// A factor that has yet to grow out of its noise has nothing to forget, and under the restraint
// small nights would never grow it. Returns how many times more gradient each factor gets for that.
// The constants are fitted, like those of the restraint.
std::vector<float> YoungFactorGains(const pb::JobSpec& job, float restraint, size_t rank,
                                    std::span<const float> factors) {
  constexpr float kRestraintOfNoise = 0.5F;
  std::vector<float> gains(rank, 1);
  if (restraint >= kRestraintOfNoise || job.factor_l2() <= 0) return gains;
  // A mean square, which has the penalty's unit. A high rank spreads the same tastes more thinly.
  constexpr float kFittedRank = 8;
  const float thinning = std::min(1.0F, kFittedRank / static_cast<float>(rank));
  const float grown = 1.2F * job.factor_l2() * thinning;
  std::vector<float> squares(rank);
  float sampled = 0;
  for (size_t first = 0; first < factors.size(); first += rank) {
    for (size_t i = 0; i < rank; ++i) squares[i] += factors[first + i] * factors[first + i];
    ++sampled;
  }
  for (size_t i = 0; i < rank; ++i) {
    const float youth = 1 - squares[i] / sampled / grown;
    if (youth > 0) gains[i] += youth * (kRestraintOfNoise / restraint - 1);
  }
  return gains;
}

// A small first job misses the weak tastes, and now and then a strong one, and fits noise in their
// place. A direction that lags must move far enough to forget that noise, against AdaGrad's sums of
// all earlier passes. Returns what it gains beyond `gains`. See
// journal/bugs/mf-series-stays-stuck-on-noise.md.
float LaggardsGain(const WeakDirections::Direction& weak, float restraint,
                   std::span<const float> gains) {
  constexpr float kUsualLag = 1.3F;  // Even among spare factors.
  constexpr float kMostScale = 5;
  const float most = kHarmlessGain * std::pow(restraint / kLeastRestraint, 3.0F);
  const float lag = weak.lag / kUsualLag;
  float gain = std::min({lag * lag, most, kMostScale / restraint});
  for (size_t i = 0; const float part : weak.unit) gain -= gains[i++] * part * part;
  return std::max(gain, 0.0F);
}

// With so high a gain a direction would fit fresh noise, unless it also paid more L2.
float LaggardsL2(const pb::JobSpec& job, float gain) {
  return 3 * job.factor_l2() * std::max(1 + gain - kHarmlessGain, 0.0F);
}

// Gives more of `gradients`, which have this `scale`, to what a warm start has yet to learn.
void FreeUnlearntFactors(const pb::JobSpec& job, float restraint, float scale,
                         std::span<const uint32_t> ids, std::span<const float> rows,
                         WeakDirections& weak, std::span<float> gradients) {
  if (rows.empty() || weak.directions().empty()) return;
  const size_t rank = weak.directions()[0].unit.size();
  // Each row counts once here, or a few popular ones would decide what lags.
  weak.Refine(SampleFactors(rows.size() / (1 + rank), std::identity(), 1 + rank, rows));
  const auto id_of_rating = [ids](size_t rating) { return ids[rating]; };
  const std::vector<float> gains = YoungFactorGains(
      job, restraint, rank, SampleFactors(ids.size(), id_of_rating, 1 + rank, rows));
  struct Laggard {
    const float* unit;
    float gain;
    float l2;
    float added = 0;  // To the row at hand.
  };
  std::vector<Laggard> laggards;
  for (const WeakDirections::Direction& direction : weak.directions()) {
    const float gain = LaggardsGain(direction, restraint, gains);
    if (gain > 0) laggards.push_back({direction.unit.data(), gain, scale * LaggardsL2(job, gain)});
  }
  for (size_t first = 1; first < gradients.size(); first += 1 + rank) {
    const std::span row = gradients.subspan(first, rank);
    for (auto& [unit, gain, l2, added] : laggards) {
      added = gain * std::transform_reduce(row.begin(), row.end(), unit, 0.0F);
      if (l2 > 0) added += l2 * std::transform_reduce(unit, unit + rank, &rows[first], 0.0F);
    }
    for (size_t i = 0; i < rank; ++i) row[i] *= gains[i];
    for (const Laggard& laggard : laggards) {
      for (size_t i = 0; i < rank; ++i) row[i] += laggard.added * laggard.unit[i];
    }
  }
}

// A change in the level of ratings is no noise, and only the biases can follow it. So the part of
// their gradients that all of a step's ratings have in common is freed from the restraint.
void FreeCommonError(float restraint, std::span<const uint32_t> ids, std::span<const float> weights,
                     size_t width, std::span<float> gradients) {
  if (restraint == 1) return;
  const double weight = std::reduce(weights.begin(), weights.end(), 0.0);
  if (weight == 0) return;
  double sum = 0;
  for (size_t bias = 0; bias < gradients.size(); bias += width) sum += gradients[bias];
  const double withheld = sum * (1 / restraint - 1) / weight;
  for (size_t rating = 0; rating < ids.size(); ++rating) {
    gradients[ids[rating] * width] += static_cast<float>(withheld * weights[rating]);
  }
}

}  // namespace

FactorizationBatch::FactorizationBatch(const pb::JobSpec& job)
    : job_(job),
      width_(job.matrices(kUserMatrix).width()),
      sides_{Side{FactorRows(width_), WeakDirections(width_ - 1)},
             Side{FactorRows(width_), WeakDirections(width_ - 1)}},
      mean_row_(width_) {}

void FactorizationBatch::Clear() {
  targets_.Clear();
  for (Side& side : sides_) side.features.clear();
}

void FactorizationBatch::Add(const Rows& rows) {
  targets_.Add(rows);
  for (const MatrixId matrix : {kUserMatrix, kItemMatrix}) {
    std::vector<Feature>& features = sides_[matrix].features;
    features.insert(features.end(), rows.columns[matrix].begin(), rows.columns[matrix].end());
  }
}

std::vector<KeyedValues> FactorizationBatch::Seal() {
  std::vector<KeyedValues> parts;
  for (const MatrixId matrix : {kUserMatrix, kItemMatrix}) {
    Side& side = sides_[matrix];
    side.ids.resize(side.features.size());
    side.distinct.Clear();
    side.distinct.Add(side.features, side.ids.data());
    const uint64_t rows = job_.matrices(static_cast<int>(matrix)).rows();
    side.keys.resize(side.distinct.hashes().size());
    std::ranges::transform(side.distinct.hashes(), side.keys.begin(),
                           [rows](Feature feature) { return KeyOfFeature(feature, rows); });
    side.values.resize(side.keys.size() * width_);
    parts.push_back({matrix, Precision::kBfloat16, side.keys, std::span(side.values)});
  }
  parts.push_back({kBiasMatrix, Precision::kFloat32, {&kBiasKey, 1}, std::span(mean_row_)});
  return parts;
}

std::span<const float> FactorizationBatch::Score() {
  scores_.resize(targets_.size());
  for (size_t i = 0; i < scores_.size(); ++i) {
    scores_[i] = PredictRating(job_, mean_row_[0], RowOf(sides_[kUserMatrix], i),
                               RowOf(sides_[kItemMatrix], i));
  }
  return scores_;
}

// The mean is not learnt: the job's first step sets it, unless a warm start has, and the biases
// make up for its error. Centring each step would hide a user's bias in input that is sorted by
// user.
double FactorizationBatch::Learn(const StepContext& step) {
  const bool mean_unset = mean_row_[0] == 0;
  for (Side& side : sides_) side.rows.Load(side.values);
  const auto view = [](Side& side) { return FactorSide{side.ids.data(), side.rows}; };
  const double loss = AddFactorGradients(view(sides_[kUserMatrix]), view(sides_[kItemMatrix]),
                                         mean_unset ? job_.mean_rating() : mean_row_[0],
                                         job_.factor_l2(), targets_);
  const float restraint = Restraint(job_);
  const float scale = restraint * Cooling(job_, step.job_rows);
  for (Side& side : sides_) {
    const std::vector rows = restraint < 1 ? side.values : std::vector<float>();
    side.rows.StoreGradients(scale, side.values);
    FreeUnlearntFactors(job_, restraint, scale, side.ids, rows, side.weak, side.values);
    FreeCommonError(restraint, side.ids, targets_.weights, width_, side.values);
  }
  std::ranges::fill(mean_row_, 0);
  if (mean_unset && step.task == 0 && step.number == 0) mean_row_[0] = job_.mean_rating();
  return loss;
}

}  // namespace nightjar
