// What the client library spends on each key of a step: route, build the frames, decode the reply.
#include <benchmark/benchmark.h>

#include <cmath>
#include <random>

#include "core/session/read.h"
#include "core/session/step_builder.h"
#include "io/os/process.h"

namespace nightjar {
namespace {

constexpr uint32_t kMatrices = 20;
constexpr size_t kKeysInMatrix = 5000;
constexpr uint64_t kRows = 200'000'000;

pb::JobShape MakeJob(uint32_t shards) {
  TuneProcess();
  pb::JobShape job;
  job.set_servers(shards);
  for (uint32_t i = 0; i < kMatrices; ++i) {
    pb::MatrixSpec& matrix = *job.add_matrices();
    matrix.set_rows(kRows);
    matrix.set_width(1);
  }
  return job;
}

// Enough sets that no branch predictor learns them.
std::vector<std::vector<Key>> SkewedKeySets() {
  std::mt19937_64 random(1);
  std::uniform_real_distribution<double> exponent(0, std::log(kRows));
  std::vector<std::vector<Key>> sets(kMatrices, std::vector<Key>(kKeysInMatrix));
  for (auto& keys : sets) {
    for (Key& key : keys) key = Mix64(static_cast<uint64_t>(std::exp(exponent(random)))) % kRows;
  }
  return sets;
}

void CountKeys(benchmark::State& state) {
  using benchmark::Counter;
  state.counters["per_key"] =
      Counter(kMatrices * kKeysInMatrix, Counter::kIsIterationInvariantRate | Counter::kInvert);
}

void RouteOnly(benchmark::State& state) {
  const pb::JobShape job = MakeJob(state.range(0));
  const auto sets = SkewedKeySets();
  for ([[maybe_unused]] auto iteration : state) {
    for (MatrixId m = 0; m < kMatrices; ++m) benchmark::DoNotOptimize(RouteKeys(job, m, sets[m]));
  }
  CountKeys(state);
}

void WholeStep(benchmark::State& state) {
  const pb::JobShape job = MakeJob(state.range(0));
  const auto sets = SkewedKeySets();
  const std::vector<TaskClock> clocks(kMatrices);
  const std::string zeros(kMatrices * kKeysInMatrix * sizeof(float) * 2, '\0');
  std::vector<float> values(kKeysInMatrix);
  StepBuilder step(job);
  for ([[maybe_unused]] auto iteration : state) {
    std::vector<ReadPart> parts;
    for (MatrixId m = 0; m < kMatrices; ++m) {
      parts.push_back({RouteKeys(job, m, sets[m]).value()});
      NJ_CHECK(step.Push(*parts.back().keys, values).ok());
    }
    Read read = Read::Create(job, parts, 0).value();
    for (ShardId shard = 0; Bytes & frame : step.Build({}, clocks)) {
      read.AppendRequest(shard, 1, frame);
      size_t bytes = 0;
      for (const ReadPart& part : parts) bytes += PadTo8(part.keys->CountIn(shard) * sizeof(float));
      NJ_CHECK(read.Accept({.shard = shard++}, Bytes(ByteView(zeros).substr(0, bytes))));
    }
    for (MatrixId m = 0; m < kMatrices; ++m) NJ_CHECK(read.Get(m, values).ok());
  }
  CountKeys(state);
}

BENCHMARK(RouteOnly)->Arg(4)->Arg(12)->Arg(64);
BENCHMARK(WholeStep)->Arg(4)->Arg(12)->Arg(64);

}  // namespace
}  // namespace nightjar
