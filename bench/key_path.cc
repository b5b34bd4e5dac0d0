// Times each stage that a logistic weight's key passes between a worker and a shard's replicas, on
// one thread and without a network.
#include <absl/strings/str_format.h>

#include <CLI/CLI.hpp>
#include <map>
#include <random>
#include <unordered_set>

#include "core/protocol/packed_rows.h"
#include "core/replica/changes.h"
#include "core/session/read.h"
#include "core/session/step_builder.h"
#include "core/table/testing.h"
#include "io/os/process.h"

namespace nightjar {
namespace {

constexpr uint32_t kWindowsInRound = 24;

// The defaults are those of a night of 12 billion rows.
struct Options {
  uint32_t shards = 64;
  uint32_t matrices = 20;
  uint64_t weights = 62'500'000;  // These two for each shard.
  uint32_t keys = 15'000;
  uint32_t window = 60;
  uint32_t rounds = 3;
};

pb::JobShape MakeJob(const Options& options, uint32_t shards) {
  const uint64_t rows = options.weights / options.matrices * shards;
  pb::JobShape job = TestJob(
      shards, std::vector(options.matrices, TestMatrix(pb::MatrixSpec::WINDOW_ADAGRAD, rows, 1)));
  job.set_window_rows(options.window);  // Each step covers one row.
  return job;
}

// Distinct keys, drawn with Zipf exponent 1.25 and scattered over the table.
std::vector<Key> DrawKeys(size_t count, uint64_t rows, std::mt19937_64& random) {
  // Beyond the ranks that nearly every step has, which would take long to draw.
  const size_t sure = count / 4;
  std::uniform_real_distribution<double> uniform(0.01, 1);
  std::unordered_set<Key> ranks;
  while (ranks.size() < sure) ranks.insert(ranks.size());
  while (ranks.size() < count) {
    ranks.insert(static_cast<Key>(static_cast<double>(sure) * std::pow(uniform(random), -4) / 4));
  }
  std::vector<Key> keys;
  for (const Key rank : ranks) keys.push_back(Mix64(rank) % rows);
  return keys;
}

class Stopwatch {
 public:
  // Charges the time since the last call to `stage`, unless that is empty.
  void Lap(const std::string& stage = "") {
    timespec now{};
    clock_gettime(CLOCK_THREAD_CPUTIME_ID, &now);
    const int64_t nanos = now.tv_sec * 1'000'000'000 + now.tv_nsec;
    const int64_t passed = nanos - std::exchange(last_, nanos);
    if (!stage.empty()) round_[stage] += passed;
  }
  void EndRound() {
    for (auto& [stage, nanos] : round_) rounds_[stage].push_back(std::exchange(nanos, 0));
  }
  void Print(const char* role, double keys_in_round) {
    absl::PrintF("%s, median ns a key:", role);
    for (auto& [stage, nanos] : rounds_) {
      std::ranges::sort(nanos);
      absl::PrintF("  %s %.2f", stage, nanos[nanos.size() / 2] / keys_in_round);
    }
    absl::PrintF("\n");
  }

