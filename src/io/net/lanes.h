#pragma once

#include <asio/thread_pool.hpp>
#include <functional>
#include <map>

namespace nightjar {

// A lane is a queue of background jobs that run in order. Each has a thread, started on first use.
class Lanes {
 public:
  ~Lanes() { Stop(); }

  void Run(uint32_t lane, std::function<void()> job);
  // Waits for running jobs. Queued and later ones never run.
  void Stop();

 private:
  std::map<uint32_t, asio::thread_pool> threads_;
  bool stopped_ = false;
};

}  // namespace nightjar
