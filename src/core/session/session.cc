#include "core/session/session.h"

#include <absl/strings/str_cat.h>
#include <absl/strings/str_format.h>

#include <cmath>
#include <set>

#include "core/protocol/stage_times.h"
#include "core/protocol/step_times.h"
#include "core/protocol/utf8.h"
#include "core/session/master_link.h"
#include "core/session/resume.h"
#include "core/session/shard_links.h"
#include "core/session/stand_ins.h"

namespace nightjar {
namespace {

// A task may never push, as when it only evaluates. So ticks that go on for long are progress too.
constexpr Duration kTicksAreWorkAfter = 1min;
constexpr size_t kMaxUnsavedBytes = size_t{128} << 20;
constexpr size_t kMaxDamagedLocations = 5;
// A compiler such as PyTorch's runs in the first step, and again when a later one has other shapes.
constexpr uint64_t kWarmUpSteps = 3;
constexpr Duration kBetweenLooks = 200ms;  // For an answer, by a caller that polls.
// A program computes if it uses more than one part in so many of a core. Timers take less.
constexpr int kLeastComputing = 500;
constexpr Duration kShortestComputingSample = 500ms;

class SessionImpl final : public Session {
 public:
  SessionImpl(SessionSetup setup, Network& network)
      : setup_(std::move(setup)),
        jitter_(setup_.seed),
        master_(network),
        links_(setup_, network, outbox_, jitter_) {
    outbox_.read_follows_step = !setup_.job.custom_worker();
  }

  void OnFrame(Time now, ConnectionId connection, FrameType type, ByteView payload) override {
    if (end_) return;
    const bool understood = type == FrameType::kReply ? OnReply(now, connection, payload)
                                                      : type == FrameType::kControl &&
                                                            OnControl(now, connection, payload);
    if (!understood) OnClosed(now, connection);
  }

  void OnClosed(Time now, ConnectionId connection) override {
    if (connection == master_.connection()) {
      master_.SetConnection(0);
    } else {
      links_.Drop(now, connection);
    }
  }

  Time Poll(Time now) override {
    if (end_) return Time::max();
    const Time next = failure_.empty() ? links_.Poll(now) : Time::max();
    if (timed_steps_ < kWarmUpSteps) TimeStart(now);
    TimeWaits(now);
    TimeProgress(now);
    TimeSteps(now);
    if (only_ticks_ && !ticking_since_) ticking_since_ = now;
    if (only_ticks_ && now - *ticking_since_ >= kTicksAreWorkAfter) NoteWork(true);
    const auto report = [&] {
      TimeComputing(now);
      return MakeReport(now);
    };
    return poll_due_ = std::min(next, master_.Poll(now, report));
  }

  void SetAgent(ConnectionId link) override { master_.SetConnection(link); }
  const std::optional<SessionEnd>& end() const override { return end_; }
  const std::string& failure() const override { return failure_; }
  void Fail(const std::string& message) override {
    if (failure_.empty()) failure_ = message.empty() ? "the worker gave up" : AsUtf8(message);
    master_.ReportSoon();
  }
  void FailAttempt(const std::string& message) override {
    may_be_local_ |= failure_.empty();
    Fail(message);
  }

  bool joined() const override { return joined_; }
  bool retired() const override { return resume_.retired && !dry_run_; }
  StepNumber next_step() const override { return outbox_.next_step() + dropped_steps_; }
  const std::vector<TaskClock>& clocks() const override { return clocks_; }
  Position position() const override { return position_; }

  const RedoStep* Redo(StepNumber step) const override {
    const bool within = step >= resume_.step && step - resume_.step < resume_.redo.size();
    return within ? &resume_.redo[step - resume_.step] : nullptr;
  }

  std::optional<StepSummary> InputToRedo(StepNumber step, Position position) const override {
    if (!setup_.job.has_spans()) {
      const RedoStep* redo = Redo(step);
      return redo != nullptr ? std::optional(redo->summary) : std::nullopt;
    }
    const auto span = std::ranges::find(resume_.spans, position, &Cursor::begin);
    return span != resume_.spans.end() ? std::optional(StepSummary{*span}) : std::nullopt;
  }
  uint64_t resumed_span_rows() const override { return resume_.span_rows; }

  bool CanCommit() const override {
    return joined_ && !Pauses() && outbox_.steps.size() < kMaxUnsavedSteps &&
           unsaved_bytes_ < kMaxUnsavedBytes;
  }

