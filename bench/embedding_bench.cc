// Times each stage of an embedding table's pulls and pushes, in nanoseconds of CPU for each id.
// The bytes are those of the log. Ids are drawn evenly, so nearly every one misses the caches.
#include <absl/strings/str_format.h>

#include <CLI/CLI.hpp>
#include <array>
#include <ctime>

#include "core/replica/storage_budget.h"
#include "core/session/read.h"
#include "core/session/step_builder.h"
#include "core/table/testing.h"

namespace nightjar {
namespace {

struct Settings {
  size_t rows = 20'000'000;
  size_t step_ids = 50'000;
  uint32_t width = 17;
  uint32_t servers = 3;
  float init_scale = 0;
  bool exact = false;
  bool coarse = false;
  bool numbers = true;
};

double ThreadNanos() {
  timespec now{};
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, &now);
  return 1e9 * static_cast<double>(now.tv_sec) + static_cast<double>(now.tv_nsec);
}

pb::JobShape JobOf(const Settings& settings) {
  pb::MatrixSpec matrix = TestMatrix(pb::MatrixSpec::ROWWISE_ADAGRAD, 0, settings.width);
  matrix.set_bias_values(settings.width % 2);
  matrix.set_bfloat16(!settings.exact);
  matrix.set_init_scale(settings.init_scale);
  matrix.set_min_count(5);
  return TestJob(settings.servers, {matrix});
}

class EmbeddingBench {
 public:
  explicit EmbeddingBench(const Settings& settings)
      : settings_(settings),
        job_(JobOf(settings)),
        values_(settings.step_ids * settings.width),
        gradients_(values_.size()) {
    for (ShardId shard = 0; shard < settings.servers; ++shard)
      shards_.push_back(*Weights::Create(job_, shard));
    std::mt19937 random(1);
    // One row in 32 has a click, and the others' gradients are small.
    for (size_t i = 0; i < gradients_.size(); ++i) {
      const float size = Mix64(i / settings.width) % 32 == 0 ? 1 : 0.03F;
      gradients_[i] = size * std::normal_distribution<float>()(random);
    }
  }

  // Pulls and pushes id_of(0), id_of(1) and so on, each with this count.
  void Run(const char* name, uint32_t count, const std::function<Key(size_t)>& id_of) {
    nanos_.fill(0);
    pushed_bytes_ = 0;
    std::vector<Key> keys(settings_.step_ids);
    const std::vector<uint32_t> counts(keys.size(), count);
    size_t done = 0;
    while (done < settings_.rows) {
      for (Key& key : keys) key = id_of(done++);
      Step(keys, counts);
    }
    Print(name, done);
  }

  // Writes every shard's snapshot while such steps go on, at a server's usual pace.
  void RunSnapshot(const std::function<Key(size_t)>& id_of) {
    nanos_.fill(0);
    std::vector<Key> keys(settings_.step_ids);
    const std::vector<uint32_t> counts(keys.size(), 1);
    for (const auto& shard : shards_) shard->BeginSnapshot();
    size_t done = 0;
    uint64_t bytes = pushed_bytes_ = 0;
    double nanos = 0;
    for (bool more = true; std::exchange(more, false);) {
      while (pushed_bytes_ * StorageBudget::kPace <= bytes) {
        for (Key& key : keys) key = id_of(done++);
        Step(keys, counts);
      }
      nanos -= ThreadNanos();
      for (const auto& shard : shards_) {
        const std::optional<Bytes> chunk = shard->NextSnapshotChunk();
        more |= chunk.has_value();
        bytes += chunk ? chunk->size() : 0;
      }
      nanos += ThreadNanos();
    }
    Print("in a snapshot", done);
    absl::PrintF("The snapshot: %d MB in %.0f ms, during %d ids\n", bytes / 1'000'000, nanos / 1e6,
                 done);
  }

 private:
  enum Stage { kRoute, kRead, kGet, kPush, kCheck, kApply, kStages };

  void Print(const char* name, size_t done) const {
    absl::PrintF("%-14s", name);
    for (const double nanos : nanos_) absl::PrintF("%7.1f", nanos / static_cast<double>(done));
    absl::PrintF("%7.1f", static_cast<double>(pushed_bytes_) / static_cast<double>(done));
    const TableUsage usage = shards_[0]->Usage()[0];
    absl::PrintF("%11d%7d\n", usage.rows * shards_.size(),
                 usage.bytes * shards_.size() / 1'000'000);
  }

