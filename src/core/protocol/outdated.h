// What becomes of a job whose store has lost decisions, as by a restore from a backup.
#pragma once

#include <absl/strings/str_cat.h>

#include <string>

namespace nightjar {

inline std::string OutdatedBecause(const std::string& evidence) {
  return absl::StrCat("the store is older than the servers' state (", evidence,
                      "); restore the newest store, or start a new job");
}

}  // namespace nightjar
