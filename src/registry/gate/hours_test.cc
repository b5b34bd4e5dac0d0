#include "registry/gate/hours.h"

#include <absl/strings/str_format.h>
#include <gmock/gmock.h>

namespace nightjar {
namespace {

using FileFormat = absl::FormatSpec<int>;

// Files of one size, but for the last.
HourCounts NumberedFiles(const FileFormat& format, int first, int end, uint64_t last_size = 1000) {
  std::vector<BlobInfo> files;
  for (int number = first; number < end; ++number) {
    files.push_back({absl::StrFormat(format, number), number + 1 < end ? 1000 : last_size, ""});
  }
  HourCounts counts;
  CountHoursInNames(files, counts);
  return counts;
}

std::optional<std::string> FirstMissing(const Nights& nights, const HourCounts& tonight) {
  for (const pb::HourCount& count : tonight) {
    if (auto reason = MissingHours(nights, count)) return reason;
  }
  return std::nullopt;
}

void Remember(HourCounts counts, Nights& nights) {
  KeepClocks(nights, counts);
  *nights.Add()->mutable_hours() = counts;
}

TEST(HoursTest, NamesTheMissingHoursButLetsOneGo) {
  Nights nights;
  Remember(NumberedFiles("/logs/2024-03-09T%02d0000Z.gz", 0, 24), nights);
  EXPECT_FALSE(FirstMissing(nights, NumberedFiles("/logs/2024-03-10T%02d0000Z.gz", 1, 24)));
  EXPECT_THAT(FirstMissing(nights, NumberedFiles("/logs/2024-03-10T%02d0000Z.gz", 6, 18)),
              testing::Optional(testing::HasSubstr("0-5, 18-23")));
}

TEST(HoursTest, AnAcceptedNightMakesRoomOnlyForAsManyHours) {
  Nights nights;
  for (const int end : {24, 24, 12}) Remember(NumberedFiles("/hour=%d/a", 0, end), nights);
  EXPECT_FALSE(FirstMissing(nights, NumberedFiles("/hour=%d/a", 12, 24)));
  EXPECT_TRUE(FirstMissing(nights, NumberedFiles("/hour=%d/a", 0, 3)));
}

TEST(HoursTest, PartsWhoseNumberFollowsTheSizeAreNoHours) {
  Nights spark;
  Remember(NumberedFiles("/part-%05d-ab.csv", 0, 24), spark);
  EXPECT_FALSE(FirstMissing(spark, NumberedFiles("/part-%05d-ab.csv", 0, 12)));
  Nights split;
  Remember(NumberedFiles("/x%02d", 0, 24, 400), split);
  EXPECT_FALSE(FirstMissing(split, NumberedFiles("/x%02d", 0, 12)));
  Nights chance;
  for (const int end : {21, 24}) Remember(NumberedFiles("/x%02d", 0, end), chance);
  EXPECT_FALSE(FirstMissing(chance, NumberedFiles("/x%02d", 0, 12)));
}

TEST(HoursTest, PartsOfOneSizeAreNoHoursUnlessTheirNamesSaySo) {
  const auto misses_hours = [](const FileFormat& format) {
    Nights nights;
    Remember(NumberedFiles(format, 0, 24), nights);
    return FirstMissing(nights, NumberedFiles(format, 0, 16)).has_value();
  };
  EXPECT_FALSE(misses_hours("/part-r-%05d"));
  EXPECT_FALSE(misses_hours("/shard=%d/a.csv"));
  EXPECT_FALSE(misses_hours("/2024-03-09/export-%012d.csv"));
  EXPECT_TRUE(misses_hours("/hr=%d/a.csv"));
  EXPECT_TRUE(misses_hours("/logs/%02d.csv"));
  EXPECT_TRUE(misses_hours("/clicks-2024-03-09-%02d.csv"));
  EXPECT_TRUE(misses_hours("/clicks-20240309%02d.csv"));
}

}  // namespace
}  // namespace nightjar
