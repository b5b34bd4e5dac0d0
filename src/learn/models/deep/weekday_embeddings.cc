#include "learn/models/deep/weekday_embeddings.h"

#include <cmath>

#include "data/input/encode/column_encoder.h"
#include "learn/calibration/day_columns.h"
#include "learn/calibration/day_levels.h"
#include "learn/calibration/stretches.h"

namespace nightjar {
namespace {

constexpr int kDaysOfWeek = 7;

// Day -1 is a value that no row has.
Feature FeatureOfWeekday(const pb::InputSpec& input, int column, int day) {
  const uint64_t seed = SeedOfValues(input.columns(column), input.encodings(column));
  return HashWord(seed, 1 + (day < 0 ? kDaysOfWeek : day));
}

// The same rows are scored under each weekday, so a few of them tell the differences.
Rows SpacedRows(const Rows& rows) {
  constexpr size_t kMostRows = 1024;
  Rows some;
  some.columns.resize(rows.columns.size());
  for (size_t row = 0; row < rows.size(); row += rows.size() / kMostRows + 1) {
    some.labels.push_back(rows.labels[row]);
    some.weights.push_back(rows.weights.empty() ? 1 : rows.weights[row]);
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

// The one shift of the margins `before` that predicts about as many clicks as those `after`.
double ShiftBetween(std::span<const float> before, std::span<const float> after,
                    std::span<const float> weights) {
  double changes = 0;
  double slopes = 0;
  for (size_t row = 0; row < weights.size(); ++row) {
    const double chance = 1 / (1 + std::exp(-(double{before[row]} + after[row]) / 2));
    const double slope = weights[row] * chance * (1 - chance);
    changes += slope * (after[row] - before[row]);
    slopes += slope;
  }
  return slopes > 0 ? changes / slopes : 0;
}

// What the embeddings have added to the mean margin of rows with these day columns.
float GainOfRows(const pb::JobSpec& job, const pb::EvalSums& sample,
                 const google::protobuf::RepeatedPtrField<pb::ColumnShares>& columns) {
  const auto column = static_cast<int>(job.weekday_embeddings().column());
  double gain = 0;
  for (const pb::ColumnShares& shares : columns) {
    if (shares.column() != job.input().columns(column)) continue;
    for (int day = 0; day < sample.weekdays_size(); ++day) {
      gain += sample.weekdays(day) * ShareOf(shares, FeatureOfWeekday(job.input(), column, day));
    }
  }
  return static_cast<float>(gain);
}

void AddCancelled(float times, const pb::InputSpec& input, pb::ColumnAverages& averages) {
  for (int column = 0; column < averages.columns_size(); ++column) {
    auto& levels = *averages.mutable_columns(column)->mutable_day_levels();
    for (int day = 0; const float embedded : averages.columns(column).embedded()) {
      const Feature feature = FeatureOfWeekday(input, column, day++);
      if (embedded == 0) continue;
      const auto found = std::ranges::find(levels, feature, &pb::DayLevel::feature);
      pb::DayLevel& level = found == levels.end() ? *levels.Add() : *found;
      level.set_feature(feature);
      level.set_level(level.level() + times * embedded);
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
    // What a history of many days teaches its weekdays is true, and stays.
    if (column.has_held() && !column.held()) continue;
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
  // How rows without a date truly differ must not go into the embeddings, only to be cancelled.
  job.mutable_weekday_embeddings()->set_learn(
      std::ranges::count(sample.columns[place], EmptyFeatureOf(job.input(), place)) == 0);
}

std::optional<int> LearningWeekdays(const pb::JobSpec& job) {
  if (!job.weekday_embeddings().learn()) return std::nullopt;
  return job.weekday_embeddings().column();
}

std::vector<Rows> UnderEachWeekday(const pb::JobSpec& job, const Rows& rows) {
  if (!job.has_weekday_embeddings() || rows.size() == 0) return {};
  const auto column = static_cast<int>(job.weekday_embeddings().column());
  std::vector variants(1 + kDaysOfWeek, SpacedRows(rows));
  for (int day = -1; Rows & variant : variants) {
    std::ranges::fill(variant.columns[column], FeatureOfWeekday(job.input(), column, day++));
  }
  return variants;
}

void FindWeekdayGains(std::span<const Rows> variants, MarginFinder of_parent,
                      MarginFinder of_network, pb::EvalSums& sums) {
  if (variants.empty()) return;
  const auto shift = [&](const Rows& rows) {
    return ShiftBetween(of_parent(rows), of_network(rows), rows.weights);
  };
  const double of_all_days = shift(variants[0]);
  for (const Rows& rows : variants.subspan(1)) sums.add_weekdays(shift(rows) - of_all_days);
}

pb::JobSpec WithFittedDayLevels(pb::JobSpec job, const pb::EvalSums& sample) {
  AddCancelled(1, job.input(), *job.mutable_averages());
  for (pb::Stretch& day : *job.mutable_days())
    day.set_level(GainOfRows(job, sample, day.columns()));
  return job;
}

void CancelEmbeddedLevels(const pb::JobSpec& job, const pb::EvalSums& sample,
                          pb::ColumnAverages& averages) {
  const auto column = static_cast<int>(job.weekday_embeddings().column());
  for (int day = 0; day < sample.weekdays_size(); ++day) {
    auto& all = *averages.mutable_columns(column)->mutable_embedded();
    if (day == all.size()) all.Add(0);
    all[day] += static_cast<float>(sample.weekdays(day));
  }
  averages.set_bias(averages.bias() + GainOfRows(job, sample, job.day_columns()));
  AddCancelled(-1, job.input(), averages);
}

}  // namespace nightjar
