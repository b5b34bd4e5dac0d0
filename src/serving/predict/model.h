// An exported model, loaded for scoring.
#pragma once

#include <functional>
#include <memory>
#include <span>
#include <string>
#include <vector>

#include "base/status.h"
#include "io/blob/parallel.h"
#include "learn/models/served_matrix.h"
#include "registry/model_io/metrics.h"

namespace nightjar {

class KeyFilter;

// Refuses the kinds of model that do not predict, and damaged ones.
absl::Status CheckPredicts(const pb::JobSpec& job);
// For a model that predicts.
ScoreType ScoreTypeOf(const pb::JobSpec& job);

// Any number of threads may share one.
class Model {
 public:
  // Reads only the serving weights. The error names a damaged or missing part.
  static absl::StatusOr<std::unique_ptr<Model>> Load(const std::string& url);
  // Likewise, but the model may lack any row that the filter does not want. `choose` gives null
  // for all rows, and is called again if the model is replaced meanwhile.
  using ChooseRows =
      std::function<absl::StatusOr<std::unique_ptr<KeyFilter>>(const pb::ModelIndex&)>;
  static absl::StatusOr<std::unique_ptr<Model>> Load(const std::string& url,
                                                     const ChooseRows& choose,
                                                     size_t threads = kUsualThreads);

  // job().input() says how to parse rows for this model.
  const pb::JobSpec& job() const { return job_; }
  // In its folder. 0 if it was written before folders had versions.
  uint32_t version() const { return version_; }
  std::span<const ServedMatrix> matrices() const { return matrices_; }
  const ServedMatrix& matrix(MatrixId matrix) const { return matrices_[matrix]; }

  // A stored row's floats, or its integers under INTEGER_SUM. All zero if the model lacks the key:
  // only ServedMatrix::Copy adds noise.
  ByteView Row(MatrixId matrix, Key key) const { return matrices_.at(matrix).Row(key); }
  // Visits the rows that are not all zero, by ascending key.
  void ForEachRow(MatrixId matrix, const std::function<void(Key, ByteView)>& visit) const {
    matrices_.at(matrix).ForEachRow(visit);
  }

 private:
  Model() = default;

  pb::JobSpec job_;
  uint32_t version_ = 0;
  std::vector<ServedMatrix> matrices_;
};

}  // namespace nightjar
