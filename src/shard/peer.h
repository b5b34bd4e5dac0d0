// A primary's stream to one other copy: it finds where their logs part, sends a snapshot if it
// must, and then keeps that copy supplied with entries.
#pragma once

#include "shard/replica.h"

namespace nightjar {

class Peer : public std::enable_shared_from_this<Peer> {
 public:
  Peer(ServerContext& context, Replica& replica, uint64_t term, pb::Member member, bool joins);
  ~Peer();
  Peer(const Peer&) = delete;
  Peer& operator=(const Peer&) = delete;

  void OnMessage(ConnectionId connection, const pb::Replication& message);
  void OnClosed(ConnectionId connection);
  void Poll();

  const pb::Member& member() const { return member_; }
  // That process has synced this primary's log this far.
  LogIndex synced() const { return synced_; }
  // So little is left to send that commits can afford to wait for it.
  bool is_near() const { return phase_ == Phase::kStreaming && near_; }
  // The log after this is still to be sent.
  std::optional<LogIndex> needs_after() const;
  Time last_heard() const { return last_heard_; }

 private:
  enum class Phase { kDisconnected, kProbing, kSendingSnapshot, kStreaming };

  void Connect();
  void Disconnect();
  void OnOutline(const pb::LogOutline& outline);
  void SendSnapshot();
  void SendEntries();
  void SendEntry(const SharedBytes& entry);
  void Send(pb::Replication message);
  // Wraps a disk read's handler so that it runs only if this stream is still open.
  template <typename Handler>
  auto WhileOpen(Handler handler);

  ServerContext& context_;
  Replica& replica_;
  const uint64_t term_;
  const pb::Member member_;
  bool wants_fresh_snapshot_;

  Phase phase_ = Phase::kDisconnected;
  ConnectionId connection_ = 0;
  uint64_t stream_ = 0;
  Time retry_at_;
  Time last_sent_;
  Time last_heard_;
  bool reading_ = false;
  bool near_ = false;

  LogIndex sent_ = 0;
  LogIndex synced_ = 0;
  std::deque<size_t> unsynced_sizes_;  // Of the entries up to sent_.
  size_t unsynced_bytes_ = 0;

  std::shared_ptr<SnapshotReader> snapshot_;
  uint64_t snapshot_sent_ = 0;
  uint64_t snapshot_written_ = 0;
};

}  // namespace nightjar
