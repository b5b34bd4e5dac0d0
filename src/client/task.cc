#include <absl/strings/str_cat.h>

#include <cmath>

#include "client/input.h"
#include "client/task_state.h"
#include "input/packing.h"
#include "os/process.h"

namespace nightjar {
namespace {

JobInfo Describe(const pb::JobSpec& job) {
  JobInfo info{.workers = job.workers(),
               .servers = job.servers(),
               .staleness = job.staleness(),
               .step_rows = job.step_rows(),
               .seed = job.seed(),
               .spec = job.SerializeAsString()};
  for (const pb::MatrixSpec& matrix : job.matrices()) {
    info.matrices.push_back(
        {matrix.name(), matrix.rows(), matrix.width(), ExactEncoding(matrix) == Encoding::kInt64});
  }
  return info;
}

Encoding EncodingOf(Precision precision) {
  return precision == Precision::kBfloat16 ? Encoding::kBfloat16 : Encoding::kFloat32;
}

Grant ToGrant(Grant::State state, const pb::Split& split) {
  Grant grant{.state = state};
  const pb::Split unpacked = ValueOrThrow(UnpackSplit(split));
  for (const pb::Piece& piece : unpacked.pieces()) {
    grant.pieces.push_back({piece.url(), piece.begin(), piece.end()});
  }
  return grant;
}

pb::EvalResult Evaluate(Worker& worker, const pb::EvalOrder& order,
                        const std::function<Scores(const RowSource&)>& score,
                        const std::function<std::string()>& compare) {
  pb::EvalResult result;
  result.set_index(order.index());
  pb::EvalSums* sums = result.mutable_sums();
  if (order.split().purpose() == pb::Split::COMPARISON) {
    if (compare) sums->mutable_comparison()->ParseFromString(compare());
    return result;
  }
  if (order.split().purpose() == pb::Split::TRAINING_SAMPLE) sums = sums->mutable_training_sample();
  if (!score) worker.Fail("--eval needs a worker that gives Finish a way to score rows");
  SplitReader reader(worker.job().input(), order.split());
  reader.Prefetch(worker.job().step_rows());
  const Scores scores = score([&](Rows& rows, size_t max_rows) {
    rows.clear();
    while (rows.size() < max_rows &&
           CheckInput(worker, reader.Read(max_rows - rows.size(), rows)) > 0) {
    }
    return rows.size() > 0;
  });
  sums->mutable_totals()->Add(scores.totals.begin(), scores.totals.end());
  sums->mutable_histogram()->Add(scores.histogram.begin(), scores.histogram.end());
  return result;
}

}  // namespace

MatrixId KeySet::matrix() const { return routed_->matrix; }
size_t KeySet::size() const { return routed_->size(); }

Task Task::Join(std::function<void()> while_waiting) {
  auto agent = ValueOrThrow(AgentChannel::AwaitAssignment());
  TuneProcess();
  return Task(std::make_shared<Worker>(std::move(agent), std::move(while_waiting)));
}

Task::Task(std::shared_ptr<Worker> worker) {
  worker->Await([](const Session& session) { return session.joined(); });
  const pb::JobSpec& job = worker->job();
  state_ = std::make_unique<State>(State{std::move(worker), Describe(job), StepBuilder(job)});
}

Task::Task(Task&&) noexcept = default;
Task& Task::operator=(Task&&) noexcept = default;
Task::~Task() = default;

TaskId Task::id() const { return state_->worker->setup().task; }
Attempt Task::attempt() const { return state_->worker->setup().attempt; }
const JobInfo& Task::job() const { return state_->job; }
Pace Task::pace() const { return *state_->pace; }

StepNumber Task::step() const { return state_->worker->Use(std::mem_fn(&Session::next_step)); }
Position Task::position() const { return state_->worker->Use(std::mem_fn(&Session::position)); }
bool Task::retired() const { return state_->worker->Use(std::mem_fn(&Session::retired)); }

StepNumber Task::saved_steps() const {
  return state_->worker->Use(std::mem_fn(&Session::saved_steps));
}

Clock Task::clock(MatrixId matrix) const {
  ThrowIfError(CheckMatrix(state_->worker->job(), matrix));
  return state_->worker->Use([matrix](Session& session) { return session.clocks()[matrix]; });
}

std::optional<Redo> Task::redo(StepNumber step) const {
  return state_->worker->Use([step](Session& session) -> std::optional<Redo> {
    const RedoStep* redo = session.Redo(step);
    if (redo == nullptr) return std::nullopt;
    return Redo{redo->summary, redo->ticked};
  });
}

KeySet Task::Route(MatrixId matrix, std::span<const Key> keys) const {
  return KeySet(ValueOrThrow(RouteKeys(state_->worker->job(), matrix, keys)));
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
      parts.push_back({set.routed_, clock, integer ? Encoding::kInt64 : EncodingOf(precision)});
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
  state_->step.SetLabels(sums);
}

StepNumber Task::Commit(const StepSummary& summary) {
  Worker& worker = *state_->worker;
  worker.Await([](const Session& session) { return !session.end() && session.CanCommit(); });
  const StepNumber number = worker.Use([&](Session& session) {
    ThrowIfError(session.Commit(state_->step, summary));
    return session.next_step() - 1;
  });
  worker.Flush();
  return number;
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
  return ToGrant(state, granted);
}

Grant Task::AwaitGrant(uint64_t split) {
  pb::Split granted;
  const Grant::State state = state_->worker->AwaitGrant(split, granted);
  return ToGrant(state, granted);
}

void Task::Finish(const std::function<Scores(const RowSource&)>& score,
                  const std::function<std::string()>& compare) {
  if (!state_->step.Ticked().empty()) throw Error("the open step must be committed before Finish");
  Worker& worker = *state_->worker;
  worker.Use(std::mem_fn(&Session::Finish));
  worker.Flush();
  worker.Await([](const Session& session) { return session.saved_steps() == session.next_step(); });
  while (true) {
    worker.Await([](const Session& s) { return s.end() || s.NextEvalOrder() != nullptr; });
    const auto order = worker.Use([](Session& session) {
      return session.end() ? std::nullopt : std::optional(*session.NextEvalOrder());
    });
    if (!order) return;
    try {
      const pb::EvalResult result = Evaluate(worker, *order, score, compare);
      worker.Use([&](Session& session) { session.SetEvalResult(result); });
      worker.Flush();
    } catch (const Superseded&) {
      return;  // The master no longer needs this score.
    }
  }
}

void Task::Fail(const std::string& message) { state_->worker->Fail(message); }

}  // namespace nightjar
