// A cluster as a user's command sees it: the store, and the master that the store points to.
#pragma once

#include "cluster/store/job_store.h"
#include "core/protocol/control.pb.h"

namespace nightjar {

// Calls block, for a few seconds at most unless they stop a publication.
class ClusterView {
 public:
  // Takes a local cluster's folder or a store's URL, and creates nothing.
  static absl::StatusOr<ClusterView> Open(const std::string& state, const std::string& store_url,
                                          const pb::StoreAccess& access,
                                          const std::string& secret_file);
  explicit ClusterView(JobStore store) : store_(std::move(store)) {}

  const JobStore& store() const { return store_; }

  // NotFound if no job was ever submitted.
  absl::StatusOr<pb::CurrentJob> Current() const;
  // Unavailable while the job has no master. The outcome, if it has ended meanwhile.
  absl::StatusOr<pb::JobStatus> AskStatus(const pb::CurrentJob& current) const;
  // The link to the master's page, with its token if it needs one. Empty while there is none.
  std::string PageUrl(const pb::CurrentJob& current) const;
  // What was last saved of a job that has ended.
  absl::StatusOr<pb::JobStatus> Outcome(const pb::CurrentJob& current) const;
  // Its line in the history.
  absl::StatusOr<pb::PastJob> Summarize(const pb::CurrentJob& ended) const;
  // Adds to the history the jobs that `before` lists and `after` does not.
  absl::Status RecordForgotten(const pb::CurrentJob& before, const pb::CurrentJob& after) const;
  // Returns the outcome, which is another one if the job ended first. Waits up to `patience` for a
  // master, and then ends the job without one, as it does a suspended job at once. A job that
  // has been continued stands for its continuation.
  absl::StatusOr<pb::JobStatus> Cancel(const std::string& job, Duration patience) const;
  // Gives up an ended job's replicas, so that it cannot be resumed.
  absl::Status Discard(const std::string& job, const pb::JobStatus& outcome) const;
  // Sees to it that a job which had begun to publish never does, unless it is resumed. Blocks on
  // the model's storage, and fails if it is too late. A job that has published is then recorded as
  // a success.
  absl::Status StopPublishing(const pb::CurrentJob& record) const;

 private:
  absl::Status NoteCancelledInOut(const pb::CurrentJob& record) const;
  absl::StatusOr<pb::JobStatus> Ask(const pb::CurrentJob& current,
                                    const pb::Control& question) const;

  JobStore store_;
};

}  // namespace nightjar
