// Bounds the memory of the replies that one primary has built and its workers have not yet taken.
//
// A reply is built only when its connection has little left to send. Large replies must also fit a
// limit that all connections share. While slow readers fill it, as much again may pass them,
// so that quick readers go on.
#pragma once

#include <map>

#include "core/replica/context.h"

namespace nightjar {

class ReplyBudget {
 public:
  explicit ReplyBudget(ServerContext& context) : context_(context) {}

  bool HasRoom(ConnectionId connection, size_t reply_bytes);
  void OnSent(ConnectionId connection, size_t reply_bytes);
  // Notes what the workers have taken. If a read is waiting for the shared limit, returns the
  // connections whose workers have stopped reading. The caller must close those.
  std::vector<ConnectionId> Poll();

  size_t unsent_bytes() const { return unsent_bytes_; }

 private:
  struct Backlog {
    size_t bytes = 0;
    Time moved_at;
    Time sent_at;
    size_t whole_bytes = 0;
    bool passes = false;
  };

  size_t small_bytes() const { return context_.setup.limits.reply_bytes / 128; }
  bool IsHopeless(const Backlog& backlog) const;

  ServerContext& context_;
  std::map<ConnectionId, Backlog> backlogs_;  // Of the connections that were sent a large reply.
  size_t unsent_bytes_ = 0;                   // Their sum.
  size_t fresh_bytes_ = 0;                    // The part of it that has no slow reader.
  size_t passing_bytes_ = 0;                  // The part that was built beyond the limit.
  bool wanted_ = false;         // Since the last Poll, a read has found the shared limit reached.
  bool wants_to_pass_ = false;  // It has found no room beyond the limit either.
};

}  // namespace nightjar
