// An exported model, loaded for scoring.
#pragma once

#include <functional>
#include <memory>
#include <span>
#include <string>
#include <vector>

#include "base/bytes.h"
#include "base/status.h"
#include "nightjar/rows.h"
#include "nightjar/types.h"
#include "protocol/job.pb.h"

namespace nightjar {

class KeyFilter;
class ServedMatrix;
struct KeyedValues;

// Refuses the kinds of model that do not predict.
absl::Status CheckPredicts(const pb::JobSpec& job);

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
                                                     const ChooseRows& choose);
  ~Model();

  // job().input() says how to parse rows for this model.
  const pb::JobSpec& job() const { return job_; }

  // Scorer::Predict, for a single call. Refuses the kinds of model that do not predict.
  absl::StatusOr<std::vector<float>> Predict(const Rows& rows) const;

  // A row's floats, or its integers under INTEGER_SUM. All zero if the model lacks the key.
  ByteView Row(MatrixId matrix, Key key) const;
  // Gives a part of a batch its weights.
  void Fill(const KeyedValues& part) const;
  // Visits the rows that are not all zero, by ascending key.
  void ForEachRow(MatrixId matrix, const std::function<void(Key, ByteView)>& visit) const;

 private:
  Model(pb::JobSpec job, std::vector<ServedMatrix> matrices);

  pb::JobSpec job_;
  std::vector<ServedMatrix> matrices_;
};

}  // namespace nightjar
