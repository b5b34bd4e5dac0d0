#include "cli/roles/disk_watch.h"

#include <spdlog/spdlog.h>

#include "io/os/posix_disk.h"

namespace nightjar {

Time DiskWatch::Poll(Time now, Background& background, uint32_t lane) {
  static constexpr Duration kBetweenTrials = 5s;
  if (!suspected_ && !is_bad_) return Time::max();
  if (now < next_trial_) return next_trial_;
  suspected_ = false;
  auto trial = std::make_shared<absl::Status>();
  background.Run(
      lane, [root = folder_.root(), trial] { *trial = TryPosixDisk(root, 1); },
      [this, now, trial] {
        next_trial_ = now + kBetweenTrials;
        const bool fails = !trial->ok() && !absl::IsResourceExhausted(*trial);
        if (std::exchange(is_bad_, fails) == fails) return;
        fails ? spdlog::warn("offering no servers: {}", std::string(trial->message()))
              : spdlog::info("the disk takes writes again");
      });
  return next_trial_ = Time::max();
}

std::vector<uint32_t> DiskWatch::ServersOf(const std::string& job) const {
  std::vector<uint32_t> servers = folder_.ServersOf(job);
  std::erase_if(servers, [&](uint32_t server) { return forgotten_.contains({job, server}); });
  return servers;
}

}  // namespace nightjar
