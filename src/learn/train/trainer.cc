#include "learn/train/trainer.h"

#include <spdlog/spdlog.h>

#include <future>
#include <thread>

#include "base/time_spent.h"
#include "core/table/row_block.h"
#include "data/input/read/level_sample.h"
#include "io/blob/blob.h"
#include "io/net/lanes.h"
#include "job/series.h"
#include "learn/calibration/day_levels.h"
#include "learn/client/label_sums.h"
#include "learn/models/column_averages.h"
#include "learn/models/model_kind.h"
#include "learn/train/baseline.h"
#include "learn/train/pacer.h"
#include "registry/model_io/metrics.h"

namespace nightjar {
namespace {

// A batch on its way from the input, through the servers' weights, to its push.
struct Step {
  std::unique_ptr<Batch> batch;
  StepSummary summary;
  LabelSums labels;
  Bytes sample;
  std::vector<KeyedValues> parts;
  std::vector<KeySet> keys;  // One for each part.
  std::optional<Pulled> pulled;
  Time received;
  Time pushed;
};

pb::JobSpec SpecOf(Task& task) {
  pb::JobSpec job;
  if (!job.ParseFromString(task.job().spec)) task.Fail("the job's settings are unreadable");
  return job;
}

class Trainer {
 public:
  Trainer(Task& task, const BatchMaker& make_batch)
      : task_(task), make_batch_(make_batch), pacer_(task.job().step_rows, task.job().workers) {
    for (Step* step : {&now_, &next_}) {
      step->batch = make_batch(job_);
      step->batch->UseCrew(crew_);
    }
  }

  // One thread parses the next step while another trades this one with the servers. Nothing else
  // comes between a read and its push, which keeps the weights fresh however large a step is.
  void Train() {
    if (task_.step() > 0 && !task_.redo(task_.step())) Rejoin();
    Feed feed(task_);
    Lanes trader;
    bool more = Fill(feed, now_);
    for (Time last = Time::clock::now(); more; std::swap(now_, next_)) {
      auto trade = std::make_shared<std::packaged_task<void()>>([this] { Trade(now_); });
      std::future<void> traded = trade->get_future();
      trader.Run(0, [trade] { (*trade)(); });
      more = Fill(feed, next_);
      const Time filled = Time::clock::now();
      traded.get();
      const Time done = Time::clock::now();
      // Computing that outlasts the parsing is this task's own time, not the servers'.
      const Duration computed = std::max(filled, now_.pushed) - std::max(filled, now_.received);
      pacer_.Observe({next_.summary.rows, done - std::exchange(last, done),
                      done - filled - computed, done - now_.received},
                     task_.pace());
    }
  }

  Scores Evaluate(const RowSource& source) {
    pb::EvalSums sums;
    const std::optional<ScoreType> type = KindOf(job_.model()).traits().score;
    if (!type) return {};
    while (source(rows_, kHeldOutRows)) AddScores(*type, rows_, Score(rows_, sums), sums);
    AddScores(*type, rows_, {}, sums);  // The split may have ended with damaged lines.
    return {{sums.totals().begin(), sums.totals().end()},
            {sums.histogram().begin(), sums.histogram().end()},
            {sums.columns().begin(), sums.columns().end()},
            {sums.covariances().begin(), sums.covariances().end()}};
  }

  std::string ScoreEarlierModel(int purpose) {
    pb::EvalSums sums;
    if (purpose == pb::Split::COMPARISON) {
      *sums.mutable_comparison() = Compare();
    } else {
      const absl::StatusOr<pb::ParentFit> fit = FitParent(job_, make_batch_);
      if (IsTransient(fit.status())) throw Error(fit.status().ToString());
      if (!fit.ok()) task_.Fail(std::string(fit.status().message()));
      *sums.mutable_parent_fit() = *fit;
    }
    return sums.SerializeAsString();
  }

  // A previous model that cannot be read is no reason to fail the job that would replace it.
  pb::Comparison Compare() {
    pb::EvalSums unused;
    auto comparison = CompareWithBaseline(job_, make_batch_,
                                          [&](const Rows& rows) { return Score(rows, unused); });
    if (comparison.ok()) return *comparison;
    if (IsTransient(comparison.status())) throw Error(comparison.status().ToString());
    pb::Comparison failure;
    failure.set_error(std::string(comparison.status().message()));
    return failure;
  }

