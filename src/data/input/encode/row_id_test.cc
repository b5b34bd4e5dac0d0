#include "data/input/encode/row_id.h"

#include <gtest/gtest.h>

#include <array>
#include <cstdio>
#include <set>
#include <vector>

namespace nightjar {
namespace {

TEST(RowId, EachValueHasOneHashHoweverItIsWritten) {
  const std::vector<std::vector<const char*>> values = {
      {"", "\\N", " "},
      {"0", "000", "0.0"},
      {"7", "007", "7.0", " 7"},
      {"70"},
      {"a7"},
      {"A7"},
      {"0b9c7a52-5d1e-4c1f-9a35-aa00bb11cc22", "0B9C7A52-5D1E-4C1F-9A35-AA00BB11CC22"},
      {"2027-01-30", "2027-01-30 00:00:00", "2027-01-30T00:00:00.000Z"},
      {"2027-01-30 05:00:00", "2027-01-30T05:00:00+00:00", "2027-01-30 05:00:00.000 UTC"},
      {"2027-01-30 05:00:00.120", "2027-01-30T05:00:00.120000Z", "2027-01-30 05:00:00.12+00"},
      {"2027-01-30 05:00:00.012"},
      {"2027-01-30 04:00:00", "2027-01-30 05:00:00+01:00", "2027-01-29T23:00:00.000-0500",
       "2027-01-30 04:00", "2027-01-29 23:00:00-05", "2027-01-30T09:30+05:30",
       "2027-01-30T05:00:00+01:00[Europe/Berlin]"},
      {"2027-01-31", "2027-01-31 01:00:00+01", "2027-01-31T00:00Z"},
      {"2027-01-30 04:00:00.5", "2027-01-30 05:00:00.500+01:00"},
      {"2027-10-31 02:30:00 CEST"},
      {"2027-10-31 02:30:00 CET"},
      {"true", "True", "TRUE"}};
  std::set<uint64_t> hashes;
  for (const auto& spellings : values) {
    hashes.insert(HashIdValue(spellings[0]));
    for (const char* text : spellings)
      EXPECT_EQ(HashIdValue(text), HashIdValue(spellings[0])) << text;
  }
  EXPECT_EQ(hashes.size(), values.size());
}

TEST(RowId, CountersInBytesDiffer) {
  std::set<uint64_t> hashes;
  constexpr size_t kCounters = 1 << 16;
  for (size_t counter = 0; counter < kCounters; ++counter) {
    std::string bytes(8, '\0');
    bytes[6] = static_cast<char>(counter >> 8);
    bytes[7] = static_cast<char>(counter);
    hashes.insert(HashIdValue(bytes));
  }
  EXPECT_EQ(hashes.size(), kCounters);
}

TEST(RowId, ACounterAfterATimeIsNoZone) {
  for (const char* format : {"T%02d:%02d:12Z-%04d", "T%02d:%02d:12-%04d", "T%02d:%02d:12-%02d",
                             " %02d:%02d:12 %d", " %02d:%02d:12+01:00 %d", "T%02d:%02d:12-%d"}) {
    std::set<uint64_t> hashes;
    size_t ids = 0;
    for (int minute = 0; minute < 240; ++minute) {
      for (int counter = 0; counter < 100; ++counter, ++ids) {
        std::array<char, 40> time{};
        std::snprintf(time.data(), time.size(), format, minute / 60, minute % 60, counter);
        hashes.insert(HashIdValue(std::string("2027-01-30") + time.data()));
      }
    }
    EXPECT_EQ(hashes.size(), ids) << format;
  }
}

TEST(RowId, OrdinaryIdsKeepTheirFirstHash) {
  for (const char* text : {"", "007", "r-17", "2027-01-30", "2027-01-30T05:00:00.120+00:00"})
    EXPECT_EQ(HashIdValue(text), FirstHashOfId(text)) << text;
}

}  // namespace
}  // namespace nightjar
