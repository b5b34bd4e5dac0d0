#include <absl/strings/str_cat.h>

#include <cmath>

#include "base/storage_progress.h"
#include "data/input/archive/decompress.h"
#include "data/input/encode/raw_numbers.h"
#include "data/input/plan/input_check.h"
#include "data/input/read/level_sample.h"
#include "data/input/read/packing.h"
#include "data/input/read/tallying_reader.h"
#include "io/blob/parallel.h"
#include "io/os/logins.h"
#include "io/os/process.h"
#include "io/os/process_age.h"
#include "job/carried.h"
#include "job/label_totals.h"
#include "job/level_table.pb.h"
#include "learn/client/forked_child.h"
#include "learn/client/input.h"
#include "learn/client/label_sums.h"
#include "learn/client/task_state.h"

namespace nightjar {
namespace {

JobInfo Describe(const pb::JobSpec& job) {
  JobInfo info{.workers = job.workers(),
               .servers = job.servers(),
               .staleness = job.staleness(),
               .step_rows = job.step_rows(),
               .seed = job.seed(),
               .feature_columns = {job.input().columns().begin(), job.input().columns().end()},
               .numeric_columns = NumericColumns(job.input()),
               .spec = job.SerializeAsString()};
  for (const pb::MatrixSpec& matrix : job.matrices()) {
    info.matrices.push_back(
        {matrix.name(), matrix.rows(), matrix.width(), ExactEncoding(matrix) == Encoding::kInt64});
  }
  info.params = WholeParams({job.params().begin(), job.params().end()});
  return info;
}

Encoding EncodingOf(Precision precision) {
  if (precision == Precision::kInt8) return Encoding::kInt8;
  if (precision == Precision::kCoarse) return Encoding::kCoarse;
  return precision == Precision::kBfloat16 ? Encoding::kBfloat16 : Encoding::kFloat32;
}

// The planner does not look into every small file. It ends such a piece at the stored size, which
// is not the end of the text if the file is an archive.
bool MayEndAtStoredSize(const pb::Piece& piece) {
  return !piece.compressed() && piece.begin() == 0 && piece.end() == piece.file_size();
}

// Adds this split's files to `packed`, which is kept because a worker may ask for a grant often.
absl::Status FindPackedFiles(const pb::Split& split, std::map<std::string, bool>& packed) {
  std::map<std::string, bool> found;
  std::vector<const pb::Piece*> unknown;
  for (const pb::Piece& piece : split.pieces()) {
    if (!MayEndAtStoredSize(piece)) continue;
    const auto known = packed.find(piece.url());
    found[piece.url()] = known != packed.end() && known->second;
    if (known == packed.end()) unknown.push_back(&piece);
  }
  NJ_RETURN_IF_ERROR(ForEachInParallel(unknown.size(), [&](size_t index) {
    const pb::Piece& piece = *unknown[index];
    const auto text = OpenText({piece.url(), piece.file_size(), piece.file_version()}, 0);
    found.at(piece.url()) = !text.ok() || text->compressed;
    return IsParquetRefusal(text.status()) ? absl::OkStatus() : text.status();
  }));
  packed.merge(found);
  return absl::OkStatus();
}

Grant ToGrant(Worker& worker, Grant::State state, const pb::Split& split,
              std::map<std::string, bool>& packed) {
  Grant grant{.state = state};
  const pb::Split unpacked = ValueOrThrow(UnpackSplit(split));
  if (absl::Status found = FindPackedFiles(unpacked, packed); !found.ok()) {
    CheckInput<bool>(worker, std::move(found));
  }
  for (const pb::Piece& piece : unpacked.pieces()) {
    const bool to_the_end = MayEndAtStoredSize(piece) && packed.at(piece.url());
    grant.pieces.push_back(
        {WithLogin(piece.url()), piece.begin(), to_the_end ? UINT64_MAX : piece.end()});
  }
  return grant;
}

Read AwaitRead(Worker& worker, absl::FunctionRef<absl::StatusOr<ReadId>(Session&)> start) {
  const ReadId id = worker.Use([start](Session& session) {
    const ReadId started = ValueOrThrow(start(session));
    session.SendReads();
    return started;
  });
  worker.Flush();
  worker.Await([id](const Session& session) { return session.Answered(id); });
  return worker.Use([id](Session& session) { return session.TakeRead(id); });
}

// What the level table needs beside the level sample: the ledger's counts and the probe's scores.
std::string MeasureForTable(Worker& worker, const std::function<std::string(int)>& score_probe) {
  const Read read = AwaitRead(worker, [](Session& session) {
    return session.StartCountersRead(kFirstCellKey, kLastCellKey);
  });
  pb::LevelSums sums;
  sums.set_counters(std::string(read.kept()));
  return sums.SerializeAsString() + score_probe(pb::Split::LEVEL);
}

// The published model will know which words such as "None" its training rows had, so held-out rows
// must be read with that knowledge too. Returns the job with them.
pb::JobSpec WithCountedNullWords(Worker& worker) {
  const Read read = AwaitRead(worker, [](Session& session) {
    return session.StartCountersRead(kNullWordRows, kNullWordRows);
  });
  Tallies tallies;
  tallies.Add(read.kept());
  pb::JobSpec job = worker.job();
  NoteCountedNullWords(tallies, *job.mutable_input());
  return job;
}

Scores ScoreLevelSample(Worker& worker, ShardId shard,
                        const std::function<Scores(const RowSource&)>& score) {
  const Read read =
      AwaitRead(worker, [shard](Session& session) { return session.StartKeptRead(shard); });
  SampledRows sample = CheckInput(worker, SampledRows::Join(worker.job(), read.kept()));
  return score([&](Rows& rows, size_t max_rows) { return sample.Take(max_rows, rows); });
}

// Scores as it reads, or the master would take a large split for a stall.
Scores RereadLevelSample(Worker& worker, const pb::Split& split,
                         const std::function<Scores(const RowSource&)>& score) {
  const pb::JobSpec& job = worker.job();
  SplitReader reader(job.input(), split);
  reader.Prefetch(job.step_rows());
  LevelSampler sampler(job);
  return score([&](Rows& rows, size_t max_rows) {
    Bytes drawn;
    while (drawn.size() == 0) {
      rows.clear();
      if (CheckInput(worker, reader.Read(max_rows, rows)) == 0) return false;
      sampler.Draw(rows, 0, drawn);
    }
    return CheckInput(worker, SampledRows::Join(job, drawn.view())).Take(max_rows, rows);
  });
}

void AddSums(const Scores& scores, pb::EvalSums& sums) {
  sums.mutable_totals()->Add(scores.totals.begin(), scores.totals.end());
  sums.mutable_histogram()->Add(scores.histogram.begin(), scores.histogram.end());
  sums.mutable_columns()->Add(scores.columns.begin(), scores.columns.end());
  sums.set_level_sums(scores.level_sums);
  sums.MergeFromString(scores.of_outputs);
  for (const auto& [feature, column] : scores.zeros) (*sums.mutable_zeros())[feature] = column;
  for (const auto& [pair, sum] : scores.covariances) (*sums.mutable_covariances())[pair] = sum;
}

pb::EvalSums Evaluate(Worker& worker, const pb::InputSpec& input, const pb::Split& split,
                      const std::function<Scores(const RowSource&)>& score,
                      const std::function<std::string(int)>& compare) {
  pb::EvalSums result;
  pb::EvalSums* sums = &result;
  if (split.purpose() == pb::Split::COMPARISON) {
    if (compare) result.ParseFromString(compare(split.purpose()));
    return result;
  }
  if (split.purpose() == pb::Split::INPUT_CHECK) {
    result.set_unchanged_files(CountUnchangedFiles(split));
    return result;
  }
  if (split.purpose() == pb::Split::TRAINING_SAMPLE) sums = sums->mutable_training_sample();
  if (!score) worker.Fail("--eval needs a worker that gives Finish a way to score rows");
  if (split.purpose() == pb::Split::LEVEL) {
    AddSums(worker.job().level_sample().reread() ? RereadLevelSample(worker, split, score)
                                                 : ScoreLevelSample(worker, split.shard(), score),
            *sums);
    if (split.shard() == 0 && !worker.job().averages().tables().empty()) {
      sums->mutable_level_sums()->append(MeasureForTable(worker, compare));
    }
    return result;
  }
  const bool held_out = split.purpose() == pb::Split::HELD_OUT;
  TallyingReader reader(input, split, held_out ? worker.job().inputs().held_out_bound() : 0);
  Tallies tallies;
  reader.source().Prefetch(worker.job().step_rows());
  const Scores scores = score([&](Rows& rows, size_t max_rows) {
    rows.clear();
    while (rows.size() < max_rows &&
           CheckInput(worker, reader.Read(max_rows - rows.size(), rows, tallies)) > 0) {
    }
    SplitOffNumbers(input, rows);
    return rows.size() > 0;
  });
  sums->set_tallies(tallies.Serialize());
  AddSums(scores, *sums);
  if (!held_out && worker.job().has_module() && compare) {
    result.MergeFromString(compare(split.purpose()));  // The module's probe.
  }
  return result;
}

// Only a Feed tallies rows as it reads them. For a worker with its own parser, the step that begins
// a split carries the tallies of all of it.
std::string TallySplitsBegunBy(Worker& worker, const StepSummary& step) {
  const pb::JobSpec& job = worker.job();
  const uint64_t begun = SplitsBegun(worker.Use(std::mem_fn(&Session::position)));
  if (job.inputs().files() == 0 || SplitsBegun(step.cursor.end) <= begun) return "";
  // A new attempt may redo a step before it has heard of its grants.
  const bool is_redone = worker.Use(
      [](const Session& session) { return session.Redo(session.next_step()) != nullptr; });
  Tallies tallies;
  for (uint64_t number = begun; number < SplitsBegun(step.cursor.end); ++number) {
    if (is_redone)
      worker.Await([number](const Session& session) { return session.Decided(number); });
    pb::Split split;
    if (worker.PeekGrant(number, split) != Grant::State::kGranted) break;  // Commit refuses that.
    const AwaitingInput awaiting;
    const auto read =
        TallyingReader(job.input(), std::move(split), job.inputs()).ReadToEnd(tallies);
    // The worker's parser may take text that this one does not. The rows before it still count.
    if (!absl::IsInvalidArgument(read.status())) CheckInput(worker, read);
  }
  return tallies.Serialize();
}

// A retired task has no steps of its own left, so it can wait here for the master's order. Returns
// whether the program's steps are now those of the final check.
bool AwaitFinalCheck(Worker& worker) {
  if (!worker.job().final_check() || !worker.Use(std::mem_fn(&Session::retired))) return false;
  worker.Use(std::mem_fn(&Session::Finish));
  worker.Flush();
  worker.Await([](const Session& s) { return s.end() || s.NextEvalOrder() != nullptr; });
  return worker.Use([](Session& session) {
    if (session.end()) return false;
    session.BeginDryRun(session.NextEvalOrder()->split());  // Such a job has no other order.
    return true;
  });
}

}  // namespace

MatrixId KeySet::matrix() const { return routed_->matrix; }
size_t KeySet::size() const { return routed_->size(); }

Task Task::Join(std::function<void()> while_waiting) {
  return JoinWithProgram(CompiledProgram(), std::move(while_waiting));
}

Task JoinWithProgram(ProgramDigests program, std::function<void()> while_waiting) {
  const Duration preparation = AgeOfProcess();
  auto agent = ValueOrThrow(AgentChannel::AwaitAssignment());
  TuneProcess();
  return Task(std::make_shared<Worker>(std::move(agent), std::move(while_waiting),
                                       std::move(program), preparation));
}

Task::Task(std::shared_ptr<Worker> worker) {
  joined_process = getpid();
  worker->Await([](const Session& session) { return session.joined(); });
  const Worker& joined = *worker;
  state_ = std::make_unique<State>(
      State{std::move(worker), Describe(joined.job()), StepBuilder(joined.shape())});
  state_->pace->workers = joined.job().workers();
  if (AwaitFinalCheck(*state_->worker)) state_->final_losses.emplace();
}

Task::Task(Task&&) noexcept = default;
Task& Task::operator=(Task&&) noexcept = default;
Task::~Task() { LeakInForkedChild(state_); }

TaskId Task::id() const { return state_->worker->setup().task; }
Attempt Task::attempt() const { return state_->worker->setup().attempt; }
const JobInfo& Task::job() const { return state_->job; }
void Task::KeepNumbers() { state_->input = WithRawNumbers(state_->worker->job().input()); }
Pace Task::pace() const {
  return state_->worker->Use([this](Session& session) {
    Pace pace = *state_->pace;
    pace.held_share = session.HeldShare();
    // Callers commit empty steps up to the mean, and a half-saved step cannot be one of those.
    const StepNumber step = session.next_step();
    if (session.Redo(step) != nullptr) pace.mean_steps = std::min(pace.mean_steps, step);
    return pace;
  });
}

StepNumber Task::step() const { return state_->worker->Use(std::mem_fn(&Session::next_step)); }
Position Task::position() const { return state_->worker->Use(std::mem_fn(&Session::position)); }
bool Task::retired() const { return state_->worker->Use(std::mem_fn(&Session::retired)); }

StepNumber Task::saved_steps() const {
  return state_->worker->Use(std::mem_fn(&Session::saved_steps));
}

Clock Task::clock(MatrixId matrix) const {
  ThrowIfError(CheckMatrix(matrix, state_->worker->shape().matrices_size()));
  return state_->worker->Use([matrix](Session& session) { return session.clocks()[matrix]; });
}

std::optional<Redo> Task::redo(StepNumber step) const {
  return state_->worker->Use([step](Session& session) -> std::optional<Redo> {
    const RedoStep* redo = session.Redo(step);
    if (redo == nullptr) return std::nullopt;
    return Redo{redo->summary, redo->ticked};
  });
}

KeySet Task::Route(MatrixId matrix, std::span<const Key> keys,
                   std::span<const uint32_t> counts) const {
  return Route(matrix, keys, counts, {});
}

KeySet Task::Route(MatrixId matrix, std::span<const Key> keys, std::span<const uint32_t> counts,
                   EpochPlace place) const {
  return KeySet(ValueOrThrow(RouteKeys(state_->worker->shape(), matrix, keys, counts, place)));
}

Pulled Task::Pull(const std::vector<KeySet>& sets, PullOptions options) {
  if (options.precisions.empty()) options.precisions.assign(sets.size(), options.precision);
  if (options.precisions.size() != sets.size()) throw Error("each key set needs one precision");
  auto pulled = std::make_unique<Pulled::State>();
  pulled->worker = state_->worker;
  pulled->pace = state_->pace;
  pulled->id = state_->worker->Use([&](Session& session) {
    std::vector<ReadPart> parts;
    for (const KeySet& set : sets) {
      const Clock clock = session.clocks()[set.matrix()] + options.ahead;
      const bool integer = job().matrices[set.matrix()].integer;
      const Precision precision = options.precisions[parts.size()];
      const Encoding floats = options.squares ? Encoding::kSquares : EncodingOf(precision);
      parts.push_back({set.routed_, clock, integer ? Encoding::kInt64 : floats});
      pulled->clocks.emplace_back(set.matrix(), clock);
    }
    return ValueOrThrow(session.StartRead(std::move(parts)));
  });
  return Pulled(std::move(pulled));
}

void Task::AwaitTurn() {
  auto pulled = std::make_unique<Pulled::State>();
  pulled->worker = state_->worker;
  pulled->pace = state_->pace;
  pulled->id = ValueOrThrow(
      state_->worker->Use([](Session& session) { return session.StartEmptyRead(/*turn=*/true); }));
  Pulled(std::move(pulled)).Wait();
}

void Task::Push(const KeySet& keys, std::span<const float> values, Precision precision) {
  ThrowIfError(state_->step.Push(*keys.routed_, values, EncodingOf(precision)));
}

void Task::Push(const KeySet& keys, std::span<const int64_t> values) {
  ThrowIfError(state_->step.Push(*keys.routed_, values));
}

void Task::Tick(MatrixId matrix) { ThrowIfError(state_->step.Tick(matrix)); }

void Task::CountLabels(const LabelSums& sums) {
  if (!std::isfinite(sums.weight + sums.labels)) throw Error("a sum of labels is not finite");
  state_->labels = sums;
}

void Task::CountCells(std::string_view counters) { state_->step.AddKeyedCounters(counters); }

void Task::MarkFastStep(Position end) { state_->step.SetSpanEnd(end); }
uint64_t Task::resumed_span_rows() const {
  return state_->worker->Use(std::mem_fn(&Session::resumed_span_rows));
}

void Task::KeepSample(uint64_t id, std::string_view row) { state_->step.Keep(id, row); }
float Task::bias_shift() const { return state_->bias_shift; }
const std::string& Task::column_averages() const { return state_->column_averages; }

StepNumber Task::Commit(const StepSummary& summary) {
  Worker& worker = *state_->worker;
  const std::string unfed = state_->has_feed ? "" : TallySplitsBegunBy(worker, summary);
  const auto commit = [&](Session& session) -> absl::StatusOr<StepNumber> {
    session.SetOwnParser(!state_->has_feed);
    NJ_RETURN_IF_ERROR(session.CheckStep(state_->step, summary));
    state_->step.AddKeyedCounters(unfed);
    LabelSums labels;
    for (FedSteps& fed = *state_->fed; !fed.empty() && fed.front().end <= summary.cursor.end;
         fed.pop_front()) {
      state_->step.AddKeyedCounters(fed.front().tallies);
      AddLabels(fed.front().labels, labels);
    }
    if (state_->final_losses) state_->final_losses->Add(summary, labels);
    state_->step.SetCounters(AsCounters(std::exchange(state_->labels, {}).value_or(labels)));
    NJ_RETURN_IF_ERROR(session.Commit(state_->step, summary));
    return session.next_step() - 1;
  };
  const auto can_commit = [](const Session& session) {
    return !session.end() && session.CanCommit();
  };
  absl::StatusOr<StepNumber> number;
  // The master may pause the job just after the wait.
  for (bool has_tried = false; !has_tried;) {
    worker.Await(can_commit);
    worker.Use([&](Session& session) {
      has_tried = session.CanCommit();
      if (has_tried) number = commit(session);
    });
  }
  // The master must hear of a failure before the exception ends the process.
  if (absl::IsFailedPrecondition(number.status()))
    worker.Fail(std::string(number.status().message()));
  worker.Flush();
  return ValueOrThrow(number);
}

void Task::WaitUntilSaved(StepNumber step) {
  if (step >= this->step()) throw Error(absl::StrCat("step ", step, " has not been committed"));
  if (step < saved_steps()) return;
  state_->worker->Use(std::mem_fn(&Session::HurrySaves));
  state_->worker->Flush();
  state_->worker->Await([step](const Session& session) { return step < session.saved_steps(); });
}

Grant Task::PeekGrant(uint64_t split) {
  pb::Split granted;
  const Grant::State state = state_->worker->PeekGrant(split, granted);
  return ToGrant(*state_->worker, state, granted, state_->packed_files);
}

Grant Task::AwaitGrant(uint64_t split) {
  pb::Split granted;
  const Grant::State state = state_->worker->AwaitGrant(split, granted);
  return ToGrant(*state_->worker, state, granted, state_->packed_files);
}

void Task::Finish(const std::function<Scores(const RowSource&)>& score,
                  const std::function<std::string(int)>& compare) {
  Worker& worker = *state_->worker;
  // A crash would not do: the next attempt would find its rows committed, and finish without them.
  if (!state_->step.Ticked().empty()) worker.Fail("the open step must be committed before Finish");
  worker.Use(std::mem_fn(&Session::Finish));
  worker.Flush();
  worker.Await([](const Session& session) { return session.saved_steps() == session.next_step(); });
  while (true) {
    worker.Await([](const Session& s) { return s.end() || s.NextEvalOrder() != nullptr; });
    const auto order = worker.Use([](Session& session) {
      return session.end() ? std::nullopt : std::optional(*session.NextEvalOrder());
    });
    if (!order) return;
    const auto found = Carried<pb::Calibration>(order->settlement());
    state_->bias_shift = found.bias_shift();
    state_->column_averages =
        (found.has_averages() ? found.averages() : worker.job().averages()).SerializeAsString();
    try {
      const auto split = Carried<pb::Split>(order->split());
      if (split.purpose() == pb::Split::TRAINING_SAMPLE) {
        state_->bias_shift += found.shift_of_own_rows();
      }
      const bool reads_held_out =
          split.purpose() == pb::Split::HELD_OUT || split.purpose() == pb::Split::COMPARISON;
      if (reads_held_out && !state_->knows_null_words) {
        const pb::JobSpec job = WithCountedNullWords(worker);
        const bool has_numbers =
            std::ranges::any_of(state_->input.encodings(), &pb::ColumnEncoding::raw_number);
        state_->input = has_numbers ? WithRawNumbers(job.input()) : job.input();
        state_->job.spec = job.SerializeAsString();
        state_->knows_null_words = true;
      }
      pb::EvalResult result;
      result.set_index(order->index());
      pb::EvalSums sums;
      if (state_->final_losses) {
        *sums.mutable_final_check() = state_->final_losses->Result();
      } else {
        sums = Evaluate(worker, WithFurtherLabels(state_->input), split, score, compare);
      }
      result.set_sums(sums.SerializeAsString());
      worker.Use([&](Session& session) { session.SetEvalResult(result); });
      worker.Flush();
    } catch (const Superseded&) {
      return;  // The master no longer needs this score.
    }
  }
}

void Task::Fail(const std::string& message) { state_->worker->Fail(message); }

}  // namespace nightjar
