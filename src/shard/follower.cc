#include "shard/follower.h"

namespace nightjar {

bool Follower::OnMessage(ConnectionId connection, const pb::Replication& message) {
  if (message.has_probe()) {
    OnProbe(connection, message);
    return true;
  }
  if (!Accepts(connection, message.stream())) return true;
  const Phase phase = stream_->phase;
  switch (message.kind_case()) {
    case pb::Replication::kKeepThrough:
      if (phase != Phase::kOutlined || message.keep_through() > replica_.state().last()) break;
      replica_.KeepThrough(message.keep_through());
      stream_->phase = Phase::kStreaming;
      if (!replica_.ready()) Drop();
      return true;
    case pb::Replication::kSnapshot:
      if (phase != Phase::kOutlined && phase != Phase::kReceivingSnapshot) break;
      OnSnapshot(message.snapshot());
      return true;
    case pb::Replication::kCommitted:
      if (phase == Phase::kStreaming) stream_->committed = message.committed();
      return true;
    default:
      break;
  }
  return false;
}

bool Follower::OnEntry(ConnectionId connection, const EntryFrameHeader& header, ByteView entry) {
  if (!Accepts(connection, header.stream)) return true;
  if (stream_->phase != Phase::kStreaming || entry.size() < kEmptyEntryBytes ||
      !IsIntactRecord(entry) || HeaderOf(entry).index != replica_.state().last() + 1) {
    return false;
  }
  replica_.Append(Share(Bytes(entry)));
  stream_->committed = header.committed;
  return true;
}

bool Follower::Accepts(ConnectionId connection, uint64_t stream) {
  if (!stream_ || stream_->connection != connection || stream_->id != stream || replica_.failed()) {
    SendClosed(connection, stream);
    return false;
  }
  last_heard_ = context_.now;
  return true;
}

// A probe names the attempt that it is meant for, so a restarted copy, which has forgotten the
// terms that it saw, cannot be mistaken for the in-sync member that it once was.
void Follower::OnProbe(ConnectionId connection, const pb::Replication& message) {
  const pb::Probe& probe = message.probe();
  if (probe.job() != context_.job().id() || probe.to() != context_.self() || probe.term() < term_ ||
      replica_.failed()) {
    return SendClosed(connection, message.stream());
  }
  Drop();
  term_ = probe.term();
  stream_ = Stream{.connection = connection, .id = message.stream(), .last_sent = context_.now};
  last_heard_ = context_.now;
}

void Follower::OnSnapshot(const pb::SnapshotPiece& piece) {
  stream_->phase = piece.last() ? Phase::kOwesOutline : Phase::kReceivingSnapshot;
  replica_.ReceiveSnapshot(piece, [this, connection = stream_->connection, id = stream_->id,
                                   end = piece.offset() + piece.data().size()] {
    if (!stream_ || stream_->connection != connection || stream_->id != id) return;
    pb::Replication written;
    written.set_snapshot_written(end);
    Reply(written);
  });
}

void Follower::OnClosed(ConnectionId connection) {
  if (stream_ && stream_->connection == connection) Drop();
}

void Follower::LearnTerm(uint64_t term) {
  if (term <= term_) return;
  term_ = term;
  last_heard_.reset();
  Drop();
}

void Follower::Drop() {
  if (!stream_) return;
  SendClosed(stream_->connection, stream_->id);
  stream_.reset();
  replica_.AbandonReceiving();
}

void Follower::Poll() {
  if (replica_.failed()) Drop();
  if (!stream_) return;
  pb::Replication message;
  if (stream_->phase == Phase::kOwesOutline && replica_.ready()) {
    stream_->phase = Phase::kOutlined;
    *message.mutable_outline() = replica_.state().log;
    return Reply(message);
  }
  const bool streaming = stream_->phase == Phase::kStreaming;
  const LogIndex synced = streaming ? replica_.synced() : 0;
  if (synced != stream_->acknowledged || context_.now - stream_->last_sent >= kHeartbeatInterval) {
    stream_->acknowledged = synced;
    message.set_synced(synced);
    Reply(message);
  }
  if (streaming) replica_.Commit(stream_->committed);
}

void Follower::Reply(pb::Replication message) {
  pb::Control control;
  message.set_shard(replica_.shard());
  message.set_stream(stream_->id);
  *control.mutable_replication() = std::move(message);
  context_.Send(stream_->connection, control);
  stream_->last_sent = context_.now;
}

void Follower::SendClosed(ConnectionId connection, uint64_t stream) {
  pb::Control control;
  pb::Replication& message = *control.mutable_replication();
  message.set_shard(replica_.shard());
  message.set_stream(stream);
  message.set_closed(true);
  context_.Send(connection, control);
}

}  // namespace nightjar
