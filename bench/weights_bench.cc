// Times one copy of a shard's logistic weights under Zipf keys, with no network or log.
#include <absl/strings/str_format.h>
#include <sys/resource.h>

#include <CLI/CLI.hpp>
#include <cmath>
#include <ctime>
#include <filesystem>
#include <unordered_set>

#include "core/table/testing.h"
#include "job/testing.h"
#include "registry/model_io/export.h"

namespace nightjar {
namespace {

struct Options {
  uint64_t rows = 25'000'000;
  uint32_t matrices = 20;
  uint32_t keys = 25'000;
  uint32_t workers = 800;
  uint32_t group = 4;
  uint64_t pushes = 100'000'000;
  bool fill = false;
  std::string folder;
};

double CpuSeconds() { return static_cast<double>(std::clock()) / CLOCKS_PER_SEC; }

template <typename Work>
double Timed(Work work) {
  const double start = CpuSeconds();
  work();
  return CpuSeconds() - start;
}

// Sections of distinct rows, drawn with Zipf exponent 1.15 and scattered over the matrix.
class Frames {
 public:
  explicit Frames(const Options& options)
      : options_(options),
        count_(options.keys / options.matrices),
        values_(count_, ToBfloat16(0.01F)) {
    const uint64_t rows = options.rows / options.matrices;
    std::mt19937_64 random(1);
    std::uniform_real_distribution<double> uniform(std::pow(rows, -0.15), 1);
    while (pool_.size() < 4'000'000) {
      for (std::unordered_set<uint32_t> drawn; drawn.size() < count_;) {
        const auto rank = static_cast<uint64_t>(std::pow(uniform(random), -1 / 0.15));
        if (drawn.insert(Mix64(rank) % rows).second) pool_.push_back(Mix64(rank) % rows);
      }
    }
  }

  // Copies the keys, as a frame arrives in cache.
  std::span<const Section> Next() {
    const size_t sets = pool_.size() / count_;
    sections_.clear();
    keys_.resize(size_t{count_} * options_.matrices);
    for (uint16_t matrix = 0; matrix < options_.matrices; ++matrix) {
      // In order, but one further on each time round, so that a matrix meets new sets.
      const size_t set = (draws_ + draws_ / sets) % sets;
      ++draws_;
      const auto keys = std::span(keys_).subspan(size_t{matrix} * count_, count_);
      std::copy_n(pool_.data() + set * count_, count_, keys.data());
      sections_.push_back({{0, count_, matrix, Encoding::kBfloat16},
                           AsBytes<uint32_t>(keys),
                           AsBytes<uint16_t>(values_)});
    }
    return sections_;
  }

