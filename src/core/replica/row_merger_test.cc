#include "core/replica/row_merger.h"

#include <gmock/gmock.h>

#include <numeric>

#include "core/table/testing.h"

namespace nightjar {
namespace {

class RowMergerTest : public testing::Test {
 protected:
  using Spec = pb::MatrixSpec;

  static pb::JobShape Job() {
    pb::JobShape job =
        TestJob(1, {TestMatrix(Spec::INTEGER_SUM, 0, 2), TestMatrix(Spec::INTEGER_SUM, 500, 1),
                    TestMatrix(Spec::FLOAT_SUM, 0, 9)});
    job.set_workers(2);
    job.set_window_rows(100);
    return job;
  }

  // Returns how many rows were logged.
  size_t ApplySums() {
    Bytes logged;
    merger_.MoveTo(*weights_, logged);
    std::vector<Section> sums;
    NJ_CHECK(ParseSections(job_, SectionKind::kLoggedStep, logged.view(), sums).ok());
    NJ_CHECK(weights_->Check(sums).ok());
    weights_->Apply(sums, 0);
    return CountKeys(sums);
  }

  template <typename Value>
  bool Push(MatrixId matrix, const std::vector<Key>& keys, Value value) {
    const std::vector<Value> values(keys.size() * job_.matrices(static_cast<int>(matrix)).width(),
                                    value);
    TestStep step(job_);
    Section section = step.Add(matrix, keys, values).sections()[0];
    if (std::is_same_v<Value, int32_t>) section.encoding = Encoding::kInt32;
    return merger_.Take(section);
  }

  const pb::JobShape job_ = Job();
  const std::unique_ptr<Weights> weights_ = Weights::Create(job_, 0).value();
  RowMerger merger_{job_, 2};
};

TEST_F(RowMergerTest, LogsEachRowOnceAndLosesNoBits) {
  std::vector<Key> keys(300);
  std::iota(keys.begin(), keys.end(), 0);
  for (int entry = 0; entry < 2; ++entry) {
    for (int step = 0; step < 4; ++step) {
      ASSERT_TRUE(Push<int32_t>(0, keys, INT32_MAX));
      ASSERT_TRUE(Push<int32_t>(1, keys, -5));
      ASSERT_TRUE(Push(2, keys, 1 + 0x1p-20F));
    }
    EXPECT_EQ(ApplySums(), 3 * keys.size());
  }
  EXPECT_THAT(ReadRows<int64_t>(job_, *weights_, 0, keys), testing::Each(8LL * INT32_MAX));
  EXPECT_THAT(ReadRows<int64_t>(job_, *weights_, 1, keys), testing::Each(-40));
  EXPECT_THAT(ReadRows<float>(job_, *weights_, 2, keys), testing::Each(8 + 8 * 0x1p-20F));
}

TEST_F(RowMergerTest, SumsStayFinite) {
  ASSERT_TRUE(Push(2, {1, 1, 1}, 3e38F));
  EXPECT_EQ(ApplySums(), 1);
}

TEST_F(RowMergerTest, PausesWhileKeysDoNotRepeat) {
  ASSERT_TRUE(Push<int64_t>(0, {1, 2, 3}, 1));
  ApplySums();
  EXPECT_TRUE(Push<int64_t>(1, {1, 2, 3}, 1));
  int passed = 0;
  while (passed < 100 && !Push<int64_t>(0, {1, 2, 3}, 1)) ++passed;
  EXPECT_EQ(passed, 16);
}

TEST_F(RowMergerTest, TheFirstStepOfABurstStartsNoPause) {
  merger_.ExpectBursts(true);
  ASSERT_TRUE(Push<int64_t>(0, {1, 2, 3}, 1));
  ApplySums();
  EXPECT_TRUE(Push<int64_t>(0, {1, 2, 3}, 1));
  EXPECT_TRUE(Push<int64_t>(0, {4, 5, 6}, 1));
  ApplySums();
  EXPECT_FALSE(Push<int64_t>(0, {1, 2, 3}, 1));
}

}  // namespace
}  // namespace nightjar
