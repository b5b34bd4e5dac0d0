// What the public classes hide.
#pragma once

#include <deque>
#include <map>

#include "learn/client/worker.h"

namespace nightjar {

// The tallies of the steps that a Feed has ended, each with where its rows end. A Feed may read
// ahead of the commits, on another thread, so this is used only under Worker::Use.
using UncommittedTallies = std::deque<std::pair<Position, std::string>>;

struct Task::State {
  std::shared_ptr<Worker> worker;
  JobInfo job;
  StepBuilder step;
  pb::InputSpec input = worker->job().input();  // As this task reads it.
  std::shared_ptr<Pace> pace = std::make_shared<Pace>();
  std::shared_ptr<UncommittedTallies> tallies = std::make_shared<UncommittedTallies>();
  // By URL, for files that are granted whole: whether it is an archive or Parquet.
  std::map<std::string, bool> packed_files = {};
  bool has_feed = false;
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
