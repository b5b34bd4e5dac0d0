// Notices frames that take long to arrive, as a large one does on a slow link. Its sender's reports
// wait behind it, and the master must not take that for silence.
#pragma once

#include <map>
#include <vector>

#include "core/protocol/control.h"

namespace nightjar {

class SlowFrames {
 public:
  // What the master gets in place of such a frame, until it is whole.
  static std::string Notice() {
    pb::Control message;
    message.mutable_frame_under_way();
    return message.SerializeAsString();
  }

  void OnFrame(ConnectionId connection) { arrived_[connection] = 0; }
  void OnClosed(ConnectionId connection) { arrived_.erase(connection); }

  // The connections on which one frame was under way at the last look, and has grown since.
  std::vector<ConnectionId> Look(Time now, const Network& network) {
    constexpr Duration kInterval = 250ms;
    std::vector<ConnectionId> slow;
    if (now < next_look_) return slow;
    next_look_ = now + kInterval;
    for (auto& [connection, arrived] : arrived_) {
      const size_t before = std::exchange(arrived, network.PartialFrameBytes(connection));
      if (before > 0 && arrived > before) slow.push_back(connection);
    }
    return slow;
  }

 private:
  std::map<ConnectionId, size_t> arrived_;
  Time next_look_;
};

}  // namespace nightjar
