// Embedding tables, from a worker's calls through the frames to the shards' weights, and back.
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <numeric>

#include "core/session/read.h"
#include "core/session/step_builder.h"
#include "core/table/noise.h"
#include "core/table/testing.h"

namespace nightjar {
namespace {

using ::testing::ElementsAre;
using ::testing::FloatNear;
using ::testing::HasSubstr;
using ::testing::Pointwise;

pb::MatrixSpec Embeddings(uint32_t width, uint32_t min_count, bool bfloat16 = true) {
  pb::MatrixSpec matrix = TestMatrix(pb::MatrixSpec::ROWWISE_ADAGRAD, 0, width);
  matrix.set_min_count(min_count);
  matrix.set_bfloat16(bfloat16);
  matrix.set_age(1);
  return matrix;
}

std::vector<Key> IdRange(Key first, size_t count) {
  std::vector<Key> keys(count);
  std::iota(keys.begin(), keys.end(), first);
  return keys;
}

// All shards of a job with one matrix, and a worker.
class ShardedTable {
 public:
  ShardedTable(uint32_t servers, const pb::MatrixSpec& matrix) : job_(TestJob(servers, {matrix})) {
    for (ShardId shard = 0; shard < servers; ++shard)
      shards_.push_back(*Weights::Create(job_, shard));
  }

  const pb::JobShape& job() const { return job_; }
  Weights& shard(size_t number) const { return *shards_[number]; }
  size_t width() const { return job_.matrices(0).width(); }

  std::shared_ptr<const RoutedKeys> Route(const std::vector<Key>& keys,
                                          const std::vector<uint32_t>& counts = {}) const {
    return *RouteKeys(job_, 0, keys, counts);
  }

  // Returns the size of the frames.
  size_t Push(const RoutedKeys& keys, const std::vector<float>& gradients,
              Encoding encoding = Encoding::kFloat32) {
    StepBuilder step(job_);
    NJ_CHECK(step.Push(keys, gradients, encoding).ok());
    const TaskClock clock = steps_++;
    size_t bytes = 0;
    std::vector<Section> sections;
    for (auto weights = shards_.begin(); const Bytes& frame : step.Build({}, {&clock, 1})) {
      NJ_CHECK(
          ParseSections(job_, SectionKind::kStep, frame.view().substr(sizeof(StepHeader)), sections)
              .ok());
      NJ_CHECK((*weights)->Check(sections).ok());
      (*weights++)->Apply(sections, 1);
      bytes += frame.size();
    }
    return bytes;
  }

  void Occur(const std::vector<Key>& keys, int times = 1) {
    const auto routed = Route(keys);
    while (times-- > 0) Push(*routed, std::vector<float>(keys.size() * width(), 1));
  }

  std::vector<float> Pull(const std::shared_ptr<const RoutedKeys>& keys,
                          Encoding encoding = Encoding::kFloat32) {
    Read read = *Read::Create(job_, {{keys, 0, encoding}}, 0);
    reply_bytes = 0;
    for (ShardId shard = 0; shard < shards_.size(); ++shard) {
      if (!read.Awaits(shard)) continue;
      Bytes request;
      read.AppendRequest(shard, 1, request);
      std::vector<Section> sections;
      NJ_CHECK(ParseSections(job_, SectionKind::kRead, request.view().substr(sizeof(ReadHeader)),
                             sections)
                   .ok());
      NJ_CHECK(shards_[shard]->Check(sections).ok());
      Bytes reply;
      shards_[shard]->Read(sections, reply);
      reply_bytes += reply.size();
      EXPECT_FALSE(read.Accept({.shard = shard}, Bytes(reply.view().substr(0, reply.size() - 8))));
      EXPECT_TRUE(read.Accept({.shard = shard}, std::move(reply)));
    }
    read.NoteMissingRows();
    std::vector<float> values(keys->size() * width(), NAN);
    NJ_CHECK(read.Get(0, values).ok());
    return values;
  }

  // Only for a matrix without noise.
  size_t WithRows(const std::vector<Key>& keys) {
    const std::vector<float> values = Pull(Route(keys));
    return (values.size() - std::ranges::count(values, 0.0F)) / width();
  }

