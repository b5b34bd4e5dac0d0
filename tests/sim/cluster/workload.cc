#include "sim/cluster/workload.h"

#include <cmath>

#include "core/protocol/span.h"

namespace nightjar::sim {
namespace {
constexpr uint32_t kMostKeysInARead = 30;
constexpr uint32_t kFullStepsInASpan = 4;
constexpr uint32_t kHurriedStepRows = 500;
constexpr Duration kEmptyStepTime = 200ms;
constexpr Duration kLongestSeek = 1s;

// Enough to be packed, and to be left out of a step that follows their read. Their order changes
// from step to step, so a push that recalls the wrong read reaches the wrong row.
std::vector<Key> FloatKeys(const Scenario& scenario, StepNumber step) {
  const uint64_t rows = scenario.job.matrices(kFloatMatrix).rows();
  std::vector<Key> keys(4 * rows);
  for (size_t i = 0; i < keys.size(); ++i) keys[i] = (i + Mix64(step) % rows) % rows;
  return keys;
}

}  // namespace

Workload::Workload(const Scenario& scenario, Audit& audit, Network& network,
                   const pb::ProcessId& id, uint64_t seed)
    : scenario_(scenario),
      audit_(audit),
      task_(id.id()),
      attempt_(id.attempt()),
      floor_(audit.FloorOf(task_)),
      random_(seed),
      session_(Session::Create({scenario.job, task_, attempt_, seed}, network)),
      step_(scenario.job),
      read_ahead_(AsksForTurns(scenario.job) ? 0 : random_.Below(2)),
      blind_(random_.OneIn(6)) {}

Time Workload::Poll(Time now) {
  if (session_->joined() && !session_->end() && session_->failure().empty() && !hung()) {
    if (!std::exchange(joined_, true)) {
      next_read_ = session_->next_step();
      feed_.emplace(next_read_, session_->position());
      fast_rows_ = session_->resumed_span_rows();
      audit_.probes.Hit(Probe::kResumedInSpan, fast_rows_ > 0);
      audit_.probes.Hit(Probe::kLeaverResumedInSpan, fast_rows_ > 0 && audit_.IsLeaving(task_));
      missed_ = session_->clocks()[kFirstTally] - next_read_;
      audit_.Missed(task_, missed_);
      audit_.Joined(task_, attempt_, next_read_, floor_);
    }
    for (ShardId shard = 0; shard < ShardMap(scenario_.job).shards(); ++shard) {
      audit_.Acknowledged(task_, shard, session_->SavedAt(shard));
    }
    while (!finished_ && Advance(now)) {
    }
    if (finished_) Score();
  }
  const bool was_joined = session_->joined();
  const Time next = session_->Poll(now);
  if (session_->joined() != was_joined) return now;
  return busy_until_ > now ? std::min(next, *busy_until_) : next;
}

Duration Workload::StepTime() const { return hurries() ? 2ms : scenario_.step_time; }

uint64_t Workload::StepRows() const {
  // A copy in tiny pieces stays slow after the healing, and would hold large steps back.
  return hurries() && scenario_.damage != LastingDamage::kSlowCopies ? kHurriedStepRows
                                                                     : scenario_.job.step_rows();
}

// Reads, computes and commits one step, as far as it can without waiting.
bool Workload::Advance(Time now) {
  const StepNumber step = session_->next_step();
  const RedoStep* redo = session_->Redo(step);
  const uint64_t split =
      (scenario_.job.has_spans() ? feed_->position() : session_->position()).split;
  if (session_->retired() || HasEnded()) {
    for (const OpenRead& read : reads_) session_->AbandonRead(read.id);
    DropEarlierReads();
    if (turn_) session_->AbandonRead(*turn_);
    audit_.Finished(task_);
    session_->Finish();
    finished_ = true;
    return false;
  }
  session_->SetReadingSplit(split);
  if (redo == nullptr && !HasTurn(step)) return false;
  StartReads(step);
  if (!FinishReads(now, step)) return false;
  if (!busy_until_) {
    const bool idle = session_->Granted(split) == nullptr || feed_->MustSeek(*session_);
    const Duration time = idle && spans_.empty() ? kEmptyStepTime : StepTime();
    busy_until_ = now + random_.Between(0s, 2 * time);
  }
  if (*busy_until_ > now) return false;
  if (!session_->CanCommit()) {
    audit_.probes.Hit(Probe::kCommitBlocked);
    session_->HurrySaves();
    return false;
  }
  const std::optional<PlannedStep> planned = PlanStep(now);
  if (!planned) return false;
  audit_.probes.Hit(Probe::kStepRedone, redo != nullptr);
  audit_.probes.Hit(Probe::kLeaverRedidStep, redo != nullptr && audit_.IsLeaving(task_));
  StartReads(step + read_ahead_);
  Commit(*planned);
  busy_until_.reset();
  return true;
}

bool Workload::HasEnded() const {
  return feed_->HasEnded(*session_) && spans_.empty() &&
         session_->Redo(session_->next_step()) == nullptr;
}

bool Workload::HasTurn(StepNumber step) {
  if (!AsksForTurns(scenario_.job) || blind_ || next_read_ > step) return true;
  if (!turn_) {
    turn_ = session_->StartEmptyRead(/*turn=*/true).value();
    session_->SendReads();
  }
  if (!session_->Answered(*turn_)) return false;
  session_->TakeRead(*std::exchange(turn_, std::nullopt));
  return true;
}

void Workload::StartReads(StepNumber through_step) {
  for (; next_read_ <= through_step && !blind_; ++next_read_) {
    if (!last_read_ || !RepeatsKeys(next_read_)) last_read_ = PlanRead();
    OpenRead read = *last_read_;
    read.for_step = next_read_;
    for (size_t part = 0; part < read.keys.size(); ++part) {
      read.parts[part].clock = scenario_.ClockAt(kFirstTally + part, missed_ + next_read_);
    }
    if (read.ids) read.parts.back().clock = missed_ + next_read_;
    read.id = session_->StartRead(read.parts).value();
    reads_.push_back(std::move(read));
  }
}

// It leaves the clocks to the caller.
Workload::OpenRead Workload::PlanRead() {
  // The row of the next task to be numbered shows whether it later starts below this read.
  const uint64_t rows =
      scenario_.TallyKey(std::min(audit_.numbered_tasks() + 1, scenario_.most_tasks()), 0);
  OpenRead read{};
  for (MatrixId matrix = kFirstTally; matrix < scenario_.matrices(); ++matrix) {
    std::vector<Key>& keys = read.keys.emplace_back();
    keys.resize(random_.Below(std::min<uint64_t>(2 * rows, kMostKeysInARead) + 1));
    for (Key& key : keys) key = random_.Below(rows);
    read.parts.push_back({*RouteKeys(scenario_.job, matrix, keys), 0, Encoding::kInt64});
  }
  if (next_read_ % 2 == 0) {
    read.parts.push_back(
        {*RouteKeys(scenario_.job, kFloatMatrix, FloatKeys(scenario_, next_read_))});
  }
  if (scenario_.has_embeddings()) {
    std::vector<Key> ids(random_.Below(kMostKeysInARead));
    for (Key& id : ids) id = scenario_.IdOf(random_.Next());
    // They are pushed to as well, but only records count.
    read.ids =
        *RouteKeys(scenario_.job, scenario_.embeddings(), ids, std::vector<uint32_t>(ids.size()));
    read.parts.push_back(
        {read.ids, 0, next_read_ % 4 == 1 ? Encoding::kBfloat16 : Encoding::kCoarse});
  }
  return read;
}

// As the fast lane does, where the job has room for replies that stand in.
bool Workload::RepeatsKeys(StepNumber step) const {
  constexpr StepNumber kStepsWithSameKeys = 9;
  const pb::JobShape& job = scenario_.job;
  return job.standing_turns() && job.rows_in_flight() > 2 * job.window_rows() &&
         step % kStepsWithSameKeys != 0;
}

void Workload::DropEarlierReads() {
  for (const ReadId id : std::exchange(earlier_reads_, {})) session_->AbandonRead(id);
}

std::optional<Read> Workload::TakeRead(Time now, const OpenRead& open) {
  std::vector<ReadId> ids = earlier_reads_;
  ids.push_back(open.id);
  if (!session_->Served(now, ids)) return std::nullopt;
  const bool goes_on = RepeatsKeys(open.for_step + 1);
  if (ids.size() == 1 && !goes_on) return session_->TakeRead(open.id);
  audit_.probes.Hit(Probe::kReplyStoodIn, !session_->Answered(open.id));
  Read read = session_->CopyRead(now, ids);
  earlier_reads_ = std::move(ids);
  if (!goes_on) DropEarlierReads();
  return read;
}

bool Workload::FinishReads(Time now, StepNumber through_step) {
  for (; !reads_.empty() && reads_.front().for_step <= through_step; reads_.pop_front()) {
    const OpenRead& open = reads_.front();
    const std::optional<Read> taken = TakeRead(now, open);
    if (!taken) {
      session_->SendReads(open.id);
      return false;
    }
    const Read& read = *taken;
    pulled_ids_ = open.ids;
    audit_.probes.Hit(Probe::kReadParked, read.parked_micros() > 0);
    for (size_t part = 0; part < open.keys.size(); ++part) {
      std::vector<int64_t> values(open.keys[part].size() * kTallyWidth);
      NJ_CHECK(read.Get(part, values).ok());
      const auto tallies = AsSpan<Tally>(AsBytes<int64_t>(values));
      for (size_t i = 0; i < tallies.size(); ++i) {
        audit_.Read(kFirstTally + part, read.parts()[part].clock, open.keys[part][i], tallies[i]);
      }
    }
  }
  return true;
}

std::optional<Workload::PlannedStep> Workload::PlanStep(Time now) {
  if (scenario_.job.has_spans()) return PlanStepOfSpan(now);
  std::optional<Input> input = TakeInput(now);
  if (!input) return std::nullopt;
  return PlannedStep{*std::move(input)};
}

// Follows Trader::TradeSpan, and skips a step at random where that one would catch up.
std::optional<Workload::PlannedStep> Workload::PlanStepOfSpan(Time now) {
  const StepNumber step = session_->next_step();
  const RedoStep* redo = session_->Redo(step);
  const Cursor unmoved{session_->position(), session_->position()};
  if (redo != nullptr ? redo->summary.rows == 0 && !MovesCursor(redo->summary) : random_.OneIn(8)) {
    return PlannedStep{{.summary = {unmoved}}};
  }
  const bool reads = spans_.empty() || (spans_.size() == 1 && !feed_->HasEnded(*session_) &&
                                        spans_.front().summary.rows > 0);
  if (std::optional<Input> input = reads ? TakeInput(now) : std::nullopt) {
    spans_.push_back(*std::move(input));
  }
  if (spans_.empty()) return std::nullopt;

  const Input& span = spans_.front();
  const uint64_t rows = span.records.size();
  const uint64_t left = rows - std::min(rows, fast_rows_);
  const uint32_t count = redo != nullptr ? redo->summary.rows
                                         : std::min<uint64_t>(left, random_.Between(1, StepRows()));
  if (fast_rows_ + count > rows || (count == 0 && left > 0)) {
    session_->Fail("a span has other rows than when it was first read");
    finished_ = true;
    return std::nullopt;
  }
  if (count > 0) {
    const auto records = std::span(span.records).subspan(fast_rows_, count);
    fast_rows_ += count;
    audit_.probes.Hit(Probe::kRedoCrossedSpans, redo != nullptr && has_ended_span_);
    return PlannedStep{{{unmoved, count}, {records.begin(), records.end()}}, span.summary.cursor};
  }
  audit_.probes.Hit(Probe::kSlowStepRedone, redo != nullptr && rows > 0);
  PlannedStep slow{span, span.summary.cursor};
  slow.summary.rows = 0;
  spans_.pop_front();
  fast_rows_ = 0;
  has_ended_span_ = true;
  return slow;
}

// Empty while input to redo needs a split that has not been granted again.
std::optional<Workload::Input> Workload::TakeInput(Time now) {
  if (!feed_->in_step()) {
    if (feed_->MustSeek(*session_)) {
      if (!seek_ends_)
        seek_ends_ = random_.OneIn(2) ? now : now + random_.Between(0s, kLongestSeek);
      if (now >= *seek_ends_) OpenSplit();
      audit_.probes.Hit(Probe::kSeekingStep, now < *seek_ends_);
    }
    const uint32_t steps = scenario_.job.has_spans() ? kFullStepsInASpan : 1;
    feed_->BeginStep(*session_, random_.Between(1, steps * StepRows()));
  }
  absl::Status status;
  while (status.ok()) {
    const absl::StatusOr<FeedOrder> order = feed_->NextOrder(*session_);
    status = order.status();
    if (!order.ok()) break;
    if (order->kind == FeedOrder::kEndStep)
      return Input{feed_->EndStep(), std::exchange(records_, {})};
    if (order->kind == FeedOrder::kAwaitGrant) return std::nullopt;
    if (order->kind == FeedOrder::kOpen) OpenSplit();
    if (order->kind == FeedOrder::kRead) {
      status = ReadRecords(std::min<uint64_t>(order->records, StepRows()));
    }
  }
  session_->Fail(std::string(status.message()));
  return std::nullopt;
}

void Workload::OpenSplit() {
  piece_ = Unpack<Records>(*session_->Granted(feed_->position().split));
  feed_->Opened();
}

absl::Status Workload::ReadRecords(uint64_t wanted) {
  uint64_t rows = 0;
  uint64_t damaged = 0;
  for (Key record = piece_.begin + feed_->position().record;
       record < piece_.end && rows + damaged < wanted; ++record) {
    ++(IsDamaged(record) ? damaged : rows);
    if (!IsDamaged(record)) records_.push_back(record);
  }
  return feed_->DidRead(wanted, rows, damaged);
}

template <typename Value>
void Workload::Push(MatrixId matrix, const std::vector<Key>& keys,
                    const std::vector<Value>& values) {
  NJ_CHECK(step_.Push(**RouteKeys(scenario_.job, matrix, keys), std::span(values)).ok());
}

void Workload::PushRecords(const PlannedStep& planned) {
  const std::vector<Key>& records = planned.records;
  if (!scenario_.job.has_spans()) {
    return Push(kRecordMatrix, records, std::vector<int64_t>(records.size(), 1));
  }
  const bool fast = planned.summary.rows > 0;
  if (fast) step_.SetSpanEnd(planned.span.end);
  uint64_t hash = task_;
  for (const Position end : {planned.span.begin, planned.span.end}) {
    hash = Mix64(Mix64(Mix64(hash) + end.split) + end.record);
  }
  const auto span = static_cast<int64_t>(hash >> 32);
  std::vector<Key> keys;
  std::vector<int64_t> values;
  for (const Key record : records) {
    for (uint32_t column = 0; column < scenario_.columns; ++column) {
      keys.push_back(record * scenario_.columns + column);
      values.insert(values.end(), {fast ? 0 : 1, fast ? 1 : 0, fast ? -span : span});
    }
  }
  Push(kRecordMatrix, keys, values);
}

void Workload::PushEmbeddings(StepNumber step, const PlannedStep& planned) {
  const MatrixId matrix = scenario_.embeddings();
  std::vector<Key> ids = planned.records;
  for (Key& id : ids) id = scenario_.IdOf(id);
  if (scenario_.job.has_spans()) {  // Even ids take the fast lane.
    std::erase_if(ids, [&](Key id) { return (id % 2 == 0) != (planned.summary.rows > 0); });
  }
  for (const auto& keys :
       {*RouteKeys(scenario_.job, matrix, ids), std::exchange(pulled_ids_, {})}) {
    if (keys == nullptr) continue;
    std::vector<float> gradients(keys->size() *
                                 scenario_.job.matrices(static_cast<int>(matrix)).width());
    for (float& gradient : gradients) gradient = static_cast<float>(random_.Below(1000)) / 300 - 1;
    // After a coarse pull, a coarse push is logged with row numbers.
    constexpr std::array kEncodings = {Encoding::kCoarse,   Encoding::kInt8,   Encoding::kCoarse,
                                       Encoding::kBfloat16, Encoding::kCoarse, Encoding::kFloat32};
    NJ_CHECK(step_.Push(*keys, gradients, kEncodings[step % kEncodings.size()]).ok());
  }
}

void Workload::Commit(const PlannedStep& planned) {
  StepSummary summary = planned.summary;
  if (scenario_.final_check) summary.loss = summary.rows;
  audit_.probes.Hit(Probe::kEmptyStep, summary.rows == 0 && !MovesCursor(summary));
  const StepNumber step = session_->next_step();
  PushRecords(planned);
  if (scenario_.keeps_sample) {
    if (MovesCursor(summary)) {
      for (const Key& record : planned.records) step_.Keep(record, AsBytes<Key>({&record, 1}));
    }
    const double rows = summary.rows;
    step_.SetCounters({.weighed_rows = summary.rows, .weight = rows, .sums = {rows / 4}});
  }
  if (scenario_.has_embeddings()) PushEmbeddings(step, planned);
  const Key float_key = random_.Below(scenario_.job.matrices(kFloatMatrix).rows());
  float gradient = static_cast<float>(random_.Below(1000)) / 300 - 1;
  // Primaries merge the rounded ones.
  const Encoding encoding = step % 3 == 0 ? Encoding::kFloat32 : Encoding::kBfloat16;
  const pb::MatrixSpec& floats = scenario_.job.matrices(kFloatMatrix);
  if (HasAuditedSums(floats, encoding)) {
    gradient = gradient < 0 ? -1 : std::ceil(gradient);
    audit_.PushedRounded(task_, attempt_, step, float_key, gradient);
  }
  const std::vector<Key> float_keys = FloatKeys(scenario_, step);
  std::vector<float> gradients(float_keys.size() * floats.width());
  const size_t place = std::ranges::find(float_keys, float_key) - float_keys.begin();
  gradients[place * floats.width() + step % floats.width()] = gradient;
  const auto routed = *RouteKeys(scenario_.job, kFloatMatrix, float_keys);
  NJ_CHECK(step_.Push(*routed, gradients, encoding).ok());
  for (MatrixId matrix = kFirstTally; matrix < scenario_.matrices(); ++matrix) {
    const TaskClock clock = scenario_.ClockAt(matrix, missed_ + step);
    audit_.Require(session_->clocks()[matrix] == clock, "exactly once", "task ", task_,
                   " is told clock ", session_->clocks()[matrix], " at step ", step);
    if (!scenario_.Ticks(matrix, missed_ + step)) continue;
    std::vector<Key> keys;
    std::vector<int64_t> values;
    for (uint32_t column = 0; column < scenario_.columns; ++column) {
      keys.push_back(scenario_.TallyKey(task_, column));
      values.insert(
          values.end(),
          {1, Stamp(task_, matrix, clock - scenario_.ClockAt(matrix, missed_)), attempt_});
    }
    Push(matrix, keys, values);
  }
  audit_.Committed(task_, attempt_, blind_);
  const absl::Status status = session_->Commit(step_, summary);
  audit_.Require(status.ok(), "commit succeeds", status.message());
  finished_ = !status.ok();
  if (random_.OneIn(4)) session_->HurrySaves();
}

void Workload::Score() {
  while (const pb::EvalOrder* order = session_->NextEvalOrder()) {
    pb::EvalResult result;
    result.set_index(order->index());
    const auto split = Unpack<Records>(order->split());
    if (split.kept_by >= 0) {
      const std::optional<double> score = ScoreSample(static_cast<uint32_t>(split.kept_by));
      if (!score) return;
      result.set_sums(Pack(*score));
    } else {
      if (scenario_.final_check) DryRun(order->split());
      audit_.level.Shifted(order->settlement());
      result.set_sums(Pack(static_cast<double>(split.end)));
    }
    session_->SetEvalResult(result);
  }
}

// The audit would find this step's row or its push in the published model.
void Workload::DryRun(const std::string& split) {
  audit_.Require(session_->retired(), "final check is fresh", "task ", task_, " has trained");
  if (!session_->retired()) return;
  session_->BeginDryRun(split);
  Push(kFirstTally, {scenario_.TallyKey(task_, 0)}, std::vector<int64_t>{1, 1, 1});
  const Position begin = session_->position();
  NJ_CHECK(session_->Commit(step_, {{begin, {begin.split + 1, 0}}, 1}).ok());
}

// Empty until the shard has answered. The score is random, so two masters would settle differently.
std::optional<double> Workload::ScoreSample(ShardId shard) {
  if (!sample_reads_.contains(shard)) {
    sample_reads_[shard] = session_->StartKeptRead(shard).value();
    session_->SendReads();
  }
  if (!session_->Answered(sample_reads_[shard])) return std::nullopt;
  const Read read = session_->TakeRead(sample_reads_.extract(shard).mapped());
  audit_.level.Sampled(shard, read.kept());
  const auto rows = static_cast<double>(AsSpan<Key>(read.kept()).size());
  return rows * static_cast<double>(random_.Between(1, 9));
}

}  // namespace nightjar::sim
