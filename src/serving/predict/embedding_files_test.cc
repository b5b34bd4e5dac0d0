// The new kinds of table on their way through model files: to a scorer, to `dump`, and to the
// shards of a later job.
#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <filesystem>
#include <fstream>
#include <map>

#include "core/table/testing.h"
#include "job/testing.h"
#include "registry/model_io/export.h"
#include "registry/model_io/warm_start.h"
#include "serving/predict/dump.h"
#include "serving/predict/key_filter.h"
#include "serving/predict/model.h"

namespace nightjar {
namespace {

class EmbeddingFilesTest : public testing::Test {
 protected:
  using Table = std::map<Key, std::vector<float>>;
  static constexpr MatrixId kHalves = 0;
  static constexpr MatrixId kLayer = 1;
  static constexpr MatrixId kNoisy = 2;
  static constexpr uint64_t kLayerRows = 700;

  EmbeddingFilesTest() {
    std::string name = testing::TempDir() + "nightjar-embedding-files-XXXXXX";
    folder_ = mkdtemp(name.data());
  }
  ~EmbeddingFilesTest() override { std::filesystem::remove_all(folder_); }

  pb::JobSpec Submit(uint32_t servers, const std::string& init = "") {
    using Spec = pb::MatrixSpec;
    pb::JobSpec job = WholeJob(TestJob(servers, {TestMatrix(Spec::ROWWISE_ADAGRAD, 0, 17),
                                                 TestMatrix(Spec::WINDOW_ADAM, kLayerRows, 3),
                                                 TestMatrix(Spec::ROWWISE_ADAGRAD, 0, 2)}));
    job.mutable_matrices(kHalves)->set_bfloat16(true);
    job.mutable_matrices(kLayer)->set_band_bits(6);
    job.mutable_matrices(kLayer)->set_first_shard(servers / 2);
    job.mutable_matrices(kNoisy)->set_init_scale(0.5F);
    job.set_id(std::to_string(++jobs_));
    job.set_out(folder_ / job.id());
    job.set_init(init);
    EXPECT_EQ(PrepareModelFolders(job), absl::OkStatus());
    return job;
  }

  // bfloat16 holds the values exactly. Key 0's are all zero.
  void Invent(const pb::JobSpec& job, MatrixId matrix, uint64_t count) {
    const pb::MatrixSpec& spec = job.matrices(static_cast<int>(matrix));
    for (uint64_t i = 0; i < count; ++i) {
      const Key key = IsSparse(spec) && i % 2 == 1 ? ~Mix64(i - 1) : i;
      for (uint32_t place = 0; place < spec.width(); ++place) {
        tables_[matrix][key].push_back(static_cast<float>(Mix64(key * (place + 1)) % 128) / 16);
      }
    }
  }

  void Publish(const pb::JobSpec& job) const {
    const ShardMap map(job);
    std::vector<pb::ModelPart> parts;
    for (ShardId shard = 0; shard < map.shards(); ++shard) {
      const auto weights = InitialWeights(job, shard).value();
      for (MatrixId matrix = 0; matrix < tables_.size() && job.init().empty(); ++matrix) {
        const pb::MatrixSpec& spec = job.matrices(static_cast<int>(matrix));
        for (const auto& [key, values] : tables_[matrix]) {
          if (map.ShardOf(spec, key) != shard) continue;
          const Key local = map.LocalKey(spec, key);
          std::vector<uint16_t> halves(values.size());
          std::ranges::transform(values, halves.begin(), ToBfloat16);
          const ByteView row = spec.bfloat16() ? AsBytes<uint16_t>(halves) : AsBytes<float>(values);
          ASSERT_EQ(weights->Import(Plane::kValues, {matrix, {&local, 1}, row}), absl::OkStatus());
        }
      }
      parts.push_back(ExportPart(job, shard, 0, 1, *weights).value());
    }
    ASSERT_EQ(PublishModel(job, parts, {}), absl::OkStatus());
  }

  pb::JobSpec FirstNight(uint32_t servers, uint64_t ids) {
    pb::JobSpec job = Submit(servers);
    tables_ = {};
    Invent(job, kHalves, ids);
    Invent(job, kLayer, kLayerRows);
    tables_[kLayer].erase(0);
    Invent(job, kNoisy, std::min<uint64_t>(ids, 50));
    Publish(job);
    return job;
  }

  void ExpectServed(const Model& model) const {
    for (MatrixId matrix = 0; matrix < tables_.size(); ++matrix) {
      std::vector<Key> keys;
      std::vector<float> expected;
      for (const auto& [key, values] : tables_[matrix]) {
        keys.push_back(key);
        expected.insert(expected.end(), values.begin(), values.end());
      }
      std::vector<float> served(expected.size());
      model.matrix(matrix).Copy(keys, served);
      EXPECT_TRUE(served == expected) << matrix;
    }
  }

  static void FlipBit(const std::string& path, uint64_t offset) {
    std::string bytes = ReadBlob(path).value();
    bytes.at(offset) ^= 1;
    ASSERT_EQ(WriteBlob(path, bytes), absl::OkStatus());
  }

