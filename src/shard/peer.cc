#include "shard/peer.h"

#include <spdlog/spdlog.h>

#include "shard/log_outline.h"

namespace nightjar {
namespace {

// Bounds both ends' memory, and how long a joiner can hold up commits once they wait for it.
constexpr size_t kWindowBytes = size_t{16} << 20;
constexpr size_t kReadBytes = size_t{4} << 20;
constexpr Duration kRetryDelay = 200ms;

}  // namespace

Peer::Peer(ServerContext& context, Replica& replica, uint64_t term, pb::Member member, bool joins)
    : context_(context),
      replica_(replica),
      term_(term),
      member_(std::move(member)),
      wants_fresh_snapshot_(joins),
      retry_at_(context.now),
      last_heard_(context.now) {}

Peer::~Peer() { Disconnect(); }

template <typename Handler>
auto Peer::WhileOpen(Handler handler) {
  reading_ = true;
  return [weak = weak_from_this(), connection = connection_, handler](auto result) {
    const auto peer = weak.lock();
    if (!peer || peer->connection_ != connection) return;
    peer->reading_ = false;
    handler(std::move(result));
  };
}

std::optional<LogIndex> Peer::needs_after() const {
  if (phase_ == Phase::kDisconnected) return std::nullopt;
  return sent_;
}

void Peer::Connect() {
  const pb::ServerAddress& known = context_.servers[member_.server()];
  if (known.member() != member_ || known.address().empty()) {
    last_heard_ = context_.now;  // It has not started, so it is not silent.
    return;
  }
  // It is written while the joiner loads, and costs less than sending and replaying a long log.
  if (std::exchange(wants_fresh_snapshot_, false)) replica_.RefreshSnapshot();
  connection_ = context_.network.Connect(known.address());
  stream_ = context_.random();
  phase_ = Phase::kProbing;
  sent_ = replica_.state().snapshot_index;
  pb::Replication message;
  pb::Probe& probe = *message.mutable_probe();
  probe.set_job(context_.job().id());
  *probe.mutable_from() = context_.self();
  *probe.mutable_to() = member_;
  probe.set_term(term_);
  Send(message);
}

void Peer::Disconnect() {
  if (connection_ != 0) context_.network.Close(std::exchange(connection_, 0));
  phase_ = Phase::kDisconnected;
  retry_at_ = context_.Jittered(kRetryDelay);
  reading_ = near_ = false;
  snapshot_.reset();
}

void Peer::OnClosed(ConnectionId connection) {
  if (connection == connection_) Disconnect();
}

void Peer::OnMessage(ConnectionId connection, const pb::Replication& message) {
  if (connection != connection_ || message.stream() != stream_) return;
  if (message.has_closed()) return Disconnect();
  last_heard_ = context_.now;
  if (message.has_outline() && phase_ == Phase::kProbing) OnOutline(message.outline());
  if (message.has_snapshot_written()) snapshot_written_ = message.snapshot_written();
  if (message.has_synced() && phase_ == Phase::kStreaming) {
    synced_ = std::max(synced_, std::min(message.synced(), sent_));
    while (!unsynced_sizes_.empty() && sent_ - unsynced_sizes_.size() < synced_) {
      unsynced_bytes_ -= unsynced_sizes_.front();
      unsynced_sizes_.pop_front();
    }
  }
}

void Peer::OnOutline(const pb::LogOutline& outline) {
  const LogIndex common = CommonPrefix(replica_.state().log, outline);
  synced_ = 0;
  const bool empty = outline.last_index() == 0 &&
                     (replica_.state().snapshot_index > 0 || replica_.snapshot_underway());
  if (common < replica_.dropped_through() || empty) {
    spdlog::info("shard {}: sending a snapshot to server {}", replica_.shard(), member_.server());
    phase_ = Phase::kSendingSnapshot;
    sent_ = replica_.state().snapshot_index;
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

void Peer::Poll() {
  if (phase_ == Phase::kDisconnected && context_.now >= retry_at_) Connect();
  if (phase_ == Phase::kSendingSnapshot) SendSnapshot();
  if (phase_ == Phase::kStreaming) SendEntries();
  if (phase_ != Phase::kDisconnected && context_.now - last_sent_ >= kHeartbeatInterval &&
      context_.network.UnsentBytes(connection_) == 0) {
    pb::Replication message;
    message.set_committed(replica_.state().applied());
    Send(message);
  }
}

void Peer::SendSnapshot() {
  if (reading_ || snapshot_sent_ - snapshot_written_ >= kWindowBytes) return;
  if (!snapshot_) {
    if (replica_.snapshot_underway()) return replica_.RefreshSnapshot();
    sent_ = replica_.state().snapshot_index;
  }
  replica_.ReadSnapshot(snapshot_, kReadBytes, WhileOpen([this](Replica::SnapshotRun run) {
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

void Peer::SendEntries() {
  const ShardState& state = replica_.state();
  while (!reading_ && sent_ < state.last() && unsynced_bytes_ < kWindowBytes) {
    if (sent_ >= state.applied()) {
      SendEntry(state.TailEntry(sent_ + 1));
      continue;
    }
    if (sent_ < replica_.dropped_through()) return Disconnect();
    replica_.ReadLog(sent_ + 1, kReadBytes,
                     WhileOpen([this, wanted = state.applied()](std::vector<SharedBytes> entries) {
                       if (entries.empty()) return Disconnect();
                       for (const SharedBytes& entry : entries) SendEntry(entry);
                       // Chasing a moving log from disk would never end.
                       near_ = near_ || sent_ >= wanted;
                     }));
  }
  near_ = near_ || sent_ >= state.applied();
}

void Peer::SendEntry(const SharedBytes& entry) {
  const EntryFrameHeader header{replica_.shard(), stream_, replica_.state().applied()};
  context_.network.Send(connection_, FrameType::kEntry, AsBytes(std::span(&header, 1)), entry);
  ++sent_;
  unsynced_sizes_.push_back(entry->size());
  unsynced_bytes_ += entry->size();
  last_sent_ = context_.now;
}

void Peer::Send(pb::Replication message) {
  pb::Control control;
  message.set_shard(replica_.shard());
  message.set_stream(stream_);
  *control.mutable_replication() = std::move(message);
  context_.Send(connection_, control);
  last_sent_ = context_.now;
}

}  // namespace nightjar
