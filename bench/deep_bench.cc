// Times one thread's work on a deep model's steps, with each multiplier and without a cluster.
#include <absl/strings/str_format.h>
#include <hwy/targets.h>

#include <CLI/CLI.hpp>
#include <cmath>
#include <random>

#include "io/os/processor_time.h"
#include "learn/models/deep/deep_batch.h"
#include "learn/models/deep/testing.h"

namespace nightjar {
namespace {

constexpr int kColumns = 39;
constexpr int kSteps = 40;

// Column c has 1.5^c × 10 values, and a value's chance falls as its rank rises.
Rows SkewedRows(size_t count) {
  std::mt19937_64 random(1);
  Rows rows;
  rows.columns.resize(kColumns);
  for (size_t row = 0; row < count; ++row) {
    rows.labels.push_back(random() % 30 == 0 ? 1 : 0);
    for (int column = 0; column < kColumns; ++column) {
      const double draw = std::pow(std::uniform_real_distribution()(random), 2);
      const auto rank = static_cast<uint64_t>(std::pow(10 * std::pow(1.5, column), draw));
      rows.columns[column].push_back(HashWord(Mix64(column), rank));
    }
  }
  return rows;
}

void TimeSteps(const pb::JobSpec& job, const Rows& rows, const Multiplier& multiplier,
               const std::string& name) {
  DeepBatch batch(job, multiplier);
  std::array<std::vector<double>, 3> times;
  const auto timed = [&](size_t stage, auto work) {
    const Duration before = ProcessorTime(CLOCK_THREAD_CPUTIME_ID);
    work();
    times[stage].push_back((ProcessorTime(CLOCK_THREAD_CPUTIME_ID) - before) / 1.0ns / rows.size());
  };
  std::vector<KeyedValues> parts;
  for (int step = 0; step < kSteps; ++step) {
    timed(0, [&] { parts = batch.Hold(rows); });
    for (const KeyedValues& part : parts) {
      for (uint64_t i = 0; float& value : std::get<std::span<float>>(part.values)) {
        value = static_cast<float>(Mix64(i++) % 1000) / 5000 - 0.1F;
      }
    }
    timed(1, [&] { batch.Score(); });
    timed(2, [&] { batch.Learn({}); });
  }
  for (auto& stage : times) std::ranges::sort(stage);
  absl::PrintF("%-22s %.1f ids a row. Median ns a row: number %.0f, score %.0f, learn %.0f\n", name,
               static_cast<double>(parts[0].keys.size()) / static_cast<double>(rows.size()),
               times[0][kSteps / 2], times[1][kSteps / 2], times[2][kSteps / 2]);
}

}  // namespace
}  // namespace nightjar

int main(int argc, char** argv) {
  using namespace nightjar;
  size_t step_rows = 8192;
  uint32_t width = 16;
  uint32_t cross_layers = 0;
  std::vector<uint32_t> layers = {256, 128};
  CLI::App app("Times one thread's work on a deep model's steps");
  app.add_option("--step-rows", step_rows);
  app.add_option("--width", width);
  app.add_option("--layers", layers)->delimiter(',');
  app.add_option("--cross-layers", cross_layers);
  bool fastest = false;
  app.add_flag("--fastest", fastest, "Only the multiplier that training uses");
  CLI11_PARSE(app, argc, argv);

  pb::JobSpec job;
  for (int column = 0; column < kColumns; ++column) {
    job.mutable_input()->add_columns(std::to_string(column));
    job.mutable_input()->add_encodings();
  }
  layers.push_back(1);
  AddTestNetwork(width, layers, cross_layers, 64, job);
  const Rows rows = SkewedRows(step_rows);
  for (const Multiplier* each : Multipliers()) {
    if (!fastest || each == Multipliers().back()) TimeSteps(job, rows, *each, each->name);
  }
  if (fastest || (hwy::SupportedTargets() & HWY_AVX3) == 0) return 0;
  hwy::SetSupportedTargetsForTest(HWY_AVX2);
  TimeSteps(job, rows, kFloatMultiplier, "float32 with AVX2");
  TimeSteps(job, rows, kByteMultiplier, "bytes with AVX2");
}
