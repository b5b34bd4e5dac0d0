#include "registry/model_io/fingerprint.h"

#include <gmock/gmock.h>

#include "data/input/read/tallying_reader.h"
#include "data/input/test_files.h"

namespace nightjar {
namespace {

using testing::ElementsAre;
using Lines = std::vector<std::string>;

// A log in which each row is drawn by itself from `kinds` values, with a long tail or evenly.
Lines DrawLog(uint64_t seed, size_t rows, double kinds, bool long_tail) {
  std::mt19937_64 random(seed);
  std::uniform_real_distribution<double> unit;
  Lines lines;
  while (lines.size() < rows) {
    const double value = long_tail ? std::pow(kinds, unit(random)) : kinds * unit(random);
    lines.push_back(absl::StrCat(unit(random) < 0.1, ",v", std::llround(value), ",1\n"));
  }
  return lines;
}

Lines PartOf(const Lines& lines, size_t begin, size_t end) {
  return {lines.begin() + static_cast<int>(begin), lines.begin() + static_cast<int>(end)};
}

Lines Shuffled(Lines lines) {
  std::ranges::shuffle(lines, std::mt19937(1));
  return lines;
}

class FingerprintTest : public testing::Test {
 protected:
  // The files take turns in one split, as they may in training.
  InputPrints Print(const std::vector<Lines>& contents, uint32_t epochs = 1) {
    std::vector<BlobInfo> files;
    uint64_t total = 0;
    for (const Lines& lines : contents) {
      std::string text = "y,a,n\n";
      for (const std::string& line : lines) text += line;
      files.push_back(folder_.Write(std::to_string(++files_), text));
      total += lines.size();
    }
    pb::Split split = WholeFiles(files);
    split.set_interleaved(true);
    const uint64_t bound = SampleBound(4096, total);
    Tallies tallies;
    for (uint32_t epoch = 0; epoch < epochs; ++epoch) {
      TallyingReader reader(spec_, split, bound);
      for (Rows rows; reader.Read(100 + epoch, rows, tallies).value() > 0;) {
        if (rows.size() > 1000) rows.clear();
      }
    }
    return {tallies, files, bound, epochs, spec_};
  }

  pb::TrainedNight Night(const std::vector<Lines>& contents, uint32_t epochs = 1) {
    pb::TrainedNight night;
    Print(contents, epochs).StoreIn(night);
    return night;
  }

  InputPrints::Shared Find(const std::vector<Lines>& contents, const pb::TrainedNight& night) {
    return Print(contents).FindIn(std::array{&night});
  }

