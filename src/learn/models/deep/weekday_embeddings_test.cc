#include "learn/models/deep/weekday_embeddings.h"

#include <gtest/gtest.h>

#include <map>
#include <utility>

#include "data/input/encode/column_encoder.h"
#include "learn/calibration/day_levels.h"

namespace nightjar {
namespace {

// A Monday's job, whose network gives each date's weekday a level and nothing else.
class WeekdayEmbeddingsTest : public testing::Test {
 protected:
  static constexpr const char* kMonday = "2026-09-07";
  static constexpr const char* kSaturday = "2026-09-12";

  WeekdayEmbeddingsTest() {
    job_.mutable_input()->add_columns("day");
    job_.mutable_input()->add_encodings()->set_type(pb::ColumnEncoding::WEEKDAY);
    job_.mutable_weekday_embeddings()->set_column(0);
    pb::DayLevel& weekend = *job_.mutable_averages()->add_columns()->add_day_levels();
    weekend.set_feature(FeatureOf(kSaturday));
    weekend.set_level(0.3F);
    pb::ColumnShares& tonight = *job_.add_day_columns();
    tonight.set_column("day");
    tonight.add_features(FeatureOf(kMonday));
    tonight.add_shares(1);
  }

  Feature FeatureOf(const char* date) const {
    return ColumnEncoder("day", job_.input().encodings(0)).Encode(date).value_or(0);
  }

  void Train(float monday, float saturday) {
    auto parent =
        std::exchange(network_, {{FeatureOf(kMonday), monday}, {FeatureOf(kSaturday), saturday}});
    pb::EvalSums sums;
    FindWeekdayGains(
        UnderEachWeekday(job_, RowOf(kMonday)),
        [&](const Rows& rows) { return std::vector{parent[rows.columns[0][0]]}; },
        [&](const Rows& rows) { return std::vector{network_[rows.columns[0][0]]}; }, sums);
    pb::ColumnAverages found = WithFittedDayLevels(job_, sums).averages();
    CancelEmbeddedLevels(job_, sums, found);
    *job_.mutable_averages() = found;
  }

  Rows RowOf(const char* date) const {
    return {.labels = {0}, .weights = {1}, .columns = {{FeatureOf(date)}}};
  }

  float MarginOn(const char* date) {
    float margin = network_[FeatureOf(date)];
    AddDayLevels(job_.averages(), RowOf(date), {&margin, 1});
    return margin;
  }

  pb::JobSpec job_;
  std::map<Feature, float> network_;
};

TEST_F(WeekdayEmbeddingsTest, AllDaysFollowTheLevelThatTonightsEmbeddingHasTaken) {
  network_[FeatureOf(kSaturday)] = 0.1F;  // A history has taught this, and it stays.
  for (const float monday : {0.2F, -0.1F}) {
    Train(monday, 0.15F);
    EXPECT_NEAR(MarginOn(kMonday), monday, 1e-5);
    EXPECT_NEAR(MarginOn(kSaturday), monday + 0.4, 1e-5);
    EXPECT_NEAR(MarginOn(""), monday, 1e-5);
  }
}

}  // namespace
}  // namespace nightjar
