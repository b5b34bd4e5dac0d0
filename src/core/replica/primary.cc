#include "core/replica/primary.h"

#include "core/protocol/worker_range.h"
#include "core/replica/changes.h"

namespace nightjar {
namespace {

Ledger::Objection Invalid(const absl::Status& status) {
  return {pb::Refusal::INVALID, std::string(status.message())};
}

}  // namespace

Primary::Primary(ServerContext& context, ReplicaStorage& storage, const pb::ShardConfig& config,
                 Ledger tip)
    : context_(context),
      storage_(storage),
      replicator_(context, storage, config),
      tip_(std::move(tip)) {}

void Primary::StepDown() {
  while (!sessions_.empty()) EndSession(sessions_.begin()->second, {pb::Refusal::NOT_PRIMARY, ""});
}

LogIndex Primary::Barrier() {
  replicator_.OpenEntry();
  return replicator_.open_index();
}

void Primary::AfterCommit(LogIndex index, std::function<void()> answer) {
  answers_.emplace(index, std::move(answer));
}

void Primary::AfterCommit(LogIndex index, const WorkerSession& session,
                          std::function<void(WorkerSession&)> answer) {
  AfterCommit(index,
              [this, connection = session.connection, id = session.id, answer = std::move(answer)] {
                if (WorkerSession* alive = FindSession(sessions_, connection, id)) answer(*alive);
              });
}

// A repeated Hello leaves the session as it is: requests may be on their way.
void Primary::OnHello(ConnectionId connection, const pb::Hello& hello) {
  auto found = sessions_.find(connection);
  if (found == sessions_.end() || found->second.refused) {
    OnClosed(connection);
    WorkerSession fresh{next_session_++, connection, hello.task(), hello.attempt()};
    found = sessions_.emplace(connection, std::move(fresh)).first;
  }
  const WorkerSession& session = found->second;
  // The master lets a worker in once every shard has its task, so this primary has been deposed.
  if (session.task >= committed().tasks()) {
    return EndSession(session, {pb::Refusal::NOT_PRIMARY, ""});
  }
  if (session.attempt == tip_.attempt(session.task)) quiet_.Hear(session.task);
  // Only the attempt itself adds steps after its fence, so the fence's commit serves its first
  // Hello too. A worker that has met a later primary meanwhile rejects this one's term.
  const bool follows_fence = session.attempt == tip_.attempt(session.task) &&
                             awaiting_hello_.erase(session.task) > 0 &&
                             session.attempt == committed().attempt(session.task);
  const LogIndex proof = follows_fence ? storage_.state().applied() : Barrier();
  AfterCommit(proof, session, [this](WorkerSession& greeted) {
    if (const auto objection = committed().JudgeAttempt(greeted.task, greeted.attempt)) {
      return EndSession(greeted, *objection);
    }
    greeted.welcomed = true;
    quiet_.Hear(greeted.task);
    pb::Control message;
    *message.mutable_welcome() = committed().Describe(greeted.task);
    message.mutable_welcome()->set_shard(storage_.shard());
    message.mutable_welcome()->set_term(replicator_.term());
    message.mutable_welcome()->set_large_request_bytes(context_.setup.limits.large_request_bytes);
    context_.Send(greeted.connection, message);
  });
}

bool Primary::OnRequest(ConnectionId connection, uint32_t flags, ByteView step, ByteView read) {
  const auto found = sessions_.find(connection);
  if (found == sessions_.end() || !found->second.welcomed || found->second.refused) return true;
  WorkerSession& session = found->second;
  quiet_.Hear(session.task);
  session.arriving_for = {};
  if (flags == kForgetReads) {
    reads_.Forget(session, AsSpan<uint64_t>(read));
    return true;
  }
  back_pressure_.OnArrived(connection);
  if (!step.empty() && !OnStep(session, step)) return false;
  if (!read.empty() && !session.refused) {
    const absl::Status status = reads_.OnRead(session, read, (flags & kTurn) != 0);
    if (absl::IsDataLoss(status)) return false;
    if (!status.ok()) Refuse(session, Invalid(status));
  }
  if ((flags & kAcknowledge) != 0 || (step.empty() && read.empty())) Acknowledge(session);
  return true;
}

void Primary::OnLargeRequest(ConnectionId connection, uint64_t bytes) {
  const auto found = sessions_.find(connection);
  if (found == sessions_.end() || !found->second.welcomed || found->second.refused) return;
  quiet_.Hear(found->second.task);
  back_pressure_.OnAnnounced(connection, bytes);
}

void Primary::OnPulse(ConnectionId connection) {
  const auto found = sessions_.find(connection);
  if (found != sessions_.end())
    quiet_.OnPulse(found->second.task, found->second.attempt, connection);
}

// One acknowledgement serves all requests that wait for the same entry, so a worker's probes do not
// pile up while commits are stuck.
void Primary::Acknowledge(WorkerSession& session) {
  if (std::exchange(session.acknowledge_after, session.last_push) == session.last_push) return;
  AfterCommit(session.last_push, session, [this](WorkerSession& asking) {
    asking.acknowledge_after.reset();
    reads_.SendBareReply(asking);
  });
}

bool Primary::OnStep(WorkerSession& session, ByteView bytes) {
  const StepHeader& header = step_.header;
  if (!ParseStep(context_.job(), bytes, step_).ok() || header.task != session.task ||
      header.attempt != session.attempt || !session.recent_keys.Recall(step_.sections) ||
      !unpacker_.Unpack(context_.job(), step_.sections)) {
    return false;
  }
  auto objection = tip_.Judge(header, step_.sections);
  if (!objection) objection = tip_.JudgeSize(step_);
  if (!objection) {
    const absl::Status checked = storage_.state().weights.WithoutWaiting().Check(step_.sections);
    if (!checked.ok()) objection = Invalid(checked);
  }
  if (objection) {
    Refuse(session, *objection, header.number);
    return true;
  }
  session.last_push = Barrier();
  reads_.OnStep(session);
  if (!tip_.Holds(header)) Admit(session, bytes.size());
  return true;
}

void Primary::Admit(WorkerSession& session, size_t bytes) {
  replicator_.AddStep(step_, session.read_at);
  tip_.Record(step_);
  const uint64_t keys = CountKeys(step_.sections);
  keys_pushed_ += keys;
  const Time began = std::exchange(session.read_at, std::nullopt).value_or(context_.now);
  back_pressure_.OnStep(session, began, bytes, keys > 0);
}

// The refusal waits for a commit, because its reason may be a change that is not committed yet.
void Primary::Refuse(WorkerSession& session, const Ledger::Objection& objection, StepNumber step) {
  session.refused = true;
  AfterCommit(Barrier(), session, [this, objection, step](WorkerSession& refused) {
    EndSession(refused, objection, step);
  });
}

void Primary::EndSession(const WorkerSession& session, const Ledger::Objection& objection,
                         StepNumber step) {
  pb::Control message;
  pb::Refusal& refusal = *message.mutable_refusal();
  refusal.set_shard(storage_.shard());
  refusal.set_reason(objection.reason);
  refusal.set_detail(objection.detail);
  refusal.set_step(step);
  context_.Send(session.connection, message);
  OnClosed(session.connection);
}

void Primary::OnClosed(ConnectionId connection) {
  replicator_.OnClosed(connection);
  const auto found = sessions_.find(connection);
  if (found == sessions_.end()) return;
  reads_.OnEnded(found->second);
  back_pressure_.OnClosed(connection);
  sessions_.erase(found);
}

void Primary::OnFence(ConnectionId connection, const pb::Fence& fence) {
  Bytes& entry = replicator_.OpenEntry();
  const auto join = [&](const TaskJoin& change) {
    AddChange(entry, change);
    tip_.Record(change);
    quiet_.OnJoin(change.task);
  };
  if (fence.task_count() > tip_.tasks()) join({fence.task_count() - 1, pb::NUMBERED});
  for (const pb::TaskMark& mark : fence.tasks()) {
    if (IsBefore(tip_.Mark(mark.task()).stage(), mark.stage())) {
      join({mark.task(), mark.stage(), std::span(mark.clocks().data(), mark.clocks_size())});
    }
    if (mark.attempt() > tip_.attempt(mark.task())) {
      quiet_.Hear(mark.task());
      // Before its first step, a task's clocks may still change.
      if (tip_.steps(mark.task()) > 0) awaiting_hello_.insert(mark.task());
    }
    if (mark.retired()) awaiting_hello_.erase(mark.task());
    const TaskFence change{mark.task(), mark.attempt(), mark.retired() ? 1U : 0U};
    AddChange(entry, change);
    tip_.Record(change);
    if (mark.retired()) reads_.OnRetired(mark.task());
  }
  AfterCommit(replicator_.open_index(), [this, connection, fence] {
    pb::Control message;
    *message.mutable_fence() = fence;
    message.mutable_fence()->set_task_count(committed().tasks());
    for (pb::TaskMark& mark : *message.mutable_fence()->mutable_tasks()) {
      const pb::TaskMark held = committed().Mark(mark.task());
      if (held.stage() == pb::HELD) {
        for (const TaskClock clock : committed().clocks(mark.task())) mark.add_clocks(clock);
      }
      mark.set_splits(held.splits());
      mark.set_stage(held.stage());
    }
    context_.Send(connection, message);
    EndSupersededSessions();
    if (committed().retired_tasks() == committed().tasks()) context_.report_soon = true;
  });
}

void Primary::EndSupersededSessions() {
  for (auto next = sessions_.begin(); next != sessions_.end();) {
    const WorkerSession& session = (next++)->second;
    if (session.attempt >= committed().attempt(session.task)) continue;
    EndSession(session, *committed().JudgeAttempt(session.task, session.attempt));
  }
}

bool Primary::Poll() {
  const LogIndex before = storage_.state().applied();
  replicator_.Commit();
  if (storage_.failed()) return true;
  const LogIndex applied = storage_.state().applied();
  while (!answers_.empty() && answers_.begin()->first <= applied) {
    answers_.extract(answers_.begin()).mapped()();
  }
  if (applied != before) reads_.OnCommit();
  for (const ConnectionId connection : reads_.FindStalledReaders()) {
    context_.network.Close(connection);
    OnClosed(connection);
  }
  const bool more = reads_.AnswerAllowed();
  back_pressure_.Poll(applied);
  heartbeats_.Poll(applied);
  hold_.Poll();
  quiet_.CheckPulses(
      [this](ConnectionId connection) { return back_pressure_.IsPaused(connection); });
  replicator_.Poll(!answers_.empty() || back_pressure_.active() || reads_.NeedCommit());
  return more;
}

void Primary::Report(pb::ReplicaReport& replica, pb::ServerReport& report) const {
  replicator_.Report(replica, report);
  const Ledger::Totals& totals = committed().totals();
  replica.set_rows(totals.rows);
  replica.set_skipped(totals.skipped);
  replica.set_loss(totals.loss);
  *replica.mutable_counters() = totals.counters;
  replica.set_keys(keys_pushed_ + reads_.keys_read());
  replica.set_sent_bytes(replicator_.replicated_bytes() + reads_.bytes_read());
  replica.set_retired_tasks(committed().retired_tasks());
  replica.set_parked_reads(static_cast<uint32_t>(reads_.waiting()));
  replica.set_back_pressure(back_pressure_.active());
  report.set_queued_bytes(report.queued_bytes() + replicator_.uncommitted_bytes() +
                          reads_.unsent_bytes());
  const std::vector<TaskIndex> holding = reads_.HoldingTasks();
  replica.mutable_holding_tasks()->Add(holding.begin(), holding.end());
  std::vector<TaskIndex> paused;
  for (const auto& [connection, session] : sessions_) {
    if (back_pressure_.IsPaused(connection)) paused.push_back(session.task);
  }
  quiet_.Report(holding, paused, report);
}

}  // namespace nightjar
