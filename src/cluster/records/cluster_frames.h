// Sending and reading cluster frames.
#pragma once

#include <optional>

#include "cluster/records/cluster.pb.h"
#include "core/protocol/ports.h"

namespace nightjar {

inline void SendCluster(Network& network, ConnectionId connection,
                        const pb::ClusterMessage& message) {
  network.Send(connection, FrameType::kCluster, message.SerializeAsString(), nullptr);
}

inline std::optional<pb::ClusterMessage> ParseCluster(FrameType type, ByteView payload) {
  pb::ClusterMessage message;
  if (type != FrameType::kCluster) return {};
  if (!message.ParseFromArray(payload.data(), static_cast<int>(payload.size()))) return {};
  return message;
}

}  // namespace nightjar
