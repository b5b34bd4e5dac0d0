#include "shard/backup_link.h"

#include <spdlog/spdlog.h>

#include "shard/term_history.h"

namespace nightjar {
namespace {

// How much may be sent and not yet acknowledged. This bounds the memory at both ends.
constexpr size_t kWindowBytes = size_t{16} << 20;
constexpr size_t kReadBytes = size_t{4} << 20;
constexpr Duration kRetryDelay = 200ms;

}  // namespace

BackupLink::BackupLink(ServerContext& context, ReplicaStorage& storage, uint64_t term,
                       pb::Member backup, bool joins)
    : context_(context),
      storage_(storage),
      term_(term),
      backup_(std::move(backup)),
      wants_fresh_snapshot_(joins),
      retry_at_(context.now),
      last_heard_(context.now) {}

BackupLink::~BackupLink() { Disconnect(); }

template <typename Handler>
auto BackupLink::WhileOpen(Handler handler) {
  reading_ = true;
  return [weak = weak_from_this(), connection = connection_, handler](auto result) {
    const auto link = weak.lock();
    if (!link || link->connection_ != connection) return;
    link->reading_ = false;
    handler(std::move(result));
  };
}

std::optional<LogIndex> BackupLink::needs_after() const {
  if (phase_ == Phase::kDisconnected) return std::nullopt;
  return sent_;
}

void BackupLink::Connect() {
  const pb::ServerAddress& known = context_.servers[backup_.server()];
  if (known.member() != backup_ || known.address().empty()) {
    last_heard_ = context_.now;  // It has not started, so it is not silent.
    return;
  }
  // A fresh snapshot costs less than sending and replaying a long log. Starting it now lets it be
  // written while the joiner is still loading its own disk.
  if (std::exchange(wants_fresh_snapshot_, false)) storage_.RefreshSnapshot();
  connection_ = context_.network.Connect(known.address());
  stream_ = context_.random();
  phase_ = Phase::kProbing;
  sent_ = storage_.state().snapshot_index;
  pb::Replication message;
  pb::Probe& probe = *message.mutable_probe();
  probe.set_job(context_.job().id());
  *probe.mutable_from() = context_.self();
  *probe.mutable_to() = backup_;
  probe.set_term(term_);
  Send(message);
}

void BackupLink::Disconnect() {
  if (connection_ != 0) context_.network.Close(std::exchange(connection_, 0));
  phase_ = Phase::kDisconnected;
  retry_at_ = context_.Jittered(kRetryDelay);
  reading_ = near_ = false;
  snapshot_.reset();
}

void BackupLink::OnClosed(ConnectionId connection) {
  if (connection == connection_) Disconnect();
}

void BackupLink::OnMessage(ConnectionId connection, const pb::Replication& message) {
  if (connection != connection_ || message.stream() != stream_) return;
  if (message.has_closed()) return Disconnect();
  last_heard_ = context_.now;
  if (message.has_history() && phase_ == Phase::kProbing) OnHistory(message.history());
  if (message.has_snapshot_written()) snapshot_written_ = message.snapshot_written();
  if (message.has_synced() && phase_ == Phase::kStreaming) {
    synced_ = std::max(synced_, std::min(message.synced(), sent_));
    while (!unsynced_sizes_.empty() && sent_ - unsynced_sizes_.size() < synced_) {
      unsynced_bytes_ -= unsynced_sizes_.front();
      unsynced_sizes_.pop_front();
    }
  }
}

void BackupLink::OnHistory(const pb::TermHistory& history) {
  const LogIndex common = CommonPrefix(storage_.state().log, history);
  synced_ = 0;
  const bool empty = history.last_index() == 0 &&
                     (storage_.state().snapshot_index > 0 || storage_.snapshot_underway());
  if (common < storage_.dropped_through() || empty) {
    spdlog::info("shard {}: sending a snapshot to server {}", storage_.shard(), backup_.server());
    phase_ = Phase::kSendingSnapshot;
    sent_ = storage_.state().snapshot_index;
    snapshot_sent_ = snapshot_written_ = 0;
    return;
  }
  phase_ = Phase::kStreaming;
  sent_ = common;
  unsynced_sizes_.clear();
  unsynced_bytes_ = 0;
  pb::Replication message;
  message.set_keep_through(common);
  Send(message);
}

void BackupLink::Poll() {
  if (phase_ == Phase::kDisconnected && context_.now >= retry_at_) Connect();
  if (phase_ == Phase::kSendingSnapshot) SendSnapshot();
  if (phase_ == Phase::kStreaming) SendEntries();
  if (phase_ != Phase::kDisconnected && context_.now - last_sent_ >= kHeartbeatInterval &&
      context_.network.UnsentBytes(connection_) == 0) {
    pb::Replication message;
    message.set_commit_index(storage_.state().applied());
    Send(message);
  }
}

void BackupLink::SendSnapshot() {
  if (reading_ || snapshot_sent_ - snapshot_written_ >= kWindowBytes) return;
  if (!snapshot_) {
    if (storage_.snapshot_underway()) return storage_.RefreshSnapshot();
    sent_ = storage_.state().snapshot_index;
  }
  storage_.ReadSnapshot(snapshot_, kReadBytes, WhileOpen([this](ReplicaStorage::SnapshotRun run) {
                          if (!run.reader) return Disconnect();
                          pb::Replication message;
                          pb::SnapshotPiece& piece = *message.mutable_snapshot();
                          piece.set_offset(snapshot_sent_);
                          piece.set_data(std::string(run.records.view()));
                          piece.set_last(run.last);
                          Send(std::move(message));
                          snapshot_sent_ += run.records.size();
                          snapshot_ = run.last ? nullptr : std::move(run.reader);
                          if (run.last) phase_ = Phase::kProbing;
                        }));
}

void BackupLink::SendEntries() {
  const ShardState& state = storage_.state();
  while (!reading_ && sent_ < state.last() && unsynced_bytes_ < kWindowBytes) {
    if (sent_ >= state.applied()) {
      SendEntry(state.TailEntry(sent_ + 1));
      continue;
    }
    if (sent_ < storage_.dropped_through()) return Disconnect();
    storage_.ReadLog(sent_ + 1, kReadBytes,
                     WhileOpen([this, wanted = state.applied()](std::vector<SharedBytes> entries) {
                       if (entries.empty()) return Disconnect();
                       for (const SharedBytes& entry : entries) SendEntry(entry);
                       // The log grows during each read, so its end at the start counts.
                       near_ = near_ || sent_ >= wanted;
                     }));
  }
  near_ = near_ || sent_ >= state.applied();
}

void BackupLink::SendEntry(const SharedBytes& entry) {
  const EntryFrameHeader header{storage_.shard(), stream_, storage_.state().applied()};
  context_.network.Send(connection_, FrameType::kEntry, AsBytes(std::span(&header, 1)), entry);
  ++sent_;
  unsynced_sizes_.push_back(entry->size());
  unsynced_bytes_ += entry->size();
  last_sent_ = context_.now;
}

void BackupLink::Send(pb::Replication message) {
  pb::Control control;
  message.set_shard(storage_.shard());
  message.set_stream(stream_);
  *control.mutable_replication() = std::move(message);
  context_.Send(connection_, control);
  last_sent_ = context_.now;
}

}  // namespace nightjar
