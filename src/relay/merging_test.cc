#include "relay/merging.h"

#include <gtest/gtest.h>

#include <random>

namespace nightjar {
namespace {

enum : uint16_t { kCounts, kSums, kGradients };

pb::JobSpec MergingJob() {
  pb::JobSpec job;
  job.set_workers(4);
  job.set_servers(2);
  for (const auto rule :
       {pb::MatrixSpec::INTEGER_SUM, pb::MatrixSpec::FLOAT_SUM, pb::MatrixSpec::WINDOW_ADAGRAD}) {
    pb::MatrixSpec& matrix = *job.add_matrices();
    matrix.set_rule(rule);
    matrix.set_width(1);
    matrix.set_rows(rule == pb::MatrixSpec::INTEGER_SUM ? 0 : 1 << 20);
  }
  return job;
}

template <typename WireKey, typename Value>
Bytes Push(SectionHeader header, const std::vector<WireKey>& keys,
           const std::vector<Value>& values) {
  header.count = keys.size();
  Bytes bytes;
  AppendSection({header, AsBytes<WireKey>(keys), AsBytes<Value>(values)}, bytes);
  return bytes;
}

class Merging : public testing::Test {
 protected:
  std::optional<Parcel> Open(const Bytes& bytes, SectionKind kind = SectionKind::kStep) const {
    return Parcel::Open(job_, kind, bytes.view(), {});
  }

  std::vector<Parcel> Sum(const Bytes& first, const Bytes& second) {
    const Parcel a = Open(first).value();
    const Parcel b = Open(second).value();
    std::array<Bytes, 2> frames;
    SumSteps(job_, std::array{&a, &b}, keys_, frames);
    std::vector<Parcel> steps;
    for (const Bytes& frame : frames) steps.push_back(Open(frame).value());
    return steps;
  }

  const pb::JobSpec job_ = MergingJob();
  KeyUnion keys_;
};

template <typename Value>
std::vector<Value> ValuesOf(const Section& section) {
  const auto values = AsSpan<Value>(section.values);
  return {values.begin(), values.end()};
}

TEST_F(Merging, SumsIntegersExactlyAndKeepsEachStepsTick) {
  constexpr int64_t kLarge = (int64_t{1} << 60) + 1;
  const auto steps =
      Sum(Push<Key, int64_t>({7, 0, kCounts, Encoding::kInt64}, {0, ~Key{0}}, {kLarge, 5}),
          Push<Key, int64_t>({9, 0, kCounts, Encoding::kInt64}, {~Key{0}, 0, 0}, {-6, 1, 1}));
  EXPECT_EQ(ValuesOf<int64_t>(steps[0].sections.at(0)), (std::vector<int64_t>{kLarge + 2, -1}));
  EXPECT_EQ(steps[0].sections[0].clock, 7U);
  EXPECT_EQ(steps[1].sections.at(0).clock, 9U);
  EXPECT_EQ(steps[1].sections[0].count, 0U);
}

TEST_F(Merging, WidensNarrowIntegersOnlyIfASumNeedsIt) {
  const auto narrow = [](int32_t value) {
    return Push<Key, int32_t>({0, 0, kCounts, Encoding::kInt32}, {1}, {value});
  };
  EXPECT_EQ(ValuesOf<int32_t>(Sum(narrow(-5), narrow(2))[0].sections.at(0)), std::vector{-3});
  EXPECT_EQ(ValuesOf<int64_t>(Sum(narrow(INT32_MIN), narrow(-1))[0].sections.at(0)),
            std::vector{INT32_MIN - 1L});
}

TEST_F(Merging, StepsThatOnlyTickStillDo) {
  const Bytes tick = Push<uint32_t, float>({3, 0, kSums}, {}, {});
  for (const Parcel& step : Sum(tick, tick)) EXPECT_EQ(step.sections.at(0).clock, 3U);
}

TEST_F(Merging, GivesPushesOnlyToAStepThatTicksTheirMatrix) {
  const auto steps = Sum(Push<uint32_t, float>({0, 0, kSums}, {1}, {2}),
                         Push<uint32_t, float>({0, 0, kGradients}, {1}, {3}));
  ASSERT_EQ(steps[0].sections.size(), 1U);
  ASSERT_EQ(steps[1].sections.size(), 1U);
  EXPECT_EQ(ValuesOf<float>(steps[0].sections[0]), std::vector<float>{2});
  EXPECT_EQ(ValuesOf<float>(steps[1].sections[0]), std::vector<float>{3});
}

TEST_F(Merging, RoundsOnlyGradientsThatCameRounded) {
  const auto rounded = [](uint16_t matrix, float value) {
    return Push<uint32_t, uint16_t>({0, 0, matrix, Encoding::kBfloat16}, {1}, {ToBfloat16(value)});
  };
  const Bytes exact = Push<uint32_t, float>({0, 0, kGradients}, {1}, {1.0001F});
  EXPECT_EQ(ValuesOf<float>(Sum(exact, exact)[0].sections.at(0)), std::vector{2 * 1.0001F});
  EXPECT_EQ(ValuesOf<float>(Sum(rounded(kGradients, 1), exact)[0].sections.at(0)),
            std::vector{1.0001F});
  EXPECT_EQ(ValuesOf<float>(Sum(rounded(kSums, 512), rounded(kSums, 1))[0].sections.at(0)),
            std::vector{513.0F});
  EXPECT_EQ(
      ValuesOf<uint16_t>(Sum(rounded(kGradients, 2), rounded(kGradients, 1))[0].sections.at(0)),
      std::vector{ToBfloat16(3)});
}

TEST_F(Merging, RefusesForeignRowsAndValuesThatAreNotFinite) {
  EXPECT_FALSE(Open(Push<uint32_t, float>({0, 0, kSums}, {1 << 19}, {1})));
  EXPECT_FALSE(Open(Push<uint32_t, float>({0, 0, kSums}, {0}, {NAN})));
}

TEST_F(Merging, GivesEachReaderItsOwnRowsInItsOwnOrder) {
  std::mt19937 random(1);
  for (const size_t count : {1, 3, 5000}) {  // Only the last is packed.
    std::vector<Parcel> reads;
    for (uint32_t reader = 0; reader < 3; ++reader) {
      std::vector<uint32_t> rows(count + reader);
      for (uint32_t& row : rows) row = random() % 1000 * 500;
      reads.push_back(
          Open(Push<uint32_t, float>({reader, 0, kSums}, rows, {}), SectionKind::kRead).value());
    }
    Bytes request;
    const MergedRead merged(job_, std::array<const Parcel*, 3>{&reads[0], &reads[1], &reads[2]},
                            keys_, request);
    const Parcel asked = Open(request, SectionKind::kRead).value();
    EXPECT_EQ(asked.sections.at(0).clock, 2U);
    EXPECT_LE(asked.sections[0].count, 1000U);
    Bytes reply;  // Each row's value is its number.
    reply.AppendPadded(asked.sections[0].keys);
    ASSERT_EQ(reply.size(), merged.reply_bytes());
    for (size_t reader = 0; reader < reads.size(); ++reader) {
      const ByteView rows = reads[reader].sections[0].keys;
      EXPECT_EQ(merged.ValuesFor(reader, reply.view()).view().substr(0, rows.size()), rows);
    }
  }
}

}  // namespace
}  // namespace nightjar
