// Where a replay's steps get their rows.
#pragma once

#include <absl/functional/function_ref.h>

#include <atomic>

#include "fresh_clicks.h"
#include "learn/calibration/level.h"
#include "learn/models/batch.h"

namespace nightjar {

using RowsVisitor = absl::FunctionRef<void(const Rows&)>;

class StepSource {
 public:
  virtual ~StepSource() = default;
  // Returns how many rows it gave. Step n is worker n % workers's. Workers may run side by side.
  virtual uint32_t Fill(uint64_t step, RowsVisitor visit) = 0;
};

// The job's own splits, granted on demand.
class GrantedSplits : public StepSource {
 public:
  GrantedSplits(const pb::JobSpec& job, InputSurvey train)
      : job_(job),
        plan_(WithLevelOrders(job, OrThrow(PlanInput(train, {.spec = train.spec}, job)))),
        readers_(job.workers()) {}

  uint32_t Fill(uint64_t step, RowsVisitor visit) override {
    std::optional<SplitReader>& reader = readers_[step % readers_.size()];
    uint32_t rows = 0;
    for (;;) {
      if (reader) rows += Take(*reader, job_.step_rows() - rows, visit);
      if (rows == job_.step_rows()) return rows;
      const int split = granted_++;
      if (split / plan_.train_size() >= static_cast<int>(job_.epochs())) return rows;
      reader.emplace(job_.input(), plan_.train(split % plan_.train_size()));
    }
  }

 private:
  static uint32_t Take(SplitReader& reader, uint32_t limit, RowsVisitor visit) {
    thread_local Rows rows;
    uint32_t taken = 0;
    for (rows.clear(); taken < limit; rows.clear()) {
      if (OrThrow(reader.Read(std::min<size_t>(kChunkRows, limit - taken), rows)) == 0) break;
      visit(rows);
      taken += rows.size();
    }
    return taken;
  }

  const pb::JobSpec& job_;
  pb::InputPlan plan_;
  std::vector<std::optional<SplitReader>> readers_;
  std::atomic<int> granted_ = 0;
};

class GeneratedSteps : public StepSource {
 public:
  GeneratedSteps(const pb::JobSpec& job, const FreshClicks& fresh) : job_(job), fresh_(fresh) {}

  uint32_t Fill(uint64_t step, RowsVisitor visit) override {
    const uint64_t first = step * job_.step_rows();
    return fresh_.Read(job_.input(), first, job_.step_rows(), [&](Rows& rows) {
      for (Rows::Run& run : rows.runs) run.first_id += first;
      visit(rows);
    });
  }

 private:
  const pb::JobSpec& job_;
  const FreshClicks& fresh_;
};

inline std::unique_ptr<StepSource> MakeStepSource(const pb::JobSpec& job, const InputSurvey& train,
                                                  const FreshClicks& fresh) {
  if (fresh.rows > 0) return std::make_unique<GeneratedSteps>(job, fresh);
  return std::make_unique<GrantedSplits>(job, train);
}

}  // namespace nightjar