  void SetOwnParser(bool own) override { own_parser_ = own; }
  absl::Status CheckStep(const StepBuilder& step, const StepSummary& summary) const override {
    return dry_run_ ? absl::OkStatus() : CheckStep(step.Ticked(), summary);
  }

  absl::Status Commit(StepBuilder& step, const StepSummary& summary) override {
    NJ_CHECK(CanCommit());
    if (dry_run_) {
      DropStep(step, summary);
      return absl::OkStatus();
    }
    UnsavedStep unsaved{.ticked = step.Ticked(), .end = summary.cursor.end};
    NJ_RETURN_IF_ERROR(CheckStep(unsaved.ticked, summary));
    // A redone step carries its first summary, so that all shards add up the same totals.
    const RedoStep* redo = Redo(next_step());
    if (redo != nullptr) NJ_RETURN_IF_ERROR(CheckSameRows(redo->summary, summary));
    const StepHeader header{setup_.task, setup_.attempt, next_step(), outbox_.saved_steps,
                            redo != nullptr ? redo->summary : summary};
    // A user's program may take many steps on one batch, and a span's fast steps move no cursor.
    const bool works = setup_.job.custom_worker() ? step.pushed() : summary.rows > 0;
    for (Bytes& frame : step.Build(header, clocks_)) {
      const auto bytes = static_cast<uint32_t>(frame.size());
      unsaved.bytes += bytes;
      unsaved.shares.push_back({std::make_shared<Bytes>(std::move(frame)), bytes});
    }
    for (const MatrixId matrix : unsaved.ticked) ++clocks_[matrix];
    // A task without a split may push zeros, and has not yet run its model.
    const bool has_input = summary.cursor.end != position_ || (works && !master_.LacksGrant());
    if ((!HasInput() || has_input) && next_step() >= seeking_steps_) ++worked_steps_;
    position_ = summary.cursor.end;
    committed_rows_ += summary.rows;
    // A new attempt commits empty steps to catch up with the other tasks. If those counted as
    // progress, one that always crashes on its next row would restart for ever.
    if (HasInput() && !works && position_ == resume_.position) {
      seeking_steps_ = std::max(seeking_steps_, next_step() + 1);
    }
    NoteWork(works || position_ != resume_.position);
    unsaved_bytes_ += unsaved.bytes;
    outbox_.steps.push_back(std::move(unsaved));
    ++untimed_steps_;
    SendReads(last_read_);
    if (!CanCommit()) HurrySaves();
    return absl::OkStatus();
  }

  void NoteSeekingStep(StepNumber step) override {
    seeking_steps_ = std::max(seeking_steps_, step + 1);
    if (!sought_for_) sought_for_.emplace();
  }
  void NoteSeekEnded() override { sought_for_.reset(); }
  void SetAwaitsSeek(bool awaits) override {
    awaits_seek_ = awaits;
    if (awaits && !sought_for_) sought_for_.emplace();
  }
  StepNumber saved_steps() const override { return outbox_.saved_steps + dropped_steps_; }
  StepNumber SavedAt(ShardId shard) const override { return links_.all()[shard].saved_steps(); }
  void HurrySaves() override { outbox_.hurried_steps = outbox_.next_step(); }

  absl::StatusOr<ReadId> StartRead(std::vector<ReadPart> parts) override {
    if (setup_.job.custom_worker()) {
      for (const ReadPart& part : parts) pulled_.insert(part.keys->matrix);
    }
    return Open(std::move(parts), HomeShard(), /*turn=*/false, /*of_library=*/false);
  }
  size_t matrices_pulled() const override { return pulled_.size(); }

  absl::StatusOr<ReadId> StartEmptyRead(bool turn) override {
    std::vector<TaskClock> clocks = clocks_;
    for (MatrixId matrix = 0; matrix < clocks.size() && !pulled_.empty(); ++matrix) {
      if (!pulled_.contains(matrix)) clocks[matrix] = 0;
    }
    return OpenEmpty(turn ? kTurnKeeper : HomeShard(), clocks, turn);
  }

  absl::StatusOr<ReadId> StartKeptRead(ShardId shard) override {
    if (shard >= links_.all().size()) return absl::InvalidArgumentError("there is no such shard");
    // Only a ledger in which every task has retired allows this clock. A deposed primary's may not.
    const std::vector<TaskClock> never(clocks_.size(), TaskClock(uint64_t{1} << 62));
    NJ_ASSIGN_OR_RETURN(const ReadId id, OpenEmpty(shard, never, /*turn=*/false));
    outbox_.reads.at(id).read.WantKept();
    return id;
  }