  std::filesystem::path folder_;
  int jobs_ = 0;
  std::array<Table, 3> tables_;
};

TEST_F(EmbeddingFilesTest, AScorerFindsEveryRowAndNoOther) {
  for (const uint64_t ids : {0, 1, 2, 9, 20'000}) {
    const pb::JobSpec job = FirstNight(ids == 2 ? 1 : 3, ids);
    const auto model = Model::Load(job.out()).value();
    ExpectServed(*model);
    std::vector<Key> keys(5000);
    std::iota(keys.begin(), keys.end(), 0);
    for (const MatrixId matrix : {kHalves, kNoisy}) {
      const size_t width = model->matrix(matrix).width();
      std::vector<float> values(keys.size() * width);
      std::vector<uint8_t> present(keys.size());
      model->matrix(matrix).Copy(keys, values, present);
      for (const Key key : keys) {
        ASSERT_EQ(present[key] == 1, tables_[matrix].contains(key)) << key << " of " << ids;
        if (present[key] == 1) continue;
        ASSERT_EQ(values[key * width] == 0 && values[key * width + 1] == 0, matrix == kHalves);
      }
    }
    const size_t all = tables_[kHalves].size() + tables_[kNoisy].size();
    EXPECT_THAT(ReadManifest(job.out())->text,
                testing::HasSubstr("\n  \"ids\": " + std::to_string(all) + ","));
  }
}

TEST_F(EmbeddingFilesTest, AFilterKeepsTheRowsThatItWants) {
  const pb::JobSpec job = FirstNight(3, 3000);
  for (Table& table : tables_)
    std::erase_if(table, [](const auto& row) { return row.first % 7 > 0; });
  const auto choose = [&](const pb::ModelIndex& index) {
    auto filter = std::make_unique<KeyFilter>(index.job());
    for (MatrixId matrix = 0; matrix < tables_.size(); ++matrix) {
      for (const auto& row : tables_[matrix])
        filter->Add({.matrix = matrix, .keys = {&row.first, 1}});
    }
    return filter;
  };
  ExpectServed(*Model::Load(job.out(), choose).value());
}

TEST_F(EmbeddingFilesTest, DumpPrintsEachStoredRowOnce) {
  const pb::JobSpec job = FirstNight(3, 3000);
  std::string text;
  const auto keep = [&](std::string_view more) {
    text += more;
    return absl::OkStatus();
  };
  ASSERT_EQ(DumpModel(job.out(), keep), absl::OkStatus());
  std::array<Table, 3> dumped;
  for (const auto line : absl::StrSplit(text, '\n', absl::SkipEmpty())) {
    const std::vector<std::string> fields = absl::StrSplit(line, '\t');
    std::vector<float>& values = dumped.at(std::stoul(fields[0]))[std::stoull(fields[1])];
    for (const std::string& field : std::span(fields).subspan(2))
      values.push_back(std::stof(field));
  }
  EXPECT_TRUE(dumped == tables_);
}

TEST_F(EmbeddingFilesTest, RowsSurviveAnyNumberOfServers) {
  pb::JobSpec job = FirstNight(4, 20'000);
  const Manifest first = ReadManifest(job.out()).value();
  for (const uint32_t servers : {4, 2, 7, 1, 4}) {
    Publish(job = Submit(servers, job.out()));
    ExpectServed(*Model::Load(job.out()).value());
  }
  const Manifest last = ReadManifest(job.out()).value();
  for (int shard = 0; shard < 4; ++shard) {
    EXPECT_EQ(last.index.parts(shard).checksum(), first.index.parts(shard).checksum());
    EXPECT_EQ(last.index.parts(shard).state_checksum(), first.index.parts(shard).state_checksum());
  }
}

TEST_F(EmbeddingFilesTest, AShardReadsLittleMoreThanItsShare) {
  const auto bytes_read = [] {
    std::string name;
    uint64_t bytes = 0;
    std::ifstream("/proc/self/io") >> name >> bytes;
    return bytes;
  };
  const pb::JobSpec first = FirstNight(2, 100'000);
  uint64_t stored = 0;
  for (const Manifest model = ReadManifest(first.out()).value();
       const pb::ModelPart& part : model.index.parts()) {
    EXPECT_LT(part.bytes(), part.ids() * (sizeof(Key) + 17 * sizeof(uint16_t) + 1));
    stored += part.bytes() + part.state_bytes();
  }
  const pb::JobSpec job = Submit(3, first.out());
  const uint64_t before = bytes_read();
  ASSERT_TRUE(InitialWeights(job, 1).ok());  // It has rows in both old parts.
  EXPECT_THAT(bytes_read() - before,
              testing::AllOf(testing::Gt(stored / 4), testing::Lt(stored / 2)));
}

TEST_F(EmbeddingFilesTest, AWarmStartFindsDamageInTheHeadInABlockAndInTheDirectory) {
  const pb::JobSpec first = FirstNight(2, 3000);
  const pb::JobSpec job = Submit(1, first.out());
  const pb::ModelPart part = ReadManifest(first.out())->index.parts(1);
  const PartFile weights = FileOf(first.out(), part, PartKind::kWeights);
  const PartFile state = FileOf(first.out(), part, PartKind::kState);
  for (const auto& [url, offset] : {std::pair(weights.url, weights.head_bytes() - 12),
                                    {weights.url, weights.head_bytes() + 30},
                                    {weights.url, weights.bytes / 2},
                                    {weights.url, weights.bytes - 9},
                                    {state.url, state.bytes / 2},
                                    {state.url, state.bytes - 9}}) {
    FlipBit(url, offset);
    EXPECT_THAT(InitialWeights(job, 0).status().ToString(),
                testing::HasSubstr(url + " is damaged"));
    EXPECT_EQ(absl::IsDataLoss(Model::Load(first.out()).status()), url == weights.url);
    FlipBit(url, offset);
  }
  EXPECT_EQ(InitialWeights(job, 0).status(), absl::OkStatus());
}

TEST_F(EmbeddingFilesTest, AWarmStartRefusesAnotherPrecision) {
  pb::JobSpec job = Submit(2, FirstNight(2, 10).out());
  job.mutable_matrices(kHalves)->set_bfloat16(false);
  EXPECT_THAT(PrepareModelFolders(job).ToString(), testing::HasSubstr("in bfloat16"));
}

}  // namespace
}  // namespace nightjar
