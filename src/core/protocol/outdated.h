// What becomes of a job whose store has lost decisions, as by a restore from a backup.
#pragma once

#include <absl/strings/str_cat.h>

#include <cstdint>
#include <string>

namespace nightjar {

// In an agent's StoreMark: it has seen the store give up this job, or this run of it, for good.
inline constexpr uint64_t kSavesOfDiscardedJob = UINT64_MAX;

inline std::string OutdatedBecause(const std::string& evidence) {
  return absl::StrCat("the store is older than the servers' state (", evidence,
                      "); restore the newest store, or start over with --fresh");
}

}  // namespace nightjar
