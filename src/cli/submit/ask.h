// A command's question to one or more of the cluster's processes.
#pragma once

#include <functional>
#include <span>

#include "core/protocol/ports.h"

namespace nightjar {

// Sends one frame to each address, and returns the first frame that each sends back. Those that are
// late get `patience`, and no more than a moment once another has answered. They get none after
// an answer that `is_enough`.
std::vector<absl::StatusOr<std::string>> AskAll(
    const std::string& secret, std::span<const std::string> addresses, FrameType type,
    ByteView question, Duration patience,
    const std::function<bool(const std::string&)>& is_enough = nullptr);

}  // namespace nightjar
