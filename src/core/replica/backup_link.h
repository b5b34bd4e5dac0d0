// A primary's connection to one backup. It finds the last entry that their logs share, sends
// checkpoints if the log after that is gone or much larger, and then streams entries.
#pragma once

#include "core/replica/catch_up_throttle.h"
#include "core/replica/replica_storage.h"
#include "core/replica/stream_watch.h"

namespace nightjar {

class BackupLink : public std::enable_shared_from_this<BackupLink> {
 public:
  BackupLink(ServerContext& context, ReplicaStorage& storage, uint64_t term, pb::Member backup);
  ~BackupLink();
  BackupLink(const BackupLink&) = delete;
  BackupLink& operator=(const BackupLink&) = delete;

  void OnMessage(ConnectionId connection, const pb::Replication& message);
  void OnClosed(ConnectionId connection);
  enum class Standing { kCounted, kCopying, kOnProbation };  // As in Replicator.
  // While `held`, it sends only heartbeats.
  void Poll(Standing standing, bool held);
  // Moves the stream to a new connection if the backup's link seems slow.
  void RedialIfSlow();
  // Sends the entries that both backups need next to this one only, which forwards them.
  void SendForBoth(BackupLink& other);
  // The backup was in sync, and must now catch up.
  void StartJoining();
  void SetStepsAreSummed(bool summed) { steps_are_summed_ = summed; }

  const pb::Member& backup() const { return backup_; }
  // The backup has this primary's log on its disk up to here. Raft calls this the match index.
  LogIndex synced() const { return synced_; }
  // True if the backup is so close behind that commits can afford to wait for it.
  bool IsNear() const;
  // The backup still needs the log after this entry. Nothing if it is disconnected, has not said
  // what it has, or seems hung.
  std::optional<LogIndex> NeedsAfter() const;
  // Until it has caught up, at its speed so far. Unknown at first.
  std::optional<double> SecondsLeft() const;
  uint64_t written_bytes() const { return written_bytes_; }
  // For how long it has had something to write, and has finished nothing.
  Duration WriteWait() const { return InFlight() ? context_.now - write_wait_began_ : Duration{}; }
  // It has long been losing ground, although training yields to it as much as it may.
  bool is_outrun() const { return is_outrun_; }
  CatchUpThrottle& throttle() { return throttle_; }
  void Report(pb::CatchUp& report) const;
  // When it last gave up on the other backup's forwarding.
  Time resent_at() const { return resent_at_; }
  ConnectionId connection() const { return connection_; }
  // When it last wrote or received anything.
  Time advanced_at() const { return std::max(progressed_at_, receiving_at_); }
  // These three are as in pb::Replication.
  bool writes_slowly() const { return writes_slowly_; }
  bool link_is_slow() const { return link_is_slow_; }
  bool link_is_needed() const { return link_is_needed_; }
  // For how much of a wait since `began` bytes were still reaching it, which is progress.
  Duration ReceivedFor(Time began) const;
  Time last_heard() const { return last_heard_; }
  bool ever_heard() const { return ever_heard_; }

 private:
  enum class Phase { kDisconnected, kProbing, kSendingSnapshot, kStreaming };

