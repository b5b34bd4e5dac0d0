// One command's wait for a busy cluster.
#pragma once

#include <thread>

#include "store/job_store.h"
#include "submit/option_table.h"

namespace nightjar {

class Turn {
 public:
  // The request must outlive this.
  Turn(const JobRequest& request, const JobStore& store);
  // Leaves the queue.
  ~Turn();

  // Whether the command may replace `current`. If not, it has joined the queue, and said on stderr
  // for whom it waits. Fails once it is cancelled, or past its deadline.
  absl::StatusOr<bool> HasCome(const pb::CurrentJob& current);

  bool has_waited() const { return !said_.empty(); }

 private:
  // Returns the tickets before this one.
  absl::StatusOr<std::vector<QueuedTicket>> KeepPlace();

  const JobRequest& request_;
  const JobQueue queue_;
  const std::string key_ = JobQueue::NewKey();
  pb::Ticket ticket_;
  std::string said_;
  std::jthread renewer_;  // A thread, since planning a job can take minutes.
};

// Fails if the request has a deadline, and that has passed.
absl::Status CheckDeadline(const JobRequest& request);

}  // namespace nightjar
