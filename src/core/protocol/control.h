// Sending and reading control frames.
#pragma once

#include <optional>

#include "core/protocol/control.pb.h"
#include "core/protocol/ports.h"

namespace nightjar {

inline void SendControl(Network& network, ConnectionId connection, const pb::Control& message) {
  network.Send(connection, FrameType::kControl, message.SerializeAsString(), nullptr);
}

inline std::optional<pb::Control> ParseControl(ByteView payload) {
  pb::Control message;
  if (!message.ParseFromArray(payload.data(), static_cast<int>(payload.size()))) return {};
  return message;
}

namespace pb {
inline bool operator==(const Member& a, const Member& b) {
  return a.server() == b.server() && a.attempt() == b.attempt();
}
}  // namespace pb

}  // namespace nightjar
