// What the public classes hide.
#pragma once

#include "client/worker.h"

namespace nightjar {

struct Task::State {
  std::shared_ptr<Worker> worker;
  JobInfo job;
  StepBuilder step;
  std::shared_ptr<Pace> pace = std::make_shared<Pace>();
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
