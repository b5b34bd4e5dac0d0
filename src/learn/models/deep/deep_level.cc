#include "learn/models/deep/deep_level.h"

#include <cmath>

#include "learn/calibration/day_levels.h"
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
  if (is_tiny || !(rate > 0 && rate < 1)) return found;

  const auto day_level = [&] { return MeanDayLevel(job.input(), averages, job.day_columns()); };
  const double trained_with = day_level();
  const double level =
      averages.level().bias() + trained_with + MissOfParent(sample.parent_fit(), rate);
  pb::Stretch night;
  *night.mutable_columns() = job.day_columns();
  night.set_level(static_cast<float>(level));
  const double impressions = counted.weight() / job.series().weight_unit() / epochs;
  night.set_information(static_cast<float>(impressions * rate * (1 - rate)));
  LearnDayLevels(job.input(), night, averages);

  const double to_night = BiasShift(sample, totals);
  pb::Level published;  // Its bias is a shift. The last rows' level has no known variance.
  if (job.shifts_level() && averages.level().variance() > 0 && sample.parent_fit().slope() > 0) {
    published = WeighAgainstRate(sample.parent_fit().rate(), averages.level().variance(), sample,
                                 totals, impressions);
  } else if (job.shifts_level()) {
    published.set_bias(static_cast<float>(to_night));
    published.set_variance(1 / night.information());
  }
  averages.mutable_level()->set_variance(published.variance());

  // Tonight's rows keep their scores: what their day's level gains, the bias gives up.
  const double shift = published.bias();
  averages.set_bias(static_cast<float>(averages.bias() + shift - (day_level() - trained_with)));
  averages.mutable_level()->set_bias(static_cast<float>(level - day_level() - (to_night - shift)));
  return found;
}

}  // namespace nightjar
