#include <gmock/gmock.h>

#include <cfloat>
#include <cmath>
#include <map>

#include "core/protocol/packed_rows.h"
#include "core/protocol/recent_keys.h"
#include "core/protocol/sparse_reply.h"
#include "core/session/testing.h"
#include "core/table/weights.h"

namespace nightjar::testing {
namespace {

using ::testing::ElementsAre;
using ::testing::HasSubstr;

std::shared_ptr<const RoutedKeys> Route(const pb::JobShape& job, MatrixId matrix,
                                        const std::vector<Key>& keys) {
  return RouteKeys(job, matrix, keys).value();
}

std::vector<Section> SectionsOf(const pb::JobShape& job, const Bytes& step) {
  std::vector<Section> sections;
  EXPECT_TRUE(
      ParseSections(job, SectionKind::kStep, step.view().substr(sizeof(StepHeader)), sections)
          .ok());
  return sections;
}

TEST(Routing, AgreesWithPlainDivision) {
  for (const auto& [shards, long_keys] : std::vector<std::pair<uint32_t, bool>>{
           {1, false}, {2, true}, {3, false}, {7, true}, {64, false}, {100, false}, {1000, true}}) {
    pb::JobShape job = TestJob(shards);
    const uint64_t rows = uint64_t{long_keys ? shards : 1} << 32;
    job.mutable_matrices(kDense)->set_rows(rows);
    for (const MatrixId matrix : {kDense, kWide}) {
      std::vector<Key> keys = {0, shards - 1, shards, matrix == kDense ? rows - 1 : UINT64_MAX};
      for (uint64_t i = 0; i < 5000; ++i) keys.push_back(matrix == kDense ? Mix64(i) % rows : ~i);
      const auto routed = Route(job, matrix, keys);
      std::vector<int> seen(keys.size());
      for (ShardId shard = 0; shard < shards; ++shard) {
        for (size_t place = 0; const uint32_t origin : routed->OriginsIn(shard)) {
          ++seen[origin];
          ASSERT_EQ(ShardMap(job).ShardOf(job.matrices(matrix), keys[origin]), shard);
          const ByteView wire = routed->KeysIn(shard);
          ASSERT_EQ(matrix == kDense ? Key{AsSpan<uint32_t>(wire)[place]} * shards + shard
                                     : AsSpan<Key>(wire)[place],
                    keys[origin]);
          ++place;
        }
      }
      EXPECT_THAT(seen, ::testing::Each(1));
    }
  }
}

std::vector<Key> ScatteredKeys(size_t count, uint64_t rows, uint64_t seed = 0) {
  std::vector<Key> keys = {0, rows - 1, rows - 1};
  while (keys.size() < count) keys.push_back(Mix64(seed + keys.size()) % rows);
  return keys;
}

TEST(Routing, PacksManyRowsIntoTwoBytesEach) {
  for (const uint64_t rows : {10, 3 * 65536, 3 * 65536 + 1, 20'000'000}) {
    pb::JobShape job = TestJob(3);
    job.mutable_matrices(kDense)->set_rows(rows);
    const std::vector<Key> keys = ScatteredKeys(5000, rows);
    const auto routed = Route(job, kDense, keys);
    EXPECT_LT(routed->wire_keys.size(), 2.3 * keys.size());
    std::vector<Key> sorted;
    for (ShardId shard = 0; shard < 3; ++shard) {
      Section section{routed->HeaderFor(shard, 0, Encoding::kFloat32)};
      section.coded_keys = routed->KeysIn(shard);
      RowUnpacker unpacker;
      ASSERT_TRUE(unpacker.Unpack(job, {&section, 1}));
      for (const Key row : AsSpan<uint32_t>(section.keys)) sorted.push_back(row * 3 + shard);
    }
    std::vector<Key> arrived;
    for (const uint32_t place : routed->Places()) arrived.push_back(sorted.at(place));
    EXPECT_EQ(arrived, keys);
  }
}

TEST(Routing, MiscountedRowsAreRefused) {
  const pb::JobShape job = TestJob(1);
  const auto routed = Route(job, kDense, ScatteredKeys(40, 1000));
  for (const char count : {39, 41}) {
    Bytes packed(routed->KeysIn(0));
    packed.data()[0] = count;
    Section section{routed->HeaderFor(0, 0, Encoding::kFloat32), {}, {}, packed.view()};
    EXPECT_FALSE(RowUnpacker().Unpack(job, {&section, 1}));
  }
}

class RecentKeysTest : public ::testing::Test {
 protected:
  void Pull(ReadId id, const std::vector<Key>& keys) {
    Bytes read;
    const std::vector<ReadPart> parts = {{Route(job_, kCounts, keys), 0, Encoding::kInt64},
                                         {Route(job_, kDense, keys)}};
    Read::Create(job_, parts, 0)->AppendRequest(0, id, read);
    recent_.Note(job_, read.view());
  }
  Bytes Step(const std::vector<Key>& keys) {
    StepBuilder step(job_);
    NJ_CHECK(step.Push(*Route(job_, kDense, keys), std::vector<float>(keys.size(), 1)).ok());
    NJ_CHECK(step.Push(*Route(job_, kCounts, keys), std::vector<int64_t>(keys.size(), 2)).ok());
    return std::move(step.Build({}, std::vector<TaskClock>(3))[0]);
  }