 private:
  int64_t last_ = 0;
  std::map<std::string, int64_t> round_;
  std::map<std::string, std::vector<int64_t>> rounds_;
};

void TimeWorker(const Options& options) {
  const pb::JobShape job = MakeJob(options, options.shards);
  std::mt19937_64 random(1);
  const size_t count = size_t{options.keys} * options.shards / options.matrices;
  std::vector<std::vector<Key>> sets;
  for (const auto& matrix : job.matrices()) sets.push_back(DrawKeys(count, matrix.rows(), random));
  std::vector<float> values(count, 1);
  const std::string ones(size_t{4} * options.keys + 4096, '\x3f');
  StepBuilder step(job);
  Stopwatch watch;
  for (uint32_t round = 0; round < 10 * options.rounds; ++round) {
    watch.Lap();
    std::vector<ReadPart> parts;
    for (MatrixId matrix = 0; matrix < options.matrices; ++matrix) {
      parts.push_back({RouteKeys(job, matrix, sets[matrix]).value(), 0, Encoding::kBfloat16});
    }
    watch.Lap("route");
    Read read = Read::Create(job, parts, 0).value();
    for (ShardId shard = 0; shard < options.shards; ++shard) {
      size_t bytes = 0;
      for (const ReadPart& part : parts) bytes += PadTo8(part.keys->CountIn(shard) * size_t{2});
      NJ_CHECK(read.Accept({.shard = shard}, Bytes(ByteView(ones).substr(0, bytes))));
    }
    for (size_t part = 0; part < parts.size(); ++part) NJ_CHECK(read.Get(part, values).ok());
    watch.Lap("receive");
    for (const ReadPart& part : parts) NJ_CHECK(step.Push(*part.keys, values, part.encoding).ok());
    step.Build({}, std::vector<TaskClock>(options.matrices));
    watch.Lap("push");
    watch.EndRound();
  }
  watch.Print("worker", 1.0 * options.keys * options.shards);
}

std::vector<Bytes> DrawSteps(const Options& options, const pb::JobShape& job) {
  std::mt19937_64 random(1);
  std::vector<Bytes> steps;
  StepBuilder step(job);
  while (steps.size() < size_t{kWindowsInRound} * options.window) {
    for (MatrixId matrix = 0; matrix < options.matrices; ++matrix) {
      const auto keys = DrawKeys(options.keys / options.matrices, job.matrices(0).rows(), random);
      const std::vector<float> gradients(keys.size(), 1);
      NJ_CHECK(step.Push(**RouteKeys(job, matrix, keys), gradients, Encoding::kBfloat16).ok());
    }
    steps.push_back(std::move(step.Build({}, std::vector<TaskClock>(options.matrices))[0]));
  }
  return steps;
}

void TimeServer(const Options& options) {
  const pb::JobShape job = MakeJob(options, 1);
  const std::vector<Bytes> steps = DrawSteps(options, job);
  const auto primary = Weights::Create(job, 0).value();
  const auto backup = Weights::Create(job, 0).value();
  Ledger primary_ledger(job);
  Ledger backup_ledger(job);
  PushMerger merger(job);
  RowUnpacker unpacker;
  Step step;
  Stopwatch watch;
  size_t logged = 0;
  Bytes entry = StartEntry();
  const StepNumber total = StepNumber{options.rounds} * kWindowsInRound * options.window;
  for (StepNumber number = 0; number < total; ++number) {
    const Bytes frame(steps[number % steps.size()].view());
    watch.Lap();
    NJ_CHECK(ParseStep(job, frame.view(), step).ok() && unpacker.Unpack(job, step.sections) &&
             primary->Check(step.sections).ok());
    watch.Lap("check");
    Bytes reply;
    reply.Reserve(frame.size());
    primary->Read(step.sections, reply);
    watch.Lap("read");
    step.header = {0, 1, number, number, {.rows = 1}};
    for (Section& section : step.sections) {
      NJ_CHECK(merger.Take(section));
      section = {{number, 0, section.matrix, section.encoding}};
    }
    const bool closes = (number + 1) % options.window == 0;
    closes ? AddChange(entry, step, merger) : AddChange(entry, step);
    watch.Lap("merge");
    if (!closes) continue;
    NJ_CHECK(PlayEntry(job, entry.view(), primary_ledger, /*checked=*/true).ok() &&
             PlayEntry(job, entry.view(), *primary, /*checked=*/true).ok());
    watch.Lap("apply");
    NJ_CHECK(PlayEntry(job, entry.view(), backup_ledger).ok() &&
             PlayEntry(job, entry.view(), *backup).ok());
    watch.Lap("backup");
    // A backup queues windows, and applies many at once.
    if ((number + 1) % (StepNumber{kWindowsInRound} * options.window) == 0) {
      backup->Read({}, reply);
      watch.Lap("backup");
      watch.EndRound();
    }
    logged += std::exchange(entry, StartEntry()).size();
  }
  const auto keys = static_cast<double>(total * options.keys);
  watch.Print("server", keys / options.rounds);
  absl::PrintF("%.2f bytes of log a key\n", static_cast<double>(logged) / keys);
}

}  // namespace
}  // namespace nightjar

int main(int argc, char** argv) try {
  nightjar::Options options;
  CLI::App app("Times the stages between a worker's keys and a shard's tables.");
  app.add_option("--shards", options.shards);
  app.add_option("--matrices", options.matrices);
  app.add_option("--weights", options.weights, "In each shard");
  app.add_option("--keys", options.keys, "In a step, for each shard");
  app.add_option("--window", options.window, "In steps");
  app.add_option("--rounds", options.rounds);
  CLI11_PARSE(app, argc, argv);
  nightjar::TuneProcess();
  nightjar::TimeWorker(options);
  nightjar::TimeServer(options);
} catch (const std::exception& error) {
  std::fprintf(stderr, "%s\n", error.what());
  return 1;
}
