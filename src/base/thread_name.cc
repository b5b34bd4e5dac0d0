#include "base/thread_name.h"

#include <absl/strings/str_cat.h>
#include <pthread.h>
#include <unistd.h>

#include <utility>

namespace nightjar {

void NameThread(std::string_view work, ShardId shard) {
  constexpr size_t kLongestName = 15;
  thread_local bool named = false;
  if (std::exchange(named, true) || gettid() == getpid()) return;
  const std::string name = absl::StrCat(std::string(work), "-", shard.value());
  pthread_setname_np(pthread_self(), name.substr(0, kLongestName).c_str());
}

}  // namespace nightjar
