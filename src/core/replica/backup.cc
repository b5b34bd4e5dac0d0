#include "core/replica/backup.h"

namespace nightjar {

bool Backup::OnMessage(ConnectionId connection, const pb::Replication& message) {
  if (message.has_probe()) {
    OnProbe(connection, message);
    return true;
  }
  if (!Accepts(connection, message.stream())) return true;
  const Phase phase = stream_->phase;
  switch (message.kind_case()) {
    case pb::Replication::kKeepThrough:
      if (phase != Phase::kSentHistory || !storage_.ready() ||
          message.keep_through() > storage_.state().last()) {
        break;
      }
      storage_.KeepThrough(message.keep_through(), message.log_is_complete());
      stream_->phase = message.wants_checkpoint() ? Phase::kOwesCheckpoint : Phase::kStreaming;
      storage_.ready() ? storage_.ClaimSyncNote() : Drop();
      return true;
    case pb::Replication::kSnapshot:
      if (phase != Phase::kSentHistory && phase != Phase::kReceivingSnapshot) break;
      if (phase == Phase::kSentHistory && message.snapshot().only_deltas() &&
          !storage_.IsAllInCheckpoints()) {
        Drop();
        return true;
      }
      OnSnapshot(message.snapshot());
      return true;
    case pb::Replication::kCommitIndex:
      if (phase == Phase::kStreaming) stream_->commit_index = message.commit_index();
      return true;
    default:
      break;
  }
  return false;
}

bool Backup::OnEntry(ConnectionId connection, const EntryFrameHeader& header, ByteView entry) {
  if (entry.size() < kEmptyEntryBytes || !IsIntactRecord(entry)) return false;
  const LogIndex index = HeaderOf(entry).index;
  if (header.forwarded != 0) {
    // A stream's entries are the same by any way, but those that come by another may be late.
    if (!stream_ || stream_->id != header.stream || stream_->phase != Phase::kStreaming ||
        storage_.failed() || index != storage_.state().last() + 1) {
      return true;
    }
  } else {
    if (!Accepts(connection, header.stream)) return true;
    if (stream_->phase != Phase::kStreaming || index > storage_.state().last() + 1) return false;
    if (index <= storage_.state().last()) return true;  // It was forwarded after all.
  }
  SharedBytes kept = Share(context_.network.Keep(entry));
  if (header.onward_stream != 0) forwarder_.Forward(header, kept);
  storage_.Append(std::move(kept));
  stream_->got_data = true;
  stream_->commit_index = std::max(stream_->commit_index, header.commit_index);
  return true;
}

bool Backup::Accepts(ConnectionId connection, uint64_t stream) {
  if (!stream_ || stream_->connection != connection || stream_->id != stream || storage_.failed()) {
    SendClosed(connection, stream);
    return false;
  }
  last_heard_ = context_.now;
  return true;
}

// A restarted server has forgotten which terms it saw, and so could follow a deposed primary. A
// probe therefore names the attempt that it is meant for, and any other attempt refuses it.
void Backup::OnProbe(ConnectionId connection, const pb::Replication& message) {
  const pb::Probe& probe = message.probe();
  if (probe.job() != context_.job().id() || probe.to() != context_.self() || probe.term() < term_ ||
      storage_.failed()) {
    return SendClosed(connection, message.stream());
  }
  Drop();
  term_ = probe.term();
  stream_ = Stream{.connection = connection, .id = message.stream(), .last_sent = context_.now};
  last_heard_ = context_.now;
}

void Backup::OnSnapshot(const pb::SnapshotPiece& piece) {
  stream_->phase = piece.last() ? Phase::kOwesHistory : Phase::kReceivingSnapshot;
  stream_->got_data = true;
  storage_.ReceiveCheckpoints(piece, [this, connection = stream_->connection, id = stream_->id,
                                      end = piece.offset() + piece.data().size()] {
    if (!stream_ || stream_->connection != connection || stream_->id != id) return;
    pb::Replication written;
    written.set_snapshot_written(end);
    Reply(written);
  });
}

void Backup::OnClosed(ConnectionId connection) {
  forwarder_.OnClosed(connection);
  if (stream_ && stream_->connection == connection) Drop();
}

void Backup::LearnTerm(uint64_t term) {
  if (term <= term_) return;
  term_ = term;
  last_heard_.reset();
  Drop();
}

void Backup::Drop() {
  if (!stream_) return;
  SendClosed(stream_->connection, stream_->id);
  stream_.reset();
  storage_.AbandonReceiving();
}

void Backup::WatchLink(bool in_sync) {
  const size_t partial = context_.network.PartialFrameBytes(stream_->connection);
  const bool arrives = partial > std::exchange(stream_->partial_frame_bytes, partial);
  const bool got_data = std::exchange(stream_->got_data, false);
  if (got_data || partial == 0) {
    stream_->frame_grew_at.reset();
    stream_->frame_lasted = {};
  }
  if (!in_sync && (arrives || got_data)) {
    context_.link_share.OnCopiedBytes(context_.now, storage_.shard());
  }
  if (!arrives) return;
  last_heard_ = context_.now;
  stream_->frame_arrives = true;
  // One long gap is a lost packet or a paused sender, and no slow link.
  const Time before = std::exchange(stream_->frame_grew_at, context_.now).value_or(context_.now);
  stream_->frame_lasted += std::min(context_.now - before, kHeartbeatInterval);
  context_.link_share.OnFrameUnderWay(context_.now, partial, stream_->frame_lasted, in_sync);
}

void Backup::Poll(bool in_sync) {
  if (storage_.failed()) Drop();
  if (last_heard_) context_.ReportWhenMissed(*last_heard_);
  if (!stream_) return;
  storage_.GiveUpUnreadable();
  storage_.NotePrimaryIsThere();
  WatchLink(in_sync);
  if (stream_->phase == Phase::kOwesCheckpoint) {
    storage_.Commit(storage_.state().last());
    if (storage_.state().tail.empty()) storage_.checkpointer().Demand();
    if (storage_.IsAllInCheckpoints()) stream_->phase = Phase::kOwesHistory;
  }
  pb::Replication message;
  if (stream_->phase == Phase::kOwesHistory && storage_.ready()) {
    stream_->phase = Phase::kSentHistory;
    *message.mutable_history() = storage_.state().log;
    if (storage_.IsAllInCheckpoints()) message.set_checkpoint_index(storage_.state().last());
    return Reply(message);
  }
  if (stream_->phase == Phase::kOwesHistory &&
      (!storage_.initial_weights().ok() || storage_.awaits_primary())) {
    stream_->phase = Phase::kSentHistory;
    message.mutable_history();
    message.set_needs_snapshot(true);
    return Reply(message);
  }
  const bool streaming = stream_->phase == Phase::kStreaming;
  const LogIndex synced = streaming ? storage_.synced() : 0;
  const bool heartbeat_due = context_.now - stream_->last_sent >= kHeartbeatInterval &&
                             context_.network.UnsentBytes(stream_->connection) == 0;
  if (synced != stream_->acknowledged || heartbeat_due) {
    stream_->acknowledged = synced;
    message.set_synced(synced);
    message.set_frame_arrives(std::exchange(stream_->frame_arrives, false));
    message.set_partial_frame_bytes(stream_->partial_frame_bytes);
    message.set_writes_slowly(context_.log_turns.WritesSlowly(context_.now));
    message.set_link_is_slow(context_.link_share.IsSlow(context_.now));
    message.set_link_is_needed(context_.link_share.MustPause(context_.now, storage_.shard()));
    Reply(message);
  }
}

void Backup::Apply() {
  if (stream_ && stream_->phase == Phase::kStreaming)
    storage_.CommitAtOwnPace(stream_->commit_index);
}

void Backup::Reply(pb::Replication message) {
  pb::Control control;
  message.set_shard(storage_.shard());
  message.set_stream(stream_->id);
  *control.mutable_replication() = std::move(message);
  context_.Send(stream_->connection, control);
  stream_->last_sent = context_.now;
}

void Backup::SendClosed(ConnectionId connection, uint64_t stream) {
  pb::Control control;
  pb::Replication& message = *control.mutable_replication();
  message.set_shard(storage_.shard());
  message.set_stream(stream);
  message.set_closed(true);
  context_.Send(connection, control);
}

}  // namespace nightjar