  absl::StatusOr<ReadId> StartCountersRead(uint64_t first_key, uint64_t last_key) override {
    NJ_ASSIGN_OR_RETURN(const ReadId id, StartKeptRead(kKeyedCounterKeeper));
    outbox_.reads.at(id).read.WantCounters(first_key, last_key);
    return id;
  }

  bool SendReads(ReadId last) override {
    last = std::min(last, last_read_);
    if (last <= outbox_.released_read) return false;
    outbox_.released_read = last;
    return true;
  }

  bool Answered(ReadId id) const override { return NoteAsked(id, HasAnswer(id)); }

  bool Served(Time now, std::span<const ReadId> ids) const override {
    return NoteAsked(ids.back(), stand_ins_.Suffice(now, ReadsOf(ids)));
  }

  Read CopyRead(Time now, std::span<const ReadId> ids) override {
    TimeSteps(now);  // With stand-ins, a step may begin before the one before it has been polled.
    for (auto& [id, open] : outbox_.reads) open.passed = true;
    answered_at_ = now;
    Read read = stand_ins_.Complete(ReadsOf(ids));
    read.NoteMissingRows();
    return read;
  }

  Read TakeRead(ReadId id) override {
    NJ_CHECK(HasAnswer(id));
    if (const OpenRead& open = outbox_.reads.at(id); open.turn) turn_rows_ = open.read.job_rows();
    Read read = std::move(outbox_.reads.extract(id).mapped().read);
    read.NoteMissingRows();
    return read;
  }

  uint64_t RowsLaggingHere(const Read& read) const override {
    if (!setup_.job.standing_turns()) return 0;
    uint64_t arrived = 0;
    uint64_t committed = UINT64_MAX;
    for (ShardId shard = 0; shard < links_.all().size(); ++shard) {
      const ReplyHeader& reply = read.HeaderFrom(shard);
      arrived = std::max(arrived, reply.arrived_rows);
      if (reply.read != 0 && links_.HasReplicaOn(shard, setup_.host)) {
        committed = std::min(committed, reply.job_rows);
      }
    }
    return arrived - std::min(arrived, committed);
  }

  void AbandonRead(ReadId id) override {
    links_.ForgetRead(id);
    outbox_.reads.erase(id);
  }

  void SetReadingSplit(uint64_t sequence) override {
    if (!dry_run_) master_.SetReadingSplit(sequence);
  }
  const std::string* Granted(uint64_t sequence) const override {
    if (dry_run_) return sequence == dry_run_->sequence ? &dry_run_->split : nullptr;
    return master_.Granted(sequence);
  }
  SplitOrigin OriginOf(uint64_t sequence) const override {
    return dry_run_ ? SplitOrigin() : master_.OriginOf(sequence);
  }
  double HeldShare() const override { return master_.HeldShare(); }
  bool BeyondLastSplit(uint64_t sequence) const override {
    if (dry_run_) return sequence > dry_run_->sequence;
    return resume_.retired || master_.BeyondLastSplit(sequence);
  }
  bool NoteDamaged(const std::string& location) override {
    if (dry_run_ || damaged_.size() == kMaxDamagedLocations) return false;
    damaged_.push_back(AsUtf8(location));
    master_.ReportSoon();
    return true;
  }

  void Finish() override {
    finished_ = true;
    if (Redo(next_step()) != nullptr) {
      Fail(absl::StrCat("task ", setup_.task, " finished without redoing step ", next_step()));
    }
    HurrySaves();
    if (Done()) master_.ReportSoon();
  }
  void BeginDryRun(std::string split) override {
    NJ_CHECK(resume_.retired && finished_);
    position_ = {SplitsBegun(position_), 0};
    dry_run_ = {position_.split, std::move(split)};
  }
  const pb::EvalOrder* NextEvalOrder() const override { return master_.NextEvalOrder(); }
  void SetEvalResult(const pb::EvalResult& result) override {
    master_.SetEvalResult(result);
    progressed_at_.reset();
  }

 private:
  struct DryRun {
    uint64_t sequence;
    std::string split;
  };

