// Bounds the memory of large requests that are still arriving, however many workers send one.
//
// A worker announces such a request just ahead of it, and does not wait for an answer. If there is
// no room, the primary stops reading that connection, so the request stays with its sender.
// That only pays while senders are quick, so the bound gives way to slow links.
#pragma once

#include <deque>
#include <functional>
#include <map>

#include "core/replica/context.h"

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
  // Times the senders, so that slow ones do not keep the others out.
  void Poll();

  bool Holds(ConnectionId connection) const { return held_.contains(connection); }
  bool holds_any() const { return !queue_.empty(); }

 private:
  struct Held {
    uint64_t bytes;
    Duration overdue_at;  // By `filled_for_`.
  };
  struct Arrival {
    uint64_t bytes;
    Time began;
  };

  uint64_t Room() const;

  const ServerContext& context_;
  std::deque<ConnectionId> queue_;
  std::map<ConnectionId, Held> held_;  // The same connections.
  std::map<ConnectionId, Arrival> arriving_;
  uint64_t arriving_bytes_ = 0;
  Duration filled_for_{};  // All the time in which arriving requests alone have filled the room.
  Time polled_ = context_.now;
};

}  // namespace nightjar
