// Draws and stores the rows of a level sample: see learn/calibration/level.h.
#pragma once

#include <absl/container/inlined_vector.h>
#include <absl/functional/function_ref.h>

#include "base/bytes.h"
#include "base/status.h"
#include "job/job.pb.h"
#include "nightjar/rows.h"

namespace nightjar {

constexpr double kFewestLevelRows = 16384;  // The level sample holds all of a smaller night.

// `typical` is a sample of the input, and `rows` its estimated size.
pb::LevelSample PlanLevelSample(const Rows& typical, uint64_t rows, uint32_t epochs,
                                uint32_t shards, uint32_t gradients_of_feature = 0,
                                size_t gradients_of_row = 0);

// For one attempt of a task. Rows are drawn in proportion to their weight, and clicks more often.
// The draw follows from a row's id, so every task and epoch has the same.
class LevelSampler {
 public:
  explicit LevelSampler(const pb::JobSpec& job);

  // How many tasks are drawing, if not as many as the job may have.
  void SetTasks(uint32_t tasks) { tasks_ = tasks; }

  // Appends the rows that it draws to a step's `sample`. The step has `before` rows ahead of these.
  // It also reports the first empty value of each column whose average still stands in for that.
  void Draw(const Rows& rows, size_t before, Bytes& sample);

 private:
  std::span<const float> FindAppeals(const Rows& rows);

  const pb::LevelSample plan_;
  double tasks_;
  const uint64_t seed_;
  double weight_seen_ = 0;
  double clicks_seen_ = 0;
  std::vector<std::pair<uint32_t, Feature>> watched_;  // Columns, each with its empty value.
  std::vector<float> further_appeals_;  // By further output: as how many clicks a row of it counts.
  std::vector<float> appeals_;          // By row.
};

// Names the rows of a step that are in its `sample`.
void VisitDrawn(const pb::InputSpec& spec, ByteView sample,
                absl::FunctionRef<void(size_t row)> visit);

// Gives `keep` each row of a step's `sample`, with the residual that the step has found for it and
// the gradients that `add_gradients` appends. `days` has the Rows::days of the step.
void KeepDrawn(const pb::InputSpec& spec, std::span<const float> residuals,
               std::span<const uint32_t> days, ByteView sample,
               absl::FunctionRef<void(size_t row, std::vector<float>&)> add_gradients,
               absl::FunctionRef<void(uint64_t id, ByteView row)> keep);

// The rows that one shard has kept, each with its residuals of all epochs. A row's weight is
// divided by its chance, so sums over the sample are unbiased. The reported empty values come in
// one more row, which weighs next to nothing.
class SampledRows {
 public:
  // `sample` must outlive the result.
  static absl::StatusOr<SampledRows> Join(const pb::JobSpec& job, ByteView sample);

  // Replaces `rows` with up to `most` more. False if none are left.
  bool Take(size_t most, Rows& rows);

 private:
  struct Joined {
    float chance;
    absl::InlinedVector<ByteView, 1> stored;  // By epoch.
    bool shows_empties = false;
  };

  size_t columns_ = 0;
  size_t further_labels_ = 0;
  bool has_residuals_ = true;
  std::vector<Joined> rows_;
  size_t taken_ = 0;
  std::vector<std::pair<uint32_t, Feature>> empties_;  // Reported columns and their features.
};

}  // namespace nightjar
