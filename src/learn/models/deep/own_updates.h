// What the rows of a level sample taught their own ids, and what those ids would be without it.
// See journal/bugs/deep-downsampled-night-scores-high.md.
#pragma once

#include "core/table/rowwise_adagrad.h"
#include "learn/models/deep/layout.h"
#include "learn/models/deep/step_features.h"
#include "learn/models/lr/weight_replay.h"

namespace nightjar {

// The places of what a sampled row keeps, among its Rows::gradients.
struct KeptSlopes {
  explicit KeptSlopes(const pb::JobSpec& job)
      : columns(InputColumns(job.input())), width(EmbeddingWidth(job)) {}

  static constexpr size_t kJobRows = 0;  // Where the embeddings' schedule stood by then.
  // The loss's derivatives by a column's inputs to the network.
  size_t OfColumn(size_t column) const { return 1 + column * width; }
  // For each of the row's ids in turn: the chance that the servers applied its gradient.
  size_t OfUse(size_t use) const { return OfColumn(columns) + use; }

  size_t columns;
  size_t width;
};

class OwnUpdates {
 public:
  // `features` hold the rows of `sample`. `values` and `squares` are the servers' for their ids.
  // All must outlive this object.
  OwnUpdates(const pb::JobSpec& job, const Rows& sample, const StepFeatures& features,
             std::span<const float> values, std::span<const float> squares);

  // Writes the network's inputs for a row, had it not been trained, and returns the sum of its
  // linear weights.
  float Without(size_t row, float* inputs);

 private:
  // An id's linear weight, or its embedding. Each has a sum of squares of its own.
  struct Part {
    size_t first;  // Among the id's values.
    size_t size;
    float likeness;  // The mean squared cosine between the gradients of two rows.
  };

  float Likeness(size_t column) const;
  // Fills `gradients_`, and returns how much of the part's squares other rows have added.
  float FindGradients(size_t row, size_t number, IdUse use, Part part);
  // Leaves in `own_` how much of the row's gradient is in the part, and returns how many times
  // further the other rows would have moved it alone.
  float Replay(size_t row, Part part, float others_squares, float others_residuals);

  const pb::RateSchedule& schedule_;
  const Rows& sample_;
  const StepFeatures& features_;
  const std::span<const float> values_;
  const std::span<const float> squares_;
  const KeptSlopes places_;
  const float unit_;
  const WeightReplay others_;
  RowwiseAdagrad rule_;
  std::vector<const float*> kept_;  // By row.
  std::vector<float> likeness_;     // By column.
  std::vector<float> gradients_;    // These three are of the row and the part at hand.
  float own_squares_ = 0;
  float own_ = 0;
};

}  // namespace nightjar
