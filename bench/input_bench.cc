// Times the planner and one thread's reading, splitting and hashing of any input. With --step-rows,
// also what logistic regression does with the rows, short of pulling and pushing.
//   input_bench --format criteo --data PATH_OR_URL...
#include <absl/strings/ascii.h>
#include <hwy/targets.h>

#include <CLI/CLI.hpp>
#include <algorithm>
#include <chrono>
#include <cstdio>
#include <ctime>
#include <filesystem>

#include "data/input/plan/planner.h"
#include "data/input/read/tallying_reader.h"
#include "learn/models/design_matrix.h"
#include "registry/model_io/fingerprint.h"

namespace nightjar {
namespace {

struct Stopwatch {
  std::chrono::steady_clock::time_point wall_start = std::chrono::steady_clock::now();
  std::clock_t cpu_start = std::clock();

  double wall() const {
    return std::chrono::duration<double>(std::chrono::steady_clock::now() - wall_start).count();
  }
  double cpu() const { return static_cast<double>(std::clock() - cpu_start) / CLOCKS_PER_SEC; }
};

// Takes rows through a design matrix. Its stages are in wall time, as asking for CPU time is slow.
class Steps {
 public:
  Steps(const pb::InputSpec& spec, uint32_t step_rows, uint64_t weights) {
    *job_.mutable_input() = spec;
    job_.set_step_rows(step_rows);
    job_.set_servers(4);
    pb::MatrixSpec& matrix = *job_.add_matrices();
    matrix.set_rows(weights);
    for (int column = 0; column < spec.columns_size(); ++column) matrix.add_columns(column);
    for (auto& design : designs_) design = DesignMatrix::Create(job_);
  }

  void Add(const Rows& rows) {
    DesignMatrix& design = *designs_[0];
    Time(adding_, [&] { design.Add(rows); });
    held_ += rows.size();
    if (held_ < job_.step_rows()) return;
    float bias = 0;
    Time(sealing_, [&] { design.Seal(Precision::kBfloat16, values_, bias); });
    std::ranges::fill(values_, 1);
    margins_.assign(held_, 0);
    Time(multiplying_, [&] { design.Multiply(values_, margins_); });
    Time(transposing_, [&] { design.MultiplyTransposed(margins_, values_); });
    keys_ += values_.size();
    rows_ += std::exchange(held_, 0);
    Time(adding_, [&] { design.Clear(); });
    std::swap(designs_[0], designs_[1]);
  }

  void Report() {
    const auto rows = static_cast<double>(std::exchange(rows_, 0));
    const auto lap = [&](double& seconds) { return std::exchange(seconds, 0) * 1e9 / rows; };
    std::printf("  of which adding %.1f, sealing %.1f, margins %.1f, gradients %.1f; %.2f keys\n",
                lap(adding_), lap(sealing_), lap(multiplying_), lap(transposing_),
                static_cast<double>(std::exchange(keys_, 0)) / rows);
  }

 private:
  static void Time(double& seconds, const auto& work) {
    const auto start = std::chrono::steady_clock::now();
    work();
    seconds += std::chrono::duration<double>(std::chrono::steady_clock::now() - start).count();
  }

