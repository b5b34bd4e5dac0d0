// A job whose snapshots are dealt to another number of shards goes on exactly as if it had always
// had that number. These tests lie here because they push through a worker's calls.
#include <gtest/gtest.h>

#include <map>
#include <numeric>
#include <set>

#include "core/protocol/packed_rows.h"
#include "core/session/step_builder.h"
#include "core/table/snapshot_chunk.h"
#include "core/table/testing.h"

namespace nightjar {
namespace {

class DealtJob {
 public:
  explicit DealtJob(pb::JobShape job) : job_(std::move(job)) {
    for (ShardId shard = 0; shard < job_.servers(); ++shard) {
      shards_.push_back(*Weights::Create(job_, shard));
    }
  }

  DealtJob Resized(uint32_t servers) const {
    DealtJob resized(WithServers(job_, servers));
    for (ShardId shard = 0; shard < shards_.size(); ++shard) {
      shards_[shard]->BeginSnapshot();
      while (const std::optional<Bytes> chunk = shards_[shard]->NextSnapshotChunk()) {
        const std::vector<Bytes> dealt = *DealChunk(job_, shard, resized.job_, chunk->view());
        for (size_t to = 0; to < dealt.size(); ++to) {
          if (dealt[to].empty()) continue;
          EXPECT_EQ(resized.shards_[to]->Restore(dealt[to].view()), absl::OkStatus());
        }
      }
    }
    return resized;
  }

  // Pushes to these keys of every matrix, as far as it has them.
  void Step(TaskClock clock, const std::vector<Key>& all_keys) {
    StepBuilder step(job_);
    for (int matrix = 0; matrix < job_.matrices_size(); ++matrix) {
      const pb::MatrixSpec& spec = job_.matrices(matrix);
      std::vector<Key> keys = all_keys;
      std::erase_if(keys, [&](Key key) { return !IsSparse(spec) && key >= spec.rows(); });
      std::vector<int64_t> integers(keys.size() * spec.width());
      std::vector<float> floats(integers.size());
      for (size_t i = 0; i < integers.size(); ++i) {
        integers[i] = static_cast<int64_t>(Mix64(clock + i) % 9) - 4;
        floats[i] = static_cast<float>(integers[i]);
      }
      const auto routed = *RouteKeys(job_, matrix, keys);
      NJ_CHECK((spec.rule() == pb::MatrixSpec::INTEGER_SUM
                    ? step.Push(*routed, integers)
                    : step.Push(*routed, floats, Encoding::kFloat32))
                   .ok());
    }
    std::vector<Section> sections;
    const std::vector<TaskClock> clocks(job_.matrices_size());
    for (auto weights = shards_.begin(); const Bytes& frame : step.Build({}, clocks)) {
      NJ_CHECK(
          ParseSections(job_, SectionKind::kStep, frame.view().substr(sizeof(StepHeader)), sections)
              .ok());
      RowUnpacker unpacker;
      NJ_CHECK(unpacker.Unpack(job_, sections));
      (*weights++)->Apply(sections, /*rows=*/10);
    }
  }

  std::map<std::pair<MatrixId, Key>, std::string> Rows(Plane plane) const {
    std::map<std::pair<MatrixId, Key>, std::string> all;
    for (ShardId shard = 0; shard < shards_.size(); ++shard) {
      const auto keep = [&](const RowBatch& rows) {
        const pb::MatrixSpec& spec = job_.matrices(static_cast<int>(rows.matrix));
        const size_t bytes = RowBytes(spec, plane);
        for (size_t i = 0; i < rows.keys.size(); ++i) {
          all[{rows.matrix, ShardMap(job_).GlobalKey(spec, shard, rows.keys[i])}] =
              rows.values.substr(i * bytes, bytes);
        }
        return absl::OkStatus();
      };
      NJ_CHECK(shards_[shard]->Export(plane, keep).ok());
    }
    return all;
  }

 private:
  pb::JobShape job_;
  std::vector<std::unique_ptr<Weights>> shards_;
};

pb::MatrixSpec CountingTable(uint32_t min_count) {
  pb::MatrixSpec matrix = TestMatrix(pb::MatrixSpec::ROWWISE_ADAGRAD, 0, 2);
  matrix.set_name("ids");
  matrix.set_min_count(min_count);
  matrix.set_age(7);
  matrix.mutable_schedule()->set_rising_rows(1000);
  return matrix;
}

TEST(Resize, EveryKindOfTableGoesOnAsIfNothingHadHappened) {
  pb::JobShape job = MixedJob(3, 1000);
  *job.add_matrices() = CountingTable(3);
  pb::MatrixSpec& network = *job.add_matrices() = TestMatrix(pb::MatrixSpec::WINDOW_ADAM, 700, 4);
  network.set_name("network");
  network.set_init_scale(0.1F);
  network.mutable_schedule()->set_rising_rows(1000);
  DealBands(job.servers(), *job.mutable_matrices());
  DealtJob undisturbed(job);
  DealtJob resized(job);
  std::mt19937_64 random(1);
  // The windows of three steps are open at some resizes, and closed at others.
  for (TaskClock clock = 0; const uint32_t servers : {7, 2, 20, 6, 3}) {
    for (int step = 0; step < 4; ++step, ++clock) {
      std::set<Key> keys;
      while (keys.size() < 200) keys.insert(random() % 1200);
      for (DealtJob* each : {&undisturbed, &resized}) each->Step(clock, {keys.begin(), keys.end()});
    }
    for (const Plane plane : {Plane::kValues, Plane::kSquares, Plane::kRowState}) {
      ASSERT_EQ(resized.Rows(plane), undisturbed.Rows(plane)) << "before " << servers;
    }
    resized = resized.Resized(servers);
  }
}

// With this many ids, each shard's counts take several blocks of a snapshot.
TEST(Resize, NoCountOfAnIdIsLost) {
  constexpr Key kIds = 300'000;
  constexpr Key kInStep = 10'000;
  DealtJob undisturbed(TestJob(2, {CountingTable(2)}));
  DealtJob resized(TestJob(2, {CountingTable(2)}));
  const auto occur = [&](Key first) {
    std::vector<Key> keys(kInStep);
    std::iota(keys.begin(), keys.end(), first);
    for (DealtJob* each : {&undisturbed, &resized}) each->Step(0, keys);
  };
  for (Key first = 0; first < kIds; first += kInStep) occur(first);
  resized = resized.Resized(5).Resized(3);
  for (const Key first : {Key{0}, kIds - kInStep}) occur(first);
  EXPECT_GT(undisturbed.Rows(Plane::kValues).size(), 2 * kInStep * 99 / 100);
  EXPECT_TRUE(resized.Rows(Plane::kValues) == undisturbed.Rows(Plane::kValues));
}

}  // namespace
}  // namespace nightjar
