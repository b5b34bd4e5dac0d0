// Keeps a model from being trained twice on the same files. Rows that come again in other files
// show only after training: see registry/gate/repeats.h.
#pragma once

#include "cli/submit/option_table.h"
#include "data/input/plan/planner.h"
#include "registry/gate/findings.h"
#include "registry/gate/uncompared.h"
#include "registry/model_io/input_history.h"

namespace nightjar {

// A request's files, and the history of the model that it would add them to.
class NightlyInput {
 public:
  // `listing` is a digest of the files' names, sizes and versions, and `content` is from
  // DigestContent. The arguments must outlive this.
  static absl::StatusOr<NightlyInput> Read(const JobRequest& request, const InputSurvey& train,
                                           uint64_t listing, uint64_t content);

  // The model in --out, if the request has been carried out before and that model is its result or
  // descends from it. An error names the files if the model to start from has only some of them.
  absl::StatusOr<std::optional<pb::JobSpec>> FindFinished() const;

  // The model in --out, if the job starts from it and it has the rows of all the files, though
  // their stamps are new. It is slow, and only for a night that the master will not get to see.
  absl::StatusOr<std::optional<pb::JobSpec>> FindHolderOfRows() const;

  // Makes the checks `empty-folder` and `uncompared`, tries --id on the first rows, and looks for
  // rows that the parent had under other columns. InvalidArgument for a refusal. Call after
  // AdmitJob.
  absl::Status Admit(const InputSurvey& eval, pb::GatePlan& plan);

  const pb::InputHistory& history() const { return history_; }  // Of the parent.
  pb::InputSummary Summary(const InputSurvey& eval) const;

  // Stores the history of the job's future model, which its master completes. Call after
  // PrepareModelFolders.
  absl::Status Record(const pb::JobSpec& job) &&;

 private:
  NightlyInput(const JobRequest& request, const InputSurvey& train)
      : request_(&request), train_(&train) {}

  absl::StatusOr<KnownFiles> FindIn(NightList nights) const;
  absl::StatusOr<std::optional<pb::JobSpec>> FindSameJobInOut() const;
  absl::StatusOr<std::vector<Obstacle>> CompareWithSeries();
  bool NeedsFirstIdHash() const;

  const JobRequest* request_;
  const InputSurvey* train_;
  pb::TrainedNight night_;
  std::optional<pb::JobSpec> parent_;
  pb::InputHistory history_;          // Of the parent.
  std::optional<Manifest> replaced_;  // The model in --out, unless that is the parent.
};

// Before a night is said to be in the folder's model: fails unless that is whole, and is still the
// model of `job`, if one is named.
absl::Status CheckHolder(const std::string& folder, const std::string& job);

// For a command whose job has made `version` already: whether the files are proven to be as it
// trained them. An error if nothing tells, and to train them again would add to that version.
absl::StatusOr<bool> IsInputUnchanged(const pb::JobSpec& job, const Manifest& version,
                                      const InputSurvey& train);

// Drops an --init that names --out while that holds no model, so that the first night can have the
// command of every other.
absl::Status StartFirstNightFromNothing(JobOptions& options);

}  // namespace nightjar