  void DropStep(StepBuilder& step, const StepSummary& summary) {
    const std::vector<MatrixId> ticked = step.Ticked();
    step.Build({}, clocks_);  // Empties it.
    for (const MatrixId matrix : ticked) ++clocks_[matrix];
    position_ = summary.cursor.end;
    ++dropped_steps_;
    SendReads(last_read_);
  }

  bool HasAnswer(ReadId id) const { return outbox_.reads.at(id).read.answered(); }
  bool NoteAsked(ReadId id, bool answered) const {
    outbox_.reads.at(id).passed = false;
    answer_sought_ |= !answered && id <= outbox_.released_read;
    return answered;
  }
  std::vector<const Read*> ReadsOf(std::span<const ReadId> ids) const {
    std::vector<const Read*> reads;
    for (const ReadId id : ids) reads.push_back(&outbox_.reads.at(id).read);
    return reads;
  }
  bool HasInput() const { return !setup_.job.custom_worker() || setup_.job.reads_files(); }
  // Without input there is no cursor that the master could follow. So it is told at once while an
  // attempt has only ticked its clocks, and again when that ends.
  void NoteWork(bool works) {
    if (HasInput() || has_worked_) return;
    has_worked_ = works;
    if (std::exchange(only_ticks_, !works) != !works) master_.ReportSoon();
  }
  ShardId HomeShard() const { return setup_.task % ShardMap(setup_.job).shards(); }

  absl::StatusOr<ReadId> OpenEmpty(ShardId home, std::span<const TaskClock> clocks, bool turn) {
    std::vector<ReadPart> parts;
    for (MatrixId matrix = 0; matrix < clocks_.size(); ++matrix) {
      NJ_ASSIGN_OR_RETURN(auto keys, RouteKeys(setup_.job, matrix, {}));
      parts.push_back({std::move(keys), clocks[matrix],
                       ExactEncoding(setup_.job.matrices(static_cast<int>(matrix)))});
    }
    return Open(std::move(parts), home, turn, /*of_library=*/true);
  }

  absl::StatusOr<ReadId> Open(std::vector<ReadPart> parts, ShardId home, bool turn,
                              bool of_library) {
    NJ_CHECK(joined_);
    if (OpenReads(of_library) >= (of_library ? kMaxEmptyReads : kMaxOpenReads)) {
      return absl::ResourceExhaustedError("too many pulls are unanswered");
    }
    NJ_ASSIGN_OR_RETURN(Read read, Read::Create(setup_.job, std::move(parts), home));
    read.SetTurnRows(turn_rows_);
    outbox_.reads.emplace(++last_read_, OpenRead{std::move(read), turn, of_library});
    return last_read_;
  }

  bool Done() const { return joined_ && finished_ && outbox_.steps.empty() && failure_.empty(); }

  // A pause is for making the ledgers equal, so it lets a step be redone.
  bool Pauses() const { return pause_ != 0 && Redo(next_step()) == nullptr; }
  bool HasPaused() const { return joined_ && Pauses() && outbox_.steps.empty(); }

  // The oldest read that the caller may be waiting for, or null.
  const Read* PendingRead() const {
    for (const auto& [id, open] : outbox_.reads) {
      if (id <= outbox_.released_read && !open.passed && !open.read.answered()) return &open.read;
    }
    return nullptr;
  }

  bool AwaitsSaves() const { return !CanCommit() || outbox_.saved_steps < outbox_.hurried_steps; }
  // For timing. A wait begins when its read is sent, which is before the caller first asks.
  bool Waiting() const { return AwaitsSaves() || PendingRead() != nullptr; }

  // The shard that a read waits for, if it asked others too and they have all answered.
  std::optional<ShardId> SoleAwaitedShard() const {
    const Read* read = PendingRead();
    if (read == nullptr || read->shards_asked() < 2) return std::nullopt;
    std::optional<ShardId> sole;
    for (ShardId shard = 0; shard < links_.all().size(); ++shard) {
      if (!read->Awaits(shard)) continue;
      if (sole) return std::nullopt;
      sole = shard;
    }
    return sole;
  }

