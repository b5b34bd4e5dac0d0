#include "learn/models/deep/weekday_embeddings.h"

#include <cmath>

#include "data/input/encode/column_encoder.h"
#include "learn/calibration/day_columns.h"
#include "learn/calibration/day_levels.h"
#include "learn/calibration/stretches.h"

namespace nightjar {
namespace {

constexpr int kDaysOfWeek = 7;

// EvalSums.weekdays has these for a value without an embedding, and then for each weekday.
enum WeekdaySum : int { kWeekdayWeight, kWeekdayClicks, kWeekdaySlope, kWeekdaySums };

// Day -1 is a value that no row has.
Feature FeatureOfWeekday(const pb::InputSpec& input, int column, int day) {
  const uint64_t seed = SeedOfValues(input.columns(column), input.encodings(column));
  return HashWord(seed, 1 + (day < 0 ? kDaysOfWeek : day));
}

// The same rows are scored under each weekday, so a few of them tell the differences.
Rows EveryEighthRow(const Rows& rows) {
  Rows some;
  some.columns.resize(rows.columns.size());
  for (size_t row = 0; row < rows.size(); row += 8) {
    some.labels.push_back(rows.labels[row]);
    some.weights.push_back(rows.weights[row]);
    for (size_t i = 0; i < rows.columns.size(); ++i)
      some.columns[i].push_back(rows.columns[i][row]);
    if (rows.row_ends.empty()) continue;
    for (size_t at = row == 0 ? 0 : rows.row_ends[row - 1]; at < rows.row_ends[row]; ++at) {
      some.features.push_back(rows.features[at]);
      some.values.push_back(rows.values[at]);
    }
    some.row_ends.push_back(some.features.size());
  }
  return some;
}

// The shift of all margins that predicts as many clicks as the day's embedding does.
float LevelOfEmbedding(const pb::EvalSums& sample, int day) {
  const double* none = sample.weekdays().data();
  const double* own = &sample.weekdays()[(1 + day) * kWeekdaySums];
  const auto odds = [](const double* sums) {
    return sums[kWeekdayClicks] / (sums[kWeekdayWeight] - sums[kWeekdayClicks]);
  };
  const auto slope = [&](const double* sums) {
    return sums[kWeekdaySlope] * (1 + odds(sums)) / sums[kWeekdayClicks];
  };
  return static_cast<float>(2 * std::log(odds(own) / odds(none)) / (slope(own) + slope(none)));
}

void AddCancelled(float times, const pb::InputSpec& input, pb::ColumnAverages& averages) {
  for (int column = 0; column < averages.columns_size(); ++column) {
    auto& levels = *averages.mutable_columns(column)->mutable_day_levels();
    for (int day = 0; const pb::EmbeddedLevel& embedded : averages.columns(column).embedded()) {
      const Feature feature = FeatureOfWeekday(input, column, day++);
      if (embedded.cancelled() == 0) continue;
      const auto found = std::ranges::find(levels, feature, &pb::DayLevel::feature);
      pb::DayLevel& level = found == levels.end() ? *levels.Add() : *found;
      level.set_feature(feature);
      level.set_level(level.level() + times * embedded.cancelled());
    }
  }
}

}  // namespace

void PlanWeekdayEmbeddings(const Rows& sample, pb::JobSpec& job) {
  job.clear_weekday_embeddings();
  std::vector<int> places;
  for (const pb::ColumnShares& column : job.day_columns()) {
    const int place = PlaceOfColumn(job.input(), column.column());
    const pb::ColumnEncoding& encoding = job.input().encodings(place);
    if (encoding.type() == pb::ColumnEncoding::WEEKDAY && !encoding.dropout() &&
        (!job.averages().columns(place).embedded().empty() ||
         DatesGoOn(job.averages().stretches(), column.column()))) {
      places.push_back(place);
    }
  }
  // The levels of two columns' embeddings would not add up, so a series stays with its first.
  const auto measured = [&](int place) { return job.averages().columns(place).embedded_size(); };
  if (places.empty()) return;
  const int place = std::ranges::max(places, {}, measured);
  job.mutable_weekday_embeddings()->set_column(place);
  // Gradients find the true differences between several days, or from rows without a date. Those
  // must not go into the embeddings, where they would be cancelled.
  job.mutable_weekday_embeddings()->set_learn(
      measured(place) > 0 && job.days().empty() &&
      std::ranges::count(sample.columns[place], EmptyFeatureOf(job.input(), place)) == 0);
}

std::optional<int> LearningWeekdays(const pb::JobSpec& job) {
  if (!job.weekday_embeddings().learn()) return std::nullopt;
  return job.weekday_embeddings().column();
}

void AddWeekdaySums(const pb::JobSpec& job, const Rows& rows,
                    absl::FunctionRef<std::span<const float>(const Rows&)> score,
                    pb::EvalSums& sums) {
  if (!job.has_weekday_embeddings()) return;
  const auto column = static_cast<int>(job.weekday_embeddings().column());
  Rows some = EveryEighthRow(rows);
  std::vector<float> levels(some.size());
  AddDayLevels(job.averages(), some, levels);
  sums.mutable_weekdays()->Resize((1 + kDaysOfWeek) * kWeekdaySums, 0);
  double* own = sums.mutable_weekdays()->mutable_data();
  for (int day = -1; day < kDaysOfWeek; ++day, own += kWeekdaySums) {
    std::ranges::fill(some.columns[column], FeatureOfWeekday(job.input(), column, day));
    const std::span<const float> margins = score(some);
    for (size_t row = 0; row < some.size(); ++row) {
      const double chance = 1 / (1 + std::exp(-double{margins[row] + levels[row]}));
      own[kWeekdayWeight] += some.weights[row];
      own[kWeekdayClicks] += some.weights[row] * chance;
      own[kWeekdaySlope] += some.weights[row] * chance * (1 - chance);
    }
  }
}

pb::JobSpec WithFittedDayLevels(pb::JobSpec job) {
  AddCancelled(1, job.input(), *job.mutable_averages());
  return job;
}

void CancelEmbeddedLevels(const pb::JobSpec& job, const pb::EvalSums& sample,
                          pb::ColumnAverages& averages) {
  if (job.has_weekday_embeddings() && sample.weekdays_size() == (1 + kDaysOfWeek) * kWeekdaySums) {
    const auto column = static_cast<int>(job.weekday_embeddings().column());
    const pb::ColumnShares& tonight = *std::ranges::find(
        job.day_columns(), job.input().columns(column), &pb::ColumnShares::column);
    auto& all = *averages.mutable_columns(column)->mutable_embedded();
    // What a history of many days has taught them is true, and stays.
    const bool cancels = !all.empty() && (!tonight.has_held() || tonight.held());
    for (int day = 0; day < kDaysOfWeek; ++day) {
      pb::EmbeddedLevel& embedded = day < all.size() ? all[day] : *all.Add();
      const float gain = LevelOfEmbedding(sample, day) - embedded.level();
      if (!std::isfinite(gain)) continue;
      embedded.set_level(embedded.level() + gain);
      if (!cancels) continue;
      embedded.set_cancelled(embedded.cancelled() + gain);
      const double share = ShareOf(tonight, FeatureOfWeekday(job.input(), column, day));
      averages.set_bias(static_cast<float>(averages.bias() + share * gain));
    }
  }
  AddCancelled(-1, job.input(), averages);
}

}  // namespace nightjar
