#include "registry/model_io/row_importer.h"

#include <gtest/gtest.h>

#include "core/table/idleness.h"
#include "core/table/testing.h"
#include "job/testing.h"
#include "registry/model_io/features.h"
#include "registry/model_io/table_size.h"

namespace nightjar {
namespace {

// A job's shards, which train on features and hand themselves to the next job.
class Night {
 public:
  // The second matrix never grows.
  Night(uint32_t servers, uint64_t rows, uint32_t expire_after, const Night* last = nullptr)
      : job_(WholeJob(TestJob(servers, {TestMatrix(pb::MatrixSpec::WINDOW_ADAGRAD, rows, 1),
                                        TestMatrix(pb::MatrixSpec::WINDOW_ADAGRAD, 100, 1)}))) {
    job_.mutable_matrices(0)->set_summed_rows(1);
    job_.mutable_matrices(0)->set_expire_after(expire_after);
    job_.mutable_matrices(0)->set_day(last == nullptr ? 1 : last->matrix().day() + 1);
    for (ShardId shard = 0; shard < servers; ++shard) {
      shards_.push_back(Weights::Create(ShapeOf(job_), shard).value());
      if (last != nullptr) Import(*last, shard);
    }
  }

  Key KeyOf(uint64_t id) const { return KeyOfFeature(Mix64(id), matrix().rows()); }

  void Push(Key key, float gradient, MatrixId id = 0) {
    const auto row = static_cast<uint32_t>(ShardMap(job_).LocalKey(matrix(), key));
    Section section;
    section.matrix = id;
    section.count = 1;
    section.keys = AsBytes<uint32_t>({&row, 1});
    section.values = AsBytes<float>({&gradient, 1});
    ShardOf(key).Apply({&section, 1}, 1);
  }

  float Read(Key key, MatrixId id = 0) const {
    return ReadRows<float>(ShapeOf(job_), ShardOf(key), id,
                           {ShardMap(job_).LocalKey(matrix(), key)})[0];
  }

  double Used() const {
    double used = 0;
    const auto count = [&](const RowBatch& rows) {
      if (rows.matrix == 0) used += UsedWeights(matrix(), rows);
      return absl::OkStatus();
    };
    for (const auto& shard : shards_) EXPECT_TRUE(shard->Export(Plane::kSquares, count).ok());
    return used;
  }

 private:
  const pb::MatrixSpec& matrix() const { return job_.matrices(0); }
  Weights& ShardOf(Key key) const { return *shards_[ShardMap(job_).ShardOf(matrix(), key)]; }

  void Import(const Night& last, ShardId shard) {
    RowImporter importer(last.job_, job_, shard, *shards_[shard]);
    for (ShardId old = 0; old < last.shards_.size(); ++old) {
      if (!importer.Needs(old)) continue;
      for (const Plane plane : {Plane::kValues, Plane::kSquares}) {
        const auto import = [&](const RowBatch& rows) { return importer.Import(old, plane, rows); };
        EXPECT_TRUE(last.shards_[old]->Export(plane, import).ok());
      }
    }
  }

