// A whole cluster on this machine: one agent, kept running as a child of this process.
#pragma once

#include <string>
#include <vector>

#include "base/time.h"
#include "cluster/store/state_folder.h"

namespace nightjar {

// SIGCHLD must be blocked in every thread. However this process ends, the cluster ends with it.
class LocalCluster {
 public:
  // `program` is the custom worker, if any.
  LocalCluster(StateFolder folder, std::vector<std::string> program);
  // Waits for every child of this process, so an embedded store must be closed first.
  ~LocalCluster();

  // Reaps the children that have ended.
  bool IsRunning();
  // Fails if the agent keeps crashing.
  absl::Status Start();
  // Call it often. Unavailable while the disk is full, and a lasting error after minutes. The
  // store, the logs and every copy share it, so no process of the cluster could record that cause.
  absl::Status WatchDisk();

 private:
  const StateFolder folder_;
  const std::vector<std::string> program_;
  pid_t agent_ = 0;
  int crashes_ = 0;
  Time disk_full_since_;
  Time disk_last_full_;
};

}  // namespace nightjar
