// The rig's worker: the built-in trainer, with a batch that sleeps in place of the network's
// arithmetic. Reading, parsing, numbering, pacing, pulls and pushes are the product's own.
#include <fstream>
#include <random>
#include <thread>

#include "base/numbers.h"
#include "base/time_spent.h"
#include "cli/commands/commands.h"
#include "learn/client/program.h"
#include "learn/train/trainer.h"
#include "registry/model_io/features.h"
#include "settings.h"

namespace nightjar {
namespace {

constexpr float kClickRate = 0.03F;
constexpr size_t kNoiseValues = 1 << 18;

// Sleeps in naps, and counts no nap as much longer than it should be. Time during which the machine
// was stopped then does not count, just as it would not advance real arithmetic.
void SleepAsIfComputing(Duration left) {
  constexpr Duration kNap = 1ms;
  while (left > Duration::zero()) {
    const Time began = Time::clock::now();
    std::this_thread::sleep_for(std::min(left, kNap));
    left -= std::min<Duration>(Time::clock::now() - began, kNap * 5 / 4);
  }
}

// The input repeats a few files, so all of its ids would soon have rows, unlike a real night's.
// This batch therefore renames a share of the ids that occur once in a span, anew in each span.
// At the start it also reports the other ids as frequent, so that they get their rows at once.
class SleepingBatch final : public Batch {
 public:
  explicit SleepingBatch(const pb::JobSpec& job) : job_(job), real_(NewBatch(job)) {
    std::normal_distribution<float> normal(0, 0.01F);
    std::ranges::generate(noise_, [&] { return normal(random_); });
  }

  void UseCrew(Crew& crew) override { real_->UseCrew(crew); }
  void Clear() override {
    real_->Clear();
    rows_ = 0;
  }
  void Add(const Rows& rows) override {
    real_->Add(rows);
    rows_ += rows.size();
  }
  std::vector<KeyedValues> Seal() override {
    parts_ = real_->Seal();
    NJ_CHECK(std::ranges::count(parts_, true, &KeyedValues::slow) == 1);
    RenameRareIds(*std::ranges::find(parts_, true, &KeyedValues::slow));
    return parts_;
  }

  double LearnRows(size_t first, size_t count) override {
    const Time began = Time::clock::now();
    for (const KeyedValues& part : parts_) {
      const size_t keys = part.keys.size();
      if (part.slow) {
        InventGradients(part, keys * first / rows_, keys * (first + count) / rows_);
      } else {
        InventGradients(part, 0, keys);
      }
    }
    const std::chrono::duration<double, std::nano> takes(row_ns_ * static_cast<double>(count));
    SleepAsIfComputing(std::chrono::duration_cast<Duration>(takes) - (Time::clock::now() - began));
    return 0.12 * static_cast<double>(count);
  }
  // Appends the span's rows, its rare ids, and how many of those had a row.
  void EndSpan() override {
    std::ofstream(RigText("PACE_SPANS_FILE"), std::ios::app)
        << rows_ << ' ' << keys_.size() << ' ' << std::exchange(with_row_, 0) << '\n';
  }
  double Learn(const StepContext& /*step*/) override {
    const double loss = rows_ > 0 ? LearnRows(0, rows_) : 0;
    EndSpan();
    return loss;
  }

  std::span<const float> Score() override { return real_->Score(); }
  std::span<const float> residuals() const override { return real_->residuals(); }

 private:
  void RenameRareIds(KeyedValues& part) {
    static double sealed_rows = 0;  // Of all this worker's batches, which one thread seals.
    const bool filling = sealed_rows < RigNumber("PACE_FILL_ROWS");
    sealed_rows += static_cast<double>(rows_);
    const uint32_t least_count =
        filling ? job_.matrices(static_cast<int>(part.matrix)).min_count() : 1;
    const auto renamed_below = static_cast<uint64_t>(RigNumber("PACE_NEW_IDS") * 0x1p32);
    const uint64_t salt = random_();
    keys_.resize(part.keys.size());
    counts_.resize(part.keys.size());
    for (size_t i = 0; i < keys_.size(); ++i) {
      const uint64_t hash = Mix64(part.keys[i]);
      const bool renamed = part.counts[i] == 1 && hash >> 32 < renamed_below;
      keys_[i] = renamed ? part.keys[i] ^ (Mix64(hash + salt) >> 24) : part.keys[i];
      counts_[i] = renamed ? 1 : std::max(part.counts[i], least_count);
    }
    part.keys = keys_;
    part.counts = counts_;
  }

  // An id's gradient has a realistic size: small, unless its row was one of the few with a click.
  void InventGradients(const KeyedValues& part, size_t first, size_t end) {
    const size_t width = job_.matrices(static_cast<int>(part.matrix)).width();
    const uint64_t salt = random_();
    for (size_t i = first; i < end; ++i) {
      const std::span values = std::get<std::span<float>>(part.values).subspan(i * width, width);
      const uint64_t bits = Mix64(salt + i);
      const bool clicked = static_cast<float>(bits >> 40) < kClickRate * 0x1p24F;
      const float residual = clicked ? kClickRate - 1 : kClickRate;
      if (part.slow && values[0] != 0) ++with_row_;
      const float* noise = &noise_[bits % (kNoiseValues / 2)];
      for (size_t j = 0; j < width; ++j) values[j] = residual * noise[j];
      if (part.matrix == kEmbeddingMatrix) values[0] = residual;
    }
  }

  const pb::JobSpec& job_;
  const std::unique_ptr<Batch> real_;
  const double row_ns_ = RigNumber("PACE_ROW_NS");
  std::mt19937_64 random_{std::random_device()()};
  std::vector<float> noise_ = std::vector<float>(kNoiseValues);
  size_t rows_ = 0;
  size_t with_row_ = 0;
  std::vector<KeyedValues> parts_;
  std::vector<Key> keys_;  // These two replace those of the slow part.
  std::vector<uint32_t> counts_;
};

absl::Status RunSleepingWorker() try {
  Task task = JoinWithProgram({});
  StartCountingTime();
  RunTrainer(task, [](const pb::JobSpec& job) { return std::make_unique<SleepingBatch>(job); });
  return absl::OkStatus();
} catch (const Error& error) {
  return absl::InternalError(error.what());
}

}  // namespace

void AddSleepingWorkerCommand(CLI::App& app) {
  SetAction(app.add_subcommand("worker"), RunSleepingWorker);
}

}  // namespace nightjar
