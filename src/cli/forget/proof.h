// Before a revision replaces its version, both are loaded as a scorer would load them. The rows to
// remove were found from the model's format, and this finds them again from the scorer's own code.
#pragma once

#include <memory>

#include "cli/forget/forgotten_values.h"
#include "job/level_table.pb.h"
#include "serving/predict/key_filter.h"
#include "serving/predict/model.h"

namespace nightjar {

class RevisionProof {
 public:
  // Loads the few rows of `version` that the proof needs. The arguments must outlive the result.
  static absl::StatusOr<RevisionProof> Begin(const std::string& folder, const Manifest& version,
                                             const ForgottenValues& forgotten);

  // What the version gives the rows of this probe. Empty if only a module's own code can score
  // them.
  absl::StatusOr<std::vector<float>> MarginsOf(const pb::ProbeRows& probe, int output) const;

  // Fails if the revision still has a weight of the values, if its report has one of their
  // features, or if it scores any of the series' sampled rows without them otherwise.
  absl::Status Check(const Manifest& revision) const;

 private:
  using RowKeys = absl::flat_hash_set<std::pair<MatrixId, Key>>;

  RevisionProof(const std::string& folder, const Manifest& version,
                const ForgottenValues& forgotten)
      : folder_(folder), version_(version), forgotten_(forgotten) {}

  absl::Status FindKeysOfValues(Batch& batch);
  void FindOtherRows(Batch& batch);
  absl::Status Disproved(const char* finding) const;

  const std::string& folder_;
  const Manifest& version_;
  const ForgottenValues& forgotten_;
  RowKeys keys_of_values_;
  Rows others_;
  std::unique_ptr<KeyFilter> filter_;
  std::unique_ptr<Model> before_;  // Null if the version cannot be scored here.
};

}  // namespace nightjar
