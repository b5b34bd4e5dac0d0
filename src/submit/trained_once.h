// Keeps a model from being trained twice on the same files.
#pragma once

#include "model_io/input_history.h"
#include "model_io/overlap.h"
#include "submit/option_table.h"

namespace nightjar {

// A request's files, and the history of the model that it would add them to.
class NightlyInput {
 public:
  // `listing` is a digest of the files' names, sizes and versions. The arguments must outlive this.
  static absl::StatusOr<NightlyInput> Read(const JobRequest& request, const InputSurvey& train,
                                           uint64_t listing);

  // The model in --out, if the request has been carried out before and that model is its result or
  // descends from it. An error names the files if the model to start from has only some of them,
  // or if one is a copy of another.
  absl::StatusOr<std::optional<pb::JobSpec>> FindFinished() const;

  pb::InputSummary Summary() const;

  // The files whose rows were read: all of them, or a sample.
  const NightFiles& Hashed() const { return sample_ ? *sample_ : night_; }

  // Stores the history of the job's future model. Call after PrepareModelFolders.
  absl::Status Record(pb::JobSpec& job) &&;

 private:
  NightlyInput(const JobRequest& request, const InputSurvey& train)
      : request_(&request), train_(&train) {}

  absl::StatusOr<std::optional<pb::JobSpec>> FindSameJobInOut() const;
  absl::StatusOr<std::optional<pb::JobSpec>> FindHolder() const;
  absl::StatusOr<bool> MayLeaveToMaster() const;
  absl::Status RefuseRepeats(const pb::InputHistory& history, const Overlap& overlap,
                             const std::string& model) const;

  const JobRequest* request_;
  const InputSurvey* train_;
  NightFiles night_;
  std::optional<NightFiles> sample_;  // Of a night of many files.
  bool left_to_master_ = false;       // Then `night_` has no files.
  std::optional<pb::JobSpec> parent_;
  pb::InputHistory history_;  // Of the parent.
};

// Reading a little of each of many files takes longer than all the rest of a submission. If a
// sample of them is new to the model, the others are left to the master, which reads them during
// training.
bool IsHistoryIncomplete(const pb::JobSpec& job);
// Notes the finished history in job.inputs. AlreadyExists if the model to start from has some
// files, or one is a copy of another.
absl::Status CompleteHistory(std::vector<BlobInfo> files, pb::JobSpec& job);

// Drops an --init that names --out while that holds no model, so that the first night can have the
// command of every other.
absl::Status StartFirstNightFromNothing(JobOptions& options);

}  // namespace nightjar
