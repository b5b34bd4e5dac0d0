// Ends `train` at a signal or at its deadline, whatever it is waiting for.
#pragma once

#include <atomic>
#include <thread>

#include "cli/submit/option_table.h"

namespace nightjar {

// A process may have only one. Its thread writes --metrics-file and exits the process, unless the
// command ends by itself in time.
class TrainGuard {
 public:
  // Takes the deadline, --out and --metrics-file from the request.
  explicit TrainGuard(const JobRequest& request);

  // Until this call a signal ends the process at once. Afterwards there is a job to leave in good
  // order, so the command gets a few seconds in which to notice `interrupted`.
  void OnJobStarted() { has_job_ = true; }
  void OnJobEnded() { has_job_ = false; }  // If the command goes on to another.
  static bool interrupted();

  // A later command for the same job may replace the deadline.
  void SetDeadline(int64_t unix_ms) { deadline_unix_ms_ = unix_ms; }

 private:
  void Watch(const std::stop_token& stop) const;
  [[noreturn]] void Exit(const absl::Status& cause) const;

  const JobRequest request_;
  std::atomic<bool> has_job_ = false;
  std::atomic<int64_t> deadline_unix_ms_;
  std::jthread watcher_;
};

// Writes --metrics-file, if the request has one, and reports a failure on stderr. Without
// `reads_model` it touches no other storage.
void RecordRun(const JobRequest& request, const absl::Status& result, bool reads_model = true);

}  // namespace nightjar
