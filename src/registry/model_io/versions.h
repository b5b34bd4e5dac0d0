// Publishing, rolling back and promoting the versions in a model's folder. Each takes effect in one
// swap of report.json, so its caller may die or pause at any point. Every call blocks on storage.
#pragma once

#include "registry/model_io/model_folder.h"

namespace nightjar {

// Calls `step` on the folder as it now is, and again while that returns Aborted, as it does when
// another writer comes between.
absl::Status UpdateFolder(const std::string& url,
                          absl::FunctionRef<absl::Status(const ModelFolder&)> step);

// Replaces the text of the current version, and overtakes every job up to `generation`.
absl::Status SwapInRevisedCurrent(const ModelFolder& folder, const Manifest& revision,
                                  uint64_t generation);

// Makes a version of the job's model, given one part for each shard. Unless it is withheld,
// it becomes current, and the versions beyond job.keep are removed. Its files are verified first.
// Any master of the job may call it, at any time, any number of times: the first version stands.
// FailedPrecondition is final: the model was refused, or a newer job has published, or
// this run of the job was withdrawn.
absl::Status PublishModel(const pb::JobSpec& job, const std::vector<pb::ModelPart>& parts,
                          const Report& report, uint32_t run = 0);

// Once this succeeds, no master of this run or an earlier one can make the job's model current,
// even by a write that is on its way. AlreadyExists if the job has made its version, and
// Unimplemented if the storage has no means to stop that write.
absl::Status WithdrawPublication(const pb::JobSpec& job, uint32_t run);

// Publishes the version that a master has written for the job, even if its run was withdrawn.
absl::Status FinishPublication(const pb::JobSpec& job);

// What PublishModel would return, if job.out has settled that already: the job has published, was
// refused, or is overtaken. A store that is restored from a backup knows none of that.
std::optional<absl::Status> SettledOutcome(const pb::JobSpec& job);

// DataLoss if job.out lacks the list of inputs that the job's submitter left there. It is then not
// the folder that the job was planned for.
absl::Status CheckOutKnowsJob(const pb::JobSpec& job);

// The version that a job made, even a refused one. NotFound if the folder does not keep it.
absl::StatusOr<Manifest> ReadVersionOfJob(const std::string& url, const std::string& job_id);

// Writes report.json again if the folder has a ModelFolder::CurrentBeforeLostMove.
absl::Status RestoreLostReport(const std::string& url);

// For a command that publishes nothing. Raises the folder's --keep to `keep`, and makes a
// report.json that was restored from a backup the latest. Writes only if either is needed.
absl::Status ConfirmCurrent(const std::string& url, uint32_t keep);

// InvalidArgument if a promotion that names no version would publish a refused one.
absl::Status CheckNoRefusalAwaitsPromotion(const std::string& url);

struct VersionChange {
  uint32_t from = 0;  // 0 if there was no current model, or its report.json was damaged.
  uint32_t to = 0;
  std::vector<std::string> passed_over;  // What is wrong with each later version that was tried.
  std::vector<std::string> lost_nights;  // Those that `from` holds and `to` does not.
};

// Makes a version current that has been so before: by default, the latest earlier one whose
// checksums are right. Like Promote, it fails if another version becomes current meanwhile.
absl::StatusOr<VersionChange> RollBack(const std::string& folder, std::optional<uint32_t> number);

// Makes a withheld version current: by default the latest, unless another has become current since.
// One that was refused under --no-publish must be named. Old versions go as in PublishModel.
// Given `replacing`, it fails unless that is the current version.
absl::StatusOr<VersionChange> Promote(const std::string& folder, std::optional<uint32_t> number,
                                      std::optional<uint32_t> replacing = {});

}  // namespace nightjar
