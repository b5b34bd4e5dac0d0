#include "cli/roles/oom_watch.h"

#include <fstream>
#include <utility>

namespace nightjar {

OomWatch::OomWatch(std::string counters) : counters_(std::move(counters)), kills_(ReadKills()) {}

uint64_t OomWatch::ReadKills() const {
  std::ifstream counters(counters_);
  uint64_t count = 0;
  for (std::string name; counters >> name >> count;) {
    if (name == "oom_kill") return count;
  }
  return 0;
}

bool OomWatch::KilledLately(Time now) {
  constexpr Duration kLongestExit = 5s;  // A large process takes a while to free its memory.
  const uint64_t kills = ReadKills();
  if (kills > std::exchange(kills_, kills)) blames_until_ = now + kLongestExit;
  return now < blames_until_;
}

}  // namespace nightjar
