// Jobs, steps and reads for tests of weights and models.
#pragma once

#include <absl/strings/str_cat.h>

#include <random>
#include <vector>

#include "core/table/weights.h"

namespace nightjar {

inline pb::MatrixSpec TestMatrix(pb::MatrixSpec::Rule rule, uint64_t rows, uint32_t width) {
  pb::MatrixSpec matrix;
  matrix.set_rule(rule);
  matrix.set_rows(rows);
  matrix.set_width(width);
  matrix.set_learning_rate(0.1F);
  matrix.set_beta(1);
  return matrix;
}

inline pb::JobShape TestJob(uint32_t servers, const std::vector<pb::MatrixSpec>& matrices) {
  pb::JobShape job;
  job.set_custom_worker(true);
  job.set_workers(1);
  job.set_servers(servers);
  for (const pb::MatrixSpec& matrix : matrices) {
    *job.add_matrices() = matrix;
    job.mutable_matrices()->rbegin()->set_name(absl::StrCat("m", job.matrices_size() - 1));
  }
  return job;
}

// Has every kind of table, and three steps to a window.
inline pb::JobShape MixedJob(uint32_t servers, uint64_t rows) {
  using Spec = pb::MatrixSpec;
  pb::JobShape job = TestJob(
      servers, {TestMatrix(Spec::WINDOW_ADAGRAD, rows, 1), TestMatrix(Spec::WINDOW_ADAGRAD, 0, 3),
                TestMatrix(Spec::WINDOW_ADAGRAD, rows / 4, 2),
                TestMatrix(Spec::INTEGER_SUM, rows, 1), TestMatrix(Spec::INTEGER_SUM, 0, 2),
                TestMatrix(Spec::FLOAT_SUM, rows, 2), TestMatrix(Spec::WINDOW_ADAGRAD, rows, 1)});
  job.set_workers(3);
  job.mutable_matrices(0)->set_summed_rows(3);
  job.mutable_matrices(0)->set_l1(0.5);
  job.mutable_matrices(1)->set_init_scale(0.1F);
  job.mutable_matrices(1)->set_bias_values(1);
  job.mutable_matrices(1)->set_l1(0.05F);
  job.mutable_matrices(2)->set_l2(0.5);
  job.mutable_matrices(5)->set_init_scale(1);
  return job;
}

class TestStep {
 public:
  explicit TestStep(const pb::JobShape& job) : job_(job) {}

  // A dense matrix's keys are rows of the shard. Without values it is a read.
  template <typename Value>
  TestStep& Add(MatrixId matrix, const std::vector<Key>& keys, const std::vector<Value>& values) {
    const std::vector<uint32_t> rows(keys.begin(), keys.end());
    Section& section = sections_.emplace_back();
    section.count = static_cast<uint32_t>(keys.size());
    section.matrix = static_cast<uint16_t>(matrix);
    section.encoding = std::is_same_v<Value, float> ? Encoding::kFloat32 : Encoding::kInt64;
    const bool sparse = IsSparse(job_.matrices(section.matrix));
    section.keys = held_.emplace_back(sparse ? AsBytes<Key>(keys) : AsBytes<uint32_t>(rows)).view();
    section.values = held_.emplace_back(AsBytes<Value>(values)).view();
    return *this;
  }

  std::span<const Section> sections() const { return sections_; }

  void ApplyTo(Weights& weights, uint32_t rows = 0) const {
    NJ_CHECK(weights.Check(sections_).ok());
    weights.Apply(sections_, rows);
  }

 private:
  const pb::JobShape& job_;
  std::vector<Section> sections_;
  std::vector<Bytes> held_;
};

template <typename Value>
std::vector<Value> ReadRows(const pb::JobShape& job, const Weights& weights, MatrixId matrix,
                            const std::vector<Key>& keys) {
  Bytes out;
  weights.Read(TestStep(job).Add<Value>(matrix, keys, {}).sections(), out);
  const Value* values = AsSpan<Value>(out.view()).data();
  return {values, values + keys.size() * job.matrices(static_cast<int>(matrix)).width()};
}

inline std::string SnapshotOf(Weights& weights) {
  std::string bytes;
  weights.BeginSnapshot();
  while (const auto chunk = weights.NextSnapshotChunk()) bytes += chunk->view();
  return bytes;
}

// Draws `count` keys of each matrix, half of them from a few hot ones, and pushes those that the
// shard holds. The same seed gives the same step for any number of servers.
inline TestStep RandomStep(const pb::JobShape& job, ShardId shard, size_t count,
                           std::mt19937_64& random) {
  TestStep step(job);
  for (int matrix = 0; matrix < job.matrices_size(); ++matrix) {
    const pb::MatrixSpec& spec = job.matrices(matrix);
    std::vector<Key> keys;
    std::vector<int64_t> integers;
    std::vector<float> floats;
    for (size_t i = 0; i < count; ++i) {
      Key key = i % 2 == 0 ? random() % 100 : random();
      if (!IsSparse(spec)) key %= spec.rows();
      const uint64_t seed = random();
      if (ShardMap(job).ShardOf(spec, key) != shard) continue;
      keys.push_back(ShardMap(job).LocalKey(spec, key));
      for (uint32_t j = 0; j < spec.width(); ++j) {
        integers.push_back(static_cast<int64_t>(Mix64(seed + j)));
        floats.push_back(static_cast<float>(integers.back()) * 0x1p-63F);
      }
    }
    const bool exact = spec.rule() == pb::MatrixSpec::INTEGER_SUM;
    exact ? step.Add(matrix, keys, integers) : step.Add(matrix, keys, floats);
  }
  return step;
}

}  // namespace nightjar
