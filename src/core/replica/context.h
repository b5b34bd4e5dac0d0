// What all parts of one server share.
#pragma once

#include "base/jitter.h"
#include "core/protocol/control.h"
#include "core/protocol/stage_times.h"
#include "core/replica/link_share.h"
#include "core/replica/log_turns.h"
#include "core/replica/server.h"

namespace nightjar {

// A primary and its backups hear from each other at least this often.
constexpr Duration kHeartbeatInterval = 250ms;
constexpr Duration kMissedAfter = 2 * kHeartbeatInterval;
constexpr Duration kLongestResending = 8s;

struct ServerContext {
  struct ExportStart {
    uint32_t lane;
    Time began;
  };

  ServerSetup setup;
  Network& network;
  Disk& disk;
  Background& background;
  Jitter jitter{setup.seed};
  std::vector<pb::ServerAddress> servers;
  // Does not advance while the process is paused, so a server that wakes up does not report the
  // others as silent.
  Time now;
  Time polled;                           // `now` at the last poll.
  bool report_soon = false;              // Report now: the master has something to act on.
  size_t parked_bytes = 0;               // Keys of the reads that wait, over all shards.
  bool checkpoint_underway = false;      // In one of this server's replicas.
  std::optional<Time> slow_write_ended;  // The latest piece of disk work that took long.
  std::optional<ExportStart> latest_export;
  std::optional<Time> lacked_out;  // See NoteUseOfOut.
  TimesByStage stage_times;
  LogTurns log_turns;
  LinkShare link_share;

  const pb::JobShape& job() const { return setup.job; }
  void Send(ConnectionId connection, const pb::Control& message) {
    SendControl(network, connection, message);
  }
  pb::Member self() const {
    pb::Member member;
    member.set_server(setup.id);
    member.set_attempt(setup.attempt);
    return member;
  }
  // Takes the result of a call to --out. Returns whether it failed in a way that may be this
  // machine's alone. The master then prefers other machines for such work.
  bool NoteUseOfOut(const absl::Status& status) {
    if (!absl::IsFailedPrecondition(status) && !absl::IsPermissionDenied(status)) return false;
    lacked_out = now;
    return true;
  }
  uint32_t MillisSince(Time then) const { return ToMilliseconds(now - then); }
  void AddSilence(google::protobuf::RepeatedPtrField<pb::Silence>& list, uint32_t id,
                  AttemptNumber attempt, Time last_heard) const {
    pb::Silence& silence = *list.Add();
    silence.set_id(id);
    silence.set_attempt(attempt);
    silence.set_ms(MillisSince(last_heard));
  }
  // For every poll. The master may not ask for seconds, so it is told when a peer is first missed.
  void ReportWhenMissed(Time last_heard) {
    report_soon |= polled - last_heard < kMissedAfter && now - last_heard >= kMissedAfter;
  }
  void NoteIfSilent(pb::ServerReport& report, const pb::Member& server, ConnectionId connection,
                    Time last_heard, bool link_is_slow, bool first_contact = false) const {
    if (now - last_heard < kMissedAfter) return;
    const std::optional<Duration> quiet = network.SinceLastPacket(connection);
    // A slow link is always full, so its streams stand still again and again for a lost packet.
    if (link_is_slow && quiet) {
      last_heard = std::clamp(now - *quiet, last_heard, last_heard + kLongestResending);
      if (now - last_heard < kMissedAfter) return;
    }
    AddSilence(*report.mutable_silent_servers(), server.server(), server.attempt(), last_heard);
    pb::Silence& silence = *report.mutable_silent_servers()->rbegin();
    silence.set_first_contact(first_contact);
    if (quiet && now - *quiet > last_heard) {
      silence.set_packets_for_ms(ToMilliseconds(now - *quiet - last_heard));
    }
  }
};

// Precedes the entry in a kEntry frame.
struct EntryFrameHeader {
  uint64_t shard = 0;
  uint64_t stream = 0;
  uint64_t commit_index = 0;
  // Unless this is 0, the receiver passes the entry on to `onward_server`, under this stream.
  uint64_t onward_stream = 0;
  uint32_t onward_server = 0;
  uint32_t forwarded = 0;  // 1 if it comes from another backup.
};

}  // namespace nightjar
