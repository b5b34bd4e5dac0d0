// Runs each job twice, into a folder of deltas and into one of whole versions, and compares them.
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <filesystem>

#include "core/protocol/embedding_sections.h"
#include "core/table/testing.h"
#include "job/testing.h"
#include "registry/model_io/export.h"
#include "registry/model_io/parent.h"
#include "registry/model_io/warm_start.h"

namespace nightjar {
namespace {

class DeltasTest : public testing::Test {
 protected:
  static constexpr MatrixId kIds = 7;

  struct Hour {
    uint32_t servers = 2;
    size_t keys = 100;  // That it pushes to in each matrix.
    uint32_t parts_of_shard = 1;
    float bias_shift = 0;
  };
  struct Exported {
    pb::JobSpec job;
    std::vector<pb::ModelPart> parts = {};
  };

  DeltasTest() {
    std::string name = testing::TempDir() + "nightjar-deltas-XXXXXX";
    top_ = mkdtemp(name.data());
    deltas_ = top_ / "deltas";
    wholes_ = top_ / "wholes";
  }
  ~DeltasTest() override { std::filesystem::remove_all(top_); }

  // A table that outweighs all the other matrices, and a layer.
  void AddNetwork(uint32_t min_count) {
    pb::MatrixSpec& ids = *shape_.add_matrices() =
        TestMatrix(pb::MatrixSpec::ROWWISE_ADAGRAD, 0, 17);
    ids.set_name("ids");
    ids.set_bfloat16(true);
    ids.set_min_count(min_count);
    ids.set_age(1);
    pb::MatrixSpec& layer = *shape_.add_matrices() = TestMatrix(pb::MatrixSpec::WINDOW_ADAM, 70, 1);
    layer.set_name("layer");
    layer.set_init_scale(1);
    layer.set_band_bits(4);
  }

