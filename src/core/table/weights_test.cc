#include "core/table/weights.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <cmath>
#include <fstream>
#include <map>
#include <random>

#include "core/protocol/packed_rows.h"
#include "core/table/testing.h"
#include "core/table/zeroed_memory.h"

namespace nightjar {
namespace {

using ::testing::HasSubstr;
using Spec = pb::MatrixSpec;

std::unique_ptr<Weights> Fresh(const pb::JobShape& job, ShardId shard = 0) {
  return Weights::Create(job, shard).value();
}

TEST(Weights, ALargeDenseMatrixHasItsMemoryBeforeTheFirstStep) {
  const auto resident_bytes = [] {
    int64_t pages = 0;
    std::ifstream("/proc/self/statm") >> pages >> pages;
    return pages * getpagesize();
  };
  for (const Spec::Rule rule : {Spec::WINDOW_ADAGRAD, Spec::WINDOW_ADAM}) {
    pb::JobShape job;
    job.set_workers(1);
    job.set_servers(1);
    Spec& matrix = *job.add_matrices();
    matrix.set_name("dense");
    matrix.set_rule(rule);
    matrix.set_learning_rate(0.1F);
    matrix.set_beta(1);
    matrix.set_rows(1 << 19);
    matrix.set_width(16);
    const int64_t before = resident_bytes();
    const std::unique_ptr<Weights> weights = Fresh(job);
    EXPECT_GT(resident_bytes() - before, 60 << 20) << rule;
  }
}

// FTRL-Proximal as published, one step for each window, in doubles.
struct ReferenceValue {
  double z = 0;
  double squares = 0;
  double sum = 0;

