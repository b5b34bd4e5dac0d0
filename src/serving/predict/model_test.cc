#include "serving/predict/model.h"
#include "serving/predict/dump.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <filesystem>
#include <map>
#include <thread>

#include "core/table/testing.h"
#include "job/testing.h"
#include "registry/model_io/export.h"
#include "registry/model_io/part_file.h"
#include "registry/model_io/swap_file.h"
#include "registry/model_io/warm_start.h"

namespace nightjar {
namespace {

namespace fs = std::filesystem;
using ::testing::HasSubstr;
using Contents = std::map<std::pair<MatrixId, Key>, std::string>;

Report WithLoss(double loss) { return {.eval = Metrics{.logloss = loss}}; }

class ModelTest : public testing::Test {
 protected:
  ModelTest() {
    std::string name = testing::TempDir() + "nightjar-model-XXXXXX";
    folder_ = mkdtemp(name.data());
  }
  ~ModelTest() override { fs::remove_all(folder_); }

  pb::JobSpec Submit(uint32_t servers, const char* out = "model", const char* init = nullptr) {
    pb::JobSpec job = WholeJob(MixedJob(servers, 3000));
    job.set_id(std::to_string(++jobs_));
    job.set_out(folder_ / out);
    job.set_keep(0);
    if (init != nullptr) job.set_init(folder_ / init);
    EXPECT_EQ(PrepareModelFolders(job), absl::OkStatus());
    return job;
  }

  // Step n is the same in every job.
  static std::vector<pb::ModelPart> Train(const pb::JobSpec& job, int first = 0, int end = 4,
                                          Attempt attempt = 1, float bias_shift = 0) {
    std::vector<pb::ModelPart> parts;
    for (ShardId shard = 0; shard < ShardMap(job).shards(); ++shard) {
      const auto weights = InitialWeights(job, shard).value();
      for (int step = first; step < end; ++step) {
        std::mt19937_64 random(step);
        RandomStep(ShapeOf(job), shard, 200, random).ApplyTo(*weights);
      }
      parts.push_back(ExportPart(job, shard, shard.value(), attempt, *weights, bias_shift).value());
    }
    return parts;
  }

  static Contents Load(const pb::JobSpec& job) {
    const auto model = Model::Load(job.out()).value();
    Contents contents;
    for (MatrixId matrix = 0; matrix < static_cast<MatrixId>(job.matrices_size()); ++matrix) {
      model->ForEachRow(matrix, [&](Key key, ByteView row) {
        EXPECT_TRUE(contents.empty() || contents.rbegin()->first < std::pair(matrix, key));
        EXPECT_EQ(model->Row(matrix, key), row);
        contents[{matrix, key}] = row;
      });
    }
    return contents;
  }

  static Contents Publish(const pb::JobSpec& job, int first = 0, int end = 4) {
    EXPECT_EQ(PublishModel(job, Train(job, first, end), WithLoss(0.5)), absl::OkStatus());
    return Load(job);
  }

  // Apart from the copies of report.json, which versions_test.cc counts.
  long Files() const {
    return std::ranges::count_if(
        fs::recursive_directory_iterator(folder_ / "model"), [](const auto& entry) {
          return entry.is_regular_file() && entry.path().extension() != ".copy";
        });
  }