  const pb::JobShape job_ = TestJob(1);
  const std::vector<Key> keys_ = ScatteredKeys(100, 1000);
  RecentKeys recent_;
};

TEST_F(RecentKeysTest, AStepLeavesOutPulledKeysAndGetsThemBack) {
  Pull(1, keys_);
  Pull(2, ScatteredKeys(100, 1000, 1));
  Pull(3, {});
  const Bytes whole = Step(keys_);
  const Bytes shorter = recent_.Shorten(job_, whole.view()).value();
  EXPECT_LT(shorter.size(), whole.size() - 100 * (2 + 8) + 16);

  std::vector<Section> sections = SectionsOf(job_, shorter);
  EXPECT_FALSE(RowUnpacker().Unpack(job_, sections));
  ASSERT_TRUE(recent_.Recall(sections));
  Bytes restored(whole.view().substr(0, sizeof(StepHeader)));
  for (const Section& section : sections) AppendSection(section, restored);
  EXPECT_EQ(restored.view(), whole.view());
}

TEST_F(RecentKeysTest, RepeatsOfOneReadPushNoOtherOut) {
  Pull(1, keys_);
  for (uint64_t id = 2; id < 9; ++id) Pull(id, ScatteredKeys(100, 1000, 1));
  for (const std::vector<Key>& keys : {keys_, ScatteredKeys(100, 1000, 1)}) {
    const Bytes shorter = recent_.Shorten(job_, Step(keys).view()).value();
    std::vector<Section> sections = SectionsOf(job_, shorter);
    EXPECT_TRUE(recent_.Recall(sections));
  }
}

TEST_F(RecentKeysTest, OtherKeysAndForgottenOnesAreNeverReferredTo) {
  Pull(1, keys_);
  EXPECT_FALSE(recent_.Shorten(job_, Step(ScatteredKeys(100, 1000, 1)).view()));
  const Bytes shorter = recent_.Shorten(job_, Step(keys_).view()).value();
  for (const ReadId id : {2, 3}) Pull(id, ScatteredKeys(100, 1000, id));
  EXPECT_FALSE(recent_.Shorten(job_, Step(keys_).view()));
  std::vector<Section> sections = SectionsOf(job_, shorter);
  EXPECT_FALSE(recent_.Recall(sections));
  EXPECT_FALSE(RecentKeys().Recall(sections));
}

// A step that pushes a gradient to every third of the keys that it has pulled, and 0 to the others.
struct ThinnedStep {
  explicit ThinnedStep(size_t keys) {
    job.set_window_rows(100);
    job.mutable_matrices(kDense)->set_rows(1 << 23);
    job.mutable_matrices(kDense)->set_rule(pb::MatrixSpec::WINDOW_ADAGRAD);
    std::vector<Key> pulled;
    std::vector<float> gradients;
    for (size_t i = 0; i < keys; ++i) {
      pulled.push_back(i * 7919 % (1 << 23));
      gradients.push_back(i % 3 == 0 ? static_cast<float>(i % 100 + 1) : 0);
      if (gradients.back() != 0) kept[pulled.back()] = gradients.back();
    }
    const auto routed = Route(job, kDense, pulled);
    Bytes read;
    Read::Create(job, {{routed}}, 0)->AppendRequest(0, 1, read);
    recent.Note(job, read.view());
    StepBuilder step(job);
    NJ_CHECK(step.Push(*routed, gradients, Encoding::kBfloat16).ok());
    frame = recent.Shorten(job, step.Build({}, std::vector<TaskClock>(3))[0].view()).value();
  }

