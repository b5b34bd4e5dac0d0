#include "registry/gate/same_hours.h"

#include <gtest/gtest.h>

#include <cmath>
#include <numbers>
#include <random>

namespace nightjar {
namespace {

pb::Night Clicked(uint64_t rows, double rate) {
  pb::Night counts;
  counts.set_rows(rows);
  counts.set_label_mean(rate);
  return counts;
}

// The hours from 9 to 14 have twice the rate of the others.
HourRows SteppedHour(int hour, double share = 1, uint64_t rows = 20'000) {
  hour %= 24;
  return {1U << hour, Clicked(rows, share * (hour >= 9 && hour < 15 ? 0.1 : 0.05))};
}

class SameHours : public testing::Test {
 protected:
  SameHours() {
    for (int hour = 0; hour < 24; ++hour) earlier_.push_back(SteppedHour(hour));
    MarkPartsOfJob(earlier_);
    TrainSoundHours(24, 24 + 11);
  }

  void TrainSoundHours(int from, int to) {
    for (int hour = from; hour < to; ++hour) earlier_.push_back(SteppedHour(hour));
  }

  std::optional<OddHours> Judge(std::vector<HourRows> parts) const {
    MarkPartsOfJob(parts);
    Nights all;
    for (const HourRows& part : parts) *all.Add() = part.counts;
    return CompareWithSameHours(earlier_, parts, Pooled(all)).odd;
  }

