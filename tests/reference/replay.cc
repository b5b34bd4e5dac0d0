// Replays a job of any number of workers in one process, with the product's defaults, batches and
// weights but no cluster. It is the quick way to see what a step size or a delay costs in quality.
// Workers take turns, and each push lands a fixed number of pushes after its read.

#include <absl/strings/str_format.h>

#include <deque>
#include <future>
#include <iostream>
#include <mutex>

#include "cli/submit/defaults.h"
#include "core/protocol/embedding_sections.h"
#include "core/table/arithmetic.h"
#include "core/table/dense_window.h"
#include "core/table/weights.h"
#include "data/input/read/level_sample.h"
#include "data_set.h"
#include "job/label_totals.h"
#include "job/shape.h"
#include "learn/calibration/column_averages.h"
#include "learn/calibration/level.h"
#include "learn/models/column_averages.h"
#include "learn/models/model_kind.h"
#include "registry/model_io/metrics.h"
#include "registry/model_io/warm_start.h"
#include "step_sources.h"

namespace nightjar {
namespace {

// A step as the one shard gets it.
class Frame {
 public:
  Frame(const pb::JobSpec& job, std::vector<KeyedValues> parts, bool exact)
      : job_(&job), parts_(std::move(parts)) {
    for (const KeyedValues& part : parts_) {
      const std::vector<uint32_t> rows(part.keys.begin(), part.keys.end());
      const bool sparse = IsSparse(job.matrices(static_cast<int>(part.matrix)));
      Section& section = sections_.emplace_back();
      section.count = static_cast<uint32_t>(rows.size());
      section.matrix = static_cast<uint16_t>(part.matrix);
      if (part.precision != Precision::kFloat32 && !exact) section.encoding = Encoding::kBfloat16;
      section.keys =
          held_.emplace_back(sparse ? AsBytes(part.keys) : AsBytes<uint32_t>(rows)).view();
    }
  }

  void Pull(const Weights& weights) {
    for (size_t i = 0; i < parts_.size(); ++i) {
      Bytes reply;
      weights.Read({&sections_[i], 1}, reply);
      if (IsEmbedding(MatrixOf(i))) reply = WithMissingRows(i, reply.view());
      DecodeFloats(sections_[i].encoding, reply.data(), Values(i).size(), Values(i).data());
    }
  }

  void PullSquares(const Weights& weights) {
    for (size_t i = 0; i < sections_.size(); ++i) {
      if (!UsesAdam(MatrixOf(i))) sections_[i].encoding = Encoding::kSquares;
    }
    Pull(weights);
  }

  // Copies the gradients, after which the batch may be used again.
  void Capture(uint32_t rows) {
    rows_ = rows;
    for (size_t i = 0; i < parts_.size(); ++i) {
      pushed_ += std::ssize(Values(i)) - std::ranges::count(Values(i), 0);
      const Encoding encoding = sections_[i].encoding;
      Bytes& values = held_.emplace_back();
      if (IsEmbedding(MatrixOf(i))) AddMarks(parts_[i], values);
      EncodeFloats(encoding, Values(i).data(), Values(i).size(),
                   values.Extend(Values(i).size() * ValueBytes(encoding)));
      sections_[i].values = values.view();
    }
  }

  // Returns how many rows it covers.
  uint32_t Push(Weights& weights, DenseWindow& window) {
    NJ_CHECK(weights.Check(sections_).ok());
    window.Take(sections_);
    weights.Apply(sections_, rows_);
    if (window.full()) weights.Apply(window.Close(), 0);
    return rows_;
  }

  uint64_t pushed() const { return pushed_; }  // Values other than 0.

 private:
  std::span<float> Values(size_t i) { return std::get<std::span<float>>(parts_[i].values); }

  const pb::MatrixSpec& MatrixOf(size_t i) const { return job_->matrices(sections_[i].matrix); }

  // These two follow embedding_sections.h.
  Bytes WithMissingRows(size_t i, ByteView reply) const {
    const size_t row_bytes = MatrixOf(i).width() * ValueBytes(sections_[i].encoding);
    const char* next = reply.data() + MaskBytes(sections_[i].count);
    Bytes rows;
    for (size_t key = 0; key < sections_[i].count; ++key) {
      void* row = std::memset(rows.Extend(row_bytes), 0, row_bytes);
      if ((AsSpan<uint64_t>(reply)[key / 64] >> key % 64 & 1) == 0) continue;
      std::memcpy(row, std::exchange(next, next + row_bytes), row_bytes);
    }
    return rows;
  }
  static void AddMarks(const KeyedValues& part, Bytes& push) {
    if (part.keys.empty()) return;
    push.Put<uint64_t>(part.keys.size());
    char* marks = push.ExtendPadded(part.keys.size());
    for (const uint32_t count : part.counts) {
      *marks++ = static_cast<char>(kHasGradient | std::min<uint32_t>(count, kMostOccurrences));
    }
  }

