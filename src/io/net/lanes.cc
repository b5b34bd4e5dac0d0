#include "io/net/lanes.h"

#include <asio/post.hpp>

namespace nightjar {

void Lanes::Run(uint32_t lane, std::function<void()> job) {
  if (!stopped_) asio::post(threads_.try_emplace(lane, 1).first->second, std::move(job));
}

void Lanes::Stop() {
  stopped_ = true;
  for (auto& [lane, thread] : threads_) thread.stop();
  threads_.clear();
}

}  // namespace nightjar
