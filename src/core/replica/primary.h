// A shard's primary during one term: it admits workers, their steps and the master's fences.
//
// The primary keeps two ledgers. It checks each request against the tip, which includes the entries
// that are not yet committed. It answers only from the committed ledger, so a failover cannot take
// back anything that a worker or the master was told.
#pragma once

#include <map>
#include <set>

#include "core/replica/acknowledgement_hold.h"
#include "core/replica/worker_heartbeats.h"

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
  void OnLargeRequest(ConnectionId connection, uint64_t bytes);
  void OnPulse(ConnectionId connection);
  void OnFence(ConnectionId connection, const pb::Fence& fence);
  void OnClosed(ConnectionId connection);
  // True if it has more to do at once.
  bool Poll();

  Replicator& replicator() { return replicator_; }
  AcknowledgementHold& hold() { return hold_; }
  void Report(pb::ReplicaReport& replica, pb::ServerReport& report) const;

 private:
  void AfterCommit(LogIndex index, std::function<void()> answer);
  void AfterCommit(LogIndex index, const WorkerSession& session,
                   std::function<void(WorkerSession&)> answer);
  // Returns an entry whose commit will confirm the tip as it is now.
  LogIndex Barrier();

  bool OnStep(WorkerSession& session, ByteView bytes);
  void Admit(WorkerSession& session, size_t bytes);
  void Acknowledge(WorkerSession& session);
  void Refuse(WorkerSession& session, const Ledger::Objection& objection, StepNumber step = 0);
  void EndSession(const WorkerSession& session, const Ledger::Objection& objection,
                  StepNumber step = 0);
  void EndSupersededSessions();
  const Ledger& committed() const { return storage_.state().ledger; }

  ServerContext& context_;
  ReplicaStorage& storage_;
  Replicator replicator_;
  std::set<TaskIndex> awaiting_hello_;  // Their newest attempts were fenced in by this primary.
  Ledger tip_;
  WorkerSessions sessions_;
  QuietTasks quiet_{context_, tip_, committed()};
  BackPressure back_pressure_{context_, replicator_, tip_, quiet_};
  ReadService reads_{context_, storage_, tip_, sessions_, back_pressure_, quiet_};
  WorkerHeartbeats heartbeats_{context_, sessions_, back_pressure_, quiet_, reads_};

  AcknowledgementHold hold_{context_, storage_, sessions_, reads_};
  uint64_t next_session_ = 1;
  std::multimap<LogIndex, std::function<void()>> answers_;
  uint64_t keys_pushed_ = 0;

  // Reused from frame to frame.
  Step step_;
  RowUnpacker unpacker_;
};

}  // namespace nightjar
