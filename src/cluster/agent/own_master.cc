#include "cluster/agent/own_master.h"

#include <absl/strings/str_cat.h>

#include "cluster/agent/heartbeat.h"

namespace nightjar {
namespace {

constexpr int kMostMasterCrashes = 5;

}  // namespace

void OwnMaster::Ensure(Time now, const pb::CurrentJob& current) {
  if (current.attempt() <= attempt_) return;
  attempt_ = current.attempt();
  started_ = now;
  if (pid_ != 0) predecessor_ = pid_;
  pb::Launch launch;
  launch.mutable_job()->set_id(current.job());
  launch.mutable_process()->set_role(pb::ProcessId::MASTER);
  launch.mutable_process()->set_attempt(attempt_);
  const absl::StatusOr<pb::ProcessReport> started = launcher_.Start(launch, /*neighbours=*/0);
  if (!started.ok()) return NoteEnd(now, std::string(started.status().message()));
  pid_ = started->pid();
  state_ = Observation::kRunning;
}

bool OwnMaster::OnProcess(Time now, const pb::ProcessReport& change) {
  if (change.pid() == predecessor_ && change.state() == pb::ProcessReport::EXITED) {
    predecessor_ = 0;
    if (!change.last_words().empty()) last_crash_ = change.last_words();
  }
  if (change.pid() != pid_) return false;
  if (change.state() == pb::ProcessReport::EXITED) {
    NoteEnd(now, change.last_words());
    return true;
  }
  const bool stopped = change.state() == pb::ProcessReport::STOPPED;
  state_ = stopped ? Observation::kStopped : Observation::kRunning;
  return false;
}

// Only a crash leaves last words.
void OwnMaster::NoteEnd(Time now, std::string_view last_words) {
  pid_ = 0;
  ended_ = now;
  state_ = Observation::kNone;
  if (now - started_ > kHealthyMasterLife) crashes_ = 0;
  if (last_words.empty()) return;
  last_crash_ = last_words;
  // A predecessor that is stuck may hold the only free port.
  if (predecessor_ != 0) launcher_.Kill(predecessor_);
  ++crashes_;
  last_words_ = last_words;
}

std::optional<std::string> OwnMaster::HopelessBecause() const {
  if (crashes_ < kMostMasterCrashes) return std::nullopt;
  return absl::StrCat("the master failed ", crashes_, " times, last with ", last_words_);
}

}  // namespace nightjar
