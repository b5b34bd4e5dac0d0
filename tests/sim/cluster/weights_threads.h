// Stands in for the threads that work on the servers' weights: see core/replica/weights_queue.h.
#pragma once

#include <map>

#include "sim/world/process.h"

namespace nightjar::sim {

// A task runs after a random delay. The audit learns of a committed step when a replica first
// applies it, which may thus be after a worker or the master has heard of it. So the audit can have
// tasks run early, until it knows as much as they do.
class WeightsThreads {
 public:
  explicit WeightsThreads(World& world) : world_(world) {}

  void Post(Process& process, std::function<void()> task) {
    waiting_[++posted_] = {&process, std::move(task)};
    Random& random = world_.random();
    process.Post([this, id = posted_] { Run(id); }, random.Around(random.OneIn(16) ? 200ms : 2ms));
  }

  // The oldest first.
  void RunUntil(const std::function<bool()>& enough) {
    while (!waiting_.empty() && !enough()) Run(waiting_.begin()->first);
  }
  void RunAll() {
    RunUntil([] { return false; });
  }
  // Call this when a process dies, since it may have told others of the entries that it queued.
  void RunAllOf(const Process& process) {
    for (auto next = waiting_.begin(); next != waiting_.end();) {
      if (const auto task = next++; task->second.process == &process) Run(task->first);
    }
  }

 private:
  struct Waiting {
    const Process* process;
    std::function<void()> task;
  };

  void Run(uint64_t id) {
    if (const auto found = waiting_.extract(id)) found.mapped().task();
  }

  World& world_;
  uint64_t posted_ = 0;
  std::map<uint64_t, Waiting> waiting_;
};

}  // namespace nightjar::sim