  void Charge(Stage stage) {
    const double now = ThreadNanos();
    nanos_[stage] += now - std::exchange(since_, now);
  }

  void Step(std::span<const Key> keys, std::span<const uint32_t> counts) {
    Encoding pulled = settings_.exact ? Encoding::kFloat32 : Encoding::kBfloat16;
    Encoding pushed = settings_.exact ? Encoding::kFloat32 : Encoding::kInt8;
    if (settings_.coarse) pulled = pushed = Encoding::kCoarse;
    std::vector<Bytes> found_ids(shards_.size());
    since_ = ThreadNanos();
    const auto routed = *RouteKeys(job_, 0, keys, counts);
    Charge(kRoute);
    Read read = *Read::Create(job_, {{routed, 0, pulled}}, 0);
    for (ShardId shard = 0; shard < shards_.size(); ++shard) {
      Section section{routed->HeaderFor(shard, 0, pulled), routed->KeysIn(shard)};
      if (settings_.coarse && settings_.numbers) section.found_ids = &found_ids[shard];
      Bytes reply;
      shards_[shard]->Read({&section, 1}, reply);
      NJ_CHECK(read.Accept({.shard = shard}, std::move(reply)));
    }
    Charge(kRead);
    read.NoteMissingRows();
    NJ_CHECK(read.Get(0, values_).ok());
    Charge(kGet);
    NJ_CHECK(step_.Push(*routed, gradients_, pushed).ok());
    const TaskClock clock = steps_++;
    const std::vector<Bytes> frames = step_.Build({}, {&clock, 1});
    Charge(kPush);
    std::vector<Section> sections;
    for (size_t shard = 0; shard < shards_.size(); ++shard) {
      const ByteView frame = frames[shard].view().substr(sizeof(StepHeader));
      NJ_CHECK(ParseSections(job_, SectionKind::kStep, frame, sections).ok());
      NJ_CHECK(shards_[shard]->Check(sections).ok());
      if (!found_ids[shard].empty()) {
        sections[0].form = KeyForm::kNumbered;
        sections[0].coded_keys = found_ids[shard].view();
      }
      pushed_bytes_ += sections[0].wire_keys().size() + sections[0].values.size();
      Charge(kCheck);
      shards_[shard]->Apply(sections, 1);
      Charge(kApply);
    }
  }

  const Settings settings_;
  const pb::JobShape job_;
  StepBuilder step_{job_};
  std::vector<std::unique_ptr<Weights>> shards_;
  std::vector<float> values_;
  std::vector<float> gradients_;
  uint64_t steps_ = 0;
  uint64_t pushed_bytes_ = 0;
  std::array<double, kStages> nanos_{};
  double since_ = 0;
};

}  // namespace
}  // namespace nightjar

int main(int argc, char** argv) {
  nightjar::Settings settings;
  CLI::App app("Times an embedding table");
  app.add_option("--rows", settings.rows, "Ids with a row. As many more never get one");
  app.add_option("--step-ids", settings.step_ids);
  app.add_option("--width", settings.width, "An odd one has a bias");
  app.add_option("--servers", settings.servers);
  app.add_option("--init-scale", settings.init_scale);
  app.add_flag("--exact", settings.exact, "32-bit floats throughout");
  app.add_flag("--coarse", settings.coarse, "Rounded as in a deep model's slow lane");
  app.add_flag("!--no-numbers", settings.numbers, "A coarse push keeps its keys");
  CLI11_PARSE(app, argc, argv);

  nightjar::EmbeddingBench bench(settings);
  const size_t rows = settings.rows;
  absl::PrintF(
      "ids             route   read    get   push  check  apply  bytes       rows     MB\n");
  bench.Run("admitted", 5, [](size_t i) { return i; });
  bench.Run("with a row", 1, [rows](size_t i) { return nightjar::Mix64(i) % rows; });
  bench.Run("first seen", 3, [rows](size_t i) { return rows + i; });
  bench.Run("seen again", 1, [rows](size_t i) { return rows + i; });
  size_t unseen = 2 * rows;
  const auto mixed = [&](size_t i) { return i % 2 == 0 ? nightjar::Mix64(i) % rows : unseen++; };
  bench.Run("half of each", 1, mixed);
  bench.RunSnapshot(mixed);
}
