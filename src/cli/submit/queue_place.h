// One command's place in a cluster's queue.
#pragma once

#include <thread>

#include "cli/submit/option_table.h"
#include "cli/submit/room.h"
#include "cluster/store/job_store.h"

namespace nightjar {

class QueuePlace {
 public:
  // The request must outlive this.
  QueuePlace(const JobRequest& request, const JobStore& store);
  // Leaves the queue.
  ~QueuePlace();

  // Whether the command may start its job now. If not, it has joined the queue, and said
  // on stderr for whom it waits. Fails once it is cancelled, or past its deadline.
  absl::StatusOr<bool> IsFirst(const pb::CurrentJob& current);
  // Fails once the command is cancelled, or past its deadline.
  absl::Status CheckStillWanted();
  // Likewise, but if it succeeds, `cancel` is told to end `job` instead, until the next IsFirst.
  absl::Status CommitTo(const std::string& job);
  // The command ends without a job. If it has waited or the gate refused it, the history says so.
  void GiveUp(const absl::Status& cause) const;

  RoomSearch& room() { return room_; }
  bool has_waited() const { return !said_.empty(); }

 private:
  // Returns the tickets up to this one, which is the last.
  absl::StatusOr<std::vector<QueuedTicket>> KeepPlace();
  // A job that goes first, and why. Empty if there is none.
  absl::StatusOr<std::string> DescribeWait(const pb::CurrentJob& current,
                                           const std::vector<QueuedTicket>& ahead);
  absl::Status PassOver(const QueuedTicket& queued) const;

  const JobRequest& request_;
  const JobQueue queue_;
  const JobHistory history_;
  const std::string key_ = JobQueue::NewKey();
  RoomSearch room_;
  pb::Ticket ticket_;
  std::string said_;
  std::jthread renewer_;  // A thread, since planning a job can take minutes.
};

// What became of a command that no longer waits, and has not said why.
pb::PastJob DescribeLapsed(const pb::Ticket& ticket);

// Fails if the request has a deadline, and that has passed.
absl::Status CheckDeadline(const JobRequest& request);

}  // namespace nightjar
