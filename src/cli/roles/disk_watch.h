// Whether this machine's disk can hold servers.
//
// A master's health records are lost with that master, and the scheduler never sees them. So an
// agent whose disk takes no writes stops offering servers, which all of them see.
#pragma once

#include <set>

#include "cluster/store/state_folder.h"
#include "core/protocol/ports.h"

namespace nightjar {

class DiskWatch {
 public:
  explicit DiskWatch(StateFolder folder) : folder_(std::move(folder)) {}

  // Has the disk tried, since a server could not start or a folder could not be removed.
  void Suspect() { suspected_ = true; }
  // Returns when to call it again.
  Time Poll(Time now, Background& background, uint32_t lane);
  // The last trial write failed, and not for lack of space.
  bool is_bad() const { return is_bad_; }

  // A spent folder that cannot be removed must not keep the agent in its job.
  void Forget(const std::string& job, uint32_t server) { forgotten_.emplace(job, server); }
  // A server uses that folder again.
  void Recall(const std::string& job, uint32_t server) { forgotten_.erase({job, server}); }
  // The job's servers that have a folder here, without the forgotten ones.
  std::vector<uint32_t> ServersOf(const std::string& job) const;

 private:
  const StateFolder folder_;
  bool suspected_ = false;
  bool is_bad_ = false;
  Time next_trial_;  // Time::max() while one is under way.
  std::set<std::pair<std::string, uint32_t>> forgotten_;
};

}  // namespace nightjar
