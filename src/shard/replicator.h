// The primary's side of replication for one term: it groups changes into entries, and decides
// when they are committed and when a joiner may be added.
#pragma once

#include "shard/peer.h"
#include "shard/push_merger.h"

namespace nightjar {

class Replicator {
 public:
  Replicator(ServerContext& context, Replica& replica, const pb::ShardConfig& config);

  // A later epoch of the same term.
  void Reconfigure(const pb::ShardConfig& config);
  void OnMessage(ConnectionId connection, const pb::Replication& message);
  void OnClosed(ConnectionId connection);

  // The entry being gathered, begun if need be. Even an empty one proves, by committing, that
  // this primary still led after the call.
  Bytes& OpenEntry();
  LogIndex open_index() const { return replica_.state().last() + 1; }
  // Adds a checked step to the entry that OpenEntry gave. Only while serving.
  void AddStep(const Step& step);

  // Applies what has become committed.
  void Commit();
  // Seals the open entry if it is time, and feeds the other copies. `awaited` says that someone
  // gains from its commit.
  void Poll(bool awaited);

  uint64_t term() const { return term_; }
  bool serving() const { return replica_.state().applied() >= first_index_; }
  size_t uncommitted_bytes() const { return replica_.state().tail_bytes + open_bytes(); }
  void Report(pb::CopyReport& copy, pb::ServerReport& report) const;

 private:
  struct Member {
    std::shared_ptr<Peer> peer;
    bool in_sync = false;
    // Set once commits wait for a joiner. What was committed before then lies at or below it.
    std::optional<LogIndex> gate;
    bool caught_up = false;
    bool counts() const { return in_sync || gate.has_value(); }
  };

  size_t open_bytes() const { return open_.size() + merger_.bytes(); }
  void Seal();
  void AdvanceJoin(Member& member);

  ServerContext& context_;
  Replica& replica_;
  const uint64_t term_;
  const LogIndex first_index_;
  std::vector<Member> members_;
  Bytes open_;
  PushMerger merger_;  // Holds part of the open entry.
  Step unmerged_;
  std::optional<uint64_t> window_rows_;  // What the weights will say once all steps are applied.
  Time opened_at_;
  size_t usual_entry_bytes_ = 0;
  std::deque<Time> sealed_at_;  // Of this term's uncommitted entries.
};

}  // namespace nightjar