  const pb::JobSpec* job_;
  std::vector<KeyedValues> parts_;
  std::vector<Section> sections_;
  std::vector<Bytes> held_;
  uint32_t rows_ = 0;
  uint64_t pushed_ = 0;
};

class Replay {
 public:
  explicit Replay(const pb::JobSpec& job) : job_(job), weights_(OrThrow(InitialWeights(job, 0))) {}

  // `lanes` steps at a time are computed side by side, from the same weights.
  void Train(StepSource& source, size_t delay, size_t lanes) {
    // One for each worker, as a batch remembers its earlier steps.
    std::vector<std::unique_ptr<Batch>> batches(job_.workers());
    for (auto& batch : batches) batch = NewBatch(job_);
    for (size_t task = 0; task < batches.size(); ++task) samplers_.emplace_back(job_);
    const pb::JobShape shape = ShapeOf(job_);
    DenseWindow window(shape, 0, RunWhenAwaited);
    std::deque<Frame> in_flight;
    for (uint64_t step = 0, idle = 0; idle < job_.workers();) {
      std::vector<std::future<std::optional<Frame>>> frames;
      for (size_t lane = 0; lane < lanes; ++lane) {
        const auto& batch = batches[step % batches.size()];
        frames.push_back(std::async(lanes > 1 ? std::launch::async : std::launch::deferred,
                                    &Replay::Compute, this, std::ref(source), step++, batch.get()));
      }
      for (auto& future : frames) {
        std::optional<Frame> frame = future.get();
        idle = frame ? 0 : idle + 1;
        if (frame) values_pushed_ += frame->pushed();
        if (frame) in_flight.push_back(*std::move(frame));
      }
      for (; in_flight.size() > delay; in_flight.pop_front()) {
        rows_pushed_ += in_flight.front().Push(*weights_, window);
      }
    }
    for (Frame& frame : in_flight) frame.Push(*weights_, window);
    pb::EvalSums sums;
    SampledRows sample = OrThrow(SampledRows::Join(job_, sample_.view()));
    for (Rows rows; sample.Take(kScoredRows, rows);) Score(rows, *batches[0], sums);
    bias_shift_ = job_.latest_level() ? 0 : BiasShift(sums, totals_);
    averages_ = AverageColumns(job_, sums);
  }

  uint64_t values_pushed() const { return values_pushed_; }

  Metrics Evaluate(InputSurvey test) const {
    test.spec = job_.input();
    pb::EvalSums sums;
    const auto batch = NewBatch(job_);
    ReadAll(test, [&](const Rows& rows) { Score(rows, *batch, sums); });
    return Summarize(sums);
  }

 private:
  static constexpr size_t kScoredRows = 32768;

  void Score(const Rows& rows, Batch& batch, pb::EvalSums& sums) const {
    Frame frame(job_, batch.Hold(rows), true);
    frame.Pull(*weights_);
    std::vector<float> scores;
    for (const float score : batch.Score()) scores.push_back(score + bias_shift_);
    const auto pull_squares = [&] { frame.PullSquares(*weights_); };
    if (rows.chances.empty()) {
      ApplyAverages(job_.input(), averages_, batch, rows, scores);
    } else {
      AddColumnSums(job_.input(), batch, rows, scores, sums);
      AddZeros(job_, batch, rows, sums);
      batch.Unlearn(rows, pull_squares, scores);
    }
    AddScores(KindOf(job_.model()).traits().score.value(), rows, scores, sums);
  }

  void CountAndSample(uint64_t step, const Rows& rows, size_t before, Bytes& sample) {
    const std::lock_guard lock(mutex_);
    samplers_[step % samplers_.size()].Draw(rows, before, sample);
    for (size_t row = 0; row < rows.size(); ++row) {
      const double weight = rows.weights.empty() ? 1 : rows.weights[row];
      AddCounters(AsCounters({.rows = 1, .weight = weight, .labels = weight * rows.labels[row]}),
                  counters_);
    }
    *totals_.mutable_labels() = LabelsIn(counters_);
    totals_.set_rows(totals_.labels().rows());
  }

  std::optional<Frame> Compute(StepSource& source, uint64_t step, Batch* batch) {
    batch->Clear();
    Bytes sample;
    size_t added = 0;
    const uint32_t rows = source.Fill(step, [&](const Rows& some) {
      batch->Add(some);
      CountAndSample(step, some, added, sample);
      added += some.size();
    });
    if (rows == 0) return std::nullopt;
    VisitDrawn(job_.input(), sample.view(), std::bind_front(&Batch::NoteSampled, batch));
    std::vector<KeyedValues> parts = batch->Seal();
    Frame(job_, parts, false).Pull(*weights_);
    batch->Learn({static_cast<TaskId>(step % job_.workers()), step / job_.workers(), rows_pushed_});
    KeepDrawn(job_.input(), batch->residuals(), {}, sample.view(),
              std::bind_front(&Batch::AddOwnGradients, batch, rows_pushed_),
              [this](uint64_t, ByteView row) {
                const std::lock_guard lock(mutex_);
                sample_.Append(row);
              });
    for (KeyedValues& part : parts) part = batch->NarrowedPush(part.matrix).value_or(part);
    Frame frame(job_, parts, false);
    frame.Capture(rows);
    return frame;
  }