  std::vector<HourRows> earlier_;
};

TEST_F(SameHours, AnotherHoursRateIsNoExcuse) {
  EXPECT_FALSE(Judge({SteppedHour(11)}));
  EXPECT_TRUE(Judge({SteppedHour(11, 0.5)}));
  EXPECT_TRUE(Judge({SteppedHour(16, 2)}));
}

TEST_F(SameHours, OneBadHourDoesNotHideAmongOthers) {
  const auto odd = Judge({SteppedHour(11), SteppedHour(12, 0.5), SteppedHour(13), SteppedHour(14)});
  ASSERT_TRUE(odd);
  EXPECT_EQ(odd->hours, 1U << 12);
}

TEST_F(SameHours, HoursThatNothingTellsApartAreJudgedTogether) {
  EXPECT_FALSE(Judge({{3U << 14, Clicked(40'000, 0.075)}}));
  EXPECT_TRUE(Judge({{3U << 14, Clicked(40'000, 0.04)}}));
}

TEST_F(SameHours, LateRowsAreNeitherJudgedNorAnExcuse) {
  std::vector<HourRows> job{SteppedHour(10, 0.5, 2000), SteppedHour(11)};
  EXPECT_FALSE(Judge(job));
  MarkPartsOfJob(job);
  earlier_.insert(earlier_.end(), job.begin(), job.end());
  TrainSoundHours(24 + 12, 48 + 10);
  EXPECT_TRUE(Judge({SteppedHour(10, 0.5)}));
}

TEST_F(SameHours, ALastingChangeNeedsOneAccept) {
  earlier_.push_back(SteppedHour(11, 0.5));
  for (int hour = 12; hour < 72; ++hour) {
    EXPECT_FALSE(Judge({SteppedHour(hour, 0.5)})) << hour;
    EXPECT_TRUE(Judge({SteppedHour(hour, 0.2)})) << hour;
    earlier_.push_back(SteppedHour(hour, 0.5));
  }
}

TEST_F(SameHours, AnAcceptedOutageExcusesNoOtherHourOnceItIsOver) {
  earlier_.push_back(SteppedHour(11, 0.5));
  EXPECT_FALSE(Judge({SteppedHour(12)}));
  TrainSoundHours(12, 13);
  EXPECT_TRUE(Judge({SteppedHour(13, 0.5)}));
}

TEST_F(SameHours, AnOutageThatBeganWithinAnHourIsRefusedInTheNext) {
  earlier_.push_back(SteppedHour(11, 0.7));
  EXPECT_TRUE(Judge({SteppedHour(12, 0.5)}));
}

// A made-up site with a daily cycle of up to 0.5 in logs, which comes up to two hours later on its
// weekends. Its level wanders, and each hour has a noise of its own beside that of its counts.
class HourlySite {
 public:
  HourlySite(uint64_t seed, double clicks, double noise)
      : random_(seed), clicks_(clicks), noise_(noise) {}

  // The rate is the true one. Must be called for each hour in turn.
  pb::Night NextHour(int hour) {
    level_ += trend_ / 24 + 0.01 * Normal();
    const bool is_weekend = (hour / 24 + first_weekday_) % 7 >= 5;
    const double wave = -std::cos((hour - (is_weekend ? delay_ : 0)) * std::numbers::pi / 12);
    const double log_rate =
        level_ + cycle_ * wave + (is_weekend ? weekend_ : 0) + noise_ * Normal();
    return Clicked(std::llround(clicks_ / kRate * (1 + 0.6 * wave)), kRate * std::exp(log_rate));
  }

  pb::Night Draw(const pb::Night& truth, double share) {
    std::binomial_distribution<uint64_t> clicks(truth.rows(), truth.label_mean() * share);
    return Clicked(truth.rows(),
                   static_cast<double>(clicks(random_)) / static_cast<double>(truth.rows()));
  }

 private:
  static constexpr double kRate = 0.03;

  double Normal() { return std::normal_distribution()(random_); }
  double Between(double a, double b) { return std::uniform_real_distribution(a, b)(random_); }

  std::mt19937_64 random_;
  const double clicks_;  // Of an average hour.
  const double noise_;
  const double cycle_ = Between(0, 0.5);
  const double delay_ = Between(0, 2);
  const double weekend_ = Between(-0.22, 0.22);
  const double trend_ = Between(-0.015, 0.015);  // Of a day.
  const int first_weekday_ = static_cast<int>(Between(0, 7));
  double level_ = 0;
};

struct RefusedShares {
  double sound = 0;
  double halved = 0;
  double doubled = 0;
};

// Each site trains one night, and then three weeks of hours. Without `by_hours` this gives the
// lenient rule of job_span.h, in which the same hours' past could only excuse a job.
RefusedShares RunSites(uint64_t first_seed, int sites, double clicks, double noise, bool by_hours) {
  constexpr int kHours = 21 * 24;
  RefusedShares shares;
  for (uint64_t seed = first_seed; seed < first_seed + sites; ++seed) {
    HourlySite site(seed, clicks, noise);
    std::vector<HourRows> earlier;
    std::array<Nights, 24> by_hour;
    Nights jobs;
    for (int hour = 0; hour < 24; ++hour) {
      earlier.push_back({1U << hour, site.Draw(site.NextHour(hour), 1)});
      *jobs.Add() = *by_hour[hour].Add() = earlier.back().counts;
    }
    MarkPartsOfJob(earlier);
    const pb::Night night = Pooled(jobs);
    jobs.Clear();
    *jobs.Add() = night;
    for (int hour = 24; hour < 24 + kHours; ++hour) {
      const auto refuses = [&](const pb::Night& counts) {
        const HourRows part{1U << hour % 24, counts};
        const HoursVerdict verdict =
            by_hours ? CompareWithSameHours(earlier, {&part, 1}, counts) : HoursVerdict();
        if (verdict.odd || verdict.is_known) return verdict.odd.has_value();
        Nights same;
        const pb::Night& usual = *same.Add() = Pooled(by_hour[hour % 24]);
        const bool tells = static_cast<double>(usual.rows()) * usual.label_mean() >= 100;
        return OddClickRate(jobs, counts) && (!tells || OddClickRate(same, counts));
      };
      const pb::Night truth = site.NextHour(hour);
      const pb::Night sound = site.Draw(truth, 1);
      const double one = 1.0 / kHours / sites;
      shares.sound += refuses(sound) ? one : 0;
      shares.halved += refuses(site.Draw(truth, 0.5)) ? one : 0;
      shares.doubled += refuses(site.Draw(truth, 2)) ? one : 0;
      earlier.push_back({1U << hour % 24, sound});
      *jobs.Add() = *by_hour[hour % 24].Add() = sound;
      if (jobs.size() > 25) jobs.DeleteSubrange(1, 1);
    }
  }
  return shares;
}

TEST(HourlySites, SoundHoursPassAndBadOnesDoNot) {
  const RefusedShares refused = RunSites(1, 4, 3000, 0.05, /*by_hours=*/true);
  EXPECT_LT(refused.sound, 0.003);
  EXPECT_GT(refused.halved, 0.85);
  EXPECT_GT(refused.doubled, 0.85);
}

// Prints the table of journal/hourly-gate.md. --gtest_random_seed gives the first site.
TEST(HourlySites, DISABLED_Table) {
  for (const double noise : {0.05, 0.1}) {
    for (const double clicks : {30, 100, 300, 3000}) {
      for (const bool by_hours : {false, true}) {
        const RefusedShares refused =
            RunSites(GTEST_FLAG_GET(random_seed), 40, clicks, noise, by_hours);
        std::printf("noise %.2f, %4.0f clicks, %s: sound %.3f%%, halved %.1f%%, doubled %.1f%%\n",
                    noise, clicks, by_hours ? "new" : "old", 100 * refused.sound,
                    100 * refused.halved, 100 * refused.doubled);
      }
    }
  }
}

}  // namespace
}  // namespace nightjar
