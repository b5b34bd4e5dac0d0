#include "roles/input_watch.h"

#include <spdlog/spdlog.h>
#include <sys/resource.h>

#include <future>

#include "input/planner.h"
#include "model_io/export.h"
#include "submit/trained_once.h"

namespace nightjar {
namespace {

// On a machine with one core, dozens of threads would starve the master's own.
absl::Status AtLowPriority(absl::FunctionRef<absl::Status()> work) {
  constexpr int kNiceness = 10;
  return std::async(std::launch::async,
                    [work] {
                      // Of this thread, and those that it starts.
                      setpriority(PRIO_PROCESS, 0, kNiceness);
                      return work();
                    })
      .get();
}

absl::Status CheckSplits(const PlannedSplits& splits) {
  NJ_ASSIGN_OR_RETURN(const std::vector<BlobInfo> files, FilesOf(splits));
  return CheckUnchanged(files);
}

}  // namespace

absl::Status InputWatch::ListFiles() {
  if (!IsHistoryIncomplete(job_)) return absl::OkStatus();
  NJ_ASSIGN_OR_RETURN(std::vector<BlobInfo> files, FilesOf(plan_.train()));
  return CompleteHistory(std::move(files), job_);
}

absl::Status InputWatch::OnStart() {
  absl::Status status = AtLowPriority([this] { return ListFiles(); });
  if (status.ok() || absl::IsAlreadyExists(status)) return status;
  spdlog::warn("the input's files are not yet recorded: {}", status.ToString());
  return absl::OkStatus();
}

void InputWatch::OnTrained() {
  if (!unchanged_) unchanged_ = AtLowPriority([this] { return CheckSplits(plan_.train()); });
}

absl::StatusOr<pb::JobSpec> InputWatch::BeforePublishing() {
  OnTrained();
  NJ_RETURN_IF_ERROR(*unchanged_);
  NJ_RETURN_IF_ERROR(CheckSplits(plan_.eval()));
  NJ_RETURN_IF_ERROR(OutwaitStorage("recording the input", [this] { return ListFiles(); }));
  return job_;
}

}  // namespace nightjar
