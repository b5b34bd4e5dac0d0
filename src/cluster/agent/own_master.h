// The master process that an agent runs while it holds the claim.
#pragma once

#include "cluster/agent/election.h"

namespace nightjar {

class OwnMaster {
 public:
  explicit OwnMaster(Launcher& launcher) : launcher_(launcher) {}

  // Starts the record's attempt, unless it has been started before. An earlier master that still
  // lives exits by itself when it next uses the store.
  void Ensure(Time now, const pb::CurrentJob& current);
  // Returns whether this was the master's exit.
  bool OnProcess(Time now, const pb::ProcessReport& change);

  Observation::OwnMaster StateOf(uint32_t attempt) const {
    return attempt == attempt_ ? state_ : Observation::kNone;
  }
  // Why restarting here is no use, once master after master has crashed here.
  std::optional<std::string> HopelessBecause() const;
  // The last words of a master that has crashed here, replaced or not, since ForgetCrash.
  const std::string& last_crash() const { return last_crash_; }
  void ForgetCrash() { last_crash_.clear(); }
  Time ended() const { return ended_; }  // The latest master here.
  void Forgive() { crashes_ = 0; }

 private:
  void NoteEnd(Time now, std::string_view last_words);

  Launcher& launcher_;
  uint32_t attempt_ = 0;
  Pid pid_ = 0;
  Pid predecessor_ = 0;  // While it lives.
  Observation::OwnMaster state_ = Observation::kNone;
  Time started_;
  Time ended_;
  int crashes_ = 0;
  std::string last_words_;  // Of the last that crashed.
  std::string last_crash_;
};

}  // namespace nightjar
