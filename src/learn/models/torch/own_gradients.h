// What the rows of a module's level sample taught their own embeddings.
//
// A click raises its own ids, and with them its predicted conversion. An output with a condition
// sees only such rows, so its level would come out too low. Each sampled row therefore keeps its
// gradients, and is later scored without the steps that they made. See journal/module-levels.md.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/functional/function_ref.h>

#include <span>
#include <vector>

#include "job/job.pb.h"
#include "learn/models/plain_vector.h"
#include "learn/models/torch/lookup.h"
#include "nightjar/rows.h"

namespace nightjar {

// For some rows of one batch. It is used either in training, or to score a level sample.
class OwnGradients {
 public:
  // One occurrence of an id in a row.
  struct Use {
    uint32_t table;
    uint32_t column;
    uint32_t id;
  };

  explicit OwnGradients(const pb::JobSpec& job) : job_(job) {}

  void Clear();
  // Rows must come in rising order. A row's uses must have the same order in every batch.
  void AddRow(size_t row, std::span<const Use> uses);

  // In training: takes the gradient of a lookup's tensor. `chance_of` says how likely the servers
  // are to apply an id's gradient.
  void Note(const EmbeddingLookup& lookup, const float* tensor,
            absl::FunctionRef<float(uint32_t id)> chance_of);
  // Appends what the row keeps among its Rows::gradients. `job_rows` have been trained so far.
  void Append(uint64_t job_rows, size_t row, std::vector<float>& gradients) const;

  // In scoring, once all rows of `sample` are added: finds how far each has moved its ids.
  // `margins` begins with those of the first output, and `squares` has AdaGrad's, by table.
  void FindSteps(const Rows& sample, std::span<const float> margins,
                 std::span<const PlainVector<float>> squares);
  // Takes those steps out of a lookup's tensor. It does nothing before FindSteps.
  void TakeBack(const EmbeddingLookup& lookup, float* tensor) const;

 private:
  struct OwnRow {
    size_t row;
    size_t first_use;
    size_t first_value;
    size_t values = 0;
  };

  size_t WidthOf(Use use) const { return job_.matrices(static_cast<int>(use.table)).width(); }
  // Calls `visit(id, place in the tensor, place in values_)` for the lookup's uses in our rows.
  void VisitLookup(const EmbeddingLookup& lookup, auto visit) const;
  // Calls `visit(use, place in values_, kept)` for each use. `kept[epoch]` is the row's place in
  // the job, and its gradient for that use.
  void VisitKept(const Rows& sample, auto visit) const;

  const pb::JobSpec& job_;
  std::vector<OwnRow> rows_;
  std::vector<bool> is_own_;  // By row of the batch.
  std::vector<Use> uses_;
  // By row, table and id: a place in `values_`. A row's further uses of that id keep zeros.
  absl::flat_hash_map<std::tuple<size_t, uint32_t, uint32_t>, size_t> places_;
  std::vector<float> values_;  // [row][use][width]: gradients, or else steps.
  bool has_steps_ = false;
};

}  // namespace nightjar
