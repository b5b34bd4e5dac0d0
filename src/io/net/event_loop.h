// Runs one state machine on real sockets and threads.
#pragma once

#include <functional>
#include <memory>
#include <string>

#include "core/protocol/agent.pb.h"
#include "core/protocol/ports.h"
#include "io/os/descriptor.h"

namespace nightjar {

// Each pass delivers all ready input, calls Node::Poll, and writes what was sent. Connections of
// low priority share 10 ms of a pass, in the order in which they became ready. Post and Stop may be
// called from any thread; everything else from one thread at a time. Addresses are HOST:PORT. A
// peer that does not know the secret is never shown to the node.
class EventLoop : public Network, public Background {
 public:
  static std::unique_ptr<EventLoop> Create(ByteView secret);

  // Returns the address that peers should dial.
  virtual absl::StatusOr<std::string> Listen(const pb::ListenSpec& spec) = 0;

  // Makes a connection of one end of a socket pair, whose other end is trusted.
  virtual ConnectionId Adopt(Descriptor socket) = 0;

  // Makes passes until Stop, or until `finished` is true at the end of one.
  virtual void Drive(Node& node, const std::function<bool()>& finished = nullptr) = 0;
  // One pass, for a caller that has other work on this thread. Polls the node and writes, waits
  // for input until `deadline` or the time that the node asks for, then delivers, polls and writes.
  virtual void RunOnce(Node& node, Time deadline) = 0;

  // Runs `task` on the loop's thread, as one of a pass's inputs.
  virtual void Post(std::function<void()> task) = 0;
  // Ends Drive, now or when it is called, once the pass is over and its frames are offered to the
  // kernel.
  virtual void Stop() = 0;

  // Calls `ready`, as an input, in each pass in which `fd` is readable (a pipe, pidfd, signalfd).
  // The caller keeps the descriptor, and calls Unwatch before it closes it.
  virtual void Watch(int fd, std::function<void()> ready) = 0;
  virtual void Unwatch(int fd) = 0;

  // During OnClosed: why, such as "connection refused". Unauthenticated means a wrong secret.
  virtual const absl::Status& close_cause() const = 0;

  // Waits for running background work and drops the rest. Call it before destroying anything that
  // the work uses.
  virtual void StopBackground() = 0;
};

}  // namespace nightjar
