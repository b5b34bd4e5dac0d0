#include "learn/calibration/level.h"

#include <array>
#include <cmath>
#include <span>

#include "job/eval_sums.h"
#include "learn/calibration/column_averages.h"
#include "learn/calibration/day_levels.h"
#include "learn/calibration/hour_levels.h"
#include "learn/calibration/stretches.h"

namespace nightjar {
namespace {

// Sampled rows that have one label and about one margin.
struct Bin {
  double margin;
  double share;  // Of the night's weight.
};

// The level sample beside the counted click rate.
struct ScoredNight {
  std::vector<Bin> bins;
  double rate = 0;

  double MeanPrediction(double shift) const {
    double mean = 0;
    for (const Bin& bin : bins) mean += bin.share / (1 + std::exp(-bin.margin - shift));
    return mean;
  }

  // The shift of all margins that makes the mean prediction the rate, or that balances its error
  // with a `pull` towards `anchor`.
  double ShiftToRate(double anchor = 0, double pull = 0) const {
    double low = -2 * kMarginLimit;
    double high = 2 * kMarginLimit;
    while (high - low > 1e-6) {
      const double middle = (low + high) / 2;
      (MeanPrediction(middle) + pull * (middle - anchor) < rate ? low : high) = middle;
    }
    return low;
  }