  // Tells apart the time that the caller spends by itself from the time that it waits, and for
  // whom.
  void TimeProgress(Time now) {
    const Duration passed = now - std::exchange(polled_at_, now);
    if (was_waiting_) waited_ += passed;
    const bool only_seeks = awaits_seek_ && !AwaitsSaves();
    if (sought_for_) {
      if (!was_waiting_ || only_seeks) *sought_for_ += passed;
      const Time delivered = setup_.storage().last;
      if (delivered > std::exchange(delivered_, delivered)) sought_for_.emplace();
    }
    was_waiting_ = joined_ && Waiting();
    for (auto& [id, open] : outbox_.reads) {
      if (id <= outbox_.released_read && !open.asked_at) open.asked_at = now;
    }
    const std::optional<ShardId> sole = was_waiting_ ? SoleAwaitedShard() : std::nullopt;
    if (std::exchange(sole_awaited_, sole) != sole) sole_since_ = now;
    const bool has_work = finished_ ? NextEvalOrder() != nullptr : !master_.LacksGrant();
    const bool sought = std::exchange(answer_sought_, false);
    if (sought) sought_until_ = now + kBetweenLooks;
    blocked_ = AwaitsSaves() || (now < sought_until_ && PendingRead() != nullptr);
    if (!joined_ || AwaitsSaves() || !has_work) {
      progressed_at_.reset();
    } else if (sought || !progressed_at_) {
      progressed_at_ = now;
    }
  }

  Duration Unaided(Time now) const {
    const Duration unaided = std::max(now - progressed_at_.value_or(now), sought_for_.value_or(0s));
    return std::min(unaided, now - std::min(setup_.storage().last, now));
  }

  // A pause counts only once its step is committed, or a hang would pass for a long start.
  void TimeStart(Time now) {
    // This thread runs beside the program, so it is late only if the whole process stood still.
    // That is no part of a start, and would give every later hang twice as long.
    stood_still_ = std::min(Unaided(now), stood_still_ + (now - std::min(poll_due_, now)));
    longest_pause_ = std::max(longest_pause_, Unaided(now) - stood_still_);
    if (std::exchange(timed_steps_, worked_steps_) < worked_steps_) start_ = longest_pause_;
  }

  void TimeComputing(Time now) {
    if (now - computing_sampled_at_ < kShortestComputingSample) return;
    const Duration passed = now - std::exchange(computing_sampled_at_, now);
    const Duration before = std::exchange(computed_, setup_.computed());
    if (computed_ - before > passed / kLeastComputing) computed_at_ = now;
  }

  // A read that was parked at the staleness bound waited for another task, and not for this shard.
  void TimeSoleWait(Time now, const ReplyHeader& reply) {
    const auto open = outbox_.reads.find(reply.read);
    if (sole_awaited_ != reply.shard || open == outbox_.reads.end()) return;
    const Time unparked =
        open->second.asked_at.value_or(now) + 1us * static_cast<int64_t>(reply.parked_micros);
    sole_waits_[reply.shard] += now - std::clamp(unparked, sole_since_, now);
    sole_since_ = now;
  }

  // A wait also ends when the caller commits or starts a read. A worker that always has a read in
  // flight would otherwise seem to wait for ever.
  void TimeWaits(Time now) {
    if (waiting_since_) longest_wait_ = std::max(longest_wait_, now - *waiting_since_);
    const uint64_t calls = next_step() + last_read_;
    if (std::exchange(calls_at_last_poll_, calls) != calls) {
      waiting_since_.reset();
      progressed_at_.reset();
    }
    const bool counts = outbox_.saved_steps > 0 && Waiting();
    waiting_since_ = counts ? std::optional(waiting_since_.value_or(now)) : std::nullopt;
  }

  bool IsUnanswered(ReadId id) const { return outbox_.reads.contains(id) && !HasAnswer(id); }

  // After a reply, which may have been the read's last.
  void TimeRead(Time now, ReadId id) {
    if (!outbox_.reads.contains(id) || !HasAnswer(id)) return;
    const OpenRead& open = outbox_.reads.at(id);
    const Duration taken = now - open.asked_at.value_or(now);
    const Duration held = open.turn ? taken : 1us * static_cast<int64_t>(open.read.parked_micros());
    held_back_ += held;
    if (!open.turn) RecordStage(StepStage::kNetwork, taken - held, stage_times_);
    if (!open.passed) answered_at_ = now;
  }

  // A step's time runs from the commit before it, so it includes every wait.
  void TimeSteps(Time now) {
    for (; untimed_steps_ > 0; --untimed_steps_) {
      stand_ins_.OnStep(now);
      if (const std::optional<Time> answered = std::exchange(answered_at_, std::nullopt)) {
        RecordStage(StepStage::kTurn, std::exchange(held_back_, {}), stage_times_);
        RecordStage(StepStage::kCompute, now - *answered, stage_times_);
      }
      const std::optional<Time> began = std::exchange(committed_at_, now);
      if (!began) continue;
      const size_t bucket = StepTimeBucket(now - *began);
      step_times_.resize(std::max(step_times_.size(), bucket + 1));
      ++step_times_[bucket];
    }
  }

