// The frames between a member and its relay: kRequest one way and kReply the other. One connection
// carries a stream for each shard that the relay serves.
#pragma once

#include "protocol/batch_frames.h"
#include "protocol/ports.h"

namespace nightjar {

struct Envelope {
  enum Kind : uint32_t {
    kGreeting,  // Sent back, to show that the relay runs.
    kOpen,      // Followed by StreamOpening and the primary's address.
    kData,      // Followed by what the member and the primary would have sent each other.
    kClose,     // Either way. What the stream carried may or may not have reached the shard.
  };
  Kind kind = kGreeting;
  ShardId shard = 0;
  uint64_t stream = 0;  // Chosen by the member, and never reused.
};

struct StreamOpening {
  TaskIndex task = 0;
  AttemptNumber attempt = 0;
};

inline void SendEnvelope(Network& network, ConnectionId connection, FrameType type,
                         const Envelope& envelope, ByteView head = {}, SharedBytes body = nullptr) {
  Bytes whole;
  whole.Reserve(sizeof envelope + head.size());
  whole.Put(envelope);
  whole.Append(head);
  network.Send(connection, type, whole.view(), std::move(body));
}

}  // namespace nightjar
