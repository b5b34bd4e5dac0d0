// Where a replay's steps get their rows.
#pragma once

#include <absl/strings/str_format.h>
#include <unistd.h>

#include <atomic>
#include <filesystem>
#include <fstream>

#include "data_set.h"
#include "generate/clicks.h"
#include "models/batch.h"

namespace nightjar {

class StepSource {
 public:
  virtual ~StepSource() = default;
  // Returns how many rows it added. Step n is worker n % workers's. Workers may run side by side.
  virtual uint32_t Fill(uint64_t step, Batch& batch) = 0;

 protected:
  static uint32_t Take(SplitReader& reader, uint32_t limit, Batch& batch) {
    thread_local Rows rows;
    uint32_t taken = 0;
    for (rows.clear(); taken < limit; rows.clear()) {
      if (OrThrow(reader.Read(std::min<size_t>(kChunkRows, limit - taken), rows)) == 0) break;
      batch.Add(rows);
      taken += rows.size();
    }
    return taken;
  }
};

// The job's own splits, granted on demand.
class GrantedSplits : public StepSource {
 public:
  GrantedSplits(const pb::JobSpec& job, const InputSurvey& train)
      : job_(job),
        plan_(OrThrow(PlanInput(train, {.spec = train.spec}, job))),
        readers_(job.workers()) {}

  uint32_t Fill(uint64_t step, Batch& batch) override {
    std::optional<SplitReader>& reader = readers_[step % readers_.size()];
    uint32_t rows = 0;
    for (;;) {
      if (reader) rows += Take(*reader, job_.step_rows() - rows, batch);
      if (rows == job_.step_rows()) return rows;
      const int split = granted_++;
      if (split / plan_.train_size() >= static_cast<int>(job_.epochs())) return rows;
      reader.emplace(job_.input(), plan_.train(split % plan_.train_size()));
    }
  }

 private:
  const pb::JobSpec& job_;
  pb::InputPlan plan_;
  std::vector<std::optional<SplitReader>> readers_;
  std::atomic<int> granted_ = 0;
};

// For more rows than the disk holds: the options of `nightjar generate clicks`.
struct FreshClicks {
  uint64_t rows = 0;
  uint64_t seed = 1;
  ClickOptions clicks;

  void AddOptions(CLI::App& app) {
    app.add_option("--fresh-rows", rows, "Generate this many clicks instead of reading --data");
    app.add_option("--fresh-seed", seed);
    app.add_option("--click-rate", clicks.click_rate);
    app.add_option("--correlation", clicks.correlation);
    app.add_option("--tail", clicks.tail);
    app.add_option("--interactions", clicks.interactions);
  }
};

// Each step's text passes through a temporary file, and so through the real parser.
class GeneratedSteps : public StepSource {
 public:
  GeneratedSteps(const pb::JobSpec& job, const FreshClicks& fresh)
      : job_(job), rows_(fresh.rows), source_(PlantClicks(fresh.clicks, fresh.seed)) {}

  uint32_t Fill(uint64_t step, Batch& batch) override {
    if (step * job_.step_rows() >= rows_) return 0;
    const std::string path = std::filesystem::temp_directory_path() /
                             absl::StrFormat("nightjar-replay-%d-%d.tsv", getpid(), step);
    std::ofstream file(path);
    Draws draws(~step);
    Bytes text;
    for (uint32_t row = 0; row < job_.step_rows(); row += kChunkRows, text.Resize(0)) {
      source_->AppendRows(std::min<uint32_t>(kChunkRows, job_.step_rows() - row), 0, draws, text);
      file << text.view();
    }
    file.close();
    SplitReader reader(job_.input(), WholeFiles(OrThrow(ListBlobs(path))));
    const uint32_t rows = Take(reader, job_.step_rows(), batch);
    std::filesystem::remove(path);
    return rows;
  }

 private:
  const pb::JobSpec& job_;
  uint64_t rows_;
  std::unique_ptr<LogSource> source_;
};

inline std::unique_ptr<StepSource> MakeStepSource(const pb::JobSpec& job, const InputSurvey& train,
                                                  const FreshClicks& fresh) {
  if (fresh.rows > 0) return std::make_unique<GeneratedSteps>(job, fresh);
  return std::make_unique<GrantedSplits>(job, train);
}

}  // namespace nightjar
