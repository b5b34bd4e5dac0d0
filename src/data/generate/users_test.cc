#include "data/generate/users.h"

#include <absl/strings/str_split.h>
#include <gtest/gtest.h>

#include <cmath>
#include <map>

namespace nightjar {
namespace {

using UserRow = std::vector<std::string>;

struct UserNight {
  std::vector<UserRow> rows;
  double planted_loss;
};

UserNight DrawUserNight(const UserOptions& options, uint32_t rows, uint64_t seed) {
  const auto source = PlantUsers(options, 1);
  Draws draws(seed);
  Bytes text;
  UserNight night{.planted_loss = source->AppendRows(rows, 0, draws, text) / rows};
  const size_t columns = std::ranges::count(source->header(), ',') + 1;
  for (const auto line : absl::StrSplit(std::string(text.view()), '\n', absl::SkipEmpty())) {
    const UserRow row = absl::StrSplit(line, ',');
    EXPECT_EQ(row.size(), columns);
    night.rows.push_back(row);
  }
  EXPECT_EQ(night.rows.size(), rows);
  return night;
}

double WeightedClickRate(const UserNight& night) {
  double clicks = 0;
  double weights = 0;
  for (const UserRow& row : night.rows) {
    const double weight = row.size() > 5 ? std::stod(row[5]) : 1;
    weights += weight;
    if (row[0] == "1") clicks += weight;
  }
  return clicks / weights;
}

TEST(PlantUsers, HasTheClickRate) {
  for (const double rate : {0.01, 0.2}) {
    const UserNight night = DrawUserNight({.users = 5000, .click_rate = rate}, 200'000, 1);
    EXPECT_NEAR(WeightedClickRate(night) / rate, 1, 0.1);
  }
}

TEST(PlantUsers, WeightsMakeUpForTheRowsLeftOut) {
  const UserNight whole = DrawUserNight({.users = 5000}, 200'000, 1);
  const UserNight sampled = DrawUserNight({.users = 5000, .keep_negatives = 0.1}, 50'000, 2);
  EXPECT_NEAR(WeightedClickRate(sampled) / WeightedClickRate(whole), 1, 0.06);
  EXPECT_NEAR(sampled.planted_loss / whole.planted_loss, 1, 0.05);
  EXPECT_GT(std::ranges::count(sampled.rows, "1", [](const UserRow& row) { return row[0]; }),
            50'000 / 4);
}

TEST(PlantUsers, ActivityIsLogNormal) {
  std::map<std::string, double> visits;
  for (const UserRow& row : DrawUserNight({.users = 1000}, 200'000, 1).rows) ++visits[row[1]];
  ASSERT_EQ(visits.size(), 1000);
  double sum = 0;
  double squares = 0;
  for (const auto& [user, count] : visits) {
    sum += std::log(count);
    squares += std::log(count) * std::log(count);
  }
  EXPECT_NEAR(std::sqrt(squares / 1000 - sum * sum / 1e6), 0.7, 0.03);
}

TEST(PlantUsers, AUsersClicksPredictLaterOnes) {
  struct Tally {
    double clicks = 0;
    double rows = 0;
  };
  std::map<std::string, Tally> earlier;
  for (const UserRow& row : DrawUserNight({.users = 2500}, 100'000, 1).rows) {
    earlier[row[1]].clicks += row[0] == "1" ? 1 : 0;
    ++earlier[row[1]].rows;
  }
  Tally eager;
  Tally others;
  for (const UserRow& row : DrawUserNight({.users = 2500}, 100'000, 2).rows) {
    const Tally& user = earlier[row[1]];
    Tally& group = user.clicks > 0.04 * user.rows ? eager : others;
    group.clicks += row[0] == "1" ? 1 : 0;
    ++group.rows;
  }
  EXPECT_GT(eager.clicks / eager.rows, 2 * others.clicks / others.rows);
}

}  // namespace
}  // namespace nightjar
