#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <filesystem>
#include <numeric>
#include <random>

#include "core/table/testing.h"
#include "job/testing.h"
#include "registry/model_io/export.h"
#include "registry/model_io/warm_start.h"
#include "serving/predict/model.h"

namespace nightjar {
namespace {

class MappedWeightsTest : public testing::Test {
 protected:
  static constexpr uint64_t kWeights = 20'000;
  static constexpr uint32_t kShards = 3;

  MappedWeightsTest() {
    std::string name = testing::TempDir() + "nightjar-mapped-weights-XXXXXX";
    folder_ = mkdtemp(name.data());
  }
  ~MappedWeightsTest() override { std::filesystem::remove_all(folder_); }

  // Draws one weight in `every` again, and a third of those become zero.
  pb::ModelIndex Publish(uint64_t every, float bias_shift = 0) {
    pb::JobSpec job =
        WholeJob(TestJob(kShards, {TestMatrix(pb::MatrixSpec::FLOAT_SUM, kWeights, 1)}));
    job.set_model(pb::JobSpec::LR);
    job.set_id(std::to_string(++jobs_));
    job.set_out(folder_);
    job.set_keep(0);  // So the second version may be a delta already.
    if (jobs_ > 1) job.set_init(folder_);
    EXPECT_EQ(PrepareModelFolders(job), absl::OkStatus());
    for (float& weight : std::span(expected_).subspan(1)) {
      if (random_() % every == 0) weight = static_cast<float>(random_() % 3 * (1 + random_() % 99));
    }
    std::vector<pb::ModelPart> parts;
    for (ShardId shard = 0; shard < kShards; ++shard) {
      const auto weights = InitialWeights(job, shard).value();
      std::vector<Key> rows;
      std::vector<float> values;
      for (Key key = shard.value(); key < kWeights; key += kShards) {
        rows.push_back(key / kShards);
        values.push_back(expected_[key]);
      }
      EXPECT_TRUE(weights->Import(Plane::kValues, {0, rows, AsBytes<float>(values)}).ok());
      parts.push_back(ExportPart(job, shard, 0, 1, *weights, bias_shift).value());
    }
    expected_[0] += bias_shift;
    EXPECT_EQ(PublishModel(job, parts, {}), absl::OkStatus());
    return ReadManifest(folder_)->index;
  }

  absl::StatusOr<std::unique_ptr<Model>> Load(const Model* earlier = nullptr) const {
    return Model::Load(folder_, LoadOptions{.earlier = earlier, .least_mapped_weights = 0});
  }
  bool IsServed(const Model& model) const {
    std::vector<Key> keys(kWeights);
    std::iota(keys.begin(), keys.end(), 0);
    std::vector<float> served(kWeights);
    model.matrix(0).Copy(keys, served);
    return served == expected_;
  }
  void FlipBit(const pb::ModelPart& part) const {
    const std::string path = FileOf(folder_, part, PartKind::kWeights).url;
    std::string bytes = ReadBlob(path).value();
    bytes[bytes.size() - 8] ^= 1;
    ASSERT_EQ(WriteBlob(path, bytes), absl::OkStatus());
  }

  std::string folder_;
  int jobs_ = 0;
  std::mt19937_64 random_{1};
  std::vector<float> expected_ = std::vector<float>(kWeights);
};

TEST_F(MappedWeightsTest, DeltasAreServedOverABaseThatIsNotReadAgain) {
  const pb::ModelPart base = Publish(1).parts(1);
  std::unique_ptr<Model> model = Load().value();
  ASSERT_TRUE(model->matrix(0).finds_ahead());
  EXPECT_TRUE(IsServed(*model));
  for (int deltas = 1; deltas <= 3; ++deltas) {
    const pb::ModelIndex index = Publish(10);
    ASSERT_EQ(index.bases_size(), deltas);
    FlipBit(index.parts(2));
    EXPECT_THAT(Load(model.get()).status().ToString(), testing::HasSubstr("is damaged"));
    FlipBit(index.parts(2));
    FlipBit(base);
    EXPECT_THAT(Load().status().ToString(), testing::HasSubstr("is damaged"));
    model = Load(model.get()).value();
    FlipBit(base);
    EXPECT_TRUE(IsServed(*model));
    EXPECT_TRUE(IsServed(*Load().value()));
  }
}

// A bias that only the calibration has set is written after all other rows.
TEST_F(MappedWeightsTest, RowsOutOfOrderAreCopied) {
  Publish(1, /*bias_shift=*/0.5F);
  const std::unique_ptr<Model> model = Load().value();
  EXPECT_THAT(model->sharing().ToString(), testing::HasSubstr("out of order"));
  EXPECT_TRUE(IsServed(*model));
}

TEST(RankedWeightsTest, AGroupMayLieInSeveralBlocks) {
  const auto weights = std::make_shared<RankedWeights>(200);
  const std::vector<std::vector<float>> blocks{{1, 70}, {71}, {100, 127, 128}};
  for (const std::vector<float>& block : blocks) {
    ASSERT_TRUE(
        weights->AddInPlace(std::vector<Key>(block.begin(), block.end()), block.data(), block));
  }
  const RankedMatrix matrix({{weights, nullptr}});
  std::vector<Key> stored;
  for (Key key = 0; key < 200; ++key) {
    const float* found = nullptr;
    matrix.Find({&key, 1}, nullptr, &found);
    if (found == nullptr) continue;
    EXPECT_EQ(*found, stored.emplace_back(key));
  }
  EXPECT_THAT(stored, testing::ElementsAre(1, 70, 71, 100, 127, 128));
}

}  // namespace
}  // namespace nightjar
