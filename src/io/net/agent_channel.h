// The stream socket between an agent and a process that it started.
#pragma once

#include <memory>

#include "base/status.h"
#include "core/protocol/agent.pb.h"
#include "io/os/descriptor.h"

namespace nightjar {

// Names the inherited descriptor: the child's end of socketpair(AF_UNIX, SOCK_STREAM).
inline constexpr char kAgentFdVariable[] = "NIGHTJAR_AGENT_FD";

// The agent's side. Fails if the child is gone or reads nothing for a second with its socket full;
// the channel is then shut, which ends the child.
absl::Status SendToChild(int fd, pb::AgentMessage message, int link = -1);

// For a child that holds state. A service manager sends SIGTERM to an agent and all its children
// at once, and they must live on while it drains. One that is alone in getting it still ends.
void OutlastSigtermWhileAgentDrains();

// The child's side. The process exits as soon as the agent's end closes.
class AgentChannel {
 public:
  // Blocks, as a warm spare, until the assignment comes. Fails if no agent started this process.
  static absl::StatusOr<std::unique_ptr<AgentChannel>> AwaitAssignment();
  virtual ~AgentChannel() = default;

  virtual const pb::Assignment& assignment() const = 0;
  // A worker's or server's way to the master, for EventLoop::Adopt. Call it once.
  virtual Descriptor TakeLink() = 0;
  // For a server: a file in memory, which the job's servers on this machine share.
  virtual Descriptor TakeNotes() { return {}; }
};

}  // namespace nightjar
