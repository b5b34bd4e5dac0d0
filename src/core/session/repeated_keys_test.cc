#include "core/session/repeated_keys.h"

#include <gmock/gmock.h>

#include <cmath>
#include <map>
#include <random>

#include "core/session/read.h"
#include "core/session/step_builder.h"
#include "core/session/testing.h"
#include "core/table/weights.h"

namespace nightjar::testing {
namespace {

TEST(MergeRepeats, MergesExactlyWhenHalfOfTheKeysGo) {
  for (const size_t half : {1, 2, 31, 64, 1000, 70'000}) {
    std::vector<Key> keys;
    for (size_t i = 0; i < 2 * half; ++i) keys.push_back(i % half << 40);
    const std::optional<DistinctKeys> distinct = MergeRepeats(keys);
    ASSERT_TRUE(distinct);
    EXPECT_EQ(distinct->keys, std::vector(keys.begin(), keys.begin() + std::ssize(keys) / 2));
    for (size_t i = 0; i < keys.size(); ++i) ASSERT_EQ(distinct->ids[i], i % half);
    keys.back() = 1;
    EXPECT_FALSE(MergeRepeats(keys));
  }
}

// Pushes to the shards' real tables, and pulls the same keys back.
template <typename Value>
std::vector<Value> PushAndPull(const pb::JobShape& job, std::shared_ptr<const RoutedKeys> keys,
                               const std::vector<Value>& values, auto... push_encoding) {
  StepBuilder step(job);
  EXPECT_TRUE(step.Push(*keys, values, push_encoding...).ok());
  const Encoding exact = ExactEncoding(job.matrices(static_cast<int>(keys->matrix)));
  Read read = Read::Create(job, {{keys, 0, exact}}, 0).value();
  for (ShardId shard = 0; const Bytes& frame : step.Build({}, std::vector<TaskClock>(3))) {
    std::vector<Section> sections;
    const ByteView body = frame.view().substr(sizeof(StepHeader));
    EXPECT_TRUE(ParseSections(job, SectionKind::kStep, body, sections).ok());
    const auto weights = Weights::Create(job, shard).value();
    weights->Apply(sections, 0);
    sections[0].encoding = exact;
    Bytes reply;
    weights->Read(sections, reply);
    EXPECT_TRUE(read.Accept({.shard = shard++}, std::move(reply)));
  }
  std::vector<Value> pulled(values.size());
  EXPECT_TRUE(read.Get(0, pulled).ok());
  return pulled;
}

template <typename Value>
void ExpectEveryPushToCount(const pb::JobShape& job, MatrixId matrix, Value unit,
                            auto... push_encoding) {
  const size_t width = job.matrices(static_cast<int>(matrix)).width();
  std::mt19937_64 random(width);
  std::vector<Key> keys;
  std::vector<Value> values;
  std::map<std::pair<Key, size_t>, Value> sums;
  while (keys.size() < 5000) {
    keys.push_back(random() % (1 + random() % (1 + random() % 1000)));
    for (size_t i = 0; i < width; ++i) {
      values.push_back(unit * static_cast<Value>(random() % 100));
      sums[{keys.back(), i}] += values.back();
    }
  }
  std::vector<Value> expected;
  for (size_t i = 0; i < values.size(); ++i) expected.push_back(sums[{keys[i / width], i % width}]);
  const auto routed = RouteKeys(job, matrix, keys).value();
  EXPECT_EQ(routed->size(), keys.size());
  EXPECT_EQ(routed->sent(), sums.size() / width);
  EXPECT_EQ(PushAndPull(job, routed, values, push_encoding...), expected) << "width " << width;
}

TEST(RepeatedKeys, TravelOnceAndEveryPushCounts) {
  pb::JobShape job = TestJob(3);
  for (const uint32_t width : {2, 3, 9, 16, 33}) {
    for (pb::MatrixSpec& matrix : *job.mutable_matrices()) matrix.set_width(width);
    for (const MatrixId matrix : {kDense, kWide}) {
      job.mutable_matrices(static_cast<int>(matrix))->set_rule(pb::MatrixSpec::FLOAT_SUM);
    }
    for (const Encoding encoding : {Encoding::kFloat32, Encoding::kBfloat16}) {
      ExpectEveryPushToCount<float>(job, kDense, 1, encoding);
      ExpectEveryPushToCount<float>(job, kWide, 1, encoding);
    }
    ExpectEveryPushToCount<int64_t>(job, kCounts, -1);
    ExpectEveryPushToCount<int64_t>(job, kCounts, 1 << 24);  // Only the terms fit in 32 bits.
  }
}

TEST(RepeatedKeys, WrongPushesAreRefusedAndHugeSumsStayFinite) {
  pb::JobShape job = TestJob(1);
  job.mutable_matrices(kWide)->set_width(1);
  job.mutable_matrices(kWide)->set_rule(pb::MatrixSpec::FLOAT_SUM);
  const auto keys = RouteKeys(job, kWide, std::vector<Key>{7, 7}).value();
  StepBuilder step(job);
  EXPECT_FALSE(step.Push(*keys, std::vector{1.F}).ok());
  EXPECT_FALSE(step.Push(*keys, std::vector{1.F, NAN}).ok());
  const std::vector<float> pulled = PushAndPull(job, keys, std::vector{3e38F, 3e38F});
  EXPECT_THAT(pulled,
              ::testing::Each(::testing::AllOf(::testing::Gt(3e38F), ::testing::Lt(INFINITY))));
}

}  // namespace
}  // namespace nightjar::testing
