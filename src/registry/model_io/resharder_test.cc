#include "registry/model_io/resharder.h"

#include <gtest/gtest.h>
#include <spdlog/spdlog.h>

#include <filesystem>
#include <fstream>
#include <future>
#include <map>

#include "core/table/testing.h"
#include "job/testing.h"
#include "registry/model_io/export.h"
#include "registry/model_io/table_size.h"
#include "registry/model_io/versions.h"
#include "registry/model_io/warm_start.h"

namespace nightjar {
namespace {

class ResharderTest : public testing::Test {
 protected:
  ResharderTest() {
    std::string name = testing::TempDir() + "nightjar-resharder-XXXXXX";
    folder_ = mkdtemp(name.data());
    Publish("old", 1);
  }
  ~ResharderTest() override { std::filesystem::remove_all(folder_); }

  void Publish(const std::string& name, uint32_t parts_of_shard) const {
    pb::JobSpec old = Prepare(4, name, 0, "");
    old.set_parts_of_shard(parts_of_shard);
    std::vector<pb::ModelPart> parts;
    for (ShardId shard = 0; shard < 4; ++shard) {
      const auto weights = InitialWeights(old, shard).value();
      std::mt19937_64 random(1);
      for (int step = 0; step < 4; ++step)
        RandomStep(ShapeOf(old), shard, 500, random).ApplyTo(*weights);
      parts.push_back(ExportPart(old, shard, 0, 1, *weights).value());
    }
    EXPECT_EQ(PublishModel(old, parts, {}), absl::OkStatus());
  }

  pb::JobSpec Prepare(uint32_t servers, const std::string& name, uint32_t doublings,
                      const std::string& init = "old") const {
    pb::JobSpec job = WholeJob(MixedJob(servers, 3000));
    job.set_id(name);
    job.set_out(folder_ / name);
    job.mutable_matrices(6)->set_expire_after(9);
    job.mutable_matrices(6)->set_rows(DoubledRows(3000, doublings));
    if (!init.empty()) job.set_init(folder_ / init);
    EXPECT_EQ(PrepareModelFolders(job), absl::OkStatus());
    return job;
  }

  static std::string StateOf(const pb::JobSpec& job, ShardId shard, Resharder* resharder) {
    const auto weights = InitialWeights(job, shard, resharder).value();
    weights->BeginSnapshot();
    std::string state;
    while (const auto chunk = weights->NextSnapshotChunk()) state += chunk->view();
    return state;
  }

  // Runs the servers from `first` on together, each loading its own shard.
  static void ExpectSameAsWholeParts(const pb::JobSpec& job, Duration patience,
                                     ServerId first = 0) {
    spdlog::default_logger();  // ThreadSanitizer cannot see the lock under which it is first made.
    std::vector<std::future<bool>> servers;
    for (ServerId id = first; id < job.servers(); ++id) {
      servers.push_back(std::async(std::launch::async, [&, id] {
        Resharder resharder(job, id, {.least_model_bytes = 0, .patience = patience});
        return StateOf(job, id.value(), &resharder) == StateOf(job, id.value(), nullptr);
      }));
    }
    for (auto& same : servers) EXPECT_TRUE(same.get());
  }

  std::vector<std::filesystem::path> PiecesOf(const std::string& name,
                                              const char* extension = ".piece") const {
    std::vector<std::filesystem::path> pieces;
    for (const auto& entry : std::filesystem::directory_iterator(folder_ / name / "parts")) {
      if (entry.path().extension() == extension) pieces.push_back(entry);
    }
    return pieces;
  }

