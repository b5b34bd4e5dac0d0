// Answers a primary's reads from the committed weights, once the staleness bound, the turns and the
// room for replies allow it.
#pragma once

#include "core/protocol/packed_rows.h"
#include "core/replica/back_pressure.h"
#include "core/replica/read_gate.h"
#include "core/replica/reply_budget.h"
#include "core/replica/turns.h"

namespace nightjar {

class ReadService {
 public:
  ReadService(ServerContext& context, const ReplicaStorage& storage, const Ledger& tip,
              WorkerSessions& sessions, const BackPressure& back_pressure, QuietTasks& quiet);

  // Answers or parks the read. DataLoss means that it is malformed; any other error, that it must
  // be refused.
  absl::Status OnRead(WorkerSession& session, ByteView bytes, bool turn);
  void Forget(WorkerSession& session, std::span<const uint64_t> reads);
  // A reply without values. It acknowledges what is saved, and shows that the primary is alive.
  void SendBareReply(const WorkerSession& session) {
    SendReply(session, HeaderFor(session, 0, session.arriving_for), nullptr);
  }
  void OnStep(const WorkerSession& session) { turns_.End(session.id); }
  void OnRetired(TaskIndex task) { turns_.OnRetired(task); }
  void OnEnded(const WorkerSession& session);
  void OnCommit() { gate_.Recheck(); }

  // Connections whose workers take no replies while others wait for room. Close them.
  std::vector<ConnectionId> FindStalledReaders() { return replies_.Poll(); }
  // Answers the parked reads that may now go. True if it stopped early, to let other work run.
  bool AnswerAllowed();
  // Whether reads or turns wait for steps that have arrived and are not yet committed.
  bool NeedCommit() const;

  // The tasks for which reads wait, ascending.
  std::vector<TaskIndex> HoldingTasks() const;
  size_t waiting() const { return gate_.waiting(); }
  size_t unsent_bytes() const { return replies_.unsent_bytes(); }
  uint64_t keys_read() const { return keys_read_; }
  uint64_t bytes_read() const { return bytes_read_; }

 private:
  struct Reply;

  bool Parse(ByteView sections);
  // WantedKept, ReplyBytes and Answer work on the read that Parse was last given.
  ByteView WantedKept() const;
  size_t ReplyBytes() const;
  void Answer(WorkerSession& session, uint64_t read, Duration parked);
  ReplyHeader HeaderFor(const WorkerSession& session, uint64_t read, Duration parked) const;
  void OnReplyBuilt(Reply& reply);
  void SendReply(const WorkerSession& session, const ReplyHeader& header, SharedBytes values);
  const Ledger& committed() const { return storage_.state().ledger; }

  ServerContext& context_;
  const ReplicaStorage& storage_;
  const Ledger& tip_;
  WorkerSessions& sessions_;
  const BackPressure& back_pressure_;
  QuietTasks& quiet_;

  ReadGate gate_;
  ReplyBudget replies_;
  Turns turns_;
  uint64_t keys_read_ = 0;
  uint64_t bytes_read_ = 0;
  // Queued reads hold this weakly, since they may end after the primary has stepped down.
  const std::shared_ptr<ReadService*> self_ = std::make_shared<ReadService*>(this);

  // Reused from read to read.
  std::vector<Section> sections_;
  StepTrailer trailer_;
  RowUnpacker unpacker_;
};

}  // namespace nightjar
