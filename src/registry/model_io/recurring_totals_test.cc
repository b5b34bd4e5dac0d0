#include "registry/model_io/recurring_totals.h"

#include <gtest/gtest.h>

#include <random>

#include "base/numbers.h"
#include "job/tallies.h"
#include "registry/model_io/input_history.h"

namespace nightjar {
namespace {

class RecurringTotalsTest : public testing::Test {
 protected:
  // Each page's trials are drawn around its own level, or are that level if they are `fixed`.
  pb::Fingerprint Totals(double traffic, bool fixed = false) {
    pb::Fingerprint print;
    print.set_key_bound(UINT64_MAX);
    for (uint64_t page = 1; page <= 8000; ++page) {
      const double level = traffic * 8000 / static_cast<double>(page);
      const int trials =
          fixed ? static_cast<int>(level) : std::poisson_distribution(level)(random_);
      const int clicks = std::binomial_distribution(trials, 0.05)(random_);
      if (trials > 0) print.add_keys(page << 12 | (Mix64(Mix64(trials) + clicks) & kOutcomeBits));
    }
    return print;
  }

  // Returns whether the night is taken for a repeat, and adds it.
  bool Add(const pb::Fingerprint& print) {
    const bool repeats = RepeatsRecurringTotals(print, NightsOf(history_));
    *history_.add_nights()->mutable_rows() = print;
    return repeats;
  }

  // Every other page has its row of the earlier night.
  pb::Fingerprint HalfOf(int night) {
    pb::Fingerprint print;
    print.set_key_bound(UINT64_MAX);
    for (uint64_t half = 0;
         const pb::Fingerprint& from : {Totals(1), history_.nights(night).rows()}) {
      for (const uint64_t key : from.keys()) {
        if ((key >> 12) % 2 == half) print.add_keys(key);
      }
      ++half;
    }
    std::sort(print.mutable_keys()->begin(), print.mutable_keys()->end());
    return print;
  }

  std::mt19937 random_{1};
  pb::InputHistory history_;
};

TEST_F(RecurringTotalsTest, QuietDaysAreNoRepeatButHalfOfAnOldNightIs) {
  for (const double traffic : {1.0, 0.3, 0.3, 1.0, 1.0, 0.1, 0.1, 3.0, 3.0, 1.0}) {
    EXPECT_FALSE(Add(Totals(traffic))) << traffic;
  }
  EXPECT_TRUE(Add(HalfOf(3)));
  EXPECT_TRUE(Add(HalfOf(10)));
  EXPECT_TRUE(Add(HalfOf(11)));  // Accepted repeats have not become usual.
}

TEST_F(RecurringTotalsTest, HalfOfTheFirstNightIsARepeat) {
  Add(Totals(1));
  EXPECT_TRUE(Add(HalfOf(0)));
}

TEST_F(RecurringTotalsTest, FixedTrialsHaveToBeAcceptedOnce) {
  Add(Totals(1, /*fixed=*/true));
  EXPECT_TRUE(Add(Totals(1, /*fixed=*/true)));
  for (int night = 0; night < 5; ++night) EXPECT_FALSE(Add(Totals(1, /*fixed=*/true)));
}

TEST_F(RecurringTotalsTest, SoHasAWeeklyPlanEvenIfANightIsMissed) {
  constexpr std::array kPlan = {1.0, 9.0, 3.0, 20.0, 5.0, 40.0, 14.0};
  for (size_t day = 0; day < 24; ++day) {
    if (day == 16) continue;
    EXPECT_EQ(Add(Totals(kPlan[day % 7], /*fixed=*/true)), day == 7) << day;
  }
}

}  // namespace
}  // namespace nightjar