  size_t OpenReads(bool of_library) const {
    return std::ranges::count_if(outbox_.reads, [&](const auto& open) {
      return open.second.of_library == of_library && !open.second.read.answered();
    });
  }

  absl::Status CheckStep(const std::vector<MatrixId>& ticked, const StepSummary& summary) const {
    const auto refuse = [this](const std::string& why) {
      return absl::InvalidArgumentError(absl::StrCat("step ", next_step(), " ", why));
    };
    if (finished_ || resume_.retired) return refuse("comes after the task has finished");
    if (!std::isfinite(summary.loss)) return refuse("has a loss that is not finite");
    const Cursor& cursor = summary.cursor;
    if (cursor.end < cursor.begin || cursor.end < position_) return refuse("moves the cursor back");
    const RedoStep* redo = Redo(next_step());
    if (redo != nullptr && (redo->summary.cursor != cursor || redo->ticked != ticked)) {
      return refuse("is being redone, and must have the same cursor and ticks as before");
    }
    if (cursor.begin != position_ && !(own_parser_ && BeginsNextSplit(position_, cursor.begin))) {
      return refuse(absl::StrFormat(
          "has a cursor that begins at record %d of split %d, but the last step ended at record %d "
          "of split %d. Rows would be %s",
          cursor.begin.record, cursor.begin.split, position_.record, position_.split,
          cursor.begin < position_ ? "trained twice"
                                   : "lost: commit every step, even with no push"));
    }
    // A new attempt may not have heard of its grants yet. Without input, cursors are the worker's.
    if (redo == nullptr && cursor.end != position_ && setup_.job.reads_files() &&
        SplitsBegun(cursor.end) > std::max(master_.known_splits(), SplitsBegun(position_))) {
      return refuse("has a cursor that ends beyond the splits that the task was granted");
    }
    return absl::OkStatus();
  }

  // Another release may tell damaged records from rows by other rules. Some shards would then hold
  // rows that the others lack. What a custom worker counts as a row is its own affair.
  absl::Status CheckSameRows(const StepSummary& saved, const StepSummary& again) {
    const bool custom = setup_.job.custom_worker();
    if (again.skipped == saved.skipped && (custom || again.rows == saved.rows))
      return absl::OkStatus();
    input_refused_ = failure_.empty();
    Fail(absl::StrFormat(
        "step %d, which only some shards saved, had %d rows and %d damaged records, and now has %d "
        "and %d. If an earlier release began this job, it read the input by other rules. Start "
        "over with --fresh",
        next_step(), saved.rows, saved.skipped, again.rows, again.skipped));
    return absl::FailedPreconditionError(failure_);
  }

  bool OnReply(Time now, ConnectionId connection, ByteView payload) {
    ByteReader reader(payload);
    const auto header = reader.Take<ReplyHeader>();
    if (!header) return false;
    ShardLink* link = links_.Find(header->shard, connection);
    if (link == nullptr) return true;
    TimeSoleWait(now, *header);
    const bool was_open = IsUnanswered(header->read);
    if (!link->OnReply(now, *header, reader.rest())) return false;
    stand_ins_.OnReply(now, *header);
    if (was_open) TimeRead(now, header->read);
    DropSavedSteps();
    return true;
  }

  bool OnControl(Time now, ConnectionId connection, ByteView payload) {
    const auto message = ParseControl(payload);
    if (!message) return false;
    if (connection == master_.connection()) {
      OnMasterMessage(now, *message);
    } else if (message->has_welcome()) {
      OnWelcome(now, connection, message->welcome());
    } else if (message->has_refusal()) {
      OnRefusal(now, connection, message->refusal());
    } else if (message->has_read_again()) {
      ShardLink* link = links_.Find(message->read_again().shard(), connection);
      if (link != nullptr) link->OnReadAgain(message->read_again().read());
      sole_awaited_.reset();  // It has been parked until now.
    } else {
      return false;
    }
    return true;
  }