  // Works until it is done, or destroyed.
  std::jthread StartExtracting() const {
    if (!job_.baseline().extracts() && !job_.parent_sample().extracts()) return {};
    return std::jthread(
        [job = job_, make = make_batch_, id = task_.id()](const std::stop_token& stop) {
          const absl::Status status = WriteExtracts(job, make, id, stop);
          if (status.ok() || stop.stop_requested()) return;
          spdlog::warn("no extract of the previous model: {}", status.ToString());
        });
  }

 private:
  static constexpr size_t kHeldOutRows = 32768;

  // Rows of the level sample also add to `sums`.
  std::span<const float> Score(const Rows& rows, pb::EvalSums& sums) {
    pb::ColumnAverages found;
    const bool has_found = found.ParseFromString(task_.column_averages());
    AdoptRatingRange(found, job_);
    now_.batch->Clear();
    now_.batch->Add(rows);
    Route(now_);
    now_.pulled = task_.Pull(now_.keys);  // In full precision, as the exported model has them.
    Receive(now_);
    const std::span<const float> scores = now_.batch->Score();
    scores_.assign(scores.begin(), scores.end());
    const auto pull_squares = [this] {
      now_.pulled = task_.Pull(now_.keys, {.squares = true});
      Receive(now_);
    };
    if (!rows.chances.empty()) {
      AddDayLevels(job_.averages(), rows, scores_);
      AddColumnSums(job_.input(), *now_.batch, rows, scores_, sums);
      now_.batch->Unlearn(rows, pull_squares, scores_);
    } else if (has_found) {
      ApplyAverages(job_.input(), found, *now_.batch, rows, scores_);
    }
    for (float& score : scores_) score += task_.bias_shift();
    return scores_;
  }

  void Trade(Step& step) {
    const Spending computing(Activity::kComputing);
    if (job_.rows_in_flight() > 0 && !task_.redo(task_.step())) {
      const Spending waiting(Activity::kAwaitingTurn);
      task_.AwaitTurn();
    }
    Pull(step);
    step.received = Receive(step);
    step.summary.loss = step.batch->Learn({task_.id(), task_.step(), task_.pace().job_rows});
    FailIfOverflowed(step);
    Push(step);
    step.pushed = Time::clock::now();
    task_.CountLabels(step.labels);
    KeepDrawn(job_.input(), step.batch->residuals(), step.sample.view(),
              std::bind_front(&Batch::AddOwnGradients, step.batch.get()),
              [this](uint64_t id, ByteView row) { task_.KeepSample(id, row); });
    const uint32_t skipped = MustSkip() ? Behind() : 0;
    const Spending saving(Activity::kAwaitingSave);
    task_.Commit(step.summary);
    if (skipped > 0 && !std::exchange(has_lagged_, true)) {
      spdlog::info("this task lags the others, and skips {} steps", skipped);
    }
    Skip(skipped);
  }

  // Only a network's layers can multiply finite weights up to infinity. A new attempt would read
  // the same weights, so the job must fail.
  void FailIfOverflowed(const Step& step) const {
    if (!KindOf(job_.model()).traits().has_network) return;
    std::string names;
    for (const KeyedValues& part : step.parts) {
      if (AllValues(std::get<std::span<float>>(part.values))) continue;
      names += names.empty() ? ". The gradient is not finite in '" : ", '";
      names += task_.job().matrices[part.matrix].name + "'";
    }
    if (names.empty() && std::isfinite(step.summary.loss)) return;
    task_.Fail("training diverged: give a lower --learning-rate" + names);
  }

  // The others may be waiting for this task, and need not wait while it opens its input.
  void Rejoin() {
    now_.batch->Clear();
    Route(now_);
    Pull(now_);
    now_.pulled->Wait();
    const uint32_t behind = Behind();
    if (behind > 0)
      spdlog::info("this attempt starts behind the others, and skips {} steps", behind);
    Skip(behind);
  }

  uint32_t Behind() const { return StepsBehind(task_.step(), task_.pace(), task_.job().staleness); }

