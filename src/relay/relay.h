// Merges a group's requests to one primary, and deals out the replies. It holds nothing that
// matters: at any doubt it closes its members' streams, and they send everything again directly.
#pragma once

#include <map>

#include "protocol/control.h"
#include "relay/envelope.h"
#include "relay/merging.h"

namespace nightjar {

// A member with a larger request, or a larger reply, sends it directly. Batches stay below twice
// this.
constexpr size_t kMostRelayedBytes = size_t{16} << 20;

class Relay {
 public:
  // `hello` names the shard, and the attempt that hosts the relay.
  Relay(const pb::JobSpec& job, Network& network, KeyUnion& keys, const pb::Hello& hello,
        const std::string& address);
  ~Relay();
  Relay(const Relay&) = delete;
  Relay& operator=(const Relay&) = delete;

  ConnectionId primary() const { return primary_; }
  bool idle() const { return members_.empty(); }

  void Open(ConnectionId connection, uint64_t stream, StreamOpening opening);
  // False if it has no such stream.
  bool OnRequest(Time now, ConnectionId connection, uint64_t stream, ByteView request);
  // Without `stream`, all those on the connection.
  void Forget(ConnectionId connection, std::optional<uint64_t> stream);
  // False if the primary has refused a batch, or makes no sense. The relay must then be destroyed.
  bool OnPrimaryFrame(FrameType type, ByteView payload);
  Time Poll(Time now);

 private:
  struct Member {
    ConnectionId connection = 0;
    uint64_t stream = 0;
    AttemptNumber attempt = 0;
    RecentKeys recent_keys;
    StepNumber sent_steps = 0;
    std::optional<Time> stepped_at;
    bool awaits_saves = false;
    bool awaits_echo = false;

    // For the next batch.
    bool present = false;
    bool waiting = false;  // It will send no more until it has an answer.
    StepHeader step_header;
    std::optional<Parcel> step;
    std::vector<std::pair<uint64_t, Parcel>> reads;
    Bytes own_read;
    uint32_t own_flags = 0;
  };
  struct Reader {
    TaskIndex task;
    uint64_t stream;
    uint64_t read;
  };
  struct OpenRead {
    std::vector<Reader> readers;
    Bytes request;
    MergedRead merged;
  };

  bool Take(Time now, Member& member, TaskIndex task, ByteView request);
  bool TakeStep(Time now, Member& member, TaskIndex task, ByteView step);
  bool TakeRead(Member& member, uint32_t flags, ByteView read);
  Duration Patience() const;
  bool Complete(Time now) const;
  void Flush();
  Bytes MergeSteps();
  std::vector<uint64_t> MergeReads();
  void SendBatch(uint32_t flags, Bytes batch, uint64_t read);
  bool OnReply(ByteView payload);
  void Answer(const Member& member, const ReplyHeader& header, Bytes values);
  void Dismiss(TaskIndex task);

  const pb::JobSpec& job_;
  Network& network_;
  KeyUnion& keys_;
  const ShardId shard_;
  const RelayGroup group_;
  const ConnectionId primary_;
  bool welcomed_ = false;
  std::vector<std::pair<RequestHeader, SharedBytes>> unsent_;  // Until it is welcomed.
  RecentKeys recent_keys_;
  std::vector<TaskClock> lowest_clocks_;  // As the primary last gave them.

  std::map<TaskIndex, Member> members_;
  std::map<uint64_t, OpenRead> open_reads_;
  uint64_t last_read_ = 0;
  Duration step_period_{};

  // Of the next batch.
  std::optional<Time> flush_at_;
  uint32_t flags_ = 0;
  size_t bytes_ = 0;
};

}  // namespace nightjar
