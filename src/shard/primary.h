// What a shard's primary does for workers and the master during one term. It checks steps against
// the tip (the ledger as of the last entry, committed or not), but answers only from what is
// committed.
#pragma once

#include <map>

#include "protocol/packed_rows.h"
#include "protocol/recent_keys.h"
#include "shard/read_gate.h"
#include "shard/replicator.h"
#include "shard/reply_budget.h"
#include "shard/turns.h"

namespace nightjar {

class Primary {
 public:
  Primary(ServerContext& context, ReplicaStorage& storage, const pb::ShardConfig& config,
          Ledger tip);
  // Tells every worker to look for the new primary.
  void StepDown();

  void OnHello(ConnectionId connection, const pb::Hello& hello);
  // False if the frame is malformed.
  bool OnRequest(ConnectionId connection, uint32_t flags, ByteView step, ByteView read);
  void OnFence(ConnectionId connection, const pb::Fence& fence);
  void OnClosed(ConnectionId connection);
  // True if it has more to do at once.
  bool Poll();

  Replicator& replicator() { return replicator_; }
  void Report(pb::CopyReport& replica, pb::ServerReport& report) const;

 private:
  // One worker's use of one connection.
  struct Session {
    uint64_t id;
    ConnectionId connection;
    TaskIndex task;
    AttemptNumber attempt;
    bool relay = false;
    bool welcomed = false;
    bool refused = false;
    LogIndex last_push = 0;                     // The entry whose commit saves its newest step.
    std::optional<LogIndex> acknowledge_after;  // An acknowledgement waits for this entry.
    std::vector<uint64_t> open_reads;
    std::optional<Time> read_at;  // When a read was last answered, if one was since its last step.
    bool paused = false;
    bool yields = false;             // It was paused for a joiner's sake.
    size_t partial_frame_bytes = 0;  // At the last round of heartbeats.
    // If it was resumed and has sent no step since: the likely size of that step.
    int64_t expected_bytes = 0;
    RecentKeys recent_keys;
  };

  // Back-pressure: a connection that is not being read.
  struct Paused {
    ConnectionId connection;
    Time since;          // When its last step began.
    int64_t step_bytes;  // Of its last step.
  };

  Session* Find(ConnectionId connection, uint64_t session);
  void AfterCommit(LogIndex index, std::function<void()> answer);
  void AfterCommit(LogIndex index, const Session& session, std::function<void(Session&)> answer);
  // Returns an entry whose commit will confirm the tip as it is now.
  LogIndex Barrier();

  bool OnStep(Session& session, ByteView bytes);
  void Admit(Session& session, const Step& step, size_t bytes);
  bool OnBatch(Session& relay, uint32_t flags, ByteView batch, ByteView read);
  Bytes HeadForRelay(const Session& relay, const ReplyHeader& header) const;
  // The session that this attempt has beside any relay, or null.
  Session* OwnSession(TaskIndex task, AttemptNumber attempt);
  bool OnRead(Session& session, ByteView bytes, bool turn);
  bool ParseRead(ByteView sections);
  void Reply(const Session& session, uint64_t read = 0, Duration parked = {});
  void Acknowledge(Session& session);
  // True if it stopped early, to let other work run.
  bool AnswerAllowedReads();
  void Refuse(Session& session, const Ledger::Objection& objection, StepNumber step = 0);
  void EndSession(const Session& session, const Ledger::Objection& objection, StepNumber step = 0);
  void EndSupersededSessions();
  bool LacksHeadroom() const { return replicator_.Headroom() < expected_bytes_; }
  void Pause(Session& session, Time step_began, size_t step_bytes);
  void ResumeFirst();
  void ReviewPauses();
  void SendHeartbeats();
  bool TipOpensGate() const;
  const Ledger& committed() const { return storage_.state().ledger; }

  ServerContext& context_;
  ReplicaStorage& storage_;
  Replicator replicator_;
  Ledger tip_;
  ReadGate gate_;
  ReplyBudget replies_;
  Turns turns_;

  std::map<ConnectionId, Session> sessions_;
  uint64_t next_session_ = 1;
  std::multimap<LogIndex, std::function<void()>> answers_;
  std::deque<Paused> paused_;   // Earliest `since` first.
  int64_t expected_bytes_ = 0;  // The sum of the sessions' expected_bytes.
  Time heartbeat_at_;
  LogIndex applied_at_heartbeat_ = 0;
  std::vector<Time> last_heard_;  // For each task.
  std::vector<ConnectionId> own_connections_ = std::vector<ConnectionId>(tip_.tasks());
  uint64_t keys_ = 0;

  // Reused from frame to frame.
  Step step_;
  std::vector<Section> read_sections_;
  RowUnpacker unpacker_;
};

}  // namespace nightjar