  pb::JobSpec job_;
  std::vector<std::unique_ptr<Weights>> shards_;
};

pb::JobSpec NetworkOver(const std::vector<std::string>& columns, uint32_t servers) {
  const auto rule = pb::MatrixSpec::FLOAT_SUM;
  pb::JobSpec job = WholeJob(
      TestJob(servers, {TestMatrix(rule, 0, 1 + 2), TestMatrix(rule, 2 * columns.size() + 1, 1)}));
  job.set_model(pb::JobSpec::DEEP);
  job.mutable_input()->mutable_columns()->Assign(columns.begin(), columns.end());
  return job;
}

TEST(RowImporter, TheRowsOfAFirstLayerFollowTheirColumns) {
  const pb::JobSpec old = NetworkOver({"site", "gone", "ad"}, 3);
  const pb::MatrixSpec& old_layer = old.matrices(kFirstLayerMatrix);
  for (const uint32_t servers : {1, 3, 4, 6}) {
    const pb::JobSpec job = NetworkOver({"ad", "new", "newer", "site"}, servers);
    const pb::MatrixSpec& layer = job.matrices(kFirstLayerMatrix);
    std::vector<float> found;
    for (Key key = 0; key < layer.rows(); ++key) {
      const ShardId shard = ShardMap(job).ShardOf(layer, key);
      const auto weights = Weights::Create(ShapeOf(job), shard).value();
      RowImporter importer(old, job, shard, *weights);
      for (Key old_key = 0; old_key < old_layer.rows(); ++old_key) {
        const ShardId from = ShardMap(old).ShardOf(old_layer, old_key);
        if (!importer.Needs(from)) continue;
        const Key local = ShardMap(old).LocalKey(old_layer, old_key);
        const auto value = static_cast<float>(10 + old_key);
        const RowBatch row{kFirstLayerMatrix, {&local, 1}, AsBytes<float>({&value, 1})};
        ASSERT_TRUE(importer.Import(from, Plane::kValues, row).ok());
      }
      found.push_back(ReadRows<float>(ShapeOf(job), *weights, kFirstLayerMatrix,
                                      {ShardMap(job).LocalKey(layer, key)})[0]);
    }
    EXPECT_EQ(found, (std::vector<float>{14, 15, 0, 0, 0, 0, 10, 11, 16})) << servers;
  }
}

TEST(RowImporter, GrowthKeepsEveryFeaturesWeightOnAnyNumberOfShards) {
  Night first(6, 1000, 30);
  first.Push(kBiasKey, 3);
  for (int id = 1; id <= 500; ++id) first.Push(first.KeyOf(id), static_cast<float>(id));
  for (const uint32_t servers : {1, 4, 6, 9, 12}) {
    for (const uint32_t doublings : {0, 1, 3}) {
      const Night grown(servers, DoubledRows(1000, doublings), 30, &first);
      EXPECT_EQ(grown.Read(kBiasKey), 3);
      EXPECT_EQ(grown.Used(), first.Used());
      for (int id = 1; id <= 1000; ++id) {
        ASSERT_EQ(grown.Read(grown.KeyOf(id)), first.Read(first.KeyOf(id))) << servers;
      }
    }
  }
}

TEST(RowImporter, AMatrixThatDoesNotGrowKeepsItsWeightsBesideOneThatDoes) {
  Night first(4, 1000, 30);
  for (Key key = 1; key < 100; ++key) first.Push(key, static_cast<float>(key), 1);
  const Night grown(4, DoubledRows(1000, 1), 30, &first);
  for (Key key = 1; key < 100; ++key) ASSERT_EQ(grown.Read(key, 1), first.Read(key, 1)) << key;
}

TEST(RowImporter, AWeightExpiresOnlyAfterSoManyJobsWithoutAGradient) {
  // The first model records no idleness, and the low bits of its sums mean nothing.
  auto night = std::make_unique<Night>(2, 100, 0);
  night->Push(kBiasKey, 3);
  for (Key key = 1; key < 100; ++key) night->Push(key, 0.37F * static_cast<float>(key));
  for (int idle_jobs = 0; idle_jobs < 5; ++idle_jobs) {
    night = std::make_unique<Night>(2, 100, 3, night.get());
    EXPECT_EQ(night->Read(kBiasKey), 3);
    EXPECT_NE(night->Read(1), 0);
    for (Key key = 2; key < 100; ++key) ASSERT_EQ(night->Read(key) == 0, idle_jobs >= 3) << key;
    night->Push(1, 1e-20F);  // Too small to change the sum of squares.
  }
  EXPECT_EQ(night->Used(), 1);
}

TEST(RowImporter, ExpiryCanBeTurnedOff) {
  auto night = std::make_unique<Night>(1, 10, kMaxIdleDays);
  night->Push(1, 1);
  const float weight = night->Read(1);
  for (int job = 0; job < 300; ++job) {
    night = std::make_unique<Night>(1, 10, kMaxIdleDays, night.get());
  }
  EXPECT_EQ(night->Read(1), weight);
}

}  // namespace
}  // namespace nightjar
