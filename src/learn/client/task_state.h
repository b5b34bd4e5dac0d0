// What the public classes hide.
#pragma once

#include <deque>
#include <map>

#include "data/input/encode/raw_numbers.h"
#include "learn/client/final_check.h"
#include "learn/client/worker.h"

namespace nightjar {

// What a Feed has counted in one step.
struct FedStep {
  Position end;
  std::string tallies;
  LabelSums labels;  // Only for a custom worker. The built-in trainers count their own.
};

// The steps that a Feed has ended. A Feed may read ahead of the commits, on another thread, so this
// is used only under Worker::Use.
using FedSteps = std::deque<FedStep>;

struct Task::State {
  std::shared_ptr<Worker> worker;
  JobInfo job;
  StepBuilder step;
  // As this task reads it.
  pb::InputSpec input = WithNumbersOf(worker->job().module(), worker->job().input());
  std::shared_ptr<Pace> pace = std::make_shared<Pace>();
  std::shared_ptr<FedSteps> fed = std::make_shared<FedSteps>();
  // By URL, for files that are granted whole: whether it is an archive or Parquet.
  std::map<std::string, bool> packed_files = {};
  bool has_feed = false;
  bool knows_null_words = false;         // `input` and `job` have those that training has counted.
  std::optional<LabelSums> labels = {};  // What CountLabels has given the open step.
  std::optional<FinalLosses> final_losses = {};  // Set in the attempt that runs the final check.
  float bias_shift = 0;
  std::string column_averages = {};
};

struct Pulled::State {
  std::shared_ptr<Worker> worker;
  std::shared_ptr<Pace> pace;
  ReadId id = 0;
  std::vector<std::pair<MatrixId, Clock>> clocks;
  std::optional<Read> read;  // Once it has been waited for.

  ~State() {
    if (id != 0 && !read) worker->Use([this](Session& session) { session.AbandonRead(id); });
  }
};

}  // namespace nightjar
