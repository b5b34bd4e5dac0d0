#include "data/input/encode/values.h"

#include <absl/strings/str_format.h>
#include <gtest/gtest.h>

namespace nightjar {
namespace {

TEST(ParseNumber, ShortDecimalsEqualTheirLongSpelling) {
  for (int hundredths = 0; hundredths < 1000; ++hundredths) {
    const std::string text = absl::StrFormat("%d.%02d", hundredths / 100, hundredths % 100);
    EXPECT_EQ(ParseNumber(text, 5), ParseNumber(text + "00", 5)) << text;
    EXPECT_EQ(ParseNumber(text.substr(0, 3), 5), ParseNumber(text.substr(0, 3) + "00", 5)) << text;
  }
  for (const char* text : {"x.5", "1./", "1.5:"}) EXPECT_FALSE(ParseNumber(text, 9)) << text;
}

TEST(ParseNumber, ReadsMoneyPercentagesAndThousands) {
  EXPECT_EQ(ParseNumber("$12.50", 1e9), 12.5);
  EXPECT_EQ(ParseNumber("-€1,234,567.25", 1e9), -1234567.25);
  EXPECT_EQ(ParseNumber("1,234.5", 1e9), 1234.5);
  EXPECT_EQ(ParseNumber("−1.5", 1e9), -1.5);
  EXPECT_EQ(ParseNumber("12.5%", 1), 0.125);
  for (const char* text :
       {"(1234.5)", "1234.5-", "－１２３４．５", "($1,234.50)", " $(1,234.50) ", "-1.234,5 €",
        "-1 234,5", "-1\u202f234,5", "-1'234.5", "¥-1,234.5", "-١٢٣٤٫٥", "(123,450.0%)"}) {
    EXPECT_EQ(ParseNumber(text, 1e9), -1234.5) << text;
  }
  EXPECT_EQ(ParseNumber("1,234,567", 1e9), 1234567);
  EXPECT_EQ(ParseNumber("12,5 %", 1), 0.125);
  EXPECT_EQ(ParseFormatted("$1,234", 1e9, Comma::kThousands), 1234);
  EXPECT_EQ(ParseFormatted("$1,234", 1e9, Comma::kDecimal), 1.234);
  for (const char* text : {"$",
                           "%",
                           "$5%",
                           "$1,234",
                           "1,23.5",
                           "1234,567.0",
                           "1,2.5",
                           "1.5,2.5",
                           "$inf",
                           "$--5",
                           "$1e10",
                           "(-1)",
                           "-1-",
                           "+-1",
                           "1-2",
                           "1 2",
                           "(",
                           "()",
                           "192.168.100.200",
                           "1,234,56",
                           "\xef\xbc"}) {
    EXPECT_FALSE(ParseNumber(text, 1e9)) << text;
  }
}

}  // namespace
}  // namespace nightjar
