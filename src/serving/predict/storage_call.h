// What a child must not do if it was forked while another thread opened a model or scored files.
#pragma once

#include <absl/status/status.h>

#include <atomic>

namespace nightjar {

// Lives while a model is opened or files are scored, and outlives the threads started for that.
// A child that is forked meanwhile must not read storage, since it may inherit libraries' locks
// held. Nor may it start a thread: glibc may take over a stack that the parent was halfway through
// recycling, and free its thread-local storage twice.
class StorageCall {
 public:
  StorageCall() { ++running_; }
  StorageCall(const StorageCall&) = delete;
  StorageCall& operator=(const StorageCall&) = delete;
  ~StorageCall() { --running_; }

  static void NoteForkInChild() { forked_during_one_ |= running_ > 0; }
  static absl::Status CheckIsSafe() {
    if (!forked_during_one_) return absl::OkStatus();
    return absl::FailedPreconditionError(
        "this process was forked while another thread opened a model or scored files, so it cannot "
        "read files or new versions. Fork before such threads start, or use Python's `spawn`");
  }

 private:
  static inline std::atomic<int> running_ = 0;
  static inline bool forked_during_one_ = false;
};

}  // namespace nightjar