  // One id in four comes twice.
  static void PushIds(const pb::JobShape& job, ShardId shard, size_t count, std::mt19937_64& random,
                      Weights& weights) {
    std::map<Key, uint8_t> drawn;
    while (count-- > 0) drawn[random() % 200'000] = kHasGradient | (count % 4 == 0 ? 2 : 1);
    std::vector<Key> keys;
    std::vector<uint8_t> marks;
    for (const auto& [key, mark] : drawn) {
      if (ShardMap(job).ShardOf(job.matrices(kIds), key) != shard) continue;
      keys.push_back(key);
      marks.push_back(mark);
    }
    if (keys.empty()) return;
    Bytes values;
    values.Put(uint64_t{keys.size()});
    values.AppendPadded(AsBytes<uint8_t>(marks));
    values.Append(AsBytes<float>(std::vector(keys.size() * job.matrices(kIds).width(), 0.5F)));
    Section section;
    section.count = static_cast<uint32_t>(keys.size());
    section.matrix = kIds;
    section.encoding = Encoding::kFloat32;
    section.keys = AsBytes<Key>(keys);
    section.values = values.view();
    weights.Apply({&section, 1}, 1);
  }

  pb::JobSpec Submit(const std::string& init, const std::string& out, uint32_t servers) const {
    pb::JobShape shape = shape_;
    shape.set_servers(servers);
    for (pb::MatrixSpec& matrix : *shape.mutable_matrices()) {
      if (UsesAdam(matrix)) matrix.set_first_shard(servers / 2);
    }
    pb::JobSpec job = WholeJob(shape);
    job.set_id(absl::StrCat("job", hours_));
    job.set_out(out);
    if (hours_ > 1) job.set_init(init);
    job.set_keep(keep_);
    job.set_whole_version(out == wholes_);
    EXPECT_EQ(PrepareModelFolders(job), absl::OkStatus());
    return job;
  }

  std::unique_ptr<Weights> Train(const pb::JobSpec& job, ShardId shard, size_t keys) const {
    auto weights = InitialWeights(job, shard).value();
    std::mt19937_64 random(100 + hours_);
    pb::JobShape shape = ShapeOf(job);
    if (std::cmp_greater(shape.matrices_size(), kIds)) {
      PushIds(shape, shard, 20 * keys, random, *weights);
      shape.mutable_matrices()->DeleteSubrange(kIds, 2);
    }
    RandomStep(shape, shard, keys, random).ApplyTo(*weights);
    return weights;
  }

  Exported Export(const std::string& out, const Hour& hour) const {
    Exported done{Submit(out, out, hour.servers)};
    done.job.set_parts_of_shard(hour.parts_of_shard);
    for (ShardId shard = 0; shard < hour.servers; ++shard) {
      const auto weights = Train(done.job, shard, hour.keys);
      done.parts.push_back(ExportPart(done.job, shard, 0, 1, *weights, hour.bias_shift).value());
    }
    return done;
  }

  // The keys and the values of each part, plane and matrix, in their order.
  static auto Contents(const std::string& model) {
    std::map<std::tuple<uint32_t, Plane, MatrixId>, std::pair<std::string, std::string>> all;
    const pb::ModelIndex index = ReadManifest(model)->index;
    for (const pb::ModelPart& part : index.parts()) {
      const auto keep = [&](Plane plane, const RowBatch& rows) {
        auto& [keys, values] = all[{part.shard(), plane, rows.matrix}];
        keys += AsBytes(rows.keys);
        values += rows.values;
        return absl::OkStatus();
      };
      VersionRows state(index, PartKind::kState, InModelFolder(model));
      EXPECT_EQ(
          ReadWeightsOfPart(model, index, part.shard(), std::bind_front(keep, Plane::kValues)),
          absl::OkStatus());
      EXPECT_EQ(state.VisitHead(part.shard(), keep), absl::OkStatus());
      EXPECT_EQ(state.VisitSlots(SlotRange::Of(part.shard(), index.parts_size()), keep),
                absl::OkStatus());
    }
    return all;
  }

  // Returns the new version's index in the folder of deltas.
  pb::ModelIndex Publish(const Hour& hour) {
    ++hours_;
    for (const std::string& out : {wholes_, deltas_}) {
      last_ = Export(out, hour);
      EXPECT_EQ(PublishModel(last_.job, last_.parts, {}), absl::OkStatus());
    }
    EXPECT_TRUE(Contents(deltas_) == Contents(wholes_)) << "in hour " << hours_;
    const pb::ModelIndex whole = ReadManifest(wholes_)->index;
    pb::ModelIndex index = ReadManifest(deltas_)->index;
    EXPECT_EQ(whole.bases_size(), 0);
    for (int i = 0; i < index.parts_size(); ++i) {
      EXPECT_EQ(index.parts(i).ids(), whole.parts(i).ids());
      EXPECT_EQ(index.parts(i).rows(), whole.parts(i).rows());
    }
    return index;
  }

  static uint64_t WrittenBytes(const std::string& model) {
    uint64_t bytes = 0;
    for (const auto version = ReadManifest(model); const auto& part : version->index.parts()) {
      bytes += part.bytes() + part.state_bytes();
    }
    return bytes;
  }

  size_t PartFiles() const { return ListNames(deltas_ + "/parts")->size(); }

  static void FlipBit(const std::string& path, uint64_t offset) {
    std::string bytes = ReadBlob(path).value();
    bytes.at(offset) ^= 1;
    ASSERT_EQ(WriteBlob(path, bytes), absl::OkStatus());
  }

  std::filesystem::path top_;
  std::string deltas_;
  std::string wholes_;
  pb::JobShape shape_ = MixedJob(1, 40'000);
  uint32_t keep_ = 0;  // So the second version may be a delta already.
  int hours_ = 0;
  Exported last_;
};

TEST_F(DeltasTest, EveryKindOfMatrixIsWrittenInPartAndReadWhole) {
  AddNetwork(2);
  Publish({.keys = 6000});
  for (int bases = 1; bases <= 3; ++bases) {
    const pb::ModelIndex index = Publish({.bias_shift = 0.25F});
    EXPECT_EQ(index.bases_size(), bases);
    EXPECT_EQ(index.parts(0).delta_matrices_size(), shape_.matrices_size());
    EXPECT_LT(WrittenBytes(deltas_), WrittenBytes(wholes_) / 12);
  }
  Publish({.keys = 0});
  Publish({.keys = 0});
  EXPECT_LT(WrittenBytes(deltas_), 200);
}

TEST_F(DeltasTest, AVersionWithMostlyNewRowsIsWhole) {
  shape_.mutable_matrices()->DeleteSubrange(1, 6);
  EXPECT_EQ(Publish({.keys = 2000}).bases_size(), 0);
  EXPECT_EQ(Publish({}).bases_size(), 1);
  EXPECT_EQ(Publish({.keys = 8000}).bases_size(), 0);
}

TEST_F(DeltasTest, AShardOfSeveralPartsHasADeltaInEach) {
  Publish({.servers = 6, .keys = 3000});
  EXPECT_EQ(Publish({.servers = 2, .parts_of_shard = 3}).bases_size(), 1);
  const pb::ModelIndex index = Publish({.servers = 2, .parts_of_shard = 3});
  EXPECT_TRUE(std::ranges::all_of(index.parts(), IsDelta));
  EXPECT_EQ(Publish({.servers = 5}).bases_size(), 0);
}

// Such a bias is exported after the other rows.
TEST_F(DeltasTest, ABiasThatOnlyTheLevelSetsIsKept) {
  shape_.mutable_matrices()->DeleteSubrange(1, 2);
  shape_.mutable_matrices(0)->set_l1(0);
  Publish({.servers = 1, .keys = 20});
  const auto deltas_with = [&](float shift) {
    return Publish({.servers = 1, .keys = 0, .bias_shift = shift}).parts(0).delta_matrices();
  };
  EXPECT_THAT(deltas_with(0.5F), testing::ElementsAre(1, 2, 3, 4));
  EXPECT_THAT(deltas_with(0.25F), testing::ElementsAre(0, 1, 2, 3, 4));
  deltas_with(0);
  ++hours_;
  EXPECT_EQ(ReadRows<float>(shape_, *Train(Submit(deltas_, deltas_, 1), 0, 0), 0, {0})[0], 0.75F);
}

TEST_F(DeltasTest, EmbeddingsStayDeltasOnAnyNumberOfServers) {
  AddNetwork(2);
  Publish({.servers = 3, .keys = 3000});
  for (int bases = 0; const uint32_t servers : {2, 7, 1, 3, 3}) {
    EXPECT_EQ(Publish({.servers = servers}).bases_size(), ++bases);
  }
}

TEST_F(DeltasTest, CountsMayComeAndGo) {
  AddNetwork(1);
  Publish({.keys = 1000});
  for (const uint32_t min_count : {3, 3, 1, 3}) {
    shape_.mutable_matrices(kIds)->set_min_count(min_count);
    const pb::ModelIndex index = Publish({});
    EXPECT_EQ(std::ranges::count(index.parts(0).delta_matrices(), kIds), min_count > 1 ? 1 : 0);
  }
}

TEST_F(DeltasTest, RowsExpireAndCountsFadeAndBothComeBack) {
  AddNetwork(2);
  std::vector<uint64_t> ids;
  int deltas_with_expiry = 0;
  for (uint32_t day = 1; day <= 14; ++day) {
    for (const int matrix : {1, 4, 6, 7}) {
      shape_.mutable_matrices(matrix)->set_expire_after(8);
      shape_.mutable_matrices(matrix)->set_day(day);
      if (matrix != 6) shape_.mutable_matrices(matrix)->set_age(day);
    }
    const pb::ModelIndex index = Publish({.keys = day == 3 ? size_t{200} : 100});
    ids.push_back(index.parts(0).ids());
    deltas_with_expiry += day >= 10 && IsDelta(index.parts(0)) ? 1 : 0;
  }
  EXPECT_GE(deltas_with_expiry, 4);
  EXPECT_LT(ids[11], ids[10]);
}

TEST_F(DeltasTest, AChainEndsAndOnlyThenLosesItsFiles) {
  Publish({.servers = 1, .keys = 1000});
  for (int bases = 1; bases <= kMostBases; ++bases) {
    EXPECT_EQ(Publish({.servers = 1, .keys = 4}).bases_size(), bases);
    EXPECT_EQ(PartFiles(), 2 * (bases + 1));
  }
  EXPECT_EQ(Publish({.servers = 1, .keys = 4}).bases_size(), 0);
  EXPECT_EQ(PartFiles(), 2);
}

TEST_F(DeltasTest, AChainEndsAtTwiceTheModelsSize) {
  shape_ = TestJob(1, {TestMatrix(pb::MatrixSpec::FLOAT_SUM, 1000, 50)});
  Publish({.keys = 20'000});
  std::vector<int> bases(6);
  std::ranges::generate(bases, [&] { return Publish({.keys = 500}).bases_size(); });  // 29% each.
  EXPECT_THAT(bases, testing::ElementsAre(1, 2, 3, 4, 0, 1));
}

TEST_F(DeltasTest, ALateMasterNeitherFailsItsJobNorRemovesABase) {
  Publish({.keys = 2000});
  const Exported first = last_;
  Publish({});
  const Exported second = last_;
  EXPECT_EQ(PublishModel(second.job, second.parts, {}), absl::OkStatus());
  Publish({});
  for (const Exported& late : {first, second}) {
    EXPECT_THAT(PublishModel(late.job, late.parts, {}).ToString(), testing::HasSubstr("newer job"));
  }
  EXPECT_TRUE(Contents(deltas_) == Contents(wholes_));
}

TEST_F(DeltasTest, AVersionThatCannotBeReadKeepsItsBases) {
  keep_ = 2;
  Publish({.keys = 1000});
  Publish({});
  ASSERT_EQ(Publish({}).bases_size(), 1);
  const auto third = Contents(deltas_);
  Publish({.keys = 4000});
  const std::string text = ReadBlob(VersionUrl(deltas_, 3)).value();
  ASSERT_EQ(WriteBlob(VersionUrl(deltas_, 3), "{"), absl::OkStatus());
  ASSERT_EQ(RemoveBlob(VersionUrl(deltas_, 2)), absl::OkStatus());
  Publish({});
  ASSERT_EQ(WriteBlob(VersionUrl(deltas_, 3), text), absl::OkStatus());
  EXPECT_TRUE(Contents(VersionUrl(deltas_, 3)) == third);
}

TEST_F(DeltasTest, AChainGoesOnFromARollback) {
  AddNetwork(2);
  keep_ = 1;
  Publish({.keys = 1000});
  Publish({});
  Publish({});
  const auto third = Contents(deltas_);
  Publish({});
  for (const std::string& out : {deltas_, wholes_}) EXPECT_EQ(RollBack(out, std::nullopt)->to, 3);
  EXPECT_TRUE(Contents(deltas_) == third);
  const pb::ModelIndex index = Publish({});
  ASSERT_EQ(index.bases_size(), 2);
  EXPECT_EQ(index.bases(0).version(), 3);
}

TEST_F(DeltasTest, EveryKeptChainHasAVersionBeforeIt) {
  keep_ = 2;
  const auto earlier_after = [&](size_t keys, int bases) {
    EXPECT_EQ(Publish({.servers = 1, .keys = keys}).bases_size(), bases);
    return ReadManifest(deltas_)->history.value_or(History()).earlier;
  };
  earlier_after(200, 0);
  earlier_after(4, 0);
  earlier_after(4, 1);
  EXPECT_THAT(earlier_after(4, 2), testing::ElementsAre(3, 2, 1));
  EXPECT_THAT(earlier_after(1000, 0), testing::ElementsAre(4, 3, 1));
  EXPECT_THAT(earlier_after(4, 1), testing::ElementsAre(5, 4, 1));  // Version 4 is a delta.
  // A chain that has lost its spares ends.
  for (const uint32_t number : {4, 1}) {
    const pb::ModelPart spare = ReadManifest(VersionUrl(deltas_, number))->index.parts(0);
    ASSERT_EQ(RemoveBlob(FileOf(deltas_, spare, PartKind::kState).url), absl::OkStatus());
  }
  earlier_after(4, 0);
}

TEST_F(DeltasTest, DamageUnderOnePartMakesTheWholeVersionWhole) {
  AddNetwork(2);
  Publish({.servers = 3, .keys = 3000});
  for (const uint32_t servers : {3, 5}) {
    const pb::ModelPart base = ReadManifest(deltas_)->index.parts(0);
    Publish({.servers = 3});
    ++hours_;
    const Exported calm = Export(wholes_, {.servers = servers});
    ASSERT_EQ(PublishModel(calm.job, calm.parts, {}), absl::OkStatus());
    Exported struck{Submit(deltas_, deltas_, servers)};
    std::map<uint32_t, std::unique_ptr<Weights>> shards;
    for (uint32_t shard = 0; shard < servers; ++shard)
      shards[shard] = Train(struck.job, shard, Hour().keys);
    FlipBit(FileOf(deltas_, base, PartKind::kWeights).url, 100);
    for (const auto& [shard, weights] : shards) {
      struck.parts.push_back(ExportPart(struck.job, shard, 0, 1, *weights).value());
    }
    ASSERT_TRUE(!IsDelta(struck.parts.front()) && IsDelta(struck.parts.back()));
    for (int master = 0; master < 2; ++master) {
      EXPECT_EQ(PublishModel(struck.job, struck.parts, {}), absl::OkStatus());
    }
    EXPECT_EQ(PartFiles(), 2 * servers);
    EXPECT_TRUE(Contents(deltas_) == Contents(wholes_));
  }
}

TEST_F(DeltasTest, ARollbackOutlivesTheBaseOfALongChain) {
  keep_ = 7;
  Publish({.servers = 1, .keys = 200});
  const pb::ModelPart base = Publish({.servers = 1, .keys = 1000}).parts(0);
  for (int hour = 0; hour < 10; ++hour) Publish({.servers = 1, .keys = 4});
  EXPECT_THAT(ReadManifest(deltas_)->history.value_or(History()).earlier,
              testing::ElementsAre(11, 10, 9, 8, 7, 6, 5, 1));
  FlipBit(FileOf(deltas_, base, PartKind::kState).url, 100);
  EXPECT_EQ(RollBack(deltas_, std::nullopt)->to, 1);
}

TEST_F(DeltasTest, ACopyOfTheParentHasItsBases) {
  AddNetwork(2);
  Publish({.keys = 1000});
  Publish({});
  ++hours_;
  const pb::JobSpec job = Submit(deltas_, top_ / "elsewhere", 3);
  const std::string before = SnapshotOf(*Train(job, 1, 0));
  ASSERT_EQ(CopyParent(job), absl::OkStatus());
  std::filesystem::remove_all(deltas_);
  EXPECT_TRUE(SnapshotOf(*Train(job, 1, 0)) == before);
  EXPECT_FALSE(IsDelta(ExportPart(job, 1, 0, 1, *Train(job, 1, 0)).value()));
}

TEST_F(DeltasTest, DamageAnywhereInABaseIsFoundAndNotBuiltOn) {
  AddNetwork(2);
  const pb::ModelPart base = Publish({.servers = 1, .keys = 1000}).parts(0);
  const pb::ModelIndex index = Publish({.servers = 1});
  ++hours_;
  const pb::JobSpec job = Submit(deltas_, deltas_, 1);
  const auto weights = Train(job, 0, 10);
  for (const PartKind kind : kPartKinds) {
    const PartFile file = FileOf(deltas_, base, kind);
    const uint64_t listed = (file.head_bytes() + file.bytes) / 2;
    for (const uint64_t offset : {file.head_bytes() - 12, listed, file.bytes - 9}) {
      FlipBit(file.url, offset);
      const auto names_file = testing::HasSubstr(file.url + " is damaged");
      EXPECT_THAT(InitialWeights(job, 0).status().ToString(), names_file);
      EXPECT_THAT(RollBack(deltas_, 2).status().ToString(), names_file);
      const auto ignore = [](const RowBatch&) { return absl::OkStatus(); };
      EXPECT_EQ(ReadWeightsOfPart(deltas_, index, 0, ignore).ok(), kind == PartKind::kState);
      EXPECT_FALSE(IsDelta(ExportPart(job, 0, 0, 1, *weights).value()));
      FlipBit(file.url, offset);
    }
  }
  const pb::ModelPart delta = ExportPart(job, 0, 0, 1, *weights).value();
  ASSERT_TRUE(IsDelta(delta));
  ASSERT_EQ(RemoveBlob(FileOf(deltas_, base, PartKind::kState).url), absl::OkStatus());
  EXPECT_THAT(PublishModel(job, {delta}, {}).ToString(), testing::HasSubstr("is missing"));
}

}  // namespace
}  // namespace nightjar