  void OnMasterMessage(Time now, const pb::Control& message) {
    master_.OnMessage(message);
    if (message.has_dismiss()) end_ = {message.dismiss().reason(), message.dismiss().job_ended()};
    if (!message.has_placement()) return;
    links_.OnPlacement(now, message.placement());
    const uint32_t pause = message.placement().pause();
    if (std::exchange(pause_, pause) != pause && pause != 0) {
      HurrySaves();
      master_.ReportSoon();
    }
    // To recover a shard that is down, the master needs to know which steps it had acknowledged.
    const auto down = [](const pb::ShardConfig& config) { return !config.has_primary(); };
    if (joined_ && std::ranges::any_of(message.placement().shards(), down)) master_.ReportSoon();
  }

  void OnWelcome(Time now, ConnectionId connection, const pb::Welcome& welcome) {
    ShardLink* link = links_.Find(welcome.shard(), connection);
    if (link == nullptr) return;
    if (joined_ && welcome.steps() > std::max(link->saved_steps(), next_step())) {
      return Fail(absl::StrCat("shard ", welcome.shard(), " holds steps that task ", setup_.task,
                               " never sent"));
    }
    if (const auto status = link->OnWelcome(now, welcome); !status.ok()) {
      return Fail(std::string(status.message()));
    }
    if (joined_) return DropSavedSteps();
    if (!link->welcomed()) return;
    welcomes_[welcome.shard()] = welcome;
    if (welcomes_.size() == links_.all().size()) Join();
  }

  void Join() {
    std::vector<pb::Welcome> welcomes;
    for (auto& [shard, welcome] : std::exchange(welcomes_, {}))
      welcomes.push_back(std::move(welcome));
    auto point = FindResumePoint(setup_.job, welcomes);
    if (!point.ok()) return Fail(std::string(point.status().message()));
    resume_ = *std::move(point);
    outbox_.saved_steps = resume_.step;
    clocks_ = saved_clocks_ = resume_.clocks;
    position_ = resume_.position;
    master_.SetSavedSplit(position_.split);
    saved_record_ = position_.record;
    joined_ = true;
    master_.ReportSoon();
  }

  void OnRefusal(Time now, ConnectionId connection, const pb::Refusal& refusal) {
    ShardLink* link = links_.Find(refusal.shard(), connection);
    if (refusal.reason() == pb::Refusal::SUPERSEDED) {
      end_ = {absl::StrCat("attempt ", setup_.attempt, " of task ", setup_.task,
                           " has been superseded")};
    } else if (refusal.reason() == pb::Refusal::DIFFERENT_STEP ||
               refusal.reason() == pb::Refusal::INVALID) {
      Fail(absl::StrCat("shard ", refusal.shard(), " refused step ", refusal.step(), " of task ",
                        setup_.task, " as ", pb::Refusal::Reason_Name(refusal.reason()), ": ",
                        refusal.detail()));
    } else if (link != nullptr) {
      link->Retry(now);  // Also after GAP: the next Welcome shows whether steps were lost.
    }
  }

  void DropSavedSteps() {
    const auto holds_oldest = [this](const ShardLink& link) {
      return link.saved_steps() > outbox_.saved_steps;
    };
    while (!outbox_.steps.empty() && std::ranges::all_of(links_.all(), holds_oldest)) {
      const UnsavedStep& step = outbox_.steps.front();
      for (const MatrixId matrix : step.ticked) ++saved_clocks_[matrix];
      master_.SetSavedSplit(step.end.split);
      saved_record_ = step.end.record;
      unsaved_bytes_ -= step.bytes;
      outbox_.steps.pop_front();
      ++outbox_.saved_steps;
      if (Done() || HasPaused()) master_.ReportSoon();
    }
  }

