// A cluster's machines, as its delegates know them.
#pragma once

#include "cluster/store/job_store.h"

namespace nightjar {

struct Roster {
  std::vector<pb::AgentRecord> ours;   // Sorted by name.
  std::vector<std::string> delegates;  // The addresses of those that answered.
  std::vector<pb::Seat> seats;         // Of the same.
  size_t strangers = 0;                // About how many have another secret.
  // Why `ours` is empty although there are delegates, as a clause.
  std::string unreachable;
  std::string on_loopback;  // A delegate that only its own machine can reach, if there is one.
};

// Blocks for a few seconds at most. The delegates pass `notice` on to the agents.
absl::StatusOr<Roster> ReadRoster(const JobStore& store, const pb::Notice* notice = nullptr);
// Likewise, for the agents of these delegates. It counts no strangers.
Roster AskDelegates(const JobStore& store, const pb::Delegates& delegates,
                    const pb::Notice* notice = nullptr);

}  // namespace nightjar
