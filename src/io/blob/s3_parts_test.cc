#include "io/blob/s3_parts.h"

#include <gtest/gtest.h>

namespace nightjar {
namespace {

TEST(S3PartsTest, ATerabyteFitsWithinTheLimitsOfS3) {
  size_t total = 0;
  for (int earlier = 0; earlier < kMostS3Parts; ++earlier) {
    ASSERT_GE(S3PartBytes(earlier), size_t{5} << 20);
    ASSERT_LE(S3PartBytes(earlier), size_t{5} << 30);
    ASSERT_TRUE(total > 150'000'000'000 || S3PartBytes(earlier) == S3PartBytes(0));
    total += S3PartBytes(earlier);
  }
  EXPECT_GT(total, 1'200'000'000'000U);
}

}  // namespace
}  // namespace nightjar