  std::filesystem::path folder_;
};

TEST_F(ResharderTest, PiecesGiveTheSameBitsAsWholeParts) {
  ExpectSameAsWholeParts(Prepare(3, "fewer", 0), 1h);
  EXPECT_EQ(PiecesOf("fewer").size(), 4 * 3);
  ExpectSameAsWholeParts(Prepare(6, "more", 0), 1h);
  EXPECT_EQ(PiecesOf("more").size(), 4 * 3);
  ExpectSameAsWholeParts(Prepare(7, "grown", 1), 1h);
  EXPECT_EQ(PiecesOf("grown").size(), 4 * 7);
}

TEST_F(ResharderTest, NeedsNeitherEveryServerNorSoundPieces) {
  const pb::JobSpec job = Prepare(5, "new", 0);
  ExpectSameAsWholeParts(job, 0s, /*first=*/1);
  const auto pieces = PiecesOf("new");
  ASSERT_EQ(pieces.size(), 3 * 5);
  for (const auto& piece : pieces) std::fstream(piece).seekp(400).put('x');
  ExpectSameAsWholeParts(job, 1h);
}

TEST_F(ResharderTest, NeedsNoSoundListOfPieces) {
  const pb::JobSpec job = Prepare(5, "new", 0);
  ExpectSameAsWholeParts(job, 1h);
  const std::string list = std::ranges::min(PiecesOf("new", ".pieces"));  // Server 0 wrote it.
  const std::string sound = ReadBlob(list).value();
  std::string flipped = sound;
  flipped[sound[1] + 4] ^= 0x20;  // The tag of the second piece's size.
  for (const std::string& damaged :
       {flipped, std::string(sound.size(), '\0'), sound.substr(0, sound.size() / 2)}) {
    ASSERT_EQ(WriteBlob(list, damaged), absl::OkStatus());
    ExpectSameAsWholeParts(job, 0s, /*first=*/1);
  }
}

TEST_F(ResharderTest, PublishingRemovesThePieces) {
  const pb::JobSpec job = Prepare(3, "new", 0);
  ExpectSameAsWholeParts(job, 1h);
  std::vector<pb::ModelPart> parts;
  for (ShardId shard = 0; shard < 3; ++shard) {
    parts.push_back(ExportPart(job, shard, 0, 1, *InitialWeights(job, shard).value()).value());
  }
  ASSERT_EQ(PublishModel(job, parts, {}), absl::OkStatus());
  EXPECT_EQ(std::ranges::distance(std::filesystem::directory_iterator(folder_ / "new/parts")), 6);
}

TEST_F(ResharderTest, AShardThatWasExportedAsSeveralPartsGivesTheSameRows) {
  using RowSet = std::map<std::tuple<Plane, MatrixId, Key>, std::string>;
  const auto rows_of = [](const pb::JobSpec& job, ShardId shard) {
    RowSet all;
    const auto weights = InitialWeights(job, shard).value();
    for (const Plane plane : {Plane::kValues, Plane::kUnshrunk, Plane::kSquares}) {
      const absl::Status status = weights->Export(plane, [&](const RowBatch& rows) {
        const size_t bytes = RowBytes(job.matrices(static_cast<int>(rows.matrix)));
        for (size_t i = 0; i < rows.keys.size(); ++i) {
          all[{plane, rows.matrix, rows.keys[i]}] = rows.values.substr(i * bytes, bytes);
        }
        return absl::OkStatus();
      });
      EXPECT_EQ(status, absl::OkStatus());
    }
    return all;
  };
  Publish("divided", 3);
  EXPECT_EQ(ReadManifest(folder_ / "divided")->index.parts_size(), 12);
  for (const auto& [servers, doublings] : {std::pair(4U, 0U), {4U, 1U}, {2U, 0U}, {5U, 0U}}) {
    const pb::JobSpec whole = Prepare(servers, "new", doublings);
    const pb::JobSpec divided = Prepare(servers, "new", doublings, "divided");
    for (ShardId shard = 0; shard < servers; ++shard) {
      const RowSet rows = rows_of(whole, shard);
      EXPECT_GT(rows.size(), 1000);
      EXPECT_TRUE(rows == rows_of(divided, shard));
    }
  }
}

}  // namespace
}  // namespace nightjar