  TableUsage Usage() const {
    TableUsage all;
    for (const auto& shard : shards_) {
      all.rows += shard->Usage()[0].rows;
      all.bytes += shard->Usage()[0].bytes;
    }
    return all;
  }

  ShardedTable WarmStart(uint32_t servers, uint32_t days_later) const {
    pb::MatrixSpec matrix = job_.matrices(0);
    matrix.set_age(matrix.age() + days_later);
    ShardedTable next(servers, matrix);
    for (const Plane plane : {Plane::kValues, Plane::kRowState, Plane::kCounts}) {
      const size_t bytes = RowBytes(matrix, plane);
      const auto deal = [&](const RowBatch& rows) -> absl::Status {
        for (size_t i = 0; i < rows.keys.size(); ++i) {
          const RowBatch row{0, rows.keys.subspan(i, 1), rows.values.substr(i * bytes, bytes)};
          NJ_RETURN_IF_ERROR(
              next.shard(ShardMap(next.job_).ShardOf(matrix, rows.keys[i])).Import(plane, row));
        }
        return absl::OkStatus();
      };
      for (const auto& shard : shards_) NJ_CHECK(shard->Export(plane, deal).ok());
    }
    for (const auto& shard : next.shards_) shard->EndImport();
    return next;
  }

  size_t reply_bytes = 0;  // Of the last pull.

