#include "cli/submit/other_releases.h"

#include <absl/strings/str_cat.h>
#include <absl/strings/str_join.h>

#include "cli/submit/roster.h"

namespace nightjar {

// A record outlasts delegates that were killed, so only those that answer count.
absl::StatusOr<std::string> NameAgentsOfOtherReleases(const JobStore& store) {
  constexpr size_t kMostNamed = 5;
  NJ_ASSIGN_OR_RETURN(const LiveDelegates live, store.ListDelegates());
  std::vector<std::string> names;
  for (const pb::Delegates& delegates : live.of_other_releases) {
    for (const pb::AgentRecord& agent : AskDelegates(store, delegates).ours) {
      names.push_back(agent.machine().name());
    }
  }
  if (names.empty()) return "";
  const size_t more = names.size() - std::min(names.size(), kMostNamed);
  names.resize(names.size() - more);
  return absl::StrCat(
      "some agents are of another release than this program: ", absl::StrJoin(names, ", "),
      more > 0 ? absl::StrCat(" and ", more, " more") : "");
}

absl::Status CheckEarlierReleaseHasLeft(const JobStore& store, const pb::CurrentJob& current) {
  if (current.job().empty() || current.version() == RecordVersion()) return absl::OkStatus();
  NJ_ASSIGN_OR_RETURN(const std::string others, NameAgentsOfOtherReleases(store));
  if (others.empty()) return absl::OkStatus();
  return absl::FailedPreconditionError(
      absl::StrCat(others, ". The cluster's jobs are theirs until they are stopped or upgraded"));
}

}  // namespace nightjar
