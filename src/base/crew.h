// Threads that share the parts of one piece of work.
#pragma once

#include <absl/functional/function_ref.h>

#include <atomic>
#include <thread>
#include <vector>

namespace nightjar {

class Crew {
 public:
  // `member` is below size(), and no two calls at a time have the same. It must not throw.
  using Work = absl::FunctionRef<void(size_t member, size_t part)>;

  // The caller of Share is one of the members, so a crew of one starts no thread.
  explicit Crew(size_t size);
  Crew(const Crew&) = delete;
  Crew& operator=(const Crew&) = delete;
  ~Crew();

  size_t size() const { return threads_.size() + 1; }
  // Returns once each part below `parts` is done. Whoever is free takes the next part, so a member
  // that gets no processor holds nobody up. For one caller at a time.
  void Share(size_t parts, Work work);

 private:
  void TakeParts(size_t member);

  const Work* work_ = nullptr;  // Members read these two only while they hold a part.
  int parts_ = 0;
  std::atomic<int> untaken_ = 0;
  std::atomic<int> unfinished_ = 0;
  std::atomic<uint32_t> calls_ = 0;
  std::vector<std::jthread> threads_;
};

}  // namespace nightjar
