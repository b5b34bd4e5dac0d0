#include "data/input/encode/row_id.h"

#include <gtest/gtest.h>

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
      {"2027-01-30 05:00:00+01:00"}};
  std::set<uint64_t> hashes;
  for (const auto& spellings : values) {
    hashes.insert(HashIdValue(spellings[0]));
    for (const char* text : spellings)
      EXPECT_EQ(HashIdValue(text), HashIdValue(spellings[0])) << text;
  }
  EXPECT_EQ(hashes.size(), values.size());
}

}  // namespace
}  // namespace nightjar
