// The master's process: the state machine on real sockets, with its state in the store.
#pragma once

#include <functional>

#include "base/status.h"
#include "core/protocol/agent.pb.h"
#include "io/os/descriptor.h"

namespace nightjar {

// Runs the attempt that the agent claimed, until the job's end is recorded or another master takes
// over; both are success. Calls `announced` once its address is in the store. `page_socket` may be
// empty.
absl::Status RunMaster(const pb::Assignment& assignment, Descriptor page_socket,
                       const std::function<void()>& announced);

}  // namespace nightjar
