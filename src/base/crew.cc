#include "base/crew.h"

namespace nightjar {

Crew::Crew(size_t size) {
  for (size_t member = 1; member < size; ++member) {
    threads_.emplace_back([this, member](const std::stop_token& stop) {
      for (uint32_t seen = 0; !stop.stop_requested(); seen = calls_) {
        TakeParts(member);
        calls_.wait(seen);
      }
    });
  }
}

Crew::~Crew() {
  for (std::jthread& thread : threads_) thread.request_stop();
  ++calls_;
  calls_.notify_all();
}

void Crew::Share(size_t parts, Work work) {
  work_ = &work;
  parts_ = static_cast<int>(parts);
  unfinished_ = parts_;
  untaken_ = parts_;
  if (parts > 1) {
    ++calls_;
    calls_.notify_all();
  }
  TakeParts(0);
  for (int left = unfinished_; left > 0; left = unfinished_) unfinished_.wait(left);
  work_ = nullptr;
}

void Crew::TakeParts(size_t member) {
  for (int left = untaken_; left > 0; left = untaken_) {
    if (!untaken_.compare_exchange_weak(left, left - 1)) continue;
    (*work_)(member, parts_ - left);
    if (--unfinished_ == 0) unfinished_.notify_all();
  }
}

}  // namespace nightjar
