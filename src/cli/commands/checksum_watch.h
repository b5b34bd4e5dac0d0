// Verifies models for `nightjar metrics`. A large one takes far longer to read than a scrape may.
#pragma once

#include <future>
#include <map>
#include <optional>

#include "base/time.h"
#include "registry/model_io/manifest.h"

namespace nightjar {

// Not thread-safe.
class ChecksumWatch {
 public:
  // How long a call waits for a reading that it starts. Without `patience`, until that is done.
  explicit ChecksumWatch(std::optional<Duration> patience) : patience_(patience) {}

  // Whether the last finished reading of this version found damage. Starts another if the version
  // is new, or that reading is old.
  bool IsDamaged(const std::string& folder, const Manifest& version);

 private:
  struct Reading {
    std::string job;
    Time next{};
    bool damaged = false;
    std::future<std::pair<absl::Status, Duration>> result;  // With the time that it took.

    void TakeResult();
  };

  const std::optional<Duration> patience_;
  std::map<std::string, Reading> readings_;  // By folder.
};

}  // namespace nightjar
