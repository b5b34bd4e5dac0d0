#include "shard/primary.h"

#include <algorithm>

#include "base/time_spent.h"
#include "protocol/sparse_reply.h"
#include "shard/changes.h"

namespace nightjar {
namespace {

constexpr Duration kQuietTask = 750ms;
// Even the slowest joiner lets each worker send a step this often.
constexpr Duration kLongestYield = 15s;

Ledger::Objection Invalid(const absl::Status& status) {
  return {pb::Refusal::INVALID, std::string(status.message())};
}

size_t ReplyBytes(const pb::JobSpec& job, std::span<const Section> sections) {
  size_t bytes = sizeof(ReplyHeader);
  for (const Section& section : sections) bytes += PadTo8(ValuesSize(job, section));
  return bytes;
}

}  // namespace

Primary::Primary(ServerContext& context, ReplicaStorage& storage, const pb::ShardConfig& config,
                 Ledger tip)
    : context_(context),
      storage_(storage),
      replicator_(context, storage, config),
      tip_(std::move(tip)),
      gate_(context, committed()),
      replies_(context),
      turns_(context, tip_, committed()),
      last_heard_(tip_.tasks(), context.now) {}

void Primary::StepDown() {
  while (!sessions_.empty()) EndSession(sessions_.begin()->second, {pb::Refusal::NOT_PRIMARY, ""});
}

Primary::Session* Primary::Find(ConnectionId connection, uint64_t session) {
  const auto found = sessions_.find(connection);
  return found != sessions_.end() && found->second.id == session ? &found->second : nullptr;
}

LogIndex Primary::Barrier() {
  replicator_.OpenEntry();
  return replicator_.open_index();
}

void Primary::AfterCommit(LogIndex index, std::function<void()> answer) {
  answers_.emplace(index, std::move(answer));
}

void Primary::AfterCommit(LogIndex index, const Session& session,
                          std::function<void(Session&)> answer) {
  AfterCommit(index,
              [this, connection = session.connection, id = session.id, answer = std::move(answer)] {
                if (Session* alive = Find(connection, id)) answer(*alive);
              });
}

// A repeated Hello leaves the session as it is: requests may be on their way.
void Primary::OnHello(ConnectionId connection, const pb::Hello& hello) {
  auto found = sessions_.find(connection);
  if (found == sessions_.end() || found->second.refused) {
    OnClosed(connection);
    Session fresh{next_session_++, connection, hello.task(), hello.attempt(),
                  hello.relay() && context_.job().relay_group() > 0};
    found = sessions_.emplace(connection, std::move(fresh)).first;
  }
  const Session& session = found->second;
  if (session.attempt == tip_.attempt(session.task)) last_heard_[session.task] = context_.now;
  AfterCommit(Barrier(), session, [this](Session& greeted) {
    if (const auto objection = committed().JudgeAttempt(greeted.task, greeted.attempt)) {
      return EndSession(greeted, *objection);
    }
    greeted.welcomed = true;
    if (!greeted.relay) own_connections_[greeted.task] = greeted.connection;
    last_heard_[greeted.task] = context_.now;
    pb::Control message;
    *message.mutable_welcome() = committed().Describe(greeted.task);
    message.mutable_welcome()->set_shard(storage_.shard());
    message.mutable_welcome()->set_term(replicator_.term());
    context_.Send(greeted.connection, message);
  });
}

bool Primary::OnRequest(ConnectionId connection, uint32_t flags, ByteView step, ByteView read) {
  const auto found = sessions_.find(connection);
  if (found == sessions_.end() || !found->second.welcomed || found->second.refused) return true;
  Session& session = found->second;
  if (session.relay) return OnBatch(session, flags, step, read);
  last_heard_[session.task] = context_.now;
  if (!step.empty() && !OnStep(session, step)) return false;
  if (!read.empty() && !session.refused && !OnRead(session, read, (flags & kTurn) != 0))
    return false;
  if ((flags & kAcknowledge) != 0 || (step.empty() && read.empty())) Acknowledge(session);
  return true;
}

// One acknowledgement serves all requests that wait for the same entry, so a worker's probes do not
// pile up while commits are stuck.
void Primary::Acknowledge(Session& session) {
  if (std::exchange(session.acknowledge_after, session.last_push) == session.last_push) return;
  AfterCommit(session.last_push, session, [this](Session& asking) {
    asking.acknowledge_after.reset();
    Reply(asking);
  });
}

bool Primary::OnStep(Session& session, ByteView bytes) {
  const StepHeader& header = step_.header;
  if (!ParseStep(context_.job(), bytes, step_).ok() || header.task != session.task ||
      header.attempt != session.attempt || !session.recent_keys.Recall(step_.sections) ||
      !unpacker_.Unpack(context_.job(), step_.sections)) {
    return false;
  }
  auto objection = tip_.Judge(header, step_.sections);
  if (!objection) {
    const absl::Status checked = storage_.state().weights->Check(step_.sections);
    if (!checked.ok()) objection = Invalid(checked);
  }
  if (objection) {
    Refuse(session, *objection, header.number);
    return true;
  }
  session.last_push = Barrier();
  turns_.End(session.id);
  if (!tip_.Holds(header)) Admit(session, step_, bytes.size());
  return true;
}

void Primary::Admit(Session& session, const Step& step, size_t bytes) {
  replicator_.AddStep(step);
  tip_.Record(step);
  keys_ += CountKeys(step.sections);
  expected_bytes_ -= std::exchange(session.expected_bytes, 0);
  const Time began = std::exchange(session.read_at, std::nullopt).value_or(context_.now);
  if (replicator_.uncommitted_bytes() > context_.setup.limits.uncommitted_bytes ||
      LacksHeadroom()) {
    Pause(session, began, bytes);
  }
}

bool Primary::OnRead(Session& session, ByteView bytes, bool turn) {
  ByteReader reader(bytes);
  const auto header = reader.Take<ReadHeader>();
  if (!header || header->id == 0 || !ParseRead(reader.rest())) return false;
  session.recent_keys.Note(context_.job(), bytes, read_sections_);
  absl::Status checked = storage_.state().weights->Check(read_sections_);
  const size_t reply_bytes = ReplyBytes(context_.job(), read_sections_);
  if (reply_bytes > kMaxStepBytes + sizeof(ReplyHeader)) {
    checked = absl::InvalidArgumentError("the read is too large");
  }
  if (turn && (CountKeys(read_sections_) > 0 ||
               std::ssize(read_sections_) > context_.job().matrices_size())) {
    return false;
  }
  if (!checked.ok()) {
    Refuse(session, Invalid(checked));
    return true;
  }
  if (std::ranges::count(session.open_reads, header->id) > 0) return true;
  if (turn) turns_.End(session.id);
  if (!turn && !session.yields && !turns_.WeightsLag() &&
      std::ranges::all_of(read_sections_, [&](const Section& s) { return gate_.Allows(s); }) &&
      replies_.HasRoom(session.connection, reply_bytes)) {
    session.read_at = context_.now;
    Reply(session, header->id);
    return true;
  }
  const size_t readers = session.relay ? context_.job().relay_group() : 1;
  if (session.open_reads.size() >= readers * kMaxOpenReads) return false;
  session.open_reads.push_back(header->id);
  gate_.Park({session.connection,
              session.id,
              header->id,
              context_.now,
              reply_bytes,
              {read_sections_.begin(), read_sections_.end()},
              turn},
             reader.rest());
  return true;
}

bool Primary::ParseRead(ByteView sections) {
  return ParseSections(context_.job(), SectionKind::kRead, sections, read_sections_).ok() &&
         unpacker_.Unpack(context_.job(), read_sections_);
}

// Unless `read` is 0, its sections must be in read_sections_.
void Primary::Reply(const Session& session, uint64_t read, Duration parked) {
  const ReplyHeader header{storage_.shard(),
                           static_cast<uint32_t>(gate_.waiting()),
                           committed().steps(session.task),
                           read,
                           static_cast<uint64_t>(parked / 1us),
                           committed().totals().rows,
                           tip_.mean_steps()};
  SharedBytes body;
  if (read != 0) {
    const Spending spending(Activity::kReading);
    Bytes values;
    values.Reserve(ReplyBytes(context_.job(), read_sections_));
    storage_.state().weights->Read(read_sections_, values);
    const uint64_t keys = CountKeys(read_sections_);
    keys_ += keys;
    // Wider values seldom have zeros enough to pay for looking at each word.
    if (values.size() <= keys * sizeof(float)) {
      if (auto sparse = OmitZeros(values.view())) values = *std::move(sparse);
    }
    replies_.OnSent(session.connection, values.size());
    body = Share(std::move(values));
  }
  const Bytes longer = session.relay ? HeadForRelay(session, header) : Bytes();
  context_.network.Send(session.connection, FrameType::kReply,
                        session.relay ? longer.view() : AsBytes(std::span(&header, 1)),
                        std::move(body));
}

bool Primary::AnswerAllowedReads() {
  for (const ConnectionId connection : replies_.Poll()) {
    context_.network.Close(connection);
    OnClosed(connection);
  }
  const auto has_room = [this](const ParkedRead& read) {
    if (read.turn && !turns_.HasRoom()) return false;
    const Session* session = Find(read.connection, read.session);
    if (session != nullptr && session->yields) return false;
    return replies_.HasRoom(read.connection, read.reply_bytes);
  };
  if (turns_.WeightsLag()) return false;
  for (const uint64_t start = keys_; keys_ - start < context_.setup.limits.keys_in_one_poll;) {
    const std::optional<ParkedRead> read = gate_.TakeAllowed(has_room);
    if (!read) return false;
    Session* session = Find(read->connection, read->session);
    if (session == nullptr) continue;
    std::erase(session->open_reads, read->id);
    last_heard_[session->task] = context_.now;  // Until now it was waiting for us.
    if (read->sections) {
      if (read->turn) turns_.Give(session->id, session->task);
      NJ_CHECK(ParseRead(read->sections->view()));
      session->read_at = context_.now;
      Reply(*session, read->id, read->allowed - read->arrived);
      continue;
    }
    pb::Control message;
    message.mutable_read_again()->set_shard(storage_.shard());
    message.mutable_read_again()->set_read(read->id);
    context_.Send(session->connection, message);
  }
  return true;
}

// The refusal waits for a commit, because its reason may be a change that is not committed yet.
void Primary::Refuse(Session& session, const Ledger::Objection& objection, StepNumber step) {
  session.refused = true;
  AfterCommit(Barrier(), session,
              [this, objection, step](Session& refused) { EndSession(refused, objection, step); });
}

void Primary::EndSession(const Session& session, const Ledger::Objection& objection,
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
  if (!found->second.open_reads.empty()) gate_.Forget(found->second.id);
  turns_.End(found->second.id);
  if (found->second.paused) {
    std::erase_if(paused_, [&](const Paused& each) { return each.connection == connection; });
    context_.network.SetReading(connection, true);  // Or its end would never be noticed.
  }
  expected_bytes_ -= found->second.expected_bytes;
  sessions_.erase(found);
}

void Primary::OnFence(ConnectionId connection, const pb::Fence& fence) {
  Bytes& entry = replicator_.OpenEntry();
  for (const pb::TaskMark& mark : fence.tasks()) {
    if (mark.attempt() > tip_.attempt(mark.task())) last_heard_[mark.task()] = context_.now;
    const TaskFence change{mark.task(), mark.attempt(), mark.retired() ? 1U : 0U};
    AddChange(entry, change);
    tip_.Record(change);
    if (mark.retired()) turns_.OnRetired(mark.task());
  }
  AfterCommit(replicator_.open_index(), [this, connection, fence] {
    pb::Control message;
    *message.mutable_fence() = fence;
    for (pb::TaskMark& mark : *message.mutable_fence()->mutable_tasks()) {
      mark.set_splits(committed().Mark(mark.task()).splits());
    }
    context_.Send(connection, message);
    EndSupersededSessions();
    if (committed().retired_tasks() == committed().tasks()) context_.report_soon = true;
  });
}

void Primary::EndSupersededSessions() {
  for (auto next = sessions_.begin(); next != sessions_.end();) {
    const Session& session = (next++)->second;
    if (session.attempt >= committed().attempt(session.task)) continue;
    EndSession(session, *committed().JudgeAttempt(session.task, session.attempt));
  }
}

// This cannot deadlock, because neither commits nor joiners need anything from a worker.
//
// A yield counts from when the step began, since its way here is part of the worker's wait. Reads
// that came with the step yield too, or the next step would begin, and count, during this yield.
void Primary::Pause(Session& session, Time step_began, size_t step_bytes) {
  if (std::exchange(session.paused, true)) return;
  session.yields = LacksHeadroom();
  paused_.insert(std::ranges::upper_bound(paused_, step_began, {}, &Paused::since),
                 {session.connection, step_began, static_cast<int64_t>(step_bytes)});
  context_.network.SetReading(session.connection, false);
}

void Primary::ResumeFirst() {
  Session& session = sessions_.at(paused_.front().connection);
  session.paused = session.yields = false;
  expected_bytes_ -= std::exchange(session.expected_bytes, paused_.front().step_bytes);
  expected_bytes_ += session.expected_bytes;
  paused_.pop_front();
  context_.network.SetReading(session.connection, true);
  last_heard_[session.task] = context_.now;
}

// While training yields to a joiner, workers are resumed in turn, as the headroom allows. Resuming
// all at once would let in a burst of steps, and then stop the job until the joiner had them.
void Primary::ReviewPauses() {
  if (replicator_.uncommitted_bytes() <= context_.setup.limits.uncommitted_bytes / 2) {
    while (!paused_.empty() &&
           (!LacksHeadroom() || context_.now - paused_.front().since >= kLongestYield)) {
      ResumeFirst();
    }
  }
  if (!paused_.empty() && LacksHeadroom()) replicator_.NoteYield();
}

// A worker's probes go unanswered while it is paused, while a large frame of its is still arriving,
// and while its step is in a long queue. Without a heartbeat it would report this server as
// unreachable, then dial again and resend all its steps.
void Primary::SendHeartbeats() {
  heartbeat_at_ = context_.now + kHeartbeatInterval;
  const LogIndex applied = storage_.state().applied();
  const bool committing = std::exchange(applied_at_heartbeat_, applied) != applied;
  for (auto& [connection, session] : sessions_) {
    if (!session.welcomed || context_.now - last_heard_[session.task] < kHeartbeatInterval)
      continue;
    const size_t partial = context_.network.PartialFrameBytes(connection);
    const bool arriving = partial > std::exchange(session.partial_frame_bytes, partial);
    if (arriving) last_heard_[session.task] = context_.now;
    if ((session.paused || arriving || (committing && session.acknowledge_after)) &&
        context_.network.UnsentBytes(connection) == 0) {
      Reply(session);
    }
  }
}

bool Primary::TipOpensGate() const {
  // Turns bring a commit with every window, well ahead of the reads that need it.
  if (context_.job().rows_in_flight() > 0 && gate_.waiting() == 0) return false;
  for (int matrix = 0; matrix < context_.job().matrices_size(); ++matrix) {
    if (tip_.lowest_clock(matrix) != committed().lowest_clock(matrix)) return true;
  }
  return false;
}

bool Primary::Poll() {
  const LogIndex before = storage_.state().applied();
  replicator_.Commit();
  if (storage_.failed()) return true;
  const LogIndex applied = storage_.state().applied();
  while (!answers_.empty() && answers_.begin()->first <= applied) {
    answers_.extract(answers_.begin()).mapped()();
  }
  if (applied != before) gate_.Recheck();
  const bool more = AnswerAllowedReads();
  ReviewPauses();
  if (context_.now >= heartbeat_at_) SendHeartbeats();
  replicator_.Poll(!answers_.empty() || !paused_.empty() || TipOpensGate() || turns_.NeedCommit());
  return more;
}

void Primary::Report(pb::CopyReport& replica, pb::ServerReport& report) const {
  replicator_.Report(replica, report);
  const Ledger::Totals& totals = committed().totals();
  replica.set_rows(totals.rows);
  replica.set_skipped(totals.skipped);
  replica.set_loss(totals.loss);
  *replica.mutable_labels() = totals.labels;
  replica.set_keys(keys_);
  replica.set_retired_tasks(committed().retired_tasks());
  replica.set_parked_reads(static_cast<uint32_t>(gate_.waiting()));
  replica.set_back_pressure(!paused_.empty());
  report.set_queued_bytes(report.queued_bytes() + replicator_.uncommitted_bytes() +
                          replies_.unsent_bytes());
  std::vector<TaskIndex> holding = gate_.HoldingTasks();
  if (holding.empty() && gate_.has_allowed()) holding = turns_.StuckHolders(kQuietTask);
  std::ranges::sort(holding);
  replica.mutable_holding_tasks()->Add(holding.begin(), holding.end());
  std::vector<bool> paused(tip_.tasks());
  for (const Paused& each : paused_) paused[sessions_.at(each.connection).task] = true;
  for (TaskIndex task = 0; task < tip_.tasks(); ++task) {
    // A quiet task that has fallen behind is reported even before reads wait for it, so that the
    // master can replace it before the job stalls.
    const bool dropping = tip_.IsBehind(task) && context_.now - last_heard_[task] >= kQuietTask;
    const bool holds = std::ranges::binary_search(holding, task);
    if (!dropping && !holds) continue;
    // A task whose steps are still on their way here is not the one that is late.
    if (tip_.steps(task) != committed().steps(task) || paused[task]) continue;
    context_.AddSilence(*report.mutable_silent_tasks(), task, tip_.attempt(task),
                        last_heard_[task]);
    report.mutable_silent_tasks()->rbegin()->set_early(!holds);
  }
}

}  // namespace nightjar
