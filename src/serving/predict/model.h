// An exported model, loaded for scoring.
#pragma once

#include <functional>
#include <memory>
#include <span>
#include <string>
#include <vector>

#include "base/status.h"
#include "data/input/encode/column_names.h"
#include "data/input/encode/plain_encoder.h"
#include "io/blob/parallel.h"
#include "learn/models/served_matrix.h"
#include "registry/model_io/metrics.h"
#include "serving/predict/formula_pool.h"
#include "serving/predict/mapped_weights.h"
#include "serving/predict/open_tables.h"

namespace nightjar {

class KeyFilter;
class Model;
struct Manifest;

// Only its own code can score a PyTorch module. This makes a formula from that code, for a model
// whose weights are loaded, or says why the code does not fit the model.
using ModuleFormulaMaker = std::function<absl::StatusOr<std::unique_ptr<Formula>>(const Model&)>;

struct LoadOptions {
  size_t threads = kUsualThreads;
  // The files that this version has open are shared, and not read again. It must have all its rows.
  const Model* earlier = nullptr;
  // A mapped file stays in memory whole. The commands copy, since their data may need few rows.
  bool maps = true;
  // Tables of lr and fm are mapped only with this many weights, since that slows scoring by half:
  // see journal/mapped-models.md.
  uint64_t least_mapped_weights = UINT64_MAX;
  ModuleFormulaMaker module_formula = nullptr;
};

// Refuses the kinds of model that do not predict, and damaged ones.
absl::Status CheckPredicts(const pb::JobSpec& job);
// For a model that predicts.
ScoreType ScoreTypeOf(const pb::JobSpec& job);
// The label of each score that a row gets. Beside the job's outputs, a PyTorch module may predict
// labels under a loss of its own.
Names ScoredLabels(const pb::JobSpec& job);

// Any number of threads may share one.
class Model {
 public:
  // Reads only the serving weights. The error names a damaged or missing part.
  static absl::StatusOr<std::unique_ptr<Model>> Load(const std::string& url,
                                                     const LoadOptions& options = {});
  // Likewise, but the model may lack any row that the filter does not want. `choose` gives null
  // for all rows, and is called again if the model is replaced meanwhile.
  using ChooseRows =
      std::function<absl::StatusOr<std::unique_ptr<KeyFilter>>(const pb::ModelIndex&)>;
  static absl::StatusOr<std::unique_ptr<Model>> Load(const std::string& url,
                                                     const ChooseRows& choose,
                                                     const LoadOptions& options = {});
  // Likewise for a manifest that need not be stored, though its parts lie in the folder `url`.
  static absl::StatusOr<std::unique_ptr<Model>> LoadRows(const std::string& url,
                                                         const Manifest& version,
                                                         const KeyFilter& filter);

  // Why its tables were read into this process's own memory, if they were not mapped.
  absl::Status sharing() const {
    return weights_.sharing().ok() ? tables_.sharing() : weights_.sharing();
  }
  // Calls `read`, which reads matrices. What it has got is right only if this succeeds: see
  // LeasedMapping::CheckIntact.
  absl::Status Read(auto read) const {
    NJ_RETURN_IF_ERROR(CheckIntact());
    read();
    return CheckIntact();
  }

  // job().input() says how to parse rows for this model.
  const pb::JobSpec& job() const { return job_; }
  // In its folder. 0 if it was written before folders had versions.
  uint32_t version() const { return version_; }
  std::span<const ServedMatrix> matrices() const { return matrices_; }
  const ServedMatrix& matrix(MatrixId matrix) const { return matrices_[matrix]; }
  // As job().input(), and with the raw numbers that a PyTorch module reads.
  const pb::InputSpec& input() const { return module_input_ ? *module_input_ : job_.input(); }
  // As CheckPredicts, but a module passes if it was loaded with its code.
  absl::Status CheckScores() const { return formulas_ ? absl::OkStatus() : CheckPredicts(job_); }
  // These three only if the model passes CheckScores. The encoders are those of input().
  const std::shared_ptr<FormulaPool>& formulas() const { return formulas_; }
  std::span<const ColumnEncoder> encoders() const { return encoders_; }
  std::span<const PlainEncoder> plain_encoders() const { return plain_encoders_; }

  // A stored row's floats, or its integers under INTEGER_SUM. All zero if the model lacks the key:
  // only ServedMatrix::Copy adds noise.
  ByteView Row(MatrixId matrix, Key key) const { return matrices_.at(matrix).Row(key); }
  // Visits the rows that are not all zero, by ascending key.
  void ForEachRow(MatrixId matrix, const std::function<void(Key, ByteView)>& visit) const {
    matrices_.at(matrix).ForEachRow(visit);
  }

 private:
  Model() = default;
  absl::Status LoadWeights(const std::string& url, const Manifest& version, const KeyFilter* filter,
                           const LoadOptions& options);
  absl::Status PrepareScoring(const LoadOptions& options);
  absl::Status LoadMatrices(const std::string& url, const pb::ModelIndex& index,
                            const KeyFilter* filter, size_t threads);
  absl::Status CheckIntact() const;

  pb::JobSpec job_;
  std::optional<pb::InputSpec> module_input_;
  uint32_t version_ = 0;
  OpenTables tables_;
  MappedWeights weights_;
  std::vector<const LeasedMapping*> mappings_;  // Those of both.
  std::vector<ServedMatrix> matrices_;
  std::shared_ptr<FormulaPool> formulas_;
  std::vector<ColumnEncoder> encoders_;
  std::vector<PlainEncoder> plain_encoders_;
};

}  // namespace nightjar
