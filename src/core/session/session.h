// A worker attempt's state machine: its links to the shards' primaries and to the master.
#pragma once

#include <memory>
#include <optional>
#include <string>

#include "base/storage_progress.h"
#include "core/protocol/master.pb.h"
#include "core/protocol/ports.h"
#include "core/session/read.h"
#include "core/session/split_origin.h"
#include "core/session/step_builder.h"

namespace nightjar {

struct SessionSetup {
  pb::JobShape job;
  TaskIndex task = 0;
  AttemptNumber attempt = 0;
  uint64_t seed = 0;  // For jitter.
  std::function<StorageProgress()> storage = [] { return StorageProgress(); };
  // The processor time that the program has used, apart from the thread that polls the session.
  std::function<Duration()> computed = [] { return Duration(); };
  std::map<std::string, uint64_t> program = {};  // As in WorkerReport.
  std::string host = {};  // As in the addresses of the servers on this machine.
  // How long the program ran before it asked for its task. A warm spare's agent cannot tell that.
  Duration preparation = {};
};

// A step that some shard has saved and another lacks.
struct RedoStep {
  StepSummary summary;
  std::vector<MatrixId> ticked;
};

struct SessionEnd {
  std::string reason;
  bool job_ended = false;
};

// Nothing here blocks, and only the Node calls touch the network: after any other call that
// changes something, call Poll.
class Session : public Node {
 public:
  static std::unique_ptr<Session> Create(SessionSetup setup, Network& network);

  // The connection to its agent, which stands in for the master. It is never made again.
  virtual void SetAgent(ConnectionId link) = 0;
  // Set once the attempt is superseded or dismissed. The process should exit.
  virtual const std::optional<SessionEnd>& end() const = 0;
  // Not empty once the job cannot go on. From then the session only tells the master so.
  virtual const std::string& failure() const = 0;
  virtual void Fail(const std::string& message) = 0;
  // Likewise, but another attempt may get further, since this machine may be to blame.
  virtual void FailAttempt(const std::string& message) = 0;

  // True once every shard has said where to resume. The calls below need this.
  virtual bool joined() const = 0;
  virtual bool retired() const = 0;

  // The next step to commit, the clocks in it, and where the step before it ended.
  virtual StepNumber next_step() const = 0;
  virtual const std::vector<TaskClock>& clocks() const = 0;
  virtual Position position() const = 0;
  // The cursor and ticks that `step` must have because some shard has saved it, or else null.
  virtual const RedoStep* Redo(StepNumber step) const = 0;
  // The input that a feed must read again at `position`, if any: that of `step`, or in a job with
  // spans, a span that an earlier attempt began.
  virtual std::optional<StepSummary> InputToRedo(StepNumber step, Position position) const = 0;
  // How many rows of this attempt's first span the fast lane has before its first step.
  virtual uint64_t resumed_span_rows() const = 0;
  // False while too much is unsaved.
  // It is also false while the master pauses the job, which may begin after any frame.
  virtual bool CanCommit() const = 0;
  // Lets a step begin at the next split: see BeginsNextSplit.
  virtual void SetOwnParser(bool own) = 0;
  // Why Commit would refuse the step, and change nothing.
  virtual absl::Status CheckStep(const StepBuilder& step, const StepSummary& summary) const = 0;
  // FailedPrecondition means that it has failed the job. Needs CanCommit. Empties `step`, and
  // releases every read that was held back.
  virtual absl::Status Commit(StepBuilder& step, const StepSummary& summary) = 0;

  // How many steps every shard has acknowledged, and how many one shard has.
  virtual StepNumber saved_steps() const = 0;
  virtual StepNumber SavedAt(ShardId shard) const = 0;
  // Asks for prompt acknowledgement of what has been committed.
  virtual void HurrySaves() = 0;

  // The read is held back until the next Commit or SendReads. Fails beyond kMaxOpenReads.
  virtual absl::StatusOr<ReadId> StartRead(std::vector<ReadPart> parts) = 0;
  // A read of no keys at the present clocks, which only waits at the bound, and then for a turn if
  // asked. A turn lasts until the next Commit. Once a custom worker has pulled, it covers only the
  // matrices that were pulled, since other tasks may never tick the rest.
  virtual absl::StatusOr<ReadId> StartEmptyRead(bool turn) = 0;
  virtual size_t matrices_pulled() const = 0;
  // For one shard's kept bytes, once every task has retired: see Read::kept.
  virtual absl::StatusOr<ReadId> StartKeptRead(ShardId shard) = 0;
  // The same for the totals of the keyed counters with these keys, which Read::kept then holds.
  virtual absl::StatusOr<ReadId> StartCountersRead(uint64_t first_key, uint64_t last_key) = 0;
  // Releases the reads up to `last`, and says whether any was still held back.
  virtual bool SendReads(ReadId last) = 0;
  void SendReads() { SendReads(UINT64_MAX); }
  // A caller counts as waiting for a read only while it keeps asking this, and not just because
  // the read is on its way: it may have hung meanwhile.
  virtual bool Answered(ReadId id) const = 0;
  // Needs Answered. The result must not outlive the session.
  virtual Read TakeRead(ReadId id) = 0;
  // These two are like Answered and TakeRead for the last of `ids`, which are reads of the same key
  // sets, oldest first. Replies to the others may stand in: see stand_ins.h. All stay open.
  virtual bool Served(Time now, std::span<const ReadId> ids) const = 0;
  virtual Read CopyRead(Time now, std::span<const ReadId> ids) = 0;
  // By an answered read: the most rows that had reached some shard, and that a shard with a replica
  // on this machine had yet to commit. 0 without standing turns.
  virtual uint64_t RowsLaggingHere(const Read& read) const = 0;
  virtual void AbandonRead(ReadId id) = 0;

  // Tells the master how far the input is read, so that it grants splits beyond that.
  virtual void SetReadingSplit(uint64_t sequence) = 0;
  // Marks a step that is empty only because the task is still seeking to its place in the input.
  // The master does not count such a step as progress.
  virtual void NoteSeekingStep(StepNumber step) = 0;
  virtual void NoteSeekEnded() = 0;
  // While the caller waits for its seek, it does not wait for the job, whatever reads are pending.
  virtual void SetAwaitsSeek(bool awaits) = 0;
  // Null until granted, and again once saved steps have passed it.
  virtual const std::string* Granted(uint64_t sequence) const = 0;
  virtual SplitOrigin OriginOf(uint64_t sequence) const = 0;  // Only while it is Granted.
  // The share of one epoch's splits that this task was granted and has not finished reading.
  virtual double HeldShare() const = 0;
  // The master has said that this task gets no split with this number.
  virtual bool BeyondLastSplit(uint64_t sequence) const = 0;
  bool Decided(uint64_t sequence) const {
    return Granted(sequence) != nullptr || BeyondLastSplit(sequence);
  }
  // Tells the master where a damaged record is. False once it has enough examples.
  virtual bool NoteDamaged(const std::string& location) = 0;

  // No more commits. The master hears `done` once all are saved.
  virtual void Finish() = 0;
  // After Finish, in an attempt that joined as retired: grants `split` as the task's last one. From
  // now on the task does not seem retired, and its steps seem saved at once, but none is sent.
  virtual void BeginDryRun(std::string split) = 0;
  // The oldest order that has no result yet, or null.
  virtual const pb::EvalOrder* NextEvalOrder() const = 0;
  virtual void SetEvalResult(const pb::EvalResult& result) = 0;
};

}  // namespace nightjar
