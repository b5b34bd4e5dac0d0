// Bounds the memory of the replies that one primary has built and its workers have not yet taken.
//
// A reply is built only when its connection has little left to send. Large replies must also fit a
// limit that all connections share. Those in its first half are always finished. One in the second
// half is only passing: while a read waits, it gives way if it is hopeless, or if it is slow, its
// machine has the whole first half, and the read comes from another.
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
  // connections that must give way. The caller must close those.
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

  size_t small_bytes() const { return limit() / 128; }
  size_t limit() const { return context_.setup.limits.reply_bytes; }
  void FillFirstHalf();
  bool IsHopeless(const Backlog& backlog) const;

  ServerContext& context_;
  std::map<ConnectionId, Backlog> backlogs_;  // Of the connections that were sent a large reply.
  size_t unsent_bytes_ = 0;                   // Their sum.
  bool wanted_ = false;  // Since the last Poll, a read has found the limit reached.
  std::optional<std::string> only_host_;  // The first half is full of this machine's replies.
  bool other_host_waits_ = false;         // Such a read came from another machine.
  bool has_made_way_ = false;             // The last Poll freed a place for that other machine.
};

}  // namespace nightjar