  pb::JobShape job = TestJob(1);
  RecentKeys recent;
  std::map<Key, float> kept;
  Bytes frame;
};

TEST(RecentKeys, GradientsOfZeroStayOffTheWire) {
  for (const size_t keys : {100, 128, 1024, 5000}) {  // The last two are packed.
    ThinnedStep step(keys);
    EXPECT_LT(step.frame.size(), sizeof(StepHeader) + 56 + keys / 8 + 2 * step.kept.size());
    std::vector<Section> sections = SectionsOf(step.job, step.frame);
    RowUnpacker unpacker;
    EXPECT_FALSE(unpacker.Unpack(step.job, sections));
    ASSERT_TRUE(step.recent.Recall(sections));
    ASSERT_TRUE(unpacker.Unpack(step.job, sections));
    std::map<Key, float> received;
    for (size_t i = 0; const uint32_t row : AsSpan<uint32_t>(sections[0].keys)) {
      const uint32_t bits = AsSpan<uint16_t>(sections[0].values)[i++];
      received[row] = std::bit_cast<float>(bits << 16);
    }
    EXPECT_EQ(received, step.kept);
  }
}

TEST(RecentKeys, AMaskMustSuitItsReadAndItsGradients) {
  constexpr size_t kMask = sizeof(StepHeader) + sizeof(SectionHeader) + sizeof(SubsetReference);
  for (const bool beyond_the_keys : {false, true}) {
    ThinnedStep step(100);
    step.frame.data()[kMask] &= ~1;
    if (beyond_the_keys) step.frame.data()[kMask + 15] = 1;
    std::vector<Section> sections = SectionsOf(step.job, step.frame);
    EXPECT_FALSE(step.recent.Recall(sections));
  }
}

TEST(Routing, RefusesUnknownKeysAndMatrices) {
  const pb::JobShape job = TestJob(2);
  const std::vector<Key> keys = {1, 1000};
  EXPECT_THAT(RouteKeys(job, kDense, keys).status().ToString(), HasSubstr("key 1000"));
  EXPECT_THAT(RouteKeys(job, 3, keys).status().ToString(), HasSubstr("no matrix 3"));
}

TEST(StepBuilder, OrdersSectionsAndTicksEveryShard) {
  const pb::JobShape job = TestJob(2);
  StepBuilder step(job);
  ASSERT_TRUE(step.Tick(kCounts).ok());
  ASSERT_TRUE(step.Push(*Route(job, kDense, {5, 3}), std::vector{0.5F, 0.25F}).ok());
  ASSERT_TRUE(step.Tick(kDense).ok());
  const std::vector<Bytes> frames = step.Build({}, std::vector<TaskClock>{7, 8, 9});

  const auto even = SectionsOf(job, frames[0]);
  const auto odd = SectionsOf(job, frames[1]);
  ASSERT_EQ(even.size(), 2);
  ASSERT_EQ(odd.size(), 2);
  EXPECT_EQ(std::tie(even[0].matrix, even[0].clock, even[0].count), std::tuple(kDense, 7, 0));
  EXPECT_EQ(std::tie(odd[1].matrix, odd[1].clock, odd[1].count), std::tuple(kCounts, 9, 0));
  EXPECT_THAT(
      std::vector(AsSpan<uint32_t>(odd[0].keys).begin(), AsSpan<uint32_t>(odd[0].keys).end()),
      ElementsAre(2, 1));
  EXPECT_EQ(AsSpan<float>(odd[0].values)[1], 0.25F);
  EXPECT_TRUE(step.Ticked().empty());
}

TEST(StepBuilder, NarrowsIntegersOnlyIfAllFit) {
  const pb::JobShape job = TestJob(1);
  for (const int64_t value :
       {int64_t{INT32_MIN}, int64_t{INT32_MAX}, INT32_MIN - 1L, INT32_MAX + 1L}) {
    StepBuilder step(job);
    ASSERT_TRUE(step.Push(*Route(job, kCounts, {1, 2}), std::vector<int64_t>{-1, value}).ok());
    const std::vector<Bytes> frames = step.Build({}, std::vector<TaskClock>(3));
    const std::vector<Section> pushed = SectionsOf(job, frames[0]);
    EXPECT_EQ(pushed[0].encoding,
              std::in_range<int32_t>(value) ? Encoding::kInt32 : Encoding::kInt64);
    const auto weights = Weights::Create(job, 0).value();
    weights->Apply(pushed, 0);
    Section read = pushed[0];
    read.encoding = Encoding::kInt64;
    Bytes sums;
    weights->Read({&read, 1}, sums);
    EXPECT_EQ(sums.view(), AsBytes<int64_t>(std::vector<int64_t>{-1, value}));
  }
}

TEST(Read, OfNarrowIntegersIsRefused) {
  Bytes bytes;
  bytes.Put(SectionHeader{.matrix = kCounts, .encoding = Encoding::kInt32});
  std::vector<Section> sections;
  EXPECT_TRUE(ParseSections(TestJob(1), SectionKind::kStep, bytes.view(), sections).ok());
  EXPECT_FALSE(ParseSections(TestJob(1), SectionKind::kRead, bytes.view(), sections).ok());
}

TEST(StepBuilder, ARefusedPushLeavesNoTrace) {
  const pb::JobShape job = TestJob(2);
  StepBuilder step(job);
  const auto keys = Route(job, kDense, {1, 2});
  EXPECT_FALSE(step.Push(*keys, std::vector{1.F, NAN}).ok());
  EXPECT_FALSE(step.Push(*keys, std::vector{-INFINITY, 1.F}).ok());
  EXPECT_FALSE(step.Push(*keys, std::vector{1.F, FLT_MAX}, Encoding::kBfloat16).ok());
  EXPECT_FALSE(step.Push(*keys, std::vector{1.F}).ok());
  EXPECT_FALSE(step.Push(*keys, std::vector<int64_t>{1, 2}).ok());
  EXPECT_FALSE(step.Push(*Route(job, kCounts, {1}), std::vector{1.F}).ok());
  for (const Bytes& frame : step.Build({}, {})) EXPECT_EQ(frame.size(), sizeof(StepHeader));
  EXPECT_TRUE(step.Push(*keys, std::vector{-FLT_MAX, FLT_MAX}).ok());
}

// Answers each shard's share of a read with the values that a step would have pushed there.
TEST(Read, ReturnsValuesInTheOrderOfTheKeys) {
  const pb::JobShape job = TestJob(5);
  const auto dense = Route(job, kDense, {9, 4, 700, 3, 9});
  const auto wide = Route(job, kWide, {UINT64_MAX, 1});
  const auto counts = Route(job, kCounts, {11, 12, 13});
  const std::vector<float> dense_values = {1.1F, 2, 3, 4, 5};
  const std::vector<float> wide_values = {1, 2, 3, -4, 0.5F, 6};
  const std::vector<int64_t> count_values = {INT64_MAX, -1, 0};
  StepBuilder step(job);
  ASSERT_TRUE(step.Push(*dense, dense_values).ok());
  ASSERT_TRUE(step.Push(*wide, wide_values, Encoding::kBfloat16).ok());
  ASSERT_TRUE(step.Push(*counts, count_values).ok());
  Read read =
      Read::Create(job, {{dense}, {wide, 0, Encoding::kBfloat16}, {counts, 0, Encoding::kInt64}}, 0)
          .value();

  for (ShardId shard = 0; const Bytes& frame : step.Build({}, std::vector<TaskClock>(3))) {
    Bytes reply;
    for (const Section& section : SectionsOf(job, frame)) reply.AppendPadded(section.values);
    EXPECT_EQ(read.Awaits(shard), !reply.empty());
    EXPECT_FALSE(read.Accept({.shard = shard}, Bytes("wrong")));
    EXPECT_TRUE(read.Accept({.shard = shard++}, Bytes(reply.view())));
  }
  std::vector<float> floats(5);
  std::vector<int64_t> integers(3);
  ASSERT_TRUE(read.Get(0, floats).ok());
  EXPECT_EQ(floats, dense_values);
  EXPECT_FALSE(read.Get(1, floats).ok());
  floats.resize(6);
  ASSERT_TRUE(read.Get(1, floats).ok());
  EXPECT_EQ(floats, wide_values);
  ASSERT_TRUE(read.Get(2, integers).ok());
  EXPECT_EQ(integers, count_values);
  EXPECT_FALSE(read.Get(3, integers).ok());
}

TEST(Read, ReturnsPackedRowsValuesInTheOrderOfTheKeys) {
  pb::JobShape job = TestJob(3);
  job.mutable_matrices(kDense)->set_rows(1'000'000);
  const auto keys = Route(job, kDense, ScatteredKeys(3000, 1'000'000));
  ASSERT_EQ(keys->form, KeyForm::kPacked);
  std::vector<float> pushed;
  while (pushed.size() < keys->size()) pushed.push_back(FromBfloat16(0x3000 + pushed.size()));
  for (const Encoding encoding : {Encoding::kFloat32, Encoding::kBfloat16}) {
    StepBuilder step(job);
    ASSERT_TRUE(step.Push(*keys, pushed, encoding).ok());
    Read read = Read::Create(job, {{keys, 0, encoding}}, 0).value();
    for (ShardId shard = 0; const Bytes& frame : step.Build({}, std::vector<TaskClock>(3))) {
      Bytes reply;
      reply.AppendPadded(SectionsOf(job, frame)[0].values);
      ASSERT_TRUE(read.Accept({.shard = shard++}, Bytes(reply.view())));
    }
    std::vector<float> pulled(pushed.size());
    ASSERT_TRUE(read.Get(0, pulled).ok());
    EXPECT_EQ(pulled, pushed);
  }
}

TEST(Read, KeysThatAreInOrderGiveTheFramesThatSortingWould) {
  pb::JobShape job = TestJob(3);
  job.mutable_matrices(kDense)->set_rows(1'000'000);
  const std::vector<Key> scattered = ScatteredKeys(3000, 1'000'000);
  std::vector<Key> sorted = scattered;
  std::ranges::stable_sort(sorted, {}, [](Key key) { return std::pair(key % 3, key / 3 >> 16); });
  const auto values_of = [](const std::vector<Key>& keys) {
    std::vector<float> values;
    for (const Key key : keys) values.push_back(FromBfloat16(0x3000 + key % 1000));
    return values;
  };
  const auto keys = Route(job, kDense, sorted);
  EXPECT_TRUE(keys->places.empty());
  StepBuilder step(job);
  ASSERT_TRUE(
      step.Push(*Route(job, kDense, scattered), values_of(scattered), Encoding::kBfloat16).ok());
  const std::vector<Bytes> expected = step.Build({}, std::vector<TaskClock>(3));
  ASSERT_TRUE(step.Push(*keys, values_of(sorted), Encoding::kBfloat16).ok());
  Read read = Read::Create(job, {{keys, 0, Encoding::kBfloat16}}, 0).value();
  for (ShardId shard = 0; const Bytes& frame : step.Build({}, std::vector<TaskClock>(3))) {
    EXPECT_EQ(frame.view(), expected[shard].view());
    Bytes reply;
    reply.AppendPadded(SectionsOf(job, frame)[0].values);
    ASSERT_TRUE(read.Accept({.shard = shard++}, Bytes(reply.view())));
  }
  std::vector<float> pulled(sorted.size());
  ASSERT_TRUE(read.Get(0, pulled).ok());
  EXPECT_EQ(pulled, values_of(sorted));
}

TEST(Read, TakesAReplyWithoutItsZerosButNotACutOne) {
  const pb::JobShape job = TestJob(1);
  const auto keys = Route(job, kDense, ScatteredKeys(1004, 1000));
  std::vector<uint16_t> weights(keys->size(), ToBfloat16(2));
  EXPECT_FALSE(OmitZeros(AsBytes<uint16_t>(weights)));
  std::vector<float> expected;
  for (size_t i = 0; i < weights.size(); ++i) {
    weights[i] = i % 7 < 2 || i == 1003 ? 0x3000 + i : 0;
    expected.push_back(FromBfloat16(weights[i]));
  }
  const Bytes sparse = OmitZeros(AsBytes<uint16_t>(weights)).value();
  EXPECT_LT(sparse.size(), weights.size());

  Read read = Read::Create(job, {{keys, 0, Encoding::kBfloat16}}, 0).value();
  for (size_t size = 0; size < sparse.size(); size += 8) {
    EXPECT_FALSE(read.Accept({}, Bytes(sparse.view().substr(0, size))));
  }
  ASSERT_TRUE(read.Accept({}, Bytes(sparse.view())));
  std::vector<float> pulled(weights.size());
  ASSERT_TRUE(read.Get(0, pulled).ok());
  EXPECT_EQ(pulled, expected);
}

}  // namespace
}  // namespace nightjar::testing
