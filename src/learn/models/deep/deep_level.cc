#include "learn/models/deep/deep_level.h"

#include <cmath>

#include "learn/calibration/day_levels.h"
#include "learn/calibration/hour_levels.h"
#include "learn/calibration/late_change.h"
#include "learn/calibration/level.h"

namespace nightjar {
namespace {

// The shift of the parent's margins that would have given tonight's click rate.
double MissOfParent(const pb::ParentFit& parent, double rate) {
  if (!(parent.slope() > 0)) return 0;
  const auto log_odds = [](double chance) { return std::log(chance / (1 - chance)); };
  return (log_odds(rate) - log_odds(parent.rate())) * parent.rate() * (1 - parent.rate()) /
         parent.slope();
}

// The result's bias is a shift.
pb::Level PublishedLevel(const pb::JobSpec& job, const pb::EvalSums& sample,
                         const pb::TrainedTotals& totals, double impressions) {
  constexpr float kVarianceOfLastRows = 0.05F * 0.05F;  // See journal/deep-quality.md.
  pb::Level level;
  level.set_bias(BiasShift(sample, totals));
  if (const std::optional<double> change = LateChange(sample);
      change && job.later_stretches() == 0) {
    // Training has followed the change, so only a shift that goes the same way is made.
    if (job.latest_level() || *change * level.bias() < 0) level.set_bias(0);
    level.set_variance(kVarianceOfLastRows);
    return level;
  }
  float variance = job.averages().level().variance();
  if (variance == 0 && !job.shifts_level()) variance = kVarianceOfLastRows;
  if (variance > 0 && sample.parent_fit().slope() > 0) {
    return WeighAgainstRate(sample.parent_fit().rate(), variance, sample, totals,
                            ImpressionsOfNow(job, impressions));
  }
  const double rate = totals.labels().labels() / totals.labels().weight();
  level.set_variance(static_cast<float>(1 / (impressions * rate * (1 - rate))));
  return level;
}

}  // namespace

// Level::bias is the level of a night that the published network would fit without day levels.
pb::Calibration CalibrateNetwork(const pb::JobSpec& job, const pb::EvalSums& sample,
                                 const pb::TrainedTotals& totals) {
  pb::Calibration found;
  pb::ColumnAverages& averages = *found.mutable_averages() = job.averages();
  found.set_bias_shift(0);
  const pb::LabelTotals& counted = totals.labels();
  const double rate = counted.labels() / counted.weight();
  const double epochs = std::max(job.epochs(), 1U);
  const bool is_tiny = !job.init().empty() && counted.rows() / epochs < kFewestRowsForLevel;
  if (is_tiny) return found;
  const double impressions = counted.weight() / job.series().weight_unit() / epochs;
  const bool shifts = job.shifts_level() || job.level_sample().course_rows() > 0;
  if (!(rate > 0 && rate < 1)) {
    // A small night may have no click by chance, and its training has still lowered every score.
    if (shifts && rate == 0 && averages.level().variance() > 0 && sample.parent_fit().slope() > 0) {
      averages.set_bias(averages.bias() + PublishedLevel(job, sample, totals, impressions).bias());
    }
    return found;
  }

  const double trained_with = MeanDayLevel(job.input(), averages, job.day_columns());
  const double level =
      averages.level().bias() + trained_with + MissOfParent(sample.parent_fit(), rate);
  pb::Stretch night;
  *night.mutable_columns() = job.day_columns();
  night.set_level(static_cast<float>(level));
  night.set_information(static_cast<float>(impressions * rate * (1 - rate)));
  LearnDayLevels(job, sample, night, averages);
  pb::Stretch part;
  if (job.later_stretches() == 0) *part.mutable_columns() = job.hours();
  part.set_level(static_cast<float>(level - trained_with +
                                    MeanDayLevel(job.input(), job.averages(), job.hours())));
  part.set_information(night.information());
  LearnHourLevels(job.input(), part, averages);

  const double to_night = BiasShift(sample, totals);
  const pb::Level published =
      shifts ? PublishedLevel(job, sample, totals, impressions) : pb::Level();
  averages.mutable_level()->set_variance(published.variance());

  const double gained = GainOfLatestDay(job, averages);
  const double shift = published.bias();
  averages.set_bias(static_cast<float>(averages.bias() + shift - gained));
  averages.mutable_level()->set_bias(
      static_cast<float>(level - trained_with - gained - (to_night - shift)));
  return found;
}

}  // namespace nightjar