 private:
  pb::JobShape job_;
  std::vector<std::unique_ptr<Weights>> shards_;
  uint64_t steps_ = 0;
};

TEST(EmbeddingsTest, FollowTheRuleAtEveryWidthAndEncoding) {
  std::mt19937 random(1);
  for (const uint32_t width : {1, 2, 9, 17, 30, 43}) {
    for (const auto& [encoding, error] : {std::pair(Encoding::kFloat32, 1e-6F),
                                          {Encoding::kBfloat16, 2e-3F},
                                          {Encoding::kInt8, 3e-3F}}) {
      pb::MatrixSpec matrix = Embeddings(width, 0, /*bfloat16=*/false);
      matrix.set_bias_values(1);
      matrix.set_bias_unit(0.25F);
      matrix.set_l2(0.5F);
      ShardedTable table(2, matrix);
      const auto keys = table.Route(IdRange(0, 150));
      std::vector<float> expected(keys->size() * width);
      std::vector<double> squares(2 * keys->size());
      for (int step = 0; step < 3; ++step) {
        std::vector<float> gradients(expected.size());
        for (size_t i = 0; i < gradients.size(); ++i) {
          // With one scale for a whole row, the bias would leave the others no bits.
          gradients[i] =
              std::normal_distribution<float>()(random) * (i % width == 0 ? 500.0F : 1.0F);
        }
        table.Push(*keys, gradients, encoding);
        const auto follow = [&](size_t first, size_t size, double& sum, double rate, double beta) {
          for (size_t i = first; i < first + size; ++i)
            sum += std::pow(gradients[i], 2) / static_cast<double>(size);
          for (size_t i = first; i < first + size; ++i) {
            expected[i] -= static_cast<float>((gradients[i] + 0.5 * expected[i]) /
                                              (beta + std::sqrt(sum) / rate + 0.5));
          }
        };
        for (size_t row = 0; row < keys->size(); ++row) {
          follow(row * width, 1, squares[2 * row], 0.05, 4);
          follow(row * width + 1, width - 1, squares[2 * row + 1], 0.1, 1);
        }
      }
      EXPECT_THAT(table.Pull(keys), Pointwise(FloatNear(error), expected)) << width;
      EXPECT_THAT(table.Pull(keys, Encoding::kBfloat16),
                  Pointwise(FloatNear(error + 2e-3F), expected));
    }
  }
}

// Replicas may run on different processors. A build under TSan has no wide vectors.
TEST(EmbeddingsTest, EachValueReadsTheSquaresThatSetItsSteps) {
  pb::MatrixSpec matrix = Embeddings(3, 1);
  matrix.set_bias_values(1);
  ShardedTable table(2, matrix);
  table.Push(*table.Route({7}), {2, 1, 3});
  EXPECT_THAT(table.Pull(table.Route({8, 7}), Encoding::kSquares), ElementsAre(0, 0, 0, 4, 5, 5));
}

TEST(EmbeddingsTest, ARestartingTableEndsWithTheLastEpochsPushesInAnyOrder) {
  pb::MatrixSpec matrix = Embeddings(3, 1, /*bfloat16=*/false);
  matrix.set_restarts_each_epoch(true);
  const std::vector<Key> keys = IdRange(1, 200);
  const std::vector<Key> more = IdRange(1, 300);  // The last epoch lacks some of them.
  const auto push = [](ShardedTable& table, const std::vector<Key>& ids, uint16_t epochs_left) {
    table.Push(**RouteKeys(table.job(), 0, ids, {}, {epochs_left}),
               std::vector<float>(3 * ids.size(), 1.0F + static_cast<float>(epochs_left)));
  };
  ShardedTable last_alone(2, matrix);
  for (int i = 0; i < 2; ++i) push(last_alone, keys, 0);
  const std::vector<float> expected = last_alone.Pull(last_alone.Route(more));
  ASSERT_EQ(last_alone.WithRows(more), keys.size());

  std::vector<uint16_t> order = {0, 0, 1, 2, 5};
  do {
    ShardedTable table(2, matrix);
    for (const uint16_t epochs_left : order)
      push(table, epochs_left > 0 ? more : keys, epochs_left);
    EXPECT_EQ(table.Pull(table.Route(more)), expected);
    EXPECT_EQ(table.WarmStart(3, 0).Usage().rows, keys.size());
    // An earlier epoch sees its own rows, and never those that hold the labels of a later one.
    const std::vector<float> earlier = table.Pull(*RouteKeys(table.job(), 0, more, {}, {1}));
    for (size_t i = 0; i < earlier.size(); ++i) ASSERT_EQ(earlier[i] != 0, i >= 3 * keys.size());
  } while (std::ranges::next_permutation(order).found);
}

TEST(EmbeddingsTest, OnlyAFrequentIdKeepsATraceOfItsEarlierEpoch) {
  pb::MatrixSpec matrix = Embeddings(3, 1, /*bfloat16=*/false);
  matrix.set_bias_values(1);
  matrix.set_restarts_each_epoch(true);
  ShardedTable table(1, matrix);
  const auto in_epoch = [&](uint16_t left) {
    return *RouteKeys(table.job(), 0, IdRange(7, 2), {}, {left});
  };
  for (int push = 0; push < 128; ++push) table.Push(*in_epoch(1), {4, 1, 1, 0.01F, 1, 1});
  std::vector<float> expected = table.Pull(in_epoch(1));
  ASSERT_TRUE(std::ranges::all_of(expected, [](float value) { return value < -1e-3F; }));
  for (size_t i = 0; i < expected.size(); ++i) expected[i] *= i < 3 ? 0.25F : 0;
  table.Push(*in_epoch(0), std::vector<float>(6, 1e-30F));
  EXPECT_THAT(table.Pull(in_epoch(0)), testing::Pointwise(testing::FloatNear(1e-4F), expected));
  EXPECT_THAT(table.Pull(in_epoch(0), Encoding::kSquares), testing::Each(0));
}

TEST(EmbeddingsTest, EveryProcessorGivesTheSameBits) {
  uint64_t digest = 0;
  for (const bool bfloat16 : {false, true}) {
    pb::MatrixSpec matrix = Embeddings(40, 0, bfloat16);
    matrix.set_bias_values(1);
    matrix.set_l2(0.25F);
    matrix.set_init_scale(0.1F);
    ShardedTable table(1, matrix);
    const auto keys = table.Route(IdRange(0, 100));
    for (const Encoding encoding : {Encoding::kFloat32, Encoding::kBfloat16, Encoding::kInt8}) {
      std::vector<float> gradients(4000);
      for (float& gradient : gradients)
        gradient = static_cast<float>(static_cast<int32_t>(Mix64(++digest))) * 0x1p-30F;
      table.Push(*keys, gradients, encoding);
      for (const float value : table.Pull(keys))
        digest = Mix64(digest + std::bit_cast<uint32_t>(value));
    }
  }
  EXPECT_EQ(digest, 5342140927532154775U);
}

TEST(EmbeddingsTest, StepsFarBelowTheLastBitStillAddUp) {
  std::vector<double> means;
  for (const bool bfloat16 : {false, true}) {
    pb::MatrixSpec matrix = Embeddings(17, 0, bfloat16);
    matrix.set_bias_values(1);
    ShardedTable table(1, matrix);
    const auto keys = table.Route(IdRange(0, 1000));
    table.Push(*keys, std::vector<float>(17'000, 1e5F));  // Later squares vanish beside this one.
    for (int step = 0; step < 200; ++step) table.Push(*keys, std::vector<float>(17'000, 10));
    const std::vector<float> values = table.Pull(keys);
    for (const size_t column : {0, 1, 16}) {
      double& mean = means.emplace_back();
      for (size_t i = column; i < values.size(); i += 17) mean += values[i] / 1000;
    }
  }
  for (const double mean : means) EXPECT_NEAR(mean, -0.102, 1.5e-4);
}

TEST(EmbeddingsTest, ValuesStayFiniteUnderTheLargestGradients) {
  for (const Encoding encoding : {Encoding::kFloat32, Encoding::kBfloat16, Encoding::kInt8}) {
    pb::MatrixSpec matrix = Embeddings(3, 0);
    matrix.set_beta(0);
    ShardedTable table(1, matrix);
    const auto keys = table.Route({1, 1, 2});
    table.Push(*keys, {3e38F, -3e38F, 0, 3e38F, -3e38F, 0, 0, 0, 0}, encoding);
    const std::vector<float> row = {-0.122F, 0.122F, 0, -0.122F, 0.122F, 0, 0, 0, 0};
    EXPECT_THAT(table.Pull(keys), Pointwise(FloatNear(2e-3F), row));
  }
}

TEST(EmbeddingsTest, AnIdWithoutARowReadsAsTheRowThatItWillGet) {
  pb::MatrixSpec matrix = Embeddings(5, 3);
  matrix.set_init_scale(0.5F);
  matrix.set_bias_values(1);
  matrix.set_noise_seed(7);
  ShardedTable table(3, matrix);
  std::vector<float> fresh(5);
  Noise(matrix, 7).Fill(42, fresh);
  EXPECT_TRUE(fresh[0] == 0 && fresh[4] != 0);
  table.Occur({42, 42});
  EXPECT_EQ(table.Usage().rows, 0);
  EXPECT_EQ(table.Pull(table.Route({42})), fresh);
  table.Push(*table.Route({42}), std::vector<float>(5));
  EXPECT_EQ(table.Usage().rows, 1);
  EXPECT_EQ(table.Pull(table.Route({42})), fresh);
}

TEST(EmbeddingsTest, OnlyIdsThatHaveARowOrEarnOneAtOnceCostValues) {
  ShardedTable table(1, Embeddings(16, 5));
  table.Occur({0}, 5);
  std::vector<uint32_t> counts(640, 4);
  counts[1] = 1000;
  const auto keys = table.Route(IdRange(0, counts.size()), counts);
  const std::vector<float> before = table.Pull(keys, Encoding::kBfloat16);
  EXPECT_EQ(table.reply_bytes, 640 / 8 + 32);
  EXPECT_LT(table.Push(*keys, std::vector<float>(before.size(), 1), Encoding::kInt8),
            640 * 9 + 200);
  const std::vector<float> after = table.Pull(keys);
  EXPECT_LT(after[0], before[0]);
  EXPECT_LT(after[16], 0);
  EXPECT_EQ(table.Usage().rows, 2);
  table.Push(*keys, before);
  EXPECT_EQ(table.Usage().rows, 640);
}

TEST(EmbeddingsTest, CountsFollowTheirIdsToAnyNumberOfServers) {
  for (const size_t ids : {30, 200'000}) {
    ShardedTable table(1, Embeddings(1, 5));
    for (const uint32_t servers : {7, 300, 2, 3}) {
      table.Occur(IdRange(0, ids));
      table = table.WarmStart(servers, 0);
    }
    EXPECT_LE(table.Usage().rows, ids / 1000);
    table.Occur(IdRange(0, ids));
    EXPECT_GE(table.Usage().rows, ids - ids / 1000);
    table.Occur(IdRange(0, ids), 5);
    EXPECT_EQ(table.WithRows(IdRange(0, ids)), ids);
  }
}

// In a shard of two slots, the entries of a small table are as short as after a dozen splits.
TEST(EmbeddingsTest, ACountOutlastsTheBitsOfItsEntry) {
  std::vector<Key> ids;
  for (Key key = 0; ids.size() < 2000; ++key) {
    if (SlotOf(key) < 2) ids.push_back(key);
  }
  const std::vector<Key> early(ids.begin(), ids.begin() + 10);
  ShardedTable table(1, Embeddings(1, 2));
  table.Occur(early);
  table = table.WarmStart(1 << (kSlotBits - 1), 0);
  const uint64_t unsplit = table.Usage().bytes;
  table.Push(*table.Route(ids, std::vector<uint32_t>(ids.size())), std::vector<float>(ids.size()));
  EXPECT_GT(table.Usage().bytes, unsplit);
  EXPECT_EQ(table.Usage().rows, 0);
  table.Occur(early);
  EXPECT_EQ(table.WithRows(early), early.size());
}

TEST(EmbeddingsTest, CountsFadeAndRowsExpireSoTheSizeStaysBounded) {
  pb::MatrixSpec matrix = Embeddings(1, 5);
  matrix.set_expire_after(2);
  matrix.set_age(UINT16_MAX - 9);  // Stamps have 16 bits.
  ShardedTable table(2, matrix);
  const std::vector<Key> nightly = IdRange(0, 100);
  const std::vector<Key> seldom = IdRange(100, 100);
  const auto passing = [](Key night) { return IdRange((night + 1) << 32, 1000); };
  for (uint32_t night = 0; night < 30; ++night) {
    table.Occur(nightly);
    if (night % 3 == 0) table.Occur(seldom);
    table.Occur(passing(night), 10);
    table.Occur(IdRange(Key{night + 1} << 40, 10'000));
    table = table.WarmStart(2 + night % 3, 1);
    EXPECT_LT(table.Usage().bytes, 300'000);
    if (night < 9) continue;
    EXPECT_THAT((std::vector{table.WithRows(nightly), table.WithRows(seldom),
                             table.WithRows(passing(night - 1)), table.WithRows(passing(night - 2)),
                             table.Usage().rows}),
                ElementsAre(100, 0, 1000, 0, 2100));
  }
}

TEST(EmbeddingsTest, ARowOfSeventeenValuesTakesAtMost72Bytes) {
  ShardedTable table(1, Embeddings(17, 0));
  for (Key first = 0; first < 150'000; first += 2100) {
    table.Occur(IdRange(first, 2100));
    EXPECT_LE(table.Usage().bytes, 72 * (first + 2100));
  }
}

TEST(EmbeddingsTest, ASnapshotAndDeltasTakenUnderLoadRestoreEveryBit) {
  const pb::MatrixSpec matrix = Embeddings(17, 3);
  ShardedTable busy(2, matrix), calm(2, matrix), restored(2, matrix);
  const auto step = [](ShardedTable& table, Key number) {
    table.Occur(IdRange(number * 9000, 40'000));
  };
  const auto bits_of = [](Weights& weights) {
    std::string bits;
    weights.BeginSnapshot();
    while (const auto chunk = weights.NextSnapshotChunk()) bits += chunk->view();
    return bits;
  };
  Generation since = 0;
  for (Key round = 0; round < 6; ++round) {
    round == 0 ? busy.shard(0).BeginSnapshot() : busy.shard(0).BeginDelta(since);
    since = busy.shard(0).StartGeneration();
    step(busy, round);
    if (round > 0) restored.shard(0).PrepareForDelta();
    while (const auto chunk = busy.shard(0).NextSnapshotChunk()) {
      ASSERT_TRUE(restored.shard(0).Restore(chunk->view()).ok());
    }
    ASSERT_TRUE(bits_of(restored.shard(0)) == bits_of(calm.shard(0))) << round;
    if (round < 5) step(calm, round);
  }
  // Pages must also split at the same moments from here on.
  for (ShardedTable* table : {&calm, &restored}) {
    table->Push(*table->Route(IdRange(1'000'000, 100'000)), std::vector<float>(1'700'000));
  }
  EXPECT_TRUE(bits_of(restored.shard(0)) == bits_of(calm.shard(0)));
  EXPECT_GT(calm.Usage().rows, 20'000);
}

TEST(EmbeddingsTest, RefuseWhatTheyCannotDo) {
  const pb::JobShape job =
      TestJob(1, {Embeddings(2, 2), TestMatrix(pb::MatrixSpec::FLOAT_SUM, 0, 2)});
  const std::vector<Key> key = {1};
  const std::vector<float> row = {1, 2};
  EXPECT_THAT(std::string(RouteKeys(job, 0, key, std::vector<uint32_t>(2)).status().message()),
              HasSubstr("counts"));
  StepBuilder step(job);
  EXPECT_FALSE(step.Push(**RouteKeys(job, 1, key), row, Encoding::kInt8).ok());
  EXPECT_FALSE(Read::Create(job, {{*RouteKeys(job, 0, key), 0, Encoding::kInt8}}, 0).ok());

  ASSERT_TRUE(step.Push(**RouteKeys(job, 0, key), row, Encoding::kInt8).ok());
  const Bytes frame = std::move(step.Build({}, std::vector<TaskClock>(2, 0))[0]);
  const auto passes = [&](size_t offset, ByteView edit) {
    Bytes edited(frame.view().substr(sizeof(StepHeader)));
    edit.copy(edited.data() + sizeof(SectionHeader) + sizeof(Key) + offset, edit.size());
    std::vector<Section> sections;
    return ParseSections(job, SectionKind::kStep, edited.view(), sections).ok() &&
           (*Weights::Create(job, 0))->Check(sections).ok();
  };
  EXPECT_TRUE(passes(0, ""));
  EXPECT_FALSE(passes(0, "\x02"));       // More gradients than keys.
  EXPECT_FALSE(passes(8, "\x01"));       // A gradient that no mark claims.
  EXPECT_FALSE(passes(16, "\x80\x7f"));  // An infinite scale.
}

// How far 100 pushes move a row along the unit vector `direction`, if all of them saw it 0.1 short
// of its best. Each has 256 rows at even odds: a curvature of 64, and a deviation of 8 by chance.
float MovedByLatePushes(const std::vector<float>& direction, bool damped) {
  constexpr int kLatePushes = 100;
  pb::MatrixSpec matrix = Embeddings(direction.size(), 1, false);
  matrix.set_bias_values(1);
  matrix.set_learning_rate(0.15F);
  matrix.mutable_schedule()->set_late_rows(damped ? kLatePushes : 0);  // A push counts as one row.
  ShardedTable table(1, matrix);
  const auto keys = table.Route({7});
  const auto push = [&](float slope) {
    std::vector<float> gradient = direction;
    for (float& value : gradient) value *= slope;
    table.Push(*keys, gradient);
  };
  const auto position = [&] {
    const std::vector<float> row = table.Pull(keys);
    return std::inner_product(row.begin(), row.end(), direction.begin(), 0.0F);
  };
  for (int i = 0; i < 1000; ++i) push(i % 2 == 0 ? 8.0F : -8.0F);
  const float before = position();
  for (int i = 0; i < kLatePushes; ++i) push(64 * -0.1F);
  return position() - before;
}

TEST(EmbeddingsTest, LatePushesOvershootUnlessTheyAreDamped) {
  const std::vector<float> bias = {1, 0, 0, 0, 0};
  const std::vector<float> others = {0, 0.5F, -0.5F, 0.5F, 0.5F};
  for (const std::vector<float>& direction : {bias, others}) {
    EXPECT_GT(MovedByLatePushes(direction, false), 0.3);
    EXPECT_NEAR(MovedByLatePushes(direction, true), 0.1, 0.02);
  }
}

}  // namespace
}  // namespace nightjar
