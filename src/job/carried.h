// Reads the messages that the core carries as bytes.
#pragma once

#include "base/bytes.h"
#include "base/status.h"
#include "core/protocol/master.pb.h"
#include "job/job.pb.h"

namespace nightjar {

// This program has serialized `bytes`, and every frame and record that held them was checked.
template <typename Message>
Message Carried(ByteView bytes) {
  Message message;
  NJ_CHECK(message.ParseFromArray(bytes.data(), static_cast<int>(bytes.size())));
  return message;
}

inline pb::JobSpec JobOf(const pb::Launch& launch) {
  return Carried<pb::JobSpec>(launch.description());
}

}  // namespace nightjar