  double Divisor(const Spec& spec) const {
    return spec.beta() + std::sqrt(squares) / spec.learning_rate();
  }
  double Value(const Spec& spec) const {
    return std::abs(z) <= spec.l1() ? 0 : (std::copysign(spec.l1(), z) - z) / Divisor(spec);
  }
  ReferenceValue Closed(const Spec& spec) const {
    ReferenceValue next{0, squares + sum * sum, 0};
    next.z = z + sum - (next.Divisor(spec) - Divisor(spec)) * Value(spec);
    return next;
  }
};

void CompareWithReference(uint64_t rows, uint32_t width, float l1) {
  constexpr size_t kKeys = 700;
  pb::JobShape job = TestJob(1, {TestMatrix(Spec::WINDOW_ADAGRAD, rows, width)});
  job.mutable_matrices(0)->set_l1(l1);
  job.set_window_rows(25);
  const Spec& spec = job.matrices(0);
  const auto weights = Fresh(job);
  std::vector<ReferenceValue> reference(kKeys * width);
  std::vector<Key> all(kKeys);
  std::iota(all.begin(), all.end(), 0);
  std::mt19937_64 random(1);
  size_t zeros = 0;
  for (int step = 1; step <= 20; ++step) {
    std::vector<Key> keys(300);  // With duplicates.
    std::vector<float> values;
    for (Key& key : keys) {
      key = random() % kKeys;
      for (size_t j = 0; j < width; ++j) {
        values.push_back(std::normal_distribution<float>()(random));
        reference[key * width + j].sum += values.back();
      }
    }
    TestStep(job).Add<float>(0, keys, values).ApplyTo(*weights, 10);
    const std::vector<float> read = ReadRows<float>(job, *weights, 0, all);
    for (size_t i = 0; i < read.size(); ++i) {
      const ReferenceValue closed = reference[i].Closed(spec);
      ASSERT_NEAR(read[i], closed.Value(spec), 1e-6) << "step " << step << ", value " << i;
      if (std::abs(closed.z) < 0.99 * l1) {
        ASSERT_EQ(read[i], 0);
        zeros += closed.squares > 0 ? 1 : 0;
      }
      if (step % 3 == 0) reference[i] = closed;
    }
  }
  EXPECT_EQ(zeros > 0, l1 > 0);
}

TEST(Adagrad, MatchesTheReferenceInEveryLayout) {
  for (const float l1 : {0.0F, 0.8F}) {
    CompareWithReference(700, 1, l1);
    CompareWithReference(700, 19, l1);
    CompareWithReference(0, 1, l1);
    CompareWithReference(0, 5, l1);
  }
}

TEST(Adagrad, L2SettlesWhereItBalancesTheGradient) {
  pb::JobShape job = TestJob(1, {TestMatrix(Spec::WINDOW_ADAGRAD, 4, 1)});
  job.mutable_matrices(0)->set_l2(20);
  const auto weights = Fresh(job);
  for (int step = 0; step < 2000; ++step) TestStep(job).Add<float>(0, {2}, {-1}).ApplyTo(*weights);
  EXPECT_NEAR(ReadRows<float>(job, *weights, 0, {2})[0], 1 / 20.0, 1e-4);
}

TEST(Adagrad, WindowsCountStepsWhenNoRowsAreSet) {
  pb::JobShape job = TestJob(1, {TestMatrix(Spec::WINDOW_ADAGRAD, 4, 1)});
  job.set_workers(2);
  const auto weights = Fresh(job);
  for (const float push : {3.0F, -3.0F, 3.0F})
    TestStep(job).Add<float>(0, {1}, {push}).ApplyTo(*weights);
  EXPECT_FLOAT_EQ(ReadRows<float>(job, *weights, 0, {1})[0], -3 / (1 + 3 / 0.1F));
}

TEST(Weights, SummedRowsArePlainSumsWithoutNoiseOrL1) {
  for (const uint64_t rows : {0, 10}) {
    for (const float noise : {0.0F, 1.0F}) {
      Spec spec = TestMatrix(Spec::WINDOW_ADAGRAD, rows, 1);
      spec.set_summed_rows(1);
      spec.set_l1(100);
      spec.set_init_scale(noise);
      const pb::JobShape job = TestJob(1, {spec});
      const auto weights = Fresh(job);
      TestStep(job).Add<float>(0, {0, 1, 0}, {0.5, 1, 0.25}).ApplyTo(*weights);
      EXPECT_THAT(ReadRows<float>(job, *weights, 0, {0, 1}), testing::ElementsAre(0.75, 0));
    }
  }
}

TEST(Weights, IntegersAreExactAndWrap) {
  constexpr int64_t kMax = std::numeric_limits<int64_t>::max();
  const pb::JobShape job = TestJob(1, {TestMatrix(Spec::INTEGER_SUM, 0, 2)});
  const auto weights = Fresh(job);
  TestStep(job).Add<int64_t>(0, {~Key{0}, ~Key{0}}, {kMax - 3, kMax, 2, 1}).ApplyTo(*weights);
  EXPECT_THAT(ReadRows<int64_t>(job, *weights, 0, {~Key{0}, 0}),
              testing::ElementsAre(kMax - 1, -kMax - 1, 0, 0));
}

TEST(Weights, HugePushesLeaveFiniteValues) {
  constexpr float kHuge = std::numeric_limits<float>::max();
  Spec harsh = TestMatrix(Spec::WINDOW_ADAGRAD, 4, 1);
  harsh.set_beta(0);
  harsh.set_l1(1e9);
  harsh.set_l2(1e9);
  pb::JobShape job = TestJob(
      1, {TestMatrix(Spec::FLOAT_SUM, 4, 1), harsh, TestMatrix(Spec::WINDOW_ADAGRAD, 0, 1)});
  job.set_workers(2);
  const auto weights = Fresh(job);
  for (const float push : {1e-30F, 0.0F, kHuge, kHuge, -kHuge, -kHuge, kHuge, -kHuge, kHuge}) {
    for (MatrixId matrix = 0; matrix < 3; ++matrix) {
      TestStep(job).Add<float>(matrix, {1, 1}, {push, push}).ApplyTo(*weights);
      for (const float value : ReadRows<float>(job, *weights, matrix, {0, 1})) {
        ASSERT_TRUE(std::isfinite(FromBfloat16(ToBfloat16(value)))) << matrix << " " << push;
      }
      ASSERT_TRUE(Fresh(job)->Restore(Bytes(SnapshotOf(*weights)).view()).ok());
    }
  }
}

TEST(Weights, NoiseDependsOnlyOnSeedMatrixAndKey) {
  Spec spec = TestMatrix(Spec::FLOAT_SUM, 100, 2001);
  spec.set_init_scale(0.5);
  spec.set_bias_values(1);
  const pb::JobShape one = TestJob(1, {spec, spec});
  const pb::JobShape three = TestJob(3, {spec, spec});
  const std::vector<float> row = ReadRows<float>(one, *Fresh(one), 0, {7});
  EXPECT_EQ(row, ReadRows<float>(three, *Fresh(three, 1), 0, {2}));
  EXPECT_NE(row, ReadRows<float>(one, *Fresh(one), 1, {7}));
  EXPECT_EQ(row[0], 0);
  EXPECT_NEAR(std::inner_product(row.begin(), row.end(), row.begin(), 0.0) / 2000, 0.25, 0.03);

  const auto pushed = Fresh(one);
  TestStep(one).Add<float>(0, {7}, std::vector<float>(2001)).ApplyTo(*pushed);
  EXPECT_EQ(row, ReadRows<float>(one, *pushed, 0, {7}));
}

TEST(Weights, CheckRefusesForeignKeysAndNonFiniteValues) {
  const pb::JobShape job =
      TestJob(2, {TestMatrix(Spec::WINDOW_ADAGRAD, 5, 1), TestMatrix(Spec::FLOAT_SUM, 0, 1)});
  const auto weights = Fresh(job, 1);
  const auto check = [&](MatrixId matrix, Key key, float value) {
    return weights->Check(TestStep(job).Add<float>(matrix, {key}, {value}).sections()).ok();
  };
  EXPECT_TRUE(check(0, 1, 1e38F));
  EXPECT_FALSE(check(0, 2, 1));
  EXPECT_FALSE(check(0, 1, NAN));
  EXPECT_FALSE(check(0, 1, -INFINITY));
  for (Key key = 0; key < 20; ++key) EXPECT_EQ(check(1, key, 1), Mix64(key) % 2 == 1);
}

TEST(Weights, CreateNamesABadSetting) {
  pb::JobShape job = TestJob(1, {TestMatrix(Spec::WINDOW_ADAGRAD, 5, 1)});
  job.mutable_matrices(0)->set_learning_rate(0);
  EXPECT_THAT(Weights::Create(job, 0).status().ToString(), HasSubstr("learning rate"));
}

TEST(Snapshot, IsTheStateAtItsBeginningWhateverFollows) {
  const pb::JobShape job = MixedJob(2, 1'200'000);
  const auto live = Fresh(job);
  const auto still = Fresh(job);
  std::mt19937_64 random(2);
  for (int step = 0; step < 7; ++step) {
    const TestStep pushes = RandomStep(job, 0, 20'000, random);
    pushes.ApplyTo(*live);
    pushes.ApplyTo(*still);
  }

  live->BeginSnapshot();
  ASSERT_TRUE(live->NextSnapshotChunk());  // This snapshot is abandoned.
  live->BeginSnapshot();
  const auto restored = Fresh(job);
  std::vector<TestStep> later;
  std::string streamed;
  uint64_t most_undo_bytes = 0;
  while (const auto chunk = live->NextSnapshotChunk()) {
    most_undo_bytes = std::max(most_undo_bytes, live->UndoBytes());
    ASSERT_TRUE(restored->Restore(chunk->view()).ok());
    streamed += chunk->view();
    for (int i = 0; i < 2; ++i)
      later.emplace_back(RandomStep(job, 0, 3'000, random)).ApplyTo(*live);
  }
  EXPECT_GE(later.size(), 10);
  EXPECT_GT(most_undo_bytes, 10'000);
  EXPECT_EQ(live->UndoBytes(), 0);
  EXPECT_TRUE(streamed == SnapshotOf(*still));
  EXPECT_TRUE(streamed == SnapshotOf(*restored));
  EXPECT_NEAR(static_cast<double>(still->SnapshotBytes()) / static_cast<double>(streamed.size()), 1,
              0.5);

  for (const TestStep& pushes : later) pushes.ApplyTo(*restored);
  EXPECT_TRUE(SnapshotOf(*restored) == SnapshotOf(*live));
}

TEST(Weights, ACopyThatServesNoReadsEndsUpTheSame) {
  for (const uint32_t window_steps : {1, 7, 1000}) {
    Spec spec = TestMatrix(Spec::WINDOW_ADAGRAD, 1'200'000, 1);
    spec.set_summed_rows(2);
    spec.set_l1(0.1F);
    pb::JobShape job = TestJob(1, {spec, TestMatrix(Spec::WINDOW_ADAGRAD, 300, 1)});
    job.set_workers(window_steps);
    const auto primary = Fresh(job);
    const auto backup = Fresh(job);
    std::mt19937_64 random(window_steps);
    for (int step = 1; step <= 400; ++step) {
      const TestStep pushes = RandomStep(job, 0, step % 200 < 100 ? 2000 : step % 3, random);
      pushes.ApplyTo(*primary);
      pushes.ApplyTo(*backup);
      const std::vector<float> read = ReadRows<float>(job, *primary, 0, {0, 5, 50});
      if (step == 230) {
        ASSERT_EQ(read, ReadRows<float>(job, *backup, 0, {0, 5, 50}));
      }
    }
    EXPECT_TRUE(SnapshotOf(*primary) == SnapshotOf(*backup)) << window_steps;
  }
}

// The sanitizer builds use other instructions than the optimized one, and must agree with it.
// Windows that are whole, partly applied, partly queued, and under a snapshot.
TEST(Weights, FoldingAWindowsLastPushesAtOnceChangesNothing) {
  for (const uint32_t rows : {3000, 1 << 21}) {
    pb::JobShape job = MixedJob(1, rows);
    job.set_window_rows(1);
    const auto plain = Fresh(job);
    const auto fused = Fresh(job);
    std::mt19937_64 random(1);
    for (int window = 0; window < 40; ++window) {
      if (window == 30) {
        plain->BeginSnapshot();
        fused->BeginSnapshot();
      }
      const TestStep early = RandomStep(job, 0, window % 3 == 0 ? 0 : random() % 900, random);
      std::vector<Key> keys;
      std::vector<float> sums;
      for (Key key = 0; key < rows; key += 1 + random() % (key < 100 ? 2 : rows / 1000)) {
        keys.push_back(key);
        sums.push_back(static_cast<float>(random() % 200) / 50 - 2);
      }
      TestStep last(job);
      last.Add(0, keys, sums).Add(6, keys, sums);
      std::vector<Section> distinct(last.sections().begin(), last.sections().end());
      for (Section& section : distinct) section.distinct = true;
      early.ApplyTo(*plain);
      early.ApplyTo(*fused);
      last.ApplyTo(*plain, 1);
      fused->Apply(distinct, 1);
    }
    while (const auto chunk = plain->NextSnapshotChunk()) {
      ASSERT_EQ(chunk->view(), fused->NextSnapshotChunk()->view());
    }
    EXPECT_TRUE(SnapshotOf(*plain) == SnapshotOf(*fused));
  }
}

// The first copy is read after every window, so it queues none.
void ExpectQueuedWindowsEndUpTheSame(Offload offload) {
  constexpr uint32_t kRows = 1 << 20;
  pb::JobShape job = MixedJob(1, kRows);
  job.set_window_rows(1);
  const std::array copies = {Fresh(job), Fresh(job)};
  for (const auto& copy : copies) copy->SetOffload(offload);
  std::mt19937_64 random(1);
  for (int window = 0; window < 60; ++window) {
    std::vector<uint32_t> counts(RegionsOf(job, 0));
    std::vector<uint32_t> rows;
    std::vector<uint16_t> lows;
    std::vector<uint16_t> sums;
    for (uint32_t row = window == 50 ? 0 : 3; row < kRows; row += 1 + random() % 50) {
      ++counts[row >> kRegionBits];
      rows.push_back(row);
      lows.push_back(static_cast<uint16_t>(row));
      sums.push_back(ToBfloat16(static_cast<float>(random() % 200) / 50 - 2));
    }
    Bytes packed;
    packed.AppendPadded(AsBytes<uint32_t>(counts));
    packed.AppendPadded(AsBytes<uint16_t>(lows));
    const SectionHeader header{0, static_cast<uint32_t>(rows.size()), 0, Encoding::kBfloat16,
                               KeyForm::kPacked};
    const Section last{header, AsBytes<uint32_t>(rows), AsBytes<uint16_t>(sums), packed.view(),
                       /*distinct=*/true};
    TestStep early(job);
    early.Add<float>(0, {window % 20 == 19 ? rows[9] : 0}, {0.3F});
    for (const auto& copy : copies) {
      early.ApplyTo(*copy);
      copy->Apply({&last, 1}, 1);
    }
    ReadRows<float>(job, *copies[0], 0, {0});
  }
  EXPECT_TRUE(SnapshotOf(*copies[0]) == SnapshotOf(*copies[1]));
}

TEST(Weights, QueuedWindowsEndUpTheSame) {
  ExpectQueuedWindowsEndUpTheSame(RunWhenAwaited);
  ExpectQueuedWindowsEndUpTheSame(RunOnNewThread);
}

TEST(Weights, GiveTheSameBitsOnAnyProcessor) {
  const pb::JobShape job = MixedJob(1, 2000);
  const auto weights = Fresh(job);
  std::mt19937_64 random(4);
  for (int step = 0; step < 31; ++step) RandomStep(job, 0, 500, random).ApplyTo(*weights);
  uint64_t hash = 0;
  const auto add = [&](const RowBatch& rows) {
    for (const Key key : rows.keys) hash = Mix64(hash ^ key);
    for (const char byte : rows.values) hash = Mix64(hash ^ static_cast<uint8_t>(byte));
    return absl::OkStatus();
  };
  for (const Plane plane : {Plane::kValues, Plane::kSquares, Plane::kUnshrunk}) {
    ASSERT_TRUE(weights->Export(plane, add).ok());
  }
  EXPECT_EQ(hash, 16099890477325729592U);  // As in release 0.1.0.
}

TEST(MemoryDeathTest, GrowthThatIsRefusedNamesTheCause) {
  EXPECT_EXIT(ZeroedMemory().GrowTo(size_t{1} << 60), testing::ExitedWithCode(1), "out of memory");
}

TEST(Snapshot, UntouchedRowsTakeNoSpace) {
  EXPECT_LT(SnapshotOf(*Fresh(MixedJob(1, 1'000'000))).size(), 1000);
}

TEST(Snapshot, RestoreSurvivesDamageAndNamesAnUnknownVersion) {
  const pb::JobShape job = MixedJob(1, 50);
  const auto weights = Fresh(job);
  std::mt19937_64 random(3);
  for (int step = 0; step < 4; ++step) RandomStep(job, 0, 4, random).ApplyTo(*weights);
  const std::string chunk = SnapshotOf(*weights);
  size_t refused = 0;
  for (size_t offset = 0; offset < chunk.size(); ++offset) {
    Bytes damaged(chunk);
    damaged.data()[offset] = static_cast<char>(0xff);
    const auto restored = Fresh(job);
    if (!restored->Restore(damaged.view()).ok()) {
      ++refused;
      continue;
    }
    RandomStep(job, 0, 4, random).ApplyTo(*restored);
    ASSERT_TRUE(Fresh(job)->Restore(Bytes(SnapshotOf(*restored)).view()).ok());
  }
  EXPECT_GT(refused, chunk.size() / 10);

  Bytes newer(chunk);
  newer.data()[0] = 2;
  EXPECT_THAT(Fresh(job)->Restore(newer.view()).ToString(), HasSubstr("version 2"));
}

}  // namespace
}  // namespace nightjar
