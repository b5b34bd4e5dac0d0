// Times the planner and one thread's reading, splitting and hashing of any input.
//   input_bench --format criteo --data PATH_OR_URL...
#include <absl/strings/ascii.h>
#include <hwy/targets.h>

#include <CLI/CLI.hpp>
#include <algorithm>
#include <chrono>
#include <cstdio>
#include <ctime>
#include <filesystem>

#include "input/planner.h"

namespace nightjar {
namespace {

constexpr uint64_t kRowsPerRead = 512;

struct Stopwatch {
  std::chrono::steady_clock::time_point wall_start = std::chrono::steady_clock::now();
  std::clock_t cpu_start = std::clock();

  double wall() const {
    return std::chrono::duration<double>(std::chrono::steady_clock::now() - wall_start).count();
  }
  double cpu() const { return static_cast<double>(std::clock() - cpu_start) / CLOCKS_PER_SEC; }
};

absl::Status ReadAll(const InputSurvey& survey, const pb::InputPlan& plan) {
  uint64_t count = 0;
  uint64_t damaged = 0;
  uint64_t checksum = 0;  // Equal for every form of the same rows.
  Rows rows;
  const Stopwatch stopwatch;
  for (const pb::Split& split : plan.train()) {
    SplitReader reader(survey.spec, split);
    for (uint64_t read = kRowsPerRead; read == kRowsPerRead;) {
      rows.clear();
      NJ_ASSIGN_OR_RETURN(read, reader.Read(kRowsPerRead, rows));
      count += rows.size();
      damaged += rows.skipped;
      for (const Feature feature : rows.columns.empty() ? rows.features : rows.columns.back()) {
        checksum += feature;
      }
    }
  }
  const double scale = 1e9 / static_cast<double>(count);
  std::printf("%lu rows, %lu damaged, checksum %016lx: %.1f ns CPU and %.1f ns wall a row\n", count,
              damaged, checksum, stopwatch.cpu() * scale, stopwatch.wall() * scale);
  return absl::OkStatus();
}

absl::Status Run(const std::vector<std::string>& paths, const pb::InputSpec& spec, uint32_t workers,
                 int repeats) {
  const Stopwatch stopwatch;
  NJ_ASSIGN_OR_RETURN(const InputSurvey survey, SurveyInput(paths, spec));
  pb::JobSpec job;
  job.set_model(pb::JobSpec::CUSTOM);  // Its plan is in file order.
  job.set_workers(workers);
  job.set_id("input-bench");
  job.set_out(std::filesystem::temp_directory_path());
  NJ_ASSIGN_OR_RETURN(const pb::InputPlan plan, PlanInput(survey, {}, job));
  std::printf("planned %zu files as %d splits%s, about %lu rows, in %.3f s\n", survey.files.size(),
              plan.train_size(), survey.sorted_by_label ? " (interleaved)" : "",
              survey.estimated_rows, stopwatch.wall());
  for (int i = 0; i < repeats; ++i) NJ_RETURN_IF_ERROR(ReadAll(survey, plan));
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
  CLI::App app;
  app.add_option("--data", paths)->required();
  app.add_option("--format", format)->check(CLI::IsMember({"criteo", "csv", "libsvm", "ratings"}));
  app.add_option("--label", *spec.mutable_label());
  app.add_option("--numeric", numeric)->delimiter(',');
  app.add_option("--workers", workers, "How many workers to cut the input for");
  app.add_option("--repeats", repeats);
  app.add_flag_callback(
      "--avx2", [] { hwy::DisableTargets(HWY_AVX2 - 1); }, "Use no wider vectors");
  CLI11_PARSE(app, argc, argv);

  InputSpec::Format parsed{};
  InputSpec::Format_Parse(absl::AsciiStrToUpper(format), &parsed);
  spec.set_format(parsed);
  spec.mutable_numeric()->Assign(numeric.begin(), numeric.end());
  const absl::Status status = nightjar::Run(paths, spec, workers, repeats);
  if (!status.ok()) std::fprintf(stderr, "%s\n", status.ToString().c_str());
  return status.ok() ? 0 : 1;
}