  // If every task skipped sooner, all clocks would speed up, and the bound would cover less time. A
  // slow one must, or the others would reach the bound during its next step.
  bool MustSkip() const {
    return (pacer_.slow() || Behind() == task_.job().staleness) && !task_.redo(task_.step() + 1);
  }

  // They tick what an empty batch does, which is how a later attempt would redo them.
  void Skip(uint32_t steps) {
    for (; steps > 0; --steps) {
      for (const KeyedValues& part : now_.parts) task_.Tick(part.matrix);
      task_.Commit({.cursor = {task_.position(), task_.position()}});
    }
  }

  bool Fill(Feed& feed, Step& step) {
    const size_t quota = job_.has_module() ? pacer_.round_quota() : pacer_.quota();
    if (!feed.BeginStep(quota, pacer_.deadline())) return false;
    const Spending numbering(Activity::kNumbering);
    step.batch->Clear();
    step.labels = {};
    step.sample.Resize(0);
    while (feed.Read(rows_, kChunkRows)) {
      step.batch->Add(rows_);
      if (!job_.level_sample().reread()) sampler_.Draw(rows_, step.labels.rows, step.sample);
      AddLabels(rows_, step.labels);
      if (job_.input().format() == pb::InputSpec::RATINGS) WidenRange(rows_.labels, step.labels);
    }
    AddLabels(rows_, step.labels);  // The last read may have met only damaged lines.
    step.summary = feed.EndStep();
    Route(step);
    return true;
  }

  void Route(Step& step) {
    step.parts = step.batch->Seal();
    step.keys.clear();
    for (const KeyedValues& part : step.parts)
      step.keys.push_back(task_.Route(part.matrix, part.keys, part.counts));
  }

  void Pull(Step& step) {
    PullOptions options;
    for (const KeyedValues& part : step.parts) options.precisions.push_back(part.precision);
    std::vector<KeySet> keys = step.keys;
    for (size_t i = 0; i < keys.size(); ++i) {
      const KeyedValues& part = step.parts[i];
      const size_t count = step.batch->TokenPull().value_or(part.keys.size());
      if (count < part.keys.size()) keys[i] = task_.Route(part.matrix, part.keys.first(count));
    }
    step.pulled = task_.Pull(keys, options);
  }

  // Returns when the reply came.
  static Time Receive(Step& step) {
    {
      const Spending waiting(Activity::kAwaitingRead);
      step.pulled->Wait();
    }
    const Time received = Time::clock::now();
    for (size_t i = 0; i < step.parts.size() && !step.batch->TokenPull(); ++i) {
      std::visit([&](auto values) { step.pulled->Get(i, values); }, step.parts[i].values);
    }
    step.pulled.reset();
    return received;
  }

  void Push(const Step& step) {
    for (size_t i = 0; i < step.parts.size(); ++i) {
      const KeyedValues& part = step.parts[i];
      if (const std::optional<KeyedValues> fewer = step.batch->NarrowedPush(part.matrix)) {
        task_.Push(task_.Route(part.matrix, fewer->keys), std::get<std::span<float>>(fewer->values),
                   part.precision);
      } else if (const auto* gradients = std::get_if<std::span<float>>(&part.values)) {
        task_.Push(step.keys[i], *gradients, part.push_precision.value_or(part.precision));
      } else {
        task_.Push(step.keys[i], std::get<std::span<int64_t>>(part.values));
      }
    }
  }

  Task& task_;
  const BatchMaker make_batch_;
  pb::JobSpec job_ = SpecOf(task_);
  Crew crew_{job_.threads()};
  Pacer pacer_;
  LevelSampler sampler_{job_};
  std::vector<float> scores_;
  bool has_lagged_ = false;  // Only the first time is logged.
  Rows rows_;
  Step now_;
  Step next_;
};

}  // namespace

void RunTrainer(Task& task, const BatchMaker& make_batch) {
  Trainer trainer(task, make_batch);
  const std::jthread extracting = trainer.StartExtracting();
  if (!task.retired()) trainer.Train();
  task.Finish([&](const RowSource& source) { return trainer.Evaluate(source); },
              [&](int purpose) { return trainer.ScoreEarlierModel(purpose); });
}

}  // namespace nightjar
