#include "learn/models/lr/leave_one_out.h"

#include <algorithm>
#include <cmath>
#include <map>

#include "base/numbers.h"
#include "learn/models/lr/replay_errors.h"

namespace nightjar {
namespace {

// ReplayErrors tries features whose value is 1. A feature whose value is x moves the margin as one
// of those does under another rule, which this finds. Values within half an octave share a rule.
class RulesOfValues {
 public:
  explicit RulesOfValues(const pb::JobSpec& job) : job_(job) {}

  const Adagrad& Find(MatrixId matrix, float value) {
    constexpr int kMostHalfOctaves = 12;
    const int size = std::clamp(static_cast<int>(std::lround(2 * std::log2(std::abs(value)))),
                                -kMostHalfOctaves, kMostHalfOctaves);
    if (const auto found = rules_.find({matrix, size}); found != rules_.end()) return found->second;
    const float x = std::exp2(static_cast<float>(size) / 2);
    pb::MatrixSpec spec = job_.matrices(static_cast<int>(matrix));
    spec.set_learning_rate(spec.learning_rate() * x);
    spec.set_beta(spec.beta() / (x * x));
    spec.set_l2(spec.l2() / (x * x));
    spec.set_l1(spec.l1() / x);
    return rules_.try_emplace({matrix, size}, spec).first->second;
  }

 private:
  const pb::JobSpec& job_;
  std::map<std::pair<MatrixId, int>, Adagrad> rules_;
};

void TakeOutRows(const pb::JobSpec& job, const DesignMatrix& design,
                 std::span<const LearntWeight> weights, const Rows& sample,
                 std::span<float> margins) {
  const std::vector<Adagrad> rules(job.matrices().begin(), job.matrices().end());
  const WeightReplay replay(sample);
  std::vector<float> own(sample.residuals.size() / sample.size());  // By epoch.
  std::vector<float> sums(weights.size());
  design.MultiplyTransposed(std::vector<float>(margins.size(), 1), sums);
  const auto other_rows = static_cast<float>(std::max<size_t>(margins.size(), 2) - 1);
  std::optional<ReplayErrors> errors;  // In one epoch they are too slight to be worth the time.
  RulesOfValues rules_of_values(job);
  const auto is_plain = [&](size_t place, float x) {
    return x * x > 0 && weights[place].gradient_scale == 1;
  };
  TonightsShares tonight;
  if (own.size() > 1) {
    if (!job.init().empty()) tonight = {job, design, weights, sample};
    design.VisitEntries(
        [&, &counts = errors.emplace(sample, replay, tonight)](size_t row, size_t place, float x) {
          if (is_plain(place, x)) counts.Count(row, weights[place].squares / (x * x));
        });
  }
  design.VisitEntries([&](size_t row, size_t place, float x) {
    const LearntWeight& weight = weights[place];
    const Adagrad& rule = rules[weight.matrix];
    // Centring gave the opposite of the residual to the other rows, and some have this feature.
    const float net = x - (sums[place] - x) / other_rows;
    const float pushed = x * weight.gradient_scale;
    if (pushed == 0 || std::abs(net) < 1e-6F) return;
    for (size_t epoch = 0; epoch < own.size(); ++epoch) {
      // As it was pushed. Beside a heavy row, the rounding is more than all that the others add.
      own[epoch] =
          net / x * FromBfloat16(ToBfloat16(pushed * sample.residuals[row * own.size() + epoch]));
    }
    const float gain = net * weight.gradient_scale;
    const float without =
        replay.Without(rule, weight.value, weight.squares, own, gain * gain, gain * net,
                       tonight.Of(weight.squares - SumOfSquares(own)));
    margins[row] += (without - weight.value) * x;
    if (errors && is_plain(place, x)) {
      margins[row] += errors->Correction(x == 1 ? rule : rules_of_values.Find(weight.matrix, x),
                                         row, weight.squares / (x * x));
    }
  });
}

// One row of very many trials takes its weights over in the first epoch, so the replay can only
// guess what they would be without it, and its weight passes that guess on to the level. But its
// label is a good measure of its rate. So it is scored as far from that as the other rows are.
void ScoreHugeRowsByLabel(const Rows& sample, std::span<float> margins) {
  constexpr double kHugeShare = 0.02;
  const double all = std::reduce(sample.weights.begin(), sample.weights.end(), 0.0);
  std::vector<size_t> huge;
  double weight = 0;
  double clicks = 0;
  double predicted = 0;
  for (size_t row = 0; row < sample.size(); ++row) {
    const double own = sample.weights[row];
    if (own > kHugeShare * all && sample.labels[row] > 0 && sample.labels[row] < 1) {
      huge.push_back(row);
      continue;
    }
    weight += own;
    clicks += own * sample.labels[row];
    predicted += own / (1 + std::exp(-double{margins[row]}));
  }
  const auto log_odds = [](double rate) { return std::log(rate / (1 - rate)); };
  const double miss = log_odds(predicted / weight) - log_odds(clicks / weight);
  if (weight < all / 2 || !std::isfinite(miss)) return;
  for (const size_t row : huge)
    margins[row] = static_cast<float>(log_odds(sample.labels[row]) + miss);
}

// A row's margin went from `untrained` in its first epoch to `trained` after its last. Each step
// shifted its margins until its residuals summed to 0, and so does this.
void EstimateResiduals(uint32_t epochs, std::span<const float> untrained,
                       std::span<const float> trained, Rows& sample) {
  constexpr int kNewtonSteps = 4;
  sample.residuals.resize(sample.size() * epochs);
  for (uint32_t epoch = 0; epoch < epochs; ++epoch) {
    // AdaGrad's equal gradients move a weight by the root of their number.
    const float way = std::sqrt(static_cast<float>(epoch) / static_cast<float>(epochs));
    float shift = 0;
    for (int step = 0; step < kNewtonSteps; ++step) {
      float gradient = 0;
      float curvature = 1e-9F;
      for (size_t row = 0; row < sample.size(); ++row) {
        const float predicted =
            1 / (1 + std::exp(-std::lerp(untrained[row], trained[row], way) - shift));
        const float error = sample.weights[row] * (predicted - sample.labels[row]);
        sample.residuals[row * epochs + epoch] = error * sample.chances[row];
        gradient += error;
        curvature += sample.weights[row] * predicted * (1 - predicted);
      }
      shift -= std::clamp(gradient / curvature, -1.0F, 1.0F);
    }
  }
}

}  // namespace

void LeaveOneOut(const pb::JobSpec& job, const DesignMatrix& design,
                 std::span<const LearntWeight> weights, const Rows& sample,
                 std::span<float> margins) {
  if (!sample.residuals.empty()) {
    TakeOutRows(job, design, weights, sample, margins);
    if (job.epochs() > 1) ScoreHugeRowsByLabel(sample, margins);
    return;
  }
  // The residuals follow from the margins that are sought, and a few rounds settle both.
  constexpr int kRounds = 4;
  const std::vector<float> trained(margins.begin(), margins.end());
  Rows estimated = sample;
  for (int round = 0; round < kRounds; ++round) {
    EstimateResiduals(std::max(job.epochs(), 1U), margins, trained, estimated);
    std::ranges::copy(trained, margins.begin());
    TakeOutRows(job, design, weights, estimated, margins);
  }
}

}  // namespace nightjar