  fs::path folder_;
  int jobs_ = 0;
};

TEST_F(ModelTest, AShiftChangesTheBiasAloneEvenIfThatWasZero) {
  for (const int steps : {0, 100}) {
    Contents expected = Publish(Submit(3), 0, steps);
    std::string& bias = expected[{0, 0}];
    EXPECT_EQ(bias.empty(), steps == 0);
    const float shifted = (bias.empty() ? 0 : AsSpan<float>(bias)[0]) + 0.5F;
    bias = AsBytes(std::span(&shifted, 1));
    const pb::JobSpec job = Submit(3);
    ASSERT_TRUE(PublishModel(job, Train(job, 0, steps, 1, 0.5F), WithLoss(0.5)).ok());
    EXPECT_TRUE(Load(job) == expected);
  }
}

TEST_F(ModelTest, HoldsWhatAReadReturnedWithTheWindowOpen) {
  const pb::JobSpec job = Submit(1);
  const auto weights = InitialWeights(job, 0).value();
  std::mt19937_64 random(1);
  for (int step = 0; step < 4; ++step) RandomStep(ShapeOf(job), 0, 2000, random).ApplyTo(*weights);
  ASSERT_TRUE(PublishModel(job, {ExportPart(job, 0, 0, 1, *weights).value()}, {}).ok());
  const auto model = Model::Load(job.out()).value();
  for (const MatrixId matrix : {0, 2, 6}) {
    for (Key key = 0; key < 750; ++key) {
      ASSERT_EQ(model->Row(matrix, key),
                AsBytes<float>(ReadRows<float>(ShapeOf(job), *weights, matrix, {key})));
    }
  }
}

TEST_F(ModelTest, IsTheSameForAnyNumberOfServers) {
  const Contents one = Publish(Submit(1));
  EXPECT_GT(one.size(), 2000);
  EXPECT_TRUE(one == Publish(Submit(5)));
}

TEST_F(ModelTest, DumpsEveryRowInOrder) {
  using Spec = pb::MatrixSpec;
  pb::JobSpec job = Submit(3);
  *job.mutable_matrices() = WholeJob(TestJob(3, {TestMatrix(Spec::INTEGER_SUM, 0, 1),
                                                 TestMatrix(Spec::INTEGER_SUM, 1 << 20, 1)}))
                                .matrices();
  // Enough for several runs and chunks, with sparse keys both crowded and spread to the very end.
  std::array<std::vector<Key>, 2> keys{{{UINT64_MAX}, {}}};
  for (Key key = 1; key < 1'000'000; ++key) {
    keys[0].push_back(key % 4 == 0 ? key : Mix64(key));
    if (Mix64(key) % 3 == 0) keys[1].push_back(key);
  }
  const auto value_of = [](Key key) { return static_cast<int64_t>(key % 7) - 3; };
  std::vector<pb::ModelPart> parts;
  for (ShardId shard = 0; shard < 3; ++shard) {
    const auto weights = InitialWeights(job, shard).value();
    for (const int matrix : {0, 1}) {
      std::vector<Key> rows;
      std::vector<int64_t> values;
      for (const Key key : keys[matrix]) {
        if (ShardMap(job).ShardOf(job.matrices(matrix), key) != shard) continue;
        rows.push_back(ShardMap(job).LocalKey(job.matrices(matrix), key));
        values.push_back(value_of(key));
      }
      const RowBatch batch{static_cast<MatrixId>(matrix), rows, AsBytes<int64_t>(values)};
      ASSERT_TRUE(weights->Import(Plane::kValues, batch).ok());
    }
    parts.push_back(ExportPart(job, shard, 0, 1, *weights).value());
  }
  ASSERT_TRUE(PublishModel(job, parts, {}).ok());
  std::string expected;
  for (const int matrix : {0, 1}) {
    std::ranges::sort(keys[matrix]);
    for (const Key key : keys[matrix]) {
      if (value_of(key) != 0)
        absl::StrAppend(&expected, matrix, "\t", key, "\t", value_of(key), "\n");
    }
  }
  std::string dumped;
  const auto keep = [&](std::string_view text) {
    dumped += text;
    return absl::OkStatus();
  };
  ASSERT_TRUE(DumpModel(job.out(), keep).ok());
  EXPECT_TRUE(dumped == expected);
}

TEST_F(ModelTest, WarmStartEqualsOneLongRunOnAnyNumberOfServers) {
  const Contents both = Publish(Submit(3, "both"), 0, 10);
  for (const uint32_t servers : {1, 3, 4, 6}) {
    Publish(Submit(4), 0, 6);
    EXPECT_TRUE(both == Publish(Submit(servers, "model", "model"), 6, 10)) << servers;
    EXPECT_EQ(Files(), 2 + 2 * servers * (servers == 4 ? 2 : 1));  // A delta keeps its base.
  }
}

TEST_F(ModelTest, WarmStartRefusesAnotherShapeAndAParentThatIsGone) {
  Publish(Submit(2));
  pb::JobSpec job = Submit(2, "next", "model");
  pb::JobSpec keeper = Submit(2);
  keeper.set_keep(1);
  Publish(keeper);
  EXPECT_TRUE(InitialWeights(job, 0).ok());
  Publish(Submit(2));
  EXPECT_THAT(InitialWeights(job, 0).status().ToString(), HasSubstr("no longer keeps"));
  job.mutable_matrices(1)->set_width(4);
  EXPECT_THAT(PrepareModelFolders(job).ToString(), HasSubstr("width 3"));
}

TEST_F(ModelTest, LoadingNamesADamagedOrMissingPart) {
  const pb::JobSpec job = Submit(2);
  Publish(job);
  const std::string url =
      FileOf(job.out(), ReadManifest(job.out())->index.parts(1), PartKind::kWeights).url;
  const std::string sound = ReadBlob(url).value();
  const auto error = [&] { return Model::Load(job.out()).status().ToString(); };
  for (size_t offset = 0; offset < sound.size(); offset += 1 + offset / 3) {
    std::string damaged = sound;
    damaged[offset] ^= 0x10;
    ASSERT_TRUE(WriteBlob(url, damaged).ok());
    const bool in_version = offset >= 8 && offset < 12;
    ASSERT_THAT(error(),
                HasSubstr(url + (in_version ? " has model format version " : " is damaged")))
        << offset;
  }
  ASSERT_TRUE(WriteBlob(url, std::string(sound).replace(8, 1, "\2")).ok());
  EXPECT_THAT(error(), HasSubstr("version 2; this program reads only 1"));
  fs::resize_file(url, 16);
  EXPECT_THAT(error(), HasSubstr(url + " is damaged"));
  fs::remove(url);
  EXPECT_THAT(error(), HasSubstr(url + " is missing"));
}

TEST_F(ModelTest, AnUnknownVersionIsNamedAndNeverOverwritten) {
  pb::JobSpec job = Submit(1);
  ASSERT_TRUE(WriteBlob(job.out() + "/report.json", R"({"model": {"version": 7}})").ok());
  EXPECT_THAT(Model::Load(job.out()).status().ToString(), HasSubstr("version 7"));
  EXPECT_THAT(PrepareModelFolders(job).ToString(), HasSubstr("version 7"));
}

TEST_F(ModelTest, TheFirstMasterToPublishStandsAndLeftoversGo) {
  const pb::JobSpec job = Submit(2);
  const auto early = Train(job, 0, 1, /*attempt=*/1);
  const auto late = Train(job, 0, 4, /*attempt=*/2);
  ASSERT_TRUE(
      WriteBlob(job.out() + "/parts/." + early[0].name().substr(6) + ".weights.draft-1-2", "x")
          .ok());
  ASSERT_TRUE(WriteBlob(job.out() + "/..draft-of-report.json-1.draft-2", "x").ok());
  EXPECT_TRUE(absl::IsNotFound(Model::Load(job.out()).status()));
  ASSERT_TRUE(PublishModel(job, late, {}).ok());
  const Contents published = Load(job);
  ASSERT_TRUE(PublishModel(job, early, {}).ok());
  EXPECT_TRUE(published == Load(job));
  EXPECT_EQ(Files(), 6);
}

TEST_F(ModelTest, AnOlderJobNeitherReplacesNorDamagesANewerOne) {
  const pb::JobSpec oldest = Submit(2);
  const pb::JobSpec older = Submit(2);
  const pb::JobSpec newer = Submit(2);
  const auto newer_parts = Train(newer);
  Publish(older, 0, 1);
  ASSERT_TRUE(PublishModel(newer, newer_parts, {}).ok());
  const Contents published = Load(newer);
  for (const pb::JobSpec& job : {oldest, older}) {
    EXPECT_THAT(PublishModel(job, Train(job, 0, 1), {}).ToString(), HasSubstr("newer job"));
  }
  EXPECT_TRUE(published == Load(newer));
  EXPECT_EQ(Files(), 6);
}

TEST_F(ModelTest, AMissingPartIsNotPublished) {
  const pb::JobSpec job = Submit(2);
  const auto parts = Train(job);
  fs::remove(FileOf(job.out(), parts[1], PartKind::kState).url);
  EXPECT_THAT(PublishModel(job, parts, {}).ToString(), HasSubstr("is missing"));
  EXPECT_TRUE(absl::IsNotFound(Model::Load(job.out()).status()));
}

TEST_F(ModelTest, AWriterPausedBeforeItsSwapMustLookAgain) {
  const std::string url = folder_ / "file";
  std::vector<std::string> seen;
  ASSERT_TRUE(SwapFile(url, "old", [&](const std::optional<std::string>& contents) {
                seen.push_back(contents.value_or("nothing"));
                if (!contents) NJ_CHECK(SwapFile(url, "new", [](auto) { return true; }).ok());
                return !contents;
              }).ok());
  EXPECT_THAT(seen, testing::ElementsAre("nothing", "new"));
  EXPECT_EQ(ReadBlob(url).value(), "new");
}

// tests/cluster/test_storage.py also runs this against nginx, whose ETag misses such a change.
TEST_F(ModelTest, ALateSwapNeverOverwritesANewerFile) {
  const char* remote = std::getenv("NIGHTJAR_TEST_FOLDER");  // NOLINT(concurrency-mt-unsafe)
  const std::string url = JoinUrl(remote != nullptr ? remote : folder_.string(), "swapped");
  ASSERT_EQ(WriteBlob(url, "one"), absl::OkStatus());
  const auto pause_and_replace = [&](const std::optional<std::string>& contents) {
    if (contents == "one") NJ_CHECK(SwapFile(url, "new", [](auto) { return true; }).ok());
    return contents == "one";
  };
  ASSERT_EQ(SwapFile(url, "old", pause_and_replace), absl::OkStatus());
  EXPECT_EQ(ReadBlob(url).value(), "new");
}

TEST_F(ModelTest, AReaderAlwaysFindsAWholeModel) {
  const pb::JobSpec first = Submit(2);
  const Contents even = Publish(first, 0, 1);
  const Contents odd = Publish(Submit(2), 1, 2);
  const std::jthread reader([&](const std::stop_token& stop) {
    while (!stop.stop_requested()) {
      const Contents found = Load(first);
      ASSERT_TRUE(found == even || found == odd);
    }
  });
  for (int i = 0; i < 10; ++i) Publish(Submit(2), i % 2, i % 2 + 1);
}

}  // namespace
}  // namespace nightjar
