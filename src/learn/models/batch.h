// One step's rows, in the form in which a model works on them. It knows nothing of the cluster.
#pragma once

#include <exception>
#include <functional>
#include <memory>
#include <optional>
#include <span>
#include <variant>
#include <vector>

#include "base/crew.h"
#include "job/job.pb.h"
#include "nightjar/client.h"

namespace nightjar {

// A step's rows are held in memory, at a few bytes a feature.
constexpr uint32_t kMaxStepRows = 1 << 20;
// Rows parsed at a time. They stay in cache until the batch has taken them in.
constexpr size_t kChunkRows = 512;

// Keys of one matrix, and room for their values.
struct KeyedValues {
  MatrixId matrix = 0;
  Precision precision = Precision::kFloat32;
  std::span<const Key> keys;
  std::variant<std::span<float>, std::span<int64_t>> values;
  std::span<const uint32_t> counts = {};         // Of each key's occurrences: see Task::Route.
  std::optional<Precision> push_precision = {};  // If it is not `precision`.
  bool slow = false;                             // In a job with two lanes, it travels once a span.
};

// Gets a column's number in Rows::columns, and the weight of its feature in each row.
using ColumnVisitor = std::function<void(uint32_t column, std::span<const float> weights)>;

// Where in the job a step is.
struct StepContext {
  TaskId task = 0;
  StepNumber number = 0;
  uint64_t job_rows = 0;  // That the pulled weights reflect.
  uint32_t workers = 0;   // How many the job has now. 0: as many as it may have.
};

// Use: Add any number of times, Seal, fill the parts with pulled values, then Learn or Score, and
// Clear for the next step. A batch keeps its memory from step to step.
class Batch {
 public:
  virtual ~Batch() = default;

  // Learn and Score may then share their work with `crew`, which must outlive those calls.
  virtual void UseCrew(Crew& /*crew*/) {}
  virtual void Clear() = 0;
  // At most kMaxStepRows in all.
  virtual void Add(const Rows& rows) = 0;
  // Every matrix has at least one part. They are valid until Clear.
  virtual std::vector<KeyedValues> Seal() = 0;
  // If it has no use for pulled values: how many of a part's first keys to pull all the same.
  virtual std::optional<size_t> TokenPull() const { return std::nullopt; }
  // Replaces the parts' values with what to push, and returns the rows' summed loss.
  virtual double Learn(const StepContext& step) = 0;
  // In place of Learn, for a span. The first does the same for some of the rows, and for the parts
  // that are not slow. Once every row has had its turn, the second does it for the slow parts.
  virtual double LearnRows(size_t /*first*/, size_t /*count*/) { std::terminate(); }
  virtual void EndSpan() {}
  // After Learn: what to push in place of this matrix's only part, if it has fewer keys.
  virtual std::optional<KeyedValues> NarrowedPush(MatrixId /*matrix*/) { return std::nullopt; }
  // After Learn or LearnRows: LabelSums::of_outputs for those rows.
  virtual std::vector<double> OutputSums() const { return {}; }
  // One for each output and row, of the model's ScoreType. Leaves the parts as they are.
  virtual std::span<const float> Score() = 0;
  // For click models, with pulled values.
  virtual void VisitColumns(const ColumnVisitor& /*visit*/) const {}
  virtual float bias() const { return 0; }

  // For click models, after Learn: the centred derivative of each row's loss by its margin.
  virtual std::span<const float> residuals() const { return {}; }
  // Before Learn: AddOwnGradients will be called for this row. Rows come in rising order.
  virtual void NoteSampled(size_t /*row*/) {}
  // After Learn: appends the gradients of `row` that do not follow from its residual.
  virtual void AddOwnGradients(uint64_t /*job_rows*/, size_t /*row*/,
                               std::vector<float>& /*gradients*/) const {}
  // Takes out of Score's `scores` what the rows of a level sample taught the model themselves.
  // `pull_squares` fills the parts with AdaGrad's sums of squared gradients.
  virtual void Unlearn(const Rows& /*sample*/, const std::function<void()>& /*pull_squares*/,
                       std::span<float> /*scores*/) {}

  // Makes `rows` the whole batch, and seals it.
  std::vector<KeyedValues> Hold(const Rows& rows) {
    Clear();
    Add(rows);
    return Seal();
  }
};

// The job must outlive the batch.
using BatchMaker = std::function<std::unique_ptr<Batch>(const pb::JobSpec&)>;

}  // namespace nightjar