  pb::WorkerReport MakeReport(Time now) const {
    pb::WorkerReport report;
    report.set_job(setup_.job.id());
    report.set_task(setup_.task);
    report.set_attempt(setup_.attempt);
    report.set_joined(joined_);
    report.set_joined_retired(resume_.retired);
    if (!joined_) report.mutable_program()->insert(setup_.program.begin(), setup_.program.end());
    report.set_saved_steps(outbox_.saved_steps);
    report.set_seeking_steps(only_ticks_ ? next_step() : seeking_steps_);
    report.set_rows(committed_rows_);
    report.set_warmed_up(worked_steps_ >= kWarmUpSteps);
    if (start_) report.set_start_ms(ToMilliseconds(std::max(*start_, setup_.preparation)));
    report.mutable_clocks()->Add(saved_clocks_.begin(), saved_clocks_.end());
    master_.DescribeSplits(report);
    if (HasInput()) report.set_saved_record(saved_record_);
    report.set_waiting(blocked_);
    report.mutable_step_times()->Add(step_times_.begin(), step_times_.end());
    *report.mutable_stage_times() = stage_times_;
    stand_ins_.Report(report);
    report.set_longest_wait_ms(ToMilliseconds(longest_wait_));
    for (const ShardLink& link : links_.all()) {
      if (auto wait = link.Wait(now)) *report.add_shard_waits() = *std::move(wait);
    }
    report.set_unaided_ms(ToMilliseconds(Unaided(now)));
    report.set_idle_ms(
        ToMilliseconds(std::min(1ms * report.unaided_ms() + Duration{}, now - computed_at_)));
    report.set_awaits_input(setup_.storage().awaits_input);
    report.set_awaits_answer(setup_.storage().awaits_answer);
    report.set_waited_ms(ToMilliseconds(waited_));
    for (const Duration wait : sole_waits_) report.add_sole_wait_ms(ToMilliseconds(wait));
    report.set_done(Done());
    if (HasPaused()) report.set_paused_for(pause_);
    report.set_failure(failure_);
    report.set_may_be_local(may_be_local_);
    report.set_input_refused(input_refused_);
    for (const std::string& location : damaged_) report.add_damaged(location);
    return report;
  }

  const SessionSetup setup_;
  Jitter jitter_;
  SessionOutbox outbox_;
  MasterLink master_;
  ShardLinks links_;
  StandIns stand_ins_{setup_.job};

  std::map<ShardId, pb::Welcome> welcomes_;  // Until every shard has sent one.
  bool joined_ = false;
  uint32_t pause_ = 0;  // As in Placement.
  StepNumber seeking_steps_ = 0;
  bool only_ticks_ = false;  // These three are for NoteWork.
  bool has_worked_ = false;
  std::optional<Time> ticking_since_;
  uint64_t worked_steps_ = 0;
  uint64_t timed_steps_ = 0;  // Those of them that `start_` covers.
  Duration longest_pause_{};
  Duration stood_still_{};  // Since it last made progress.
  Time poll_due_ = Time::max();
  std::optional<Duration> start_;
  uint64_t committed_rows_ = 0;
  ResumePoint resume_;
  std::optional<DryRun> dry_run_;
  StepNumber dropped_steps_ = 0;  // Those of the dry run.

  std::vector<TaskClock> clocks_;
  std::vector<TaskClock> saved_clocks_;
  Position position_;
  uint64_t saved_record_ = 0;
  size_t unsaved_bytes_ = 0;
  ReadId last_read_ = 0;
  uint64_t turn_rows_ = 0;
  std::set<MatrixId> pulled_;

  std::optional<Time> waiting_since_;
  uint64_t calls_at_last_poll_ = 0;
  Duration longest_wait_{};
  Time polled_at_;
  std::optional<Time> progressed_at_;   // Absent while the caller waits, or has nothing to do.
  std::optional<Duration> sought_for_;  // The empty steps of a seek would hide that it hangs.
  Time delivered_;  // When storage last got further, which starts `sought_for_` again.
  bool awaits_seek_ = false;
  mutable bool answer_sought_ = false;  // In vain, since the last poll.
  Time sought_until_;
  Duration computed_{};
  Time computing_sampled_at_;
  Time computed_at_;
  bool blocked_ = false;
  bool was_waiting_ = false;
  Duration waited_{};
  std::optional<ShardId> sole_awaited_;
  Time sole_since_;
  std::vector<Duration> sole_waits_ = std::vector<Duration>(links_.all().size());
  uint32_t untimed_steps_ = 0;
  std::optional<Time> committed_at_;
  std::vector<uint32_t> step_times_;
  TimesByStage stage_times_;
  // Since the last step: when a read was last answered, and how long the reads waited for others.
  std::optional<Time> answered_at_;
  Duration held_back_{};

  std::vector<std::string> damaged_;
  bool own_parser_ = false;
  bool finished_ = false;
  std::string failure_;
  bool may_be_local_ = false;
  bool input_refused_ = false;
  std::optional<SessionEnd> end_;
};

}  // namespace

std::unique_ptr<Session> Session::Create(SessionSetup setup, Network& network) {
  return std::make_unique<SessionImpl>(std::move(setup), network);
}

}  // namespace nightjar