 private:
  const Options& options_;
  const uint32_t count_;
  const std::vector<uint16_t> values_;
  std::vector<uint32_t> pool_;
  std::vector<uint32_t> keys_;
  std::vector<Section> sections_;
  uint64_t draws_ = 0;
};

void Push(Weights& weights, Frames& frames) {
  const auto sections = frames.Next();
  NJ_CHECK(weights.Check(sections).ok());
  weights.Apply(sections, 1);
}

// Every gradient is positive, so the weights that were pushed to are negative.
void Pull(const Weights& weights, Frames& frames, Bytes& reply) {
  const auto sections = frames.Next();
  NJ_CHECK(weights.Check(sections).ok());
  reply.Resize(0);
  weights.Read(sections, reply);
  NJ_CHECK(FromBfloat16(AsSpan<uint16_t>(reply.view())[0]) <= 0);
}

// Nanoseconds for each pushed key, less the cost of making frames.
double TimeRole(const Options& options, Weights& weights, Frames& frames, bool primary) {
  const uint64_t groups = options.pushes / options.keys / options.group;
  const uint64_t steps = groups * options.group;
  Bytes reply;
  const double seconds = Timed([&] {
    for (uint64_t i = 0; i < groups; ++i) {
      for (uint32_t j = 0; j < options.group; ++j) Push(weights, frames);
      for (uint32_t j = 0; primary && j < options.group; ++j) Pull(weights, frames, reply);
    }
  });
  const double making = Timed([&] {
    for (uint64_t i = 0; i < steps * (primary ? 2 : 1); ++i) frames.Next();
  });
  return (seconds - making) * 1e9 / static_cast<double>(steps * options.keys);
}

void TouchEveryRow(const pb::JobShape& job, Weights& weights) {
  const std::vector<float> ones(1 << 16, 1);
  std::vector<Key> keys;
  for (MatrixId matrix = 0; const pb::MatrixSpec& spec : job.matrices()) {
    for (Key first = 0; first < spec.rows(); first += ones.size()) {
      keys.resize(std::min(ones.size(), spec.rows() - first));
      std::iota(keys.begin(), keys.end(), first);
      TestStep(job).Add(matrix, keys, ones).ApplyTo(weights, job.workers());
    }
    ++matrix;
  }
}

// Pushes one step between chunks.
void TimeSnapshot(Weights& weights, Frames& frames) {
  double longest = Timed([&] { weights.BeginSnapshot(); });
  double total = longest;
  size_t bytes = 0;
  for (std::optional<Bytes> chunk = Bytes(); chunk; Push(weights, frames)) {
    bytes += chunk->size();
    const double seconds = Timed([&] { chunk = weights.NextSnapshotChunk(); });
    longest = std::max(longest, seconds);
    total += seconds;
  }
  absl::PrintF("snapshot: %d MB in %.2f CPU-s, longest call %.1f ms\n", bytes / 1'000'000, total,
               longest * 1e3);
}

void TimeExport(const pb::JobShape& shape, const std::string& out, const Weights& weights) {
  pb::JobSpec job = WholeJob(shape);
  job.set_out(out);
  pb::ModelPart part;
  const double seconds = Timed([&] { part = ExportPart(job, 0, 0, 1, weights).value(); });
  absl::PrintF("export: %d MB of weights and %d MB of state in %.2f CPU-s\n",
               part.bytes() / 1'000'000, part.state_bytes() / 1'000'000, seconds);
  std::filesystem::remove_all(job.out());
}

double PeakBytes() {
  rusage usage{};
  getrusage(RUSAGE_SELF, &usage);
  return 1024.0 * static_cast<double>(usage.ru_maxrss);
}

void Run(const Options& options) {
  const auto matrix =
      TestMatrix(pb::MatrixSpec::WINDOW_ADAGRAD, options.rows / options.matrices, 1);
  pb::JobShape job = TestJob(1, std::vector(options.matrices, matrix));
  job.set_window_rows(options.workers);
  job.set_workers(options.workers);
  Frames frames(options);
  const double bytes_before = PeakBytes();
  const auto weights = Weights::Create(job, 0).value();
  if (options.fill) TouchEveryRow(job, *weights);
  TimeRole(options, *weights, frames, /*primary=*/false);  // Takes the page faults.
  const double primary = TimeRole(options, *weights, frames, /*primary=*/true);
  const double backup = TimeRole(options, *weights, frames, /*primary=*/false);
  absl::PrintF(
      "primary %.1f ns a push and pull, backup %.1f ns a push: %.0fM keys per CPU-s with 3 "
      "copies\n",
      primary, backup, 2e3 / (primary + 2 * backup));
  if (options.folder.empty()) return;
  TimeSnapshot(*weights, frames);
  TimeExport(job, options.folder + "/weights-bench", *weights);
  absl::PrintF("peak memory: %.2f bytes a weight\n",
               (PeakBytes() - bytes_before) / static_cast<double>(options.rows));
}

}  // namespace
}  // namespace nightjar

int main(int argc, char** argv) try {
  nightjar::Options options;
  CLI::App app("Times one copy of a shard's logistic weights.");
  app.add_option("--rows", options.rows, "In the shard");
  app.add_option("--matrices", options.matrices);
  app.add_option("--keys", options.keys, "In each pull and each push");
  app.add_option("--workers", options.workers, "Steps in a window");
  app.add_option("--group", options.group, "Steps that are committed together");
  app.add_option("--pushes", options.pushes, "Keys pushed in each measurement");
  app.add_flag("--fill", options.fill, "Touch every row first");
  app.add_option("--folder", options.folder, "Also time a snapshot, and an export to here");
  CLI11_PARSE(app, argc, argv);
  nightjar::Run(options);
} catch (const std::exception& error) {
  std::fprintf(stderr, "%s\n", error.what());
  return 1;
}
