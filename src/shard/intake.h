// Bounds the memory of large requests that are still arriving, however many workers send one.
//
// A worker announces such a request just ahead of it, and does not wait for an answer. If there is
// no room, the primary stops reading that connection, so the request stays with its sender.
#pragma once

#include <deque>
#include <functional>
#include <map>

#include "shard/context.h"

namespace nightjar {

class Intake {
 public:
  explicit Intake(const ServerContext& context) : context_(context) {}

  void Announce(ConnectionId connection, uint64_t bytes);
  // The request has arrived, or never will. True if the connection was held.
  bool End(ConnectionId connection);
  // Lets the earliest request in that `may_read` allows, if there is room beside `uncommitted`.
  std::optional<ConnectionId> LetOneIn(uint64_t uncommitted,
                                       const std::function<bool(ConnectionId)>& may_read);
  // A sender that stops in mid-request must not keep the others out.
  void ForgetStalled();

  bool Holds(ConnectionId connection) const { return held_.contains(connection); }
  bool holds_any() const { return !queue_.empty(); }

 private:
  struct Arrival {
    uint64_t bytes;
    size_t received = 0;
    Time advanced;
  };

  const ServerContext& context_;
  std::deque<ConnectionId> queue_;
  std::map<ConnectionId, uint64_t> held_;  // The same connections, with their requests' sizes.
  std::map<ConnectionId, Arrival> arriving_;
  uint64_t arriving_bytes_ = 0;
};

}  // namespace nightjar
