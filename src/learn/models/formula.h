// How a trained model scores rows. It is apart from ModelKind so that the scoring library needs
// none of the training code.
//
// Training works on a step's distinct keys. A linear score would gain nothing from finding them,
// since the cache already holds the frequent weights. It asks for many rows' weights before it
// reads the first instead, so that their cache misses overlap.
#pragma once

#include <memory>
#include <span>

#include "learn/models/served_matrix.h"
#include "registry/model_io/metrics.h"

namespace nightjar {

// A row's score, divided among its features. Two that interact get half of that term each.
struct Effects {
  float bias = 0;
  std::vector<float> columns;
  std::vector<float> entries;  // Of the row's sparse part.
};

// For one thread at a time. Rows must have the model's columns.
class Formula {
 public:
  // A caller that can choose passes this many rows at a time.
  static constexpr size_t kUsualRows = 128;

  virtual ~Formula() = default;
  // Another formula of the same model, which shares the tables that this one has prepared. Null if
  // there are none. Any thread may call it.
  virtual std::unique_ptr<Formula> Share() const { return nullptr; }
  // How many rows it scores best in one call.
  virtual size_t RowsAtOnce() const { return kUsualRows; }
  // Writes one score for each output and row: see OfOutput. Only a PyTorch module's may throw.
  virtual void Score(const Rows& rows, std::span<float> scores) = 0;
  virtual absl::StatusOr<Effects> Explain(const Rows& rows, size_t row) = 0;
  // Whether the model has a weight for this value of a category, or item of a list. In a hashed
  // matrix that may be another's.
  virtual bool HasWeight(size_t column, Feature feature, bool is_item) const = 0;

 protected:
  // Few enough rows that their weights stay in cache between being asked for and being read.
  static constexpr size_t kRowsAtOnce = 64;
};

struct FormulaKind {
  ScoreType score;
  // Whether the formula can be applied to `job`, which may come from a damaged file.
  bool (*accepts)(const pb::JobSpec& job);
  // The arguments must outlive the formula.
  std::unique_ptr<Formula> (*make)(const pb::JobSpec& job, std::span<const ServedMatrix> matrices);
};

// Null for a model that does not predict.
const FormulaKind* FormulaOf(pb::JobSpec::Model model);

// Each is defined in its model's folder.
extern const FormulaKind kLogisticFormula;
extern const FormulaKind kMachineFormula;
extern const FormulaKind kDeepFormula;
extern const FormulaKind kFactorizationFormula;

}  // namespace nightjar
