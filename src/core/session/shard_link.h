// A worker's conversation with one shard's primary. It has a connection of its own, even when one
// server leads two shards, so that back-pressure from one shard never holds up the other.
#pragma once

#include <optional>

#include "base/jitter.h"
#include "core/protocol/control.h"
#include "core/protocol/recent_keys.h"
#include "core/session/outbox.h"
#include "core/session/standby.h"
#include "core/session/trickle_watch.h"

namespace nightjar {

class ShardLink {
 public:
  ShardLink(const pb::JobShape& job, pb::Hello hello, Network& network, SessionOutbox& outbox,
            Jitter& jitter);

  const pb::ShardConfig& config() const { return config_; }
  ConnectionId connection() const { return connection_; }  // 0 unless it has said Hello.
  Standby& standby() { return standby_; }
  bool welcomed() const { return welcomed_; }
  StepNumber saved_steps() const { return saved_steps_; }
  // True if several probes in a row got no answer, so that the connection may be dead.
  bool mute() const;
  // Gives the connection up if a frame trickles through it.
  void RetryIfTrickling(Time now);

  // Ignores a configuration that is not newer than the one it has.
  void Configure(Time now, const pb::ShardConfig& config);
  Time hello_at() const { return hello_at_; }
  void SayHello(Time now, const std::string& address);
  // Closes the connection. The next Hello is due after a delay that grows with each failure.
  void Retry(Time now);

  // Fails if the shard has lost steps that it acknowledged.
  absl::Status OnWelcome(Time now, const pb::Welcome& welcome);
  // False if the reply is malformed.
  bool OnReply(Time now, const ReplyHeader& header, ByteView values);
  void OnReadAgain(ReadId id) { reads_to_send_.push_back(id); }
  // Call before a read leaves the outbox. The primary hears of it ahead of any later read.
  void ForgetRead(ReadId id);

  // Sends what is due, and says when to be called again.
  Time Poll(Time now);
  Time Pulse(Time now);
  // What to tell the master, if the shard is disconnected or late.
  std::optional<pb::ShardWait> Wait(Time now) const;

 private:
  bool Owed() const;
  void Heard(Time now, StepNumber saved_steps);
  Duration Patience();
  void SendWaiting();
  // `step` may be null, and `read` may be 0.
  void SendRequest(StepShare* step, ReadId read);
  // Sends an empty request, which a live primary answers.
  void Probe(Time now);
  Duration Lateness(Time now) const;

  const pb::JobShape& job_;
  const pb::Hello hello_;
  Network& network_;
  SessionOutbox& outbox_;
  Jitter& jitter_;
  Standby standby_{network_, jitter_};

  pb::ShardConfig config_;
  ConnectionId connection_ = 0;
  bool welcomed_ = false;
  uint64_t welcomed_term_ = 0;        // The highest in any Welcome.
  uint64_t large_request_bytes_ = 0;  // As in the latest Welcome.
  Time hello_at_;
  uint32_t failures_ = 0;

  StepNumber saved_steps_ = 0;
  StepNumber sent_steps_ = 0;     // Each Welcome resets these six.
  StepNumber hurried_steps_ = 0;  // kAcknowledge has been sent for the steps below this.
  ReadId last_queued_read_ = 0;
  std::vector<ReadId> reads_to_send_;
  std::vector<ReadId> reads_to_forget_;
  RecentKeys recent_keys_;

  std::optional<Time> waiting_since_;  // Absent while the shard owes nothing.
  std::optional<Time> last_step_at_;
  Duration step_period_{};
  Time pulse_at_;
  Time probe_at_;
  Time first_probe_at_;  // When the oldest unanswered probe was sent.
  uint32_t unanswered_probes_ = 0;
  size_t partial_frame_bytes_ = 0;   // At the last probe.
  std::optional<Time> reply_began_;  // When a probe first saw a part of the reply that is arriving.
  TrickleWatch trickle_;
};

}  // namespace nightjar
