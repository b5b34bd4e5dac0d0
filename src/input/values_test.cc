#include "input/values.h"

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

}  // namespace
}  // namespace nightjar
