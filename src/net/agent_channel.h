// The stream socket between an agent and a process that it started.
#pragma once

#include <functional>
#include <memory>
#include <string>

#include "base/status.h"
#include "protocol/agent.pb.h"

namespace nightjar {

// Names the inherited descriptor: the child's end of socketpair(AF_UNIX, SOCK_STREAM).
inline constexpr char kAgentFdVariable[] = "NIGHTJAR_AGENT_FD";

// The agent's side. Fails if the child is gone or reads nothing for a second with its socket full;
// the channel is then shut, which ends the child.
absl::Status SendToChild(int fd, pb::AgentMessage message);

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
  // Calls `changed` now if the master's address is known, and then from another thread with each
  // new one, until the channel is destroyed. It should just Post to the loop.
  virtual void FollowMaster(std::function<void(const std::string& address)> changed) = 0;
};

}  // namespace nightjar
