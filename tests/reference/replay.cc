// Replays a job of any number of workers in one process, with the product's defaults, batches and
// weights but no cluster. It is the quick way to see what a step size or a delay costs in quality.
// Workers take turns, and each push lands a fixed number of pushes after its read.

#include <absl/strings/str_format.h>

#include <deque>
#include <future>
#include <iostream>

#include "data_set.h"
#include "model_io/metrics.h"
#include "models/model_kind.h"
#include "step_sources.h"
#include "submit/defaults.h"
#include "weights/arithmetic.h"
#include "weights/weights.h"

namespace nightjar {
namespace {

// A step as the one shard gets it.
class Frame {
 public:
  Frame(const pb::JobSpec& job, std::vector<KeyedValues> parts, bool exact)
      : parts_(std::move(parts)) {
    for (const KeyedValues& part : parts_) {
      const std::vector<uint32_t> rows(part.keys.begin(), part.keys.end());
      const bool sparse = IsSparse(job.matrices(static_cast<int>(part.matrix)));
      Section& section = sections_.emplace_back();
      section.count = static_cast<uint32_t>(rows.size());
      section.matrix = static_cast<uint16_t>(part.matrix);
      if (part.precision == Precision::kBfloat16 && !exact) section.encoding = Encoding::kBfloat16;
      section.keys =
          held_.emplace_back(sparse ? AsBytes(part.keys) : AsBytes<uint32_t>(rows)).view();
    }
  }

  void Pull(const Weights& weights) {
    for (size_t i = 0; i < parts_.size(); ++i) {
      Bytes reply;
      weights.Read({&sections_[i], 1}, reply);
      DecodeFloats(sections_[i].encoding, reply.data(), Values(i).size(), Values(i).data());
    }
  }

  // Copies the gradients, after which the batch may be used again.
  void Capture(uint32_t rows) {
    rows_ = rows;
    for (size_t i = 0; i < parts_.size(); ++i) {
      const Encoding encoding = sections_[i].encoding;
      Bytes& values = held_.emplace_back();
      EncodeFloats(encoding, Values(i).data(), Values(i).size(),
                   values.Extend(Values(i).size() * ValueBytes(encoding)));
      sections_[i].values = values.view();
    }
  }

  // Returns how many rows it covers.
  uint32_t Push(Weights& weights) const {
    NJ_CHECK(weights.Check(sections_).ok());
    weights.Apply(sections_, rows_);
    return rows_;
  }

 private:
  std::span<float> Values(size_t i) { return std::get<std::span<float>>(parts_[i].values); }

  std::vector<KeyedValues> parts_;
  std::vector<Section> sections_;
  std::vector<Bytes> held_;
  uint32_t rows_ = 0;
};

class Replay {
 public:
  explicit Replay(const pb::JobSpec& job) : job_(job), weights_(OrThrow(Weights::Create(job, 0))) {}

  // `lanes` steps at a time are computed side by side, from the same weights.
  void Train(StepSource& source, size_t delay, size_t lanes) {
    // One for each worker, as a batch remembers its earlier steps.
    std::vector<std::unique_ptr<Batch>> batches(job_.workers());
    for (auto& batch : batches) batch = NewBatch(job_);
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
        if (frame) in_flight.push_back(*std::move(frame));
      }
      for (; in_flight.size() > delay; in_flight.pop_front()) {
        rows_pushed_ += in_flight.front().Push(*weights_);
      }
    }
    for (const Frame& frame : in_flight) frame.Push(*weights_);
  }

  Metrics Evaluate(InputSurvey test) const {
    test.spec = job_.input();
    pb::EvalSums sums;
    const auto batch = NewBatch(job_);
    ReadAll(test, [&](const Rows& rows) {
      Frame(job_, batch->Hold(rows), true).Pull(*weights_);
      AddScores(KindOf(job_.model()).traits().score.value(), rows, batch->Score(), sums);
    });
    return Summarize(sums);
  }

 private:
  std::optional<Frame> Compute(StepSource& source, uint64_t step, Batch* batch) const {
    batch->Clear();
    const uint32_t rows = source.Fill(step, *batch);
    if (rows == 0) return std::nullopt;
    std::vector<KeyedValues> parts = batch->Seal();
    Frame(job_, parts, false).Pull(*weights_);
    batch->Learn({static_cast<TaskId>(step % job_.workers()), step / job_.workers(), rows_pushed_});
    for (KeyedValues& part : parts) part = batch->NarrowedPush(part.matrix).value_or(part);
    Frame frame(job_, parts, false);
    frame.Capture(rows);
    return frame;
  }

  const pb::JobSpec& job_;
  std::unique_ptr<Weights> weights_;
  uint64_t rows_pushed_ = 0;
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
}

int Main(int argc, char** argv) {
  CLI::App app("Replays a job in one process");
  DataSet data;
  JobOptions options;
  FreshClicks fresh;
  std::optional<double> delay;
  std::optional<float> beta;
  size_t lanes = 1;
  uint32_t cores = 32;
  std::optional<double> in_flight;
  std::optional<double> window;
  data.AddOptions(app);
  AddJobOptions(app, options);
  fresh.AddOptions(app);
  app.add_option("--beta", beta);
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
  pb::JobSpec job;
  const absl::Status status =
      CompleteJob(options, train, {cores, uint64_t{cores} << 31}, nullptr, job);
  if (!status.ok()) throw std::runtime_error(std::string(status.message()));
  const auto rows = static_cast<double>(train.estimated_rows * job.epochs());
  if (in_flight) job.set_rows_in_flight(std::llround(*in_flight * rows));
  if (window) job.set_window_rows(std::llround(*window * rows));
  job.set_servers(1);
  job.set_out(std::filesystem::temp_directory_path());  // For the restart points of archives.
  for (auto& matrix : *job.mutable_matrices()) matrix.set_beta(beta.value_or(matrix.beta()));

  const double windows = delay.value_or(static_cast<double>(RowsInFlight(job)) /
                                        static_cast<double>(job.window_rows()));
  const double steps = windows * static_cast<double>(job.window_rows()) / job.step_rows();
  Replay replay(job);
  replay.Train(*MakeStepSource(job, train, fresh), static_cast<size_t>(std::max(steps - 1, 0.0)),
               std::min<size_t>(lanes, job.workers()));
  std::cout << absl::StrFormat(R"({"workers": %d, "step_rows": %d, "epochs": %d, "eval": %s})",
                               job.workers(), job.step_rows(), job.epochs(),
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
