// The backup's side of replication: it follows one stream of entries from one primary at a time.
#pragma once

#include "core/replica/forwarder.h"
#include "core/replica/replica_storage.h"

namespace nightjar {

class Backup {
 public:
  Backup(ServerContext& context, ReplicaStorage& storage) : context_(context), storage_(storage) {}

  // Both return false if the frame is malformed.
  bool OnMessage(ConnectionId connection, const pb::Replication& message);
  bool OnEntry(ConnectionId connection, const EntryFrameHeader& header, ByteView entry);
  void OnClosed(ConnectionId connection);
  // From now on, primaries of earlier terms get no acknowledgement from this replica.
  void LearnTerm(uint64_t term);
  void Poll(bool in_sync);
  // Applies what the primary has committed.
  void Apply();

  // A primary has reached it, and it has read its own disk.
  bool following() const { return stream_ && !storage_.loading(); }
  uint64_t term() const { return term_; }
  ConnectionId connection() const { return stream_ ? stream_->connection : 0; }
  std::optional<Time> last_heard() const { return last_heard_; }

 private:
  enum class Phase { kOwesHistory, kSentHistory, kOwesCheckpoint, kReceivingSnapshot, kStreaming };
  struct Stream {
    ConnectionId connection;
    uint64_t id;
    Phase phase = Phase::kOwesHistory;
    LogIndex commit_index = 0;
    LogIndex acknowledged = 0;
    Time last_sent;
    size_t partial_frame_bytes = 0;
    std::optional<Time> frame_grew_at;
    Duration frame_lasted{};
    bool got_data = false;       // An entry or a piece, since the last poll.
    bool frame_arrives = false;  // As in pb::Replication.
  };

  bool Accepts(ConnectionId connection, uint64_t stream);
  void OnProbe(ConnectionId connection, const pb::Replication& message);
  void OnSnapshot(const pb::SnapshotPiece& piece);
  void WatchLink(bool in_sync);
  void SendClosed(ConnectionId connection, uint64_t stream);
  void Reply(pb::Replication message);
  void Drop();

  ServerContext& context_;
  ReplicaStorage& storage_;
  Forwarder forwarder_{context_};
  uint64_t term_ = 0;
  std::optional<Stream> stream_;
  std::optional<Time> last_heard_;
};

}  // namespace nightjar
