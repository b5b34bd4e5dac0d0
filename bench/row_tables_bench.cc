// Times the sparse tables of four shards, with three replicas each, and no network or log.
#include <absl/container/flat_hash_set.h>
#include <absl/strings/str_format.h>

#include <CLI/CLI.hpp>
#include <cmath>
#include <ctime>

#include "core/table/testing.h"

namespace nightjar {
namespace {

struct Options {
  double rows = 1 << 22;
  uint32_t keys = 25'000;
  uint32_t steps = 60;
  uint32_t width = 16;
  bool adagrad = false;
};

template <typename Work>
void AddTime(double& nanoseconds, Work work) {
  const std::clock_t start = std::clock();
  work();
  nanoseconds += 1e9 * static_cast<double>(std::clock() - start) / CLOCKS_PER_SEC;
}

// Distinct, with Zipf exponent 1.
std::vector<Key> DrawKeys(const Options& options, std::mt19937_64& random) {
  std::uniform_real_distribution<double> uniform;
  std::vector<Key> keys;
  for (absl::flat_hash_set<Key> drawn; keys.size() < options.keys;) {
    const auto key = static_cast<Key>(std::pow(options.rows, uniform(random)));
    if (drawn.insert(key).second) keys.push_back(key);
  }
  std::ranges::shuffle(keys, random);
  return keys;
}

void Run(const Options& options) {
  const auto rule = options.adagrad ? pb::MatrixSpec::WINDOW_ADAGRAD : pb::MatrixSpec::FLOAT_SUM;
  const pb::JobShape job = TestJob(1, {TestMatrix(rule, 0, options.width)});
  std::array<std::array<std::unique_ptr<Weights>, 3>, 4> shards;
  for (auto& replicas : shards) {
    for (auto& replica : replicas) replica = Weights::Create(job, 0).value();
  }
  const std::vector<float> ones(size_t{options.keys} * options.width, 1);
  std::mt19937_64 random(1);
  Bytes reply;
  Bytes numbers;
  double reading = 0;
  double numbering = 0;
  double applying = 0;
  std::vector<Key> keys;
  for (uint32_t step = 0; step < options.steps; ++step) {
    keys = DrawKeys(options, random);
    TestStep push(job);
    push.Add(0, keys, ones);
    for (auto& replicas : shards) {
      reply.Resize(0);
      AddTime(reading, [&] { replicas[0]->Read(push.sections(), reply); });
    }
    for (auto& replicas : shards) {
      Section section = push.sections()[0];
      AddTime(numbering, [&] { replicas[0]->Number(section, numbers); });
      for (auto& replica : replicas) AddTime(applying, [&] { replica->Apply({&section, 1}, 0); });
    }
  }
  const std::vector<float> rows = ReadRows<float>(job, *shards[0][0], 0, keys);
  NJ_CHECK(std::ranges::count(rows, 0) == 0 &&
           rows == ReadRows<float>(job, *shards[0][2], 0, keys));
  const double count = 1.0 * options.steps * options.keys * shards.size();
  absl::PrintF("ns a key: read %.1f, number %.1f, apply three times %.1f\n", reading / count,
               numbering / count, applying / count);
}

}  // namespace
}  // namespace nightjar

int main(int argc, char** argv) try {
  nightjar::Options options;
  CLI::App app("Times sparse tables under skewed keys.");
  app.add_option("--rows", options.rows, "That a shard's keys are drawn from");
  app.add_option("--keys", options.keys, "Of a step, in each shard");
  app.add_option("--steps", options.steps);
  app.add_option("--width", options.width);
  app.add_flag("--adagrad", options.adagrad, "Each step closes a window");
  CLI11_PARSE(app, argc, argv);
  nightjar::Run(options);
} catch (const std::exception& error) {
  std::fprintf(stderr, "%s\n", error.what());
  return 1;
}