  const pb::JobSpec& job_;
  std::unique_ptr<Weights> weights_;
  uint64_t rows_pushed_ = 0;
  uint64_t values_pushed_ = 0;
  std::vector<LevelSampler> samplers_;  // One for each worker.
  std::mutex mutex_;                    // For the next two.
  Bytes sample_;
  pb::Counters counters_;
  pb::TrainedTotals totals_;
  float bias_shift_ = 0;
  pb::ColumnAverages averages_;
};

void AddJobOptions(CLI::App& app, JobOptions& options) {
  app.add_option("--workers", options.workers);
  app.add_option("--staleness", options.staleness);
  app.add_option("--weights", options.weights);
  app.add_option("--matrices", options.matrices);
  app.add_option("--epochs", options.epochs);
  app.add_option("--learning-rate", options.learning_rate);
  app.add_option("--l1", options.l1);
  app.add_option("--l2", options.l2);
  app.add_option("--rank", options.rank);
  app.add_option("--step-rows", options.step_rows);
  app.add_option("--seed", options.seed);
  app.add_option("--latest-level", options.latest_level, "1 keeps the last rows' level");
}

int Main(int argc, char** argv) {
  CLI::App app("Replays a job in one process");
  DataSet data;
  JobOptions options;
  FreshClicks fresh;
  std::optional<double> delay;
  std::optional<float> beta;
  std::optional<float> least_push;
  bool plain_adam = false;
  size_t lanes = 1;
  uint32_t cores = 32;
  std::optional<double> in_flight;
  std::optional<double> window;
  data.AddOptions(app);
  AddJobOptions(app, options);
  fresh.AddOptions(app);
  app.add_option("--beta", beta);
  app.add_flag("--adam", plain_adam, "In place of Shampoo");
  app.add_option("--least-push", least_push, "0 turns thinning off");
  app.add_option("--delay", delay, "In windows. Default: the most that turns and the bound allow");
  app.add_option("--cores", cores, "Of the cluster whose defaults the job gets");
  app.add_option("--in-flight", in_flight, "The limit on rows in flight, as a share of the job");
  app.add_option("--window", window, "As a share of the job");
  app.add_option("--threads", lanes, "At most one for each worker");
  CLI11_PARSE(app, argc, argv);

  data.Survey();
  InputSurvey train = data.train();
  if (fresh.rows > 0) train.estimated_rows = fresh.rows;
  options.model = data.model();
  if (options.model == pb::JobSpec::DEEP) options.span_steps = 1;  // A replay has one lane.
  if (options.model == pb::JobSpec::DEEP && options.epochs > 1) {
    throw std::runtime_error("a replay cannot restart the embeddings, so deep takes one epoch");
  }
  if (plain_adam) options.optimizer = pb::MatrixSpec::WINDOW_ADAM;
  pb::JobSpec job;
  const absl::Status status =
      CompleteJob(options, train, {cores, uint64_t{cores} << 31}, nullptr, job);
  if (!status.ok()) throw std::runtime_error(std::string(status.message()));
  const auto rows = static_cast<double>(train.estimated_rows * job.epochs());
  if (in_flight) job.set_rows_in_flight(std::llround(*in_flight * rows));
  if (window) job.set_window_rows(std::llround(*window * rows));
  if (least_push) job.set_least_push(*least_push);
  job.set_servers(1);
  job.set_id(absl::StrCat("replay-", getpid()));
  job.set_out(std::filesystem::temp_directory_path());  // For the restart points of archives.
  for (auto& matrix : *job.mutable_matrices()) {
    matrix.set_beta(beta.value_or(matrix.beta()));
  }

  const double windows = delay.value_or(static_cast<double>(RowsInFlight(job)) /
                                        static_cast<double>(job.window_rows()));
  const double steps = windows * static_cast<double>(job.window_rows()) / job.step_rows();
  Replay replay(job);
  replay.Train(*MakeStepSource(job, train, fresh), static_cast<size_t>(std::max(steps - 1, 0.0)),
               std::min<size_t>(lanes, job.workers()));
  RemoveBlob(JoinUrl(JoinUrl(job.out(), ".restart-points"), job.id())).IgnoreError();
  std::cout << absl::StrFormat(
                   R"({"workers": %d, "step_rows": %d, "epochs": %d, "pushed": %d, "eval": %s})",
                   job.workers(), job.step_rows(), job.epochs(), replay.values_pushed(),
                   ToJson(replay.Evaluate(data.test())))
            << '\n';
  return 0;
}

}  // namespace
}  // namespace nightjar

int main(int argc, char** argv) try {
  return nightjar::Main(argc, argv);
} catch (const std::exception& error) {
  std::cerr << error.what() << '\n';
  return 1;
}
