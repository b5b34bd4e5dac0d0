// The master process that an agent runs while it holds the claim.
#pragma once

#include <functional>

#include "net/event_loop.h"
#include "roles/election.h"
#include "roles/processes.h"

namespace nightjar {

class OwnMaster {
 public:
  // `has_news` is called when the master has written its address to the store, or has exited.
  OwnMaster(EventLoop& loop, Processes& processes, std::function<void()> has_news)
      : loop_(loop), processes_(processes), has_news_(std::move(has_news)) {}
  ~OwnMaster();

  // Starts this attempt, unless it has been started before.
  void Ensure(uint32_t attempt);
  void OnWaitStatus(pid_t pid, int wait_status);

  Observation::OwnMaster StateOf(uint32_t attempt) const {
    return attempt == attempt_ ? state_ : Observation::kNone;
  }
  // Why restarting is no use, once master after master has crashed here.
  std::optional<std::string> HopelessBecause() const;

 private:
  void NoteEnd(bool crashed, const std::string& cause);

  EventLoop& loop_;
  Processes& processes_;
  const std::function<void()> has_news_;
  uint32_t attempt_ = 0;
  pid_t pid_ = 0;
  Descriptor channel_;
  Observation::OwnMaster state_ = Observation::kNone;
  Time started_;
  // A master that was replaced while it lived exits by itself when it next runs.
  Descriptor replaced_channel_;
  int crashes_ = 0;
  std::string last_cause_;
};

}  // namespace nightjar
