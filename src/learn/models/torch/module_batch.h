// A step's rows for a user's PyTorch module. It numbers their ids and holds the pulled weights, and
// leaves the arithmetic to the module's program: see python/nightjar/torch.
#pragma once

#include "base/status.h"
#include "data/input/encode/vector_columns.h"
#include "learn/models/batch.h"
#include "learn/models/grouped_ids.h"
#include "learn/models/targets.h"
#include "learn/models/torch/lookup.h"
#include "learn/models/torch/own_gradients.h"

namespace nightjar {

// Refuses, in words for the user, a job whose input or matrices do not fit its module.
absl::Status CheckModuleFits(const pb::JobSpec& job);

// Those of a table's columns that hold lists. `job` must pass CheckModuleFits.
std::vector<uint32_t> ListsOfTable(const pb::JobSpec& job, uint32_t table);

// How the features of one of the input's columns become the keys of a table.
class ModuleKeys {
 public:
  ModuleKeys(const pb::ModuleTable& table, const pb::InputSpec& input, int column);
  bool changes_features() const { return salt_ || shared_; }
  Key Of(Feature feature) const;

 private:
  std::optional<uint64_t> salt_;  // Parts the column from those that another table shares it with.
  bool shared_;
};

class ModuleBatch final : public Batch {
 public:
  // Sets the outputs of the current rows. If it learns, it also adds to the tables' gradients, and
  // replaces the values of each tensor but the constants with what to push.
  using Arithmetic = std::function<void(ModuleBatch&, bool learns)>;

  using Puller = std::function<void(MatrixId, std::span<const Key>, std::span<float> values)>;

  // `job` must pass CheckModuleFits. With `pull`, the constants come through that, in pieces, and
  // not through Seal's parts: together they may be too large for one read.
  ModuleBatch(const pb::JobSpec& job, Arithmetic arithmetic, Puller pull = nullptr);

  void Clear() override;
  void Add(const Rows& rows) override;
  std::vector<KeyedValues> Seal() override;
  double Learn(const StepContext& step) override;
  double LearnRows(size_t first, size_t count) override;
  void EndSpan() override;
  std::optional<KeyedValues> NarrowedPush(MatrixId matrix) override;
  std::vector<double> OutputSums() const override { return output_sums_; }
  std::span<const float> Score() override;
  std::span<const float> residuals() const override { return residuals_; }
  void NoteSampled(size_t row) override;
  void AddOwnGradients(uint64_t job_rows, size_t row, std::vector<float>& gradients) const override;
  void Unlearn(const Rows& sample, const std::function<void()>& pull_squares,
               std::span<float> scores) override;

  // The rest is for the arithmetic. A table's columns are numbered as in its ModuleTable.
  struct RowRange {
    size_t first;
    size_t count;
  };
  const pb::JobSpec& job() const { return job_; }
  RowRange current() const { return current_; }
  const Targets& targets() const { return targets_; }
  // By column of ModuleSpec.numbers, and then of its labels, which only training rows have.
  const std::vector<std::vector<double>>& numbers() const { return numbers_; }
  // For one of ModuleSpec.vectors: [row][number], with NaN for each that is missing.
  std::span<const float> Vectors(size_t index, RowRange rows) const;
  // By row: what the level table adds to the first output. Empty if the job has none.
  const std::vector<float>& levels() const { return levels_.front(); }
  // Takes what the module has returned for some rows: one or more values for each. While it learns,
  // this adds the rows' levels.
  void SetOutputs(RowRange rows, std::span<const float> outputs);
  // After that, in a job that lists its outputs: the slopes of the rows' weighted losses, by the
  // module's outputs, as [row][output].
  std::vector<float> FindSlopes(RowRange rows);
  std::span<const float> margins() const { return margins_; }  // [output][row]
  std::span<float> values(MatrixId matrix) { return values_.at(matrix); }
  std::span<float> gradients(uint32_t table) { return tables_.at(table).gradients; }

  const std::vector<uint32_t>& Lists(uint32_t table) const { return tables_.at(table).lists; }
  // The table and key of each embedding of a feature, from that place in Rows::columns.
  std::vector<std::pair<MatrixId, Key>> KeysOf(size_t place, Feature feature) const;
  // How many values each row has in a column.
  std::vector<int64_t> Lengths(uint32_t table, uint32_t column, RowRange rows) const;
  // For a tensor of [row][column], in which a list has the sum of its items.
  EmbeddingLookup FindColumns(uint32_t table, std::span<const uint32_t> columns,
                              RowRange rows) const;
  // For a tensor of [row][length], which has each list's last items in order, and then zeros.
  EmbeddingLookup FindSequences(uint32_t table, uint32_t column, RowRange rows,
                                size_t length) const;
  // These two fill a lookup's tensor, and take its gradient.
  void Gather(const EmbeddingLookup& lookup, float* tensor) const;
  void Scatter(const EmbeddingLookup& lookup, const float* tensor);

 private:
  struct Column {
    uint32_t place;  // In Rows::columns.
    ModuleKeys keys;
    std::optional<uint16_t> tag = {};  // Of a list's items.
    PlainVector<uint32_t> ids = {};
    std::vector<size_t> starts = {0};  // Of a list: each row's first id, and then their number.

    std::span<const uint32_t> IdsOf(size_t row) const {
      if (!tag) return {&ids[row], 1};
      return {ids.data() + starts[row], ids.data() + starts[row + 1]};
    }
  };
  struct Table {
    GroupedIds ids;  // A group for each column.
    std::vector<Column> columns;
    std::vector<uint32_t> lists;  // Those columns that have tags.
    PlainVector<float> gradients;
  };

  struct Vector {
    VectorColumn column;
    PlainVector<float> numbers = {};
  };

  static void AddColumn(const Rows& rows, Table& table, size_t number);
  void SealTable(MatrixId matrix, std::vector<KeyedValues>& parts);
  void AddOwnRow(size_t row);
  bool IsConstant(MatrixId matrix) const;
  void PullConstants();
  void Compute(RowRange rows, bool learns);

  const pb::JobSpec& job_;
  Arithmetic arithmetic_;
  Puller pull_;
  std::vector<uint32_t> number_places_;  // Of `numbers_`, in Rows::numbers.
  std::vector<Table> tables_;
  std::vector<Vector> vectors_;
  std::vector<Key> tensor_keys_;            // From 0 up, for the tensor with the most rows.
  std::vector<PlainVector<float>> values_;  // By matrix.
  bool has_constants_ = false;              // They are pulled only once.

  Targets targets_;
  std::vector<std::vector<double>> numbers_;
  std::vector<float> margins_;              // [output][row]
  std::vector<std::vector<float>> levels_;  // [output][row]
  std::vector<float> residuals_;            // All 0: a module's sample needs only its gradients.
  std::vector<size_t> sampled_;
  OwnGradients own_{job_};
  std::vector<double> output_sums_;
  RowRange current_{};
  bool learns_ = false;
};

}  // namespace nightjar