  uint64_t BytesLeft() const;
  uint64_t TimelyBytes() const;
  uint64_t CopyWindow() const;
  size_t BytesToRead() const;
  uint64_t ShortLog() const;
  bool LogIsTooLong(LogIndex after) const;
  bool Crawls() const;
  void WatchBacklog();
  void SetAllowance();
  bool InSnapshot() const {
    return phase_ == Phase::kSendingSnapshot || snapshot_written_ < snapshot_sent_;
  }
  bool InFlight() const {
    return snapshot_written_ < snapshot_sent_ ||
           (phase_ == Phase::kStreaming && unsynced_bytes_ > 0);
  }
  void WatchStream(Standing standing, Duration passed);
  void CloseFormerConnection();
  void Connect();
  void Probe();
  void EndStream();
  void Disconnect();
  void MaybeSuspendThrottle();
  void Enter(Phase phase);
  void OnWritten(uint64_t bytes);
  void OnSynced(LogIndex index);
  void StartFromSnapshot();
  void OnHistory(const pb::TermHistory& history, LogIndex checkpoint_index);
  bool PrefersDelta(LogIndex common) const;
  void RefreshCheckpoints();
  void SendKeepThrough(LogIndex common, const pb::TermHistory& history, bool wants_checkpoint);
  void StartCheckpoints(std::optional<LogIndex> held);
  bool ChooseSource();
  void SendCheckpoints();
  void SendPieces(ByteView records, bool last);
  void SendEntries();
  bool CanSendFromTail() const;
  void SendEntry(const SharedBytes& entry, const BackupLink* onward = nullptr);
  void NoteSent(const SharedBytes& entry);
  void StopForwarding();
  void Send(pb::Replication message);
  // Wraps a disk read's handler so that it runs only if this stream is still open.
  template <typename Handler>
  auto WhileOpen(Handler handler);

  ServerContext& context_;
  ReplicaStorage& storage_;
  const uint64_t term_;
  const pb::Member backup_;

  Phase phase_ = Phase::kDisconnected;
  ConnectionId connection_ = 0;
  // Stays open until `connection_` is answered, so that neither end seems silent meanwhile.
  ConnectionId former_connection_ = 0;
  uint64_t stream_ = 0;
  Time retry_at_;
  Time last_sent_;
  Time last_heard_;
  bool ever_heard_ = false;
  bool reading_ = false;
  bool steps_are_summed_ = false;
  bool writes_slowly_ = false;
  bool link_is_slow_ = false;
  bool link_is_needed_ = false;

  StreamWatch stream_watch_;
  uint64_t written_bytes_ = 0;
  uint64_t partial_frame_bytes_ = 0;  // As in pb::Replication.
  Time write_wait_began_;

  CatchUpThrottle throttle_;
  Time polled_at_;
  Duration copied_for_{};  // The time that it has had for what throttle_ has seen it write.
  Duration busy_for_{};    // The part of it in which something was on its way.
  Time progressed_at_;
  Time kept_up_at_;           // When the log had last not outrun it.
  uint64_t most_behind_ = 0;  // Since then.
  bool is_outrun_ = false;
  bool is_given_up_ = false;  // It starts over once nothing is on its way.
  Time receiving_at_;
  Time starved_at_;            // It last had nothing to write, and waited for the primary's disk.
  Time sample_began_;          // Its speed is sampled over short spans.
  uint64_t sample_bytes_ = 0;  // What it has written in the latest.
  Duration log_kept_for_;      // How long the log is kept for a backup that makes no progress.

  bool reached_commit_index_ = false;  // It was sent all that was committed a moment ago.
  LogIndex sent_ = 0;
  LogIndex synced_ = 0;
  std::deque<size_t> unsynced_sizes_;  // Of the unacknowledged entries, the last being sent_.
  size_t unsynced_bytes_ = 0;
  // If the unacknowledged entries went by the other backup: when the first did, or the latest
  // acknowledgement came.
  std::optional<Time> forwarded_at_;
  Time resent_at_;
  Time direct_until_;
  int failed_forwardings_ = 0;  // In a row.

  // If only deltas are sent: the entry through which the backup has checkpoints of its own.
  std::optional<LogIndex> deltas_after_;
  bool follows_checkpoints_ = false;  // The next history is that of the checkpoints just sent.
  std::shared_ptr<ReplicaStorage::OpenFiles> source_;
  uint64_t snapshot_expected_ = 0;  // These three count the bytes of all those checkpoints.
  uint64_t snapshot_sent_ = 0;
  uint64_t snapshot_written_ = 0;
};

}  // namespace nightjar