  pb::JobSpec job_;
  std::array<std::unique_ptr<DesignMatrix>, 2> designs_;  // A trainer has two, used in turn.
  std::vector<float> values_;
  std::vector<float> margins_;
  size_t held_ = 0;
  uint64_t rows_ = 0;
  uint64_t keys_ = 0;
  double adding_ = 0;
  double sealing_ = 0;
  double multiplying_ = 0;
  double transposing_ = 0;
};

absl::Status ReadAll(const InputSurvey& survey, const pb::InputPlan& plan, Steps* steps,
                     bool tallying) {
  uint64_t count = 0;
  uint64_t damaged = 0;
  uint64_t checksum = 0;  // Equal for every form of the same rows.
  Rows rows;
  const Stopwatch stopwatch;
  for (const pb::Split& split : plan.train()) {
    TallyingReader reader(survey.spec, split, SampleBound(4096, survey.estimated_rows));
    Tallies tallies;
    reader.source().Prefetch(UINT32_MAX);
    for (uint64_t read = kChunkRows; read == kChunkRows;) {
      rows.clear();
      NJ_ASSIGN_OR_RETURN(read, tallying ? reader.Read(kChunkRows, rows, tallies)
                                         : reader.source().Read(kChunkRows, rows));
      count += rows.size();
      damaged += rows.skipped;
      if (steps != nullptr) steps->Add(rows);
      for (const Feature feature : rows.columns.empty() ? rows.features : rows.columns.back()) {
        checksum += feature;
      }
    }
  }
  const double scale = 1e9 / static_cast<double>(count);
  if (tallying) std::printf("tallied ");
  std::printf("%lu rows, %lu damaged, checksum %016lx: %.1f ns CPU and %.1f ns wall a row\n", count,
              damaged, checksum, stopwatch.cpu() * scale, stopwatch.wall() * scale);
  if (steps != nullptr) steps->Report();
  return absl::OkStatus();
}

absl::Status Run(const std::vector<std::string>& paths, const pb::InputSpec& spec, uint32_t workers,
                 int repeats, uint32_t step_rows, uint64_t weights, bool tally) {
  const Stopwatch stopwatch;
  NJ_ASSIGN_OR_RETURN(InputSurvey survey, SurveyInput(paths, spec));
  pb::JobSpec job;
  job.set_model(pb::JobSpec::CUSTOM);  // Its plan is in file order.
  job.set_workers(workers);
  job.set_id("input-bench");
  job.set_out(std::filesystem::temp_directory_path());
  NJ_ASSIGN_OR_RETURN(const pb::InputPlan plan, PlanInput(survey, {}, job));
  std::printf("planned %zu files as %d splits%s, about %lu rows, in %.3f s\n", survey.files.size(),
              plan.train_size(), survey.sorted_by_label ? " (interleaved)" : "",
              survey.estimated_rows, stopwatch.wall());
  const auto steps =
      step_rows > 0 ? std::make_unique<Steps>(survey.spec, step_rows, weights) : nullptr;
  for (int i = 0; i < repeats; ++i) {
    NJ_RETURN_IF_ERROR(ReadAll(survey, plan, steps.get(), false));
    if (tally) NJ_RETURN_IF_ERROR(ReadAll(survey, plan, steps.get(), true));
  }
  return absl::OkStatus();
}

}  // namespace
}  // namespace nightjar

int main(int argc, char** argv) {
  using nightjar::pb::InputSpec;
  std::vector<std::string> paths;
  std::string format = "criteo";
  std::vector<std::string> numeric;
  InputSpec spec;
  uint32_t workers = 12;
  int repeats = 3;
  uint32_t step_rows = 0;
  uint64_t weights = 1 << 25;
  bool tally = false;
  CLI::App app;
  app.add_option("--data", paths)->required();
  app.add_option("--format", format)->check(CLI::IsMember({"criteo", "csv", "libsvm", "ratings"}));
  app.add_option("--label", *spec.mutable_label());
  app.add_option("--numeric", numeric)->delimiter(',');
  app.add_option("--workers", workers, "How many workers to cut the input for");
  app.add_option("--repeats", repeats);
  app.add_option("--step-rows", step_rows);
  app.add_option("--weights", weights, "0 keeps every key, as count does");
  app.add_flag("--tally", tally, "After each pass, make one that also fingerprints the rows");
  app.add_flag_callback(
      "--avx2", [] { hwy::DisableTargets(HWY_AVX2 - 1); }, "Use no wider vectors");
  CLI11_PARSE(app, argc, argv);

  InputSpec::Format parsed{};
  InputSpec::Format_Parse(absl::AsciiStrToUpper(format), &parsed);
  spec.set_format(parsed);
  spec.mutable_numeric()->Assign(numeric.begin(), numeric.end());
  const absl::Status status =
      nightjar::Run(paths, spec, workers, repeats, step_rows, weights, tally);
  if (!status.ok()) std::fprintf(stderr, "%s\n", status.ToString().c_str());
  return status.ok() ? 0 : 1;
}
