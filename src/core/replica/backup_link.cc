#include "core/replica/backup_link.h"

#include <spdlog/spdlog.h>

#include "core/replica/term_history.h"

namespace nightjar {
namespace {

constexpr Duration kRetryDelay = 150ms;
constexpr Duration kLogKeptFor = 10s;
// A server's link must carry a step of every worker in this time. A slower one may as well be hung.
constexpr Duration kLongestFrame = 12s;
// A backup is near if it has no more left to sync than it has just written in this time, or than
// this size, unless its link is slow.
constexpr Duration kNearTime = 250ms;
constexpr size_t kNearBytes = size_t{256} << 10;
// If a forwarded entry is not acknowledged in time, the backup is served directly for a while,
// and twice as long each time that this happens again.
constexpr Duration kForwardingPatience = 300ms;
constexpr Duration kDirectFor = 5s;
// What has been sent cannot be called back, so a copy runs only so far ahead of its link.
constexpr Duration kCopyLead = 2s;
constexpr uint64_t kCrawlingBytes = 1'000'000;  // In that time.
// A joiner's share of its link grows as its other shards catch up.
constexpr Duration kLongestOutrun = 1min;

}  // namespace

BackupLink::BackupLink(ServerContext& context, ReplicaStorage& storage, uint64_t term,
                       pb::Member backup)
    : context_(context),
      storage_(storage),
      term_(term),
      backup_(std::move(backup)),
      retry_at_(context.now),
      last_heard_(context.now),
      progressed_at_(context.now),
      log_kept_for_(kLogKeptFor) {
  StartJoining();
}

BackupLink::~BackupLink() { Disconnect(); }

void BackupLink::StartJoining() {
  throttle_ = {};
  copied_for_ = busy_for_ = {};
  SetAllowance();
}

void BackupLink::SetAllowance() {
  throttle_.SetAllowance(std::max(storage_.checkpointer().budget().JoinerAllowance(), ShortLog()));
}

uint64_t BackupLink::ShortLog() const {
  return link_is_slow_ ? 0 : storage_.checkpointer().budget().ShortLog();
}

// A slow link would carry a fresh checkpoint far sooner than the committed log after this entry.
// Unless steps are summed, a backup that got level only that way would then stop the job.
bool BackupLink::LogIsTooLong(LogIndex after) const {
  const ReplicaState& state = storage_.state();
  if (!Crawls() || !steps_are_summed_ || after >= state.applied() || !storage_.can_checkpoint())
    return false;
  const uint64_t entry_bytes = storage_.LogBytesAfter(after) / (state.last() - after);
  return (state.applied() - after) * entry_bytes >
         std::max<uint64_t>(2 * state.weights.SnapshotBytes(), kNearBytes);
}

// Its link is slow, and not only for the moment.
bool BackupLink::Crawls() const { return link_is_slow_ && TimelyBytes() < kCrawlingBytes; }

// The steps that were under way may outrun any joiner, so only later losses of ground count.
void BackupLink::WatchBacklog() {
  const uint64_t behind = throttle_.OutrunBy();
  if (behind == 0) kept_up_at_ = context_.now;
  const bool loses_ground = behind > most_behind_ &&
                            context_.now - kept_up_at_ >= (Crawls() ? kLogKeptFor : kLongestOutrun);
  most_behind_ = behind == 0 ? 0 : std::max(most_behind_, behind);
  // A checkpoint may be slow for the primary's own reasons. The log is not, if others keep up.
  // A joiner on a quicker link gains ground once its other shards have caught up.
  is_outrun_ =
      behind > 0 && (is_outrun_ || (loses_ground && phase_ == Phase::kStreaming && Crawls()));
  // It is further behind than an empty replica, and the disk has no room for more of its log.
  is_given_up_ |= loses_ground &&
                  (phase_ == Phase::kStreaming || phase_ == Phase::kSendingSnapshot) &&
                  sent_ < storage_.state().applied() &&
                  BytesLeft() > storage_.state().weights.SnapshotBytes() &&
                  storage_.LogBytesAfter(sent_) > storage_.checkpointer().budget().History();
}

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

std::optional<LogIndex> BackupLink::NeedsAfter() const {
  // Training does not yield to a backup that is loading its disk, so log kept for it would have no
  // bound. It counts as missing until it says what it has.
  if (phase_ == Phase::kProbing && !follows_checkpoints_) return std::nullopt;
  if (is_given_up_) return std::nullopt;
  const bool hung =
      context_.now - progressed_at_ >= log_kept_for_ && sent_ < storage_.state().applied();
  return phase_ == Phase::kDisconnected || hung ? std::nullopt : std::optional(sent_);
}

bool BackupLink::IsNear() const {
  const bool keeps_up = unsynced_bytes_ == 0 || context_.now - progressed_at_ < kNearTime;
  return phase_ == Phase::kStreaming && reached_commit_index_ && keeps_up &&
         unsynced_bytes_ <= std::max<uint64_t>(link_is_slow_ ? 0 : kNearBytes, sample_bytes_);
}

uint64_t BackupLink::BytesLeft() const {
  uint64_t left = storage_.LogBytesAfter(sent_);
  if (phase_ == Phase::kStreaming) left += unsynced_bytes_;
  if (InSnapshot()) left += std::max(snapshot_expected_, snapshot_sent_) - snapshot_written_;
  return left;
}

// What the backup has written in each kCopyLead, or so far if that is less.
uint64_t BackupLink::TimelyBytes() const {
  return throttle_.written() / (1 + busy_for_ / kCopyLead);
}

// How much of the files may be sent and not yet acknowledged. A slow disk needs large batches.
uint64_t BackupLink::CopyWindow() const {
  const ServerLimits& limits = context_.setup.limits;
  if (writes_slowly_) return limits.unacknowledged_bytes;
  return std::clamp<uint64_t>(TimelyBytes(), limits.PieceBytes() / 16 + 1,
                              limits.unacknowledged_bytes);
}

size_t BackupLink::BytesToRead() const {
  return std::min<size_t>(context_.setup.limits.disk_read_bytes, CopyWindow());
}

std::optional<double> BackupLink::SecondsLeft() const {
  const ServerLimits& limits = context_.setup.limits;
  const uint64_t sample =
      copied_for_ < kCopyLead ? limits.unacknowledged_bytes : limits.PieceBytes() / 2;
  if (phase_ == Phase::kDisconnected || throttle_.written() < std::max<uint64_t>(sample, 1))
    return std::nullopt;
  return std::chrono::duration<double>(copied_for_).count() * static_cast<double>(BytesLeft()) /
         static_cast<double>(throttle_.written());
}

Duration BackupLink::ReceivedFor(Time began) const {
  return std::clamp<Duration>(receiving_at_ - began, {}, kLongestFrame);
}

void BackupLink::Report(pb::CatchUp& report) const {
  *report.mutable_member() = backup_;
  report.set_phase(phase_ == Phase::kStreaming ? pb::CatchUp::LOG
                   : InSnapshot()              ? pb::CatchUp::SNAPSHOT
                   : phase_ == Phase::kProbing ? pb::CatchUp::LOADING
                                               : pb::CatchUp::CONNECTING);
  report.set_bytes_left(BytesLeft());
  report.set_bytes_done(throttle_.written());
  const Time began = std::max(progressed_at_, starved_at_);
  report.set_idle_ms(context_.MillisSince(began + ReceivedFor(began)));
}

// Between two phases the joiner may have work that no yield speeds up. But one that is slow, or has
// used up its allowance, cannot afford the steps that would be let in meanwhile.
void BackupLink::MaybeSuspendThrottle() {
  if (!link_is_slow_ && throttle_.Headroom(context_.now) >= 0) throttle_.Suspend();
}

void BackupLink::Enter(Phase phase) {
  phase_ = phase;
  progressed_at_ = context_.now;
  MaybeSuspendThrottle();
}

void BackupLink::OnWritten(uint64_t bytes) {
  progressed_at_ = write_wait_began_ = context_.now;
  written_bytes_ += bytes;
  throttle_.OnWritten(context_.now, bytes);
  sample_bytes_ += bytes;
}

void BackupLink::Connect() {
  const pb::ServerAddress& known = context_.servers[backup_.server()];
  if (known.member() != backup_ || known.address().empty()) {
    last_heard_ = context_.now;  // It has not started, so it is not silent.
    return;
  }
  connection_ = context_.network.Connect(known.address());
  partial_frame_bytes_ = 0;
  stream_watch_.Restart(written_bytes_);
  Probe();
}

void BackupLink::RedialIfSlow() {
  if (!link_is_slow_ || !InFlight() || former_connection_ != 0) return;
  spdlog::info("shard {}: the stream to server {} is slow, and gets a new connection",
               storage_.shard(), backup_.server());
  former_connection_ = std::exchange(connection_, 0);
  phase_ = Phase::kDisconnected;
  EndStream();
  Connect();
}

void BackupLink::CloseFormerConnection() {
  if (former_connection_ != 0) context_.network.Close(std::exchange(former_connection_, 0));
}

void BackupLink::WatchStream(Standing standing, Duration passed) {
  const uint64_t carried = written_bytes_ + partial_frame_bytes_;
  if (!link_is_slow_ || (!InFlight() && BytesLeft() == 0)) return stream_watch_.Restart(carried);
  if (!InFlight()) return;
  // A backup on probation has to show its speed, and what it has received so far does not matter.
  if (standing == Standing::kOnProbation) stream_watch_.OnKept();
  // The job waits only for a counted backup's next entry, but yields until a joiner has all.
  const bool awaits_entry = standing == Standing::kCounted && !InSnapshot();
  const uint64_t left = awaits_entry ? unsynced_sizes_.front() : BytesLeft();
  if (stream_watch_.Trickles(passed, carried, left - std::min(left, partial_frame_bytes_)))
    RedialIfSlow();
}

void BackupLink::Probe() {
  stream_ = context_.jitter.Next();
  Enter(Phase::kProbing);
  sent_ = storage_.state().checkpoint_index;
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
  CloseFormerConnection();
  phase_ = Phase::kDisconnected;
  throttle_.Suspend();
  retry_at_ = context_.now + context_.jitter.Around(kRetryDelay);
  writes_slowly_ = link_is_needed_ = false;
  EndStream();
}

void BackupLink::EndStream() {
  reading_ = reached_commit_index_ = follows_checkpoints_ = is_given_up_ = false;
  forwarded_at_.reset();
  storage_.Close(std::exchange(source_, nullptr));
  snapshot_written_ = snapshot_sent_;
}

void BackupLink::OnClosed(ConnectionId connection) {
  if (connection == former_connection_) former_connection_ = 0;
  if (connection == connection_) Disconnect();
}

void BackupLink::OnMessage(ConnectionId connection, const pb::Replication& message) {
  if (connection == former_connection_) last_heard_ = context_.now;
  if (connection != connection_ || message.stream() != stream_) return;
  CloseFormerConnection();
  if (message.has_closed()) return Disconnect();
  last_heard_ = context_.now;
  ever_heard_ = true;
  if (message.frame_arrives()) receiving_at_ = context_.now;
  if (message.has_synced()) {
    partial_frame_bytes_ = message.partial_frame_bytes();
    writes_slowly_ = message.writes_slowly();
    link_is_needed_ = message.link_is_needed();
    if (std::exchange(link_is_slow_, message.link_is_slow()) != message.link_is_slow())
      SetAllowance();
    if (message.frame_arrives()) throttle_.OnReceiving(context_.now);
  }
  if (message.has_history() && phase_ == Phase::kProbing) {
    message.needs_snapshot() ? StartFromSnapshot()
                             : OnHistory(message.history(), message.checkpoint_index());
  }
  if (message.snapshot_written() > snapshot_written_ &&
      message.snapshot_written() <= snapshot_sent_) {
    OnWritten(message.snapshot_written() - snapshot_written_);
    snapshot_written_ = message.snapshot_written();
    if (phase_ == Phase::kProbing && snapshot_written_ == snapshot_sent_) {
      stream_watch_.OnKept();
      MaybeSuspendThrottle();
    }
  }
  if (message.has_synced() && phase_ == Phase::kStreaming) OnSynced(message.synced());
}

void BackupLink::OnSynced(LogIndex index) {
  synced_ = std::max(synced_, std::min(index, sent_));
  while (!unsynced_sizes_.empty() && sent_ - unsynced_sizes_.size() < synced_) {
    OnWritten(unsynced_sizes_.front());
    stream_watch_.OnKept();
    unsynced_bytes_ -= unsynced_sizes_.front();
    unsynced_sizes_.pop_front();
    if (forwarded_at_) {
      forwarded_at_ = context_.now;
      failed_forwardings_ = 0;
    }
    if (unsynced_sizes_.empty()) forwarded_at_.reset();
  }
}

// A delta is written on both sides before it is sent, so it must save more than its own size.
bool BackupLink::PrefersDelta(LogIndex common) const {
  if (common == 0 || common >= storage_.state().applied() || !storage_.can_checkpoint())
    return false;
  const std::optional<uint64_t> bytes = storage_.checkpointer().DeltaBytes(common);
  if (!bytes || common < storage_.dropped_through()) return bytes.has_value();
  // Only the log can bring a backup level, since it grows while each delta is sent.
  return !follows_checkpoints_ && storage_.LogBytesAfter(common) > std::max(2 * *bytes, ShortLog());
}

// Sending and replaying a long log costs more than a fresh checkpoint.
void BackupLink::RefreshCheckpoints() {
  if (!storage_.can_checkpoint()) return;
  Checkpointer& checkpointer = storage_.checkpointer();
  const ReplicaState& state = storage_.state();
  const uint64_t log_bytes = storage_.LogBytesAfter(state.checkpoint_index);
  const uint64_t stored = state.stored_snapshot_bytes + state.StoredDeltaBytes() + log_bytes;
  const uint64_t fresh = state.weights.SnapshotBytes();
  // The job stands still while a large shard's last replica is copied, so no byte is sent twice.
  if (storage_.replicas_in_sync() < 2 && state.applied() > 0 &&
      fresh > context_.setup.limits.large_snapshot_bytes && stored > fresh + fresh / 16 &&
      !checkpointer.draft() && !checkpointer.finishing()) {
    return checkpointer.DemandSnapshot();
  }
  if (checkpointer.busy() || state.applied() == state.checkpoint_index || log_bytes <= ShortLog()) {
    return;
  }
  if (storage_.replicas_in_sync() >= 2) {
    if (log_bytes > checkpointer.NextBytes() / 2) checkpointer.Demand();
    return;
  }
  // The shard commits nothing, so the copy must start at once. Only a snapshot is sent as it is
  // written.
  if (stored > fresh * 3 / 2) checkpointer.DemandSnapshot();
}

void BackupLink::StartCheckpoints(std::optional<LogIndex> held) {
  spdlog::info("shard {}: sending a {} to server {}", storage_.shard(), held ? "delta" : "snapshot",
               backup_.server());
  // A second try may mean that the log was dropped while the backup took in the first.
  if (snapshot_sent_ > 0) log_kept_for_ = std::min<Duration>(2 * log_kept_for_, 1h);
  Enter(Phase::kSendingSnapshot);
  const ReplicaState& state = storage_.state();
  deltas_after_ = held;
  sent_ = state.checkpoint_index;
  snapshot_sent_ = snapshot_written_ = 0;
  snapshot_expected_ = held ? storage_.checkpointer().DeltaBytes(*held).value_or(0)
                            : state.weights.SnapshotBytes() + state.StoredDeltaBytes();
}

void BackupLink::StartFromSnapshot() {
  if (storage_.state().stored_snapshot_bytes == 0 && !storage_.checkpoint_underway()) {
    if (!storage_.can_checkpoint()) return Disconnect();
    storage_.checkpointer().DemandSnapshot();
  }
  synced_ = 0;
  RefreshCheckpoints();
  StartCheckpoints(std::nullopt);
}

void BackupLink::OnHistory(const pb::TermHistory& history, LogIndex checkpoint_index) {
  const LogIndex common = CommonPrefix(storage_.state().log, history);
  synced_ = 0;
  if (PrefersDelta(common)) {
    if (checkpoint_index != common) return SendKeepThrough(common, history, true);
    storage_.checkpointer().DemandDelta(common);
    return StartCheckpoints(common);
  }
  if (common < storage_.dropped_through() || history.last_index() == 0 || LogIsTooLong(common)) {
    RefreshCheckpoints();
    if (storage_.state().checkpoint_index > 0 || storage_.checkpoint_underway()) {
      return StartCheckpoints(std::nullopt);
    }
  }
  Enter(Phase::kStreaming);
  sent_ = common;
  unsynced_sizes_.clear();
  unsynced_bytes_ = 0;
  SendKeepThrough(common, history, false);
}

void BackupLink::SendKeepThrough(LogIndex common, const pb::TermHistory& history,
                                 bool wants_checkpoint) {
  pb::Replication message;
  message.set_keep_through(common);
  message.set_wants_checkpoint(wants_checkpoint);
  if (common < history.last_index()) {
    const auto tip = storage_.state().LedgerAtTip(context_.job());
    message.set_log_is_complete(tip.ok() && tip->retired_tasks() == tip->tasks());
  }
  Send(message);
}

void BackupLink::Poll(Standing standing, bool held) {
  const Duration passed = context_.now - std::exchange(polled_at_, context_.now);
  WatchStream(standing, passed);
  if (held) {  // The backup waits for us, so it is not hung.
    progressed_at_ = context_.now;
    throttle_.OnHeld(context_.now);
  }
  // A held joiner still takes in what it was sent. Without that time it would seem ever faster.
  const bool in_flight = InFlight();
  if (!in_flight) write_wait_began_ = context_.now;
  if ((InSnapshot() || phase_ == Phase::kStreaming) && (!held || in_flight)) copied_for_ += passed;
  if (in_flight) busy_for_ += passed;
  WatchBacklog();
  const bool starts_over =
      !held && (is_given_up_ ||
                (phase_ == Phase::kStreaming && LogIsTooLong(sent_ - unsynced_sizes_.size())));
  held |= starts_over;
  // The answer to a probe must not wait behind the old stream, or the backup would seem silent.
  if (starts_over && !in_flight && !reading_) {
    spdlog::info("shard {}: server {} has fallen too far behind, and starts over", storage_.shard(),
                 backup_.server());
    // A short copy gains nothing if training then runs ahead again.
    if (is_given_up_) StartJoining();
    EndStream();
    Probe();
  }
  if (context_.now - sample_began_ > kNearTime) {
    sample_began_ = context_.now;
    sample_bytes_ = 0;
  }
  if (reading_ && unsynced_bytes_ == 0 && snapshot_written_ == snapshot_sent_)
    starved_at_ = context_.now;
  if (phase_ == Phase::kDisconnected && context_.now >= retry_at_) Connect();
  if (phase_ == Phase::kSendingSnapshot && !held) SendCheckpoints();
  if (phase_ == Phase::kStreaming && !held) SendEntries();
  if (phase_ != Phase::kDisconnected && context_.now - last_sent_ >= kHeartbeatInterval &&
      context_.network.UnsentBytes(connection_) == 0) {
    pb::Replication message;
    message.set_commit_index(storage_.state().applied());
    Send(message);
  }
}

// False if the files to send are not there yet.
bool BackupLink::ChooseSource() {
  progressed_at_ = context_.now;  // The backup waits for us, so it is not hung.
  Checkpointer& checkpointer = storage_.checkpointer();
  ReplicaStorage::OpenFiles source;
  if (!deltas_after_ && storage_.can_checkpoint()) source.draft = checkpointer.draft();
  if (!source.draft) {
    source.names = storage_.state().CheckpointsAfter(deltas_after_);
    const bool at_once = storage_.replicas_in_sync() < 2 && !source.names.empty() &&
                         !checkpointer.snapshot_demanded();
    if (storage_.checkpoint_underway() && !at_once) {
      checkpointer.Hurry();
      return false;
    }
    if (!storage_.checkpoints_settled()) return false;
    if (source.names.empty()) {
      Disconnect();
      return false;
    }
  }
  sent_ = source.draft.value_or(storage_.state().checkpoint_index);
  source_ = std::make_shared<ReplicaStorage::OpenFiles>(std::move(source));
  return true;
}

void BackupLink::SendCheckpoints() {
  const uint64_t window = CopyWindow();
  if (reading_ || snapshot_sent_ - snapshot_written_ >= window) return;
  if (!source_ && !ChooseSource()) return;
  if (source_->draft) {
    source_->written_bytes =
        storage_.checkpointer().Supply(*source_->draft, snapshot_sent_ + window);
    if (source_->written_bytes <= snapshot_sent_) {
      if (snapshot_written_ == snapshot_sent_) progressed_at_ = context_.now;
      // A draft that is not yet open may be finished and renamed by the next poll, so choose again.
      if (snapshot_sent_ == 0) source_.reset();
      return;
    }
  }
  storage_.ReadCheckpoints(source_, BytesToRead(),
                           WhileOpen([this](std::optional<ReplicaStorage::CheckpointRun> run) {
                             if (!run) return Disconnect();
                             SendPieces(run->records.view(), run->last);
                             if (!run->last) return;
                             source_.reset();
                             phase_ = Phase::kProbing;
                             follows_checkpoints_ = true;
                           }));
}

// Where it can, a piece ends with a record, so that the backup need not copy it to join its parts.
void BackupLink::SendPieces(ByteView records, bool last) {
  const size_t most = context_.setup.limits.PieceBytes();
  size_t whole = 0;  // Up to the end of a record.
  do {
    while (const std::optional<ByteView> next = FirstRecord(records.substr(whole))) {
      if (whole > 0 && whole + next->size() > most) break;
      whole += next->size();
    }
    const ByteView data = records.substr(0, std::min(whole, most));
    whole -= data.size();
    records.remove_prefix(data.size());
    pb::Replication message;
    pb::SnapshotPiece& piece = *message.mutable_snapshot();
    piece.set_offset(snapshot_sent_);
    piece.set_data(std::string(data));
    piece.set_only_deltas(deltas_after_.has_value());
    piece.set_last(last && records.empty());
    Send(std::move(message));
    snapshot_sent_ += data.size();
  } while (!records.empty());
}

void BackupLink::SendEntries() {
  const ReplicaState& state = storage_.state();
  if (forwarded_at_ && context_.now - *forwarded_at_ >= kForwardingPatience) {
    direct_until_ = context_.now + kDirectFor * (1 << std::min(failed_forwardings_++, 6));
    StopForwarding();
  }
  if (forwarded_at_ && sent_ < state.last()) StopForwarding();
  while (!reading_ && sent_ < state.last() &&
         unsynced_bytes_ < context_.setup.limits.unacknowledged_bytes) {
    if (sent_ >= state.applied()) {
      SendEntry(state.TailEntry(sent_ + 1));
      continue;
    }
    if (sent_ < storage_.dropped_through()) return Disconnect();
    if (unsynced_bytes_ >= CopyWindow()) break;
    if (!source_) source_ = std::make_shared<ReplicaStorage::OpenFiles>();
    storage_.ReadLog(source_, sent_ + 1, BytesToRead(),
                     WhileOpen([this, wanted = state.applied()](std::vector<SharedBytes> entries) {
                       if (entries.empty()) return Disconnect();
                       for (const SharedBytes& entry : entries) SendEntry(entry);
                       // The log grows during each read, so compare with where it was before.
                       reached_commit_index_ = sent_ >= wanted;
                     }));
  }
  if (sent_ >= state.applied()) {
    reached_commit_index_ = true;
    if (!reading_) storage_.Close(std::exchange(source_, nullptr));
  } else if (unsynced_bytes_ >= CopyWindow()) {
    reached_commit_index_ = false;
  }
}

bool BackupLink::CanSendFromTail() const {
  return phase_ == Phase::kStreaming && !reading_ && sent_ >= storage_.state().applied() &&
         sent_ < storage_.state().last() &&
         unsynced_bytes_ < context_.setup.limits.unacknowledged_bytes;
}

// The way changes only when nothing is under way, or later entries could overtake earlier ones.
void BackupLink::SendForBoth(BackupLink& other) {
  while (CanSendFromTail() && other.CanSendFromTail() && sent_ == other.sent_ && !forwarded_at_) {
    const SharedBytes& entry = storage_.state().TailEntry(sent_ + 1);
    const bool starts = other.unsynced_bytes_ == 0 && context_.now >= other.direct_until_ &&
                        entry->size() >= context_.setup.limits.least_bytes_to_forward;
    if (!starts && !other.forwarded_at_) return;
    SendEntry(entry, &other);
    other.NoteSent(entry);
    if (!other.forwarded_at_) other.forwarded_at_ = context_.now;
  }
}

// What is unacknowledged will be sent again. The backup ignores what it has.
void BackupLink::StopForwarding() {
  forwarded_at_.reset();
  resent_at_ = context_.now;
  sent_ -= std::exchange(unsynced_sizes_, {}).size();
  unsynced_bytes_ = 0;
}

void BackupLink::SendEntry(const SharedBytes& entry, const BackupLink* onward) {
  EntryFrameHeader header{storage_.shard(), stream_, storage_.state().applied()};
  if (onward != nullptr) {
    header.onward_stream = onward->stream_;
    header.onward_server = onward->backup_.server();
  }
  context_.network.Send(connection_, FrameType::kEntry, AsBytes<EntryFrameHeader>({&header, 1}),
                        entry);
  NoteSent(entry);
  last_sent_ = context_.now;
}

void BackupLink::NoteSent(const SharedBytes& entry) {
  ++sent_;
  unsynced_sizes_.push_back(entry->size());
  unsynced_bytes_ += entry->size();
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