  pb::InputSpec spec_ = SpecOf(pb::InputSpec::CSV);
  TestFolder folder_;
  int files_ = 0;
};

// Stored histories hold these hashes, so a rewritten hasher must give the same.
TEST_F(FingerprintTest, IsPartOfTheModelFormat) {
  EXPECT_EQ(Night({{"1,x,3\n", "0,,\n"}}).rows().digest(), 3513126680804927309U);
}

TEST_F(FingerprintTest, DoesNotDependOnOrderFilesEpochsOrDamage) {
  const Lines log = DrawLog(1, 3000, 50, false);
  const pb::TrainedNight night = Night({PartOf(log, 0, 1000), PartOf(log, 1000, 3000)}, 6);
  EXPECT_TRUE(Find({Shuffled(log)}, night).all);
  Lines damaged = PartOf(log, 0, 1000);
  for (int row = 999; row >= 0; row -= 3) damaged.insert(damaged.begin() + row, "x,x,x\n");
  const Lines other = DrawLog(2, 1000, 50, false);
  EXPECT_THAT(Night({other, damaged}).file_digests(),
              ElementsAre(Night({other}).rows().digest(), night.file_digests(0)));
  Lines corrected = log;
  corrected[7][0] ^= 1;
  const InputPrints::Shared shared = Find({corrected}, night);
  EXPECT_TRUE(shared.any() && !shared.all);
}

TEST_F(FingerprintTest, TellsOverlapFromChanceHoweverOftenRowsRecur) {
  constexpr size_t kRows = 12'000;
  uint64_t seed = 0;
  for (const bool long_tail : {false, true}) {
    for (const double kinds : {3.0, 300.0, 5e3, 2e4, 1e5, 1e12}) {
      SCOPED_TRACE(absl::StrCat(kinds, long_tail ? " with a long tail" : ""));
      const Lines log = DrawLog(++seed, 2 * kRows, kinds, long_tail);
      const pb::TrainedNight night = Night({PartOf(log, 0, kRows)});
      const std::vector next = {PartOf(log, kRows, kRows + 300),
                                PartOf(log, kRows + 300, 2 * kRows)};
      EXPECT_FALSE(Find(next, night).any());
      EXPECT_FALSE(Print(next).FindCopy());
      const Lines window = PartOf(log, kRows / 2, 3 * kRows / 2);
      EXPECT_TRUE(Find({window}, night).regrouped);
      if (kinds >= 2e4) {
        EXPECT_TRUE(Find({Shuffled(window)}, night).regrouped);
      }
    }
  }
}

TEST_F(FingerprintTest, ALogWithARowForEachUserIsNewEveryNight) {
  std::array<Lines, 2> nights;
  std::mt19937 random(1);
  for (Lines& lines : nights) {
    for (int user = 0; user < 20'000; ++user) {
      lines.push_back(absl::StrCat(random() % 100 == 0, ",", user, ",1\n"));
    }
  }
  EXPECT_FALSE(Find({nights[1]}, Night({nights[0]})).any());
}

TEST_F(FingerprintTest, FindsAnHourOfLastNightButNotUsersWithAHabit) {
  const Lines log = DrawLog(1, 24'000, 1e12, false);
  EXPECT_TRUE(Find({Shuffled(PartOf(log, 11'400, 24'000))}, Night({PartOf(log, 0, 12'000)})).any());
  std::array nights{PartOf(log, 0, 12'000), PartOf(log, 12'000, 24'000)};
  std::mt19937 random(1);
  for (Lines& lines : nights) {
    for (int user = 0; user < 1500; ++user) {
      lines.push_back(absl::StrCat(random() % 10 == 0, ",", user, ",1\n"));
    }
  }
  EXPECT_FALSE(Find({nights[1]}, Night({nights[0]})).any());
}

TEST_F(FingerprintTest, UsersWhoOftenClickAgainAreNoRepeatButLateClicksAre) {
  std::mt19937 random(1);
  std::array<std::vector<Lines>, 2> nights;
  for (std::vector<Lines>& files : nights) {
    files.resize(50);
    for (int user = 0; user < 4000; ++user) {
      const bool clicks = user % 4 == 0 && random() % 10 < 7;
      files[user / 80].push_back(absl::StrCat(clicks, ",", user, ",1\n"));
    }
  }
  const pb::TrainedNight night = Night(nights[0]);
  EXPECT_FALSE(Find(nights[1], night).any());
  for (Lines& lines : nights[0]) {
    for (size_t row = 0; row < lines.size(); row += 5) lines[row][0] = '1';
  }
  EXPECT_TRUE(Find(nights[0], night).any());
}

TEST_F(FingerprintTest, FindsOneSmallFileAmongMany) {
  const Lines small = DrawLog(1, 40, 1e9, false);
  const Lines large = DrawLog(2, 50'000, 1e9, false);
  const pb::TrainedNight night = Night({small, DrawLog(3, 50'000, 1e9, false)});
  EXPECT_THAT(Find({large, Shuffled(small)}, night).files, ElementsAre(1));
  EXPECT_EQ(Print({small, large, Shuffled(small)}).FindCopy(), (std::pair<size_t, size_t>(0, 2)));
}

}  // namespace
}  // namespace nightjar