  bool has_both_labels() const { return !bins.empty() && rate > 0 && rate < 1; }
};

ScoredNight ScoreNight(const pb::EvalSums& sample, const pb::TrainedTotals& totals) {
  const auto& histogram = sample.histogram();
  std::array<double, 2> sampled{};  // The weight without a click, and that with one.
  for (int i = 0; i < histogram.size(); ++i) sampled[i % 2] += histogram[i];
  // Release 0.1.0 counted no labels.
  const pb::LabelTotals& counted = totals.labels();
  ScoredNight night;
  night.rate = counted.rows() == totals.rows() ? counted.labels() / counted.weight()
                                               : sampled[1] / (sampled[0] + sampled[1]);
  if (!(night.rate >= 0 && night.rate <= 1)) return {};

  // Giving both labels their counted shares removes the chance in the sample's own click rate.
  const std::array<double, 2> shares{1 - night.rate, night.rate};
  for (int i = 0; i < histogram.size(); ++i) {
    const int label = i % 2;
    if (histogram[i] <= 0) continue;
    night.bins.push_back({MarginOfBin(i / 2), shares[label] * histogram[i] / sampled[label]});
  }
  return night;
}

// How far a click rate is from an expected one, in squared deviations for each impression.
double Deviance(double rate, double expected) {
  const auto term = [](double p, double q) { return p > 0 ? 2 * p * std::log(p / q) : 0; };
  return term(rate, expected) + term(1 - rate, 1 - expected);
}

// One step of a Kalman filter. The true level may have moved a little since the parent, or by as
// much as it seems to have, once that is beyond chance. `bias` is the one that training has left.
// `day_change` is what the day levels add to tonight's margins, less what they added to the
// parent's.
pb::Level WeighAgainstParent(const pb::Level& parent, const ScoredNight& night, double impressions,
                             double bias, double day_change) {
  constexpr double kBeyondChance = 9;  // Three deviations.
  // The parent's bias still holds unless the weights have moved the mean margin, as a young model's
  // do. Its click rate holds unless the traffic has changed. So the night is drawn only as far as
  // both agree.
  const double by_bias = parent.bias() - bias;
  const double by_rate = parent.rate() > 0
                             ? ScoredNight{night.bins, parent.rate()}.ShiftToRate() + day_change
                             : by_bias;
  const double anchor =
      std::clamp(night.ShiftToRate(), std::min(by_bias, by_rate), std::max(by_bias, by_rate));
  const double expected = std::clamp(night.MeanPrediction(anchor), 1e-12, 1 - 1e-12);
  const auto information = [&](double rate) { return impressions * rate * (1 - rate); };
  const double most = std::max(information(expected), information(night.rate));
  double variance = parent.variance() + kUsualDrift * kUsualDrift;
  const double surprise = impressions * Deviance(night.rate, expected) / (1 + variance * most);
  variance += std::max(surprise - kBeyondChance, 0.0) * (variance + 1 / most);
  const double shift = night.ShiftToRate(anchor, 1 / (variance * impressions));
  pb::Level level;
  level.set_bias(static_cast<float>(bias + shift));
  level.set_rate(static_cast<float>(night.MeanPrediction(shift)));
  level.set_variance(
      static_cast<float>(1 / (1 / variance + information(night.MeanPrediction(shift)))));
  return level;
}

struct FoundBias {
  float shift = 0;
  std::optional<pb::Level> level;  // If the night shows one.
  pb::Stretch night;               // Empty unless it has both labels.
  pb::Stretch part;                // Likewise, for the hours.
};

FoundBias FindBias(const pb::JobSpec& job, const pb::EvalSums& sample,
                   const pb::TrainedTotals& totals) {
  FoundBias found{BiasShift(sample, totals)};
  const ScoredNight night = ScoreNight(sample, totals);
  const size_t of_bias = job.input().columns_size() * kColumnSums;
  const std::span sums(sample.columns().data(), sample.columns_size());
  const pb::LabelTotals& counted = totals.labels();
  if (night.bins.empty() || sums.size() < of_bias + kBiasSums || counted.rows() == 0) return found;
  const double bias = sums[of_bias + kBiasTotal] / sums[of_bias + kBiasReadings];
  const double unit = job.series().weight_unit() > 0 ? job.series().weight_unit() : 1;
  const double impressions = counted.weight() / unit / std::max(job.epochs(), 1U);
  const pb::ColumnAverages& parent = job.averages();
  const double day_level = MeanDayLevel(job.input(), parent, job.day_columns());
  const double hour_level = MeanDayLevel(job.input(), parent, job.hours());
  if (night.has_both_labels()) {
    *found.night.mutable_columns() = job.day_columns();
    found.night.set_level(static_cast<float>(bias + found.shift + day_level));
    found.night.set_information(static_cast<float>(impressions * night.rate * (1 - night.rate)));
    if (job.later_stretches() == 0) *found.part.mutable_columns() = job.hours();
    found.part.set_level(static_cast<float>(bias + found.shift + hour_level));
    found.part.set_information(found.night.information());
  }
  if (parent.has_level()) {
    const auto of_last = [&](const Stretches& all) {
      return all.empty() ? 0 : MeanDayLevel(job.input(), parent, all.rbegin()->columns());
    };
    const double change = day_level - of_last(parent.stretches()) +
                          (job.hours().empty() ? 0 : hour_level - of_last(parent.parts()));
    found.level =
        WeighAgainstParent(parent.level(), night, ImpressionsOfNow(job, impressions), bias, change);
    if (job.later_stretches() > 0) found.level->set_rate(parent.level().rate());
    found.shift = static_cast<float>(found.level->bias() - bias);
  } else if (night.has_both_labels()) {
    pb::Level& level = found.level.emplace();
    level.set_bias(static_cast<float>(bias + found.shift));
    level.set_rate(static_cast<float>(night.rate));
    level.set_variance(1 / found.night.information());
  }
  return found;
}

}  // namespace

pb::InputPlan WithLevelOrders(const pb::JobSpec& job, pb::InputPlan plan) {
  if (!job.has_level_sample()) return plan;
  for (uint32_t number = 0; pb::Split & split : *plan.mutable_train()) split.set_number(number++);
  if (job.has_parent_sample()) plan.add_eval()->set_purpose(pb::Split::PARENT_SAMPLE);
  if (job.level_sample().reread()) {
    for (const pb::Split& split : plan.train()) {
      pb::Split& order = *plan.add_eval() = split;
      order.set_purpose(pb::Split::LEVEL);
    }
    return plan;
  }
  for (uint32_t shard = 0; shard < job.servers(); ++shard) {
    pb::Split& order = *plan.add_eval();
    order.set_purpose(pb::Split::LEVEL);
    order.set_shard(shard);
  }
  return plan;
}

float BiasShift(const pb::EvalSums& sample, const pb::TrainedTotals& totals) {
  const ScoredNight night = ScoreNight(sample, totals);
  return night.has_both_labels() ? static_cast<float>(night.ShiftToRate()) : 0;
}

pb::Level WeighAgainstRate(double rate, float variance, const pb::EvalSums& sample,
                           const pb::TrainedTotals& totals, double impressions) {
  const ScoredNight night = ScoreNight(sample, totals);
  pb::Level parent;
  parent.set_variance(variance);
  if (night.bins.empty()) return parent;
  parent.set_bias(static_cast<float>(ScoredNight{night.bins, rate}.ShiftToRate()));
  return WeighAgainstParent(parent, night, impressions, 0, 0);
}

double ImpressionsOfNow(const pb::JobSpec& job, double impressions) {
  return job.later_stretches() > 0 ? 1 : impressions;
}

FinalLevel FindLevel(const pb::JobSpec& job, const pb::EvalSums& sample,
                     const pb::TrainedTotals& totals) {
  const pb::ColumnAverages& parent = job.averages();
  WarmNight night{.rows = static_cast<double>(totals.rows()) / std::max(job.epochs(), 1U)};
  if (!job.init().empty() && night.rows < kFewestRowsForLevel) {
    FinalLevel found{0, WithLearntEmpties(job, sample, night.rows)};
    if (job.latest_level()) found.averages.clear_level();
    return found;
  }
  const auto [shift, level, stretch, part] =
      job.latest_level() ? FoundBias() : FindBias(job, sample, totals);
  if (level && parent.has_level()) night.bias_change = level->bias() - parent.level().bias();
  FinalLevel found{shift, AverageColumns(job, sample, night)};
  if (level) {
    LearnDayLevels(job, sample, stretch, found.averages);
    LearnHourLevels(job.input(), part, found.averages);
    const auto gained = static_cast<float>(GainOfLatestDay(job, found.averages));
    found.bias_shift -= gained;
    *found.averages.mutable_level() = *level;
    found.averages.mutable_level()->set_bias(level->bias() - gained);
  }
  if (job.latest_level()) found.averages.clear_level();
  return found;
}

}  // namespace nightjar
