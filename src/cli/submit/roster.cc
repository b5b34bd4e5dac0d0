#include "cli/submit/roster.h"

#include <absl/strings/str_cat.h>

#include <map>

#include "cli/submit/ask.h"
#include "cluster/records/cluster_frames.h"
#include "io/os/loopback.h"

namespace nightjar {
namespace {

// The first packets between two machines can take seconds.
constexpr Duration kRosterPatience = 6s;

}  // namespace

Roster AskDelegates(const JobStore& store, const pb::Delegates& delegates,
                    const pb::Notice* notice) {
  std::vector<std::string> addresses;
  for (const pb::Seat& seat : delegates.seats()) addresses.push_back(seat.address());
  pb::ClusterMessage question;
  question.set_wants_roster(true);
  if (notice != nullptr) *question.mutable_notice() = *notice;
  const auto answers = AskAll(store.secret(), addresses, FrameType::kCluster,
                              question.SerializeAsString(), kRosterPatience);

  // A new delegate has not yet met every agent, so their lists are joined.
  Roster roster;
  for (const pb::Seat& seat : delegates.seats()) {
    const std::string& address = seat.address();
    if (IsLoopback(address.substr(0, address.rfind(':')))) roster.on_loopback = seat.agent();
  }
  std::map<std::string, pb::AgentRecord> by_name;
  for (size_t i = 0; i < answers.size(); ++i) {
    if (!answers[i].ok()) {
      roster.unreachable = absl::StrCat("no agent that may run the master answers (", addresses[i],
                                        ": ", answers[i].status().message(), ")");
      continue;
    }
    const auto answer = ParseCluster(FrameType::kCluster, *answers[i]);
    if (!answer || answer->roster().cluster() != delegates.cluster()) continue;
    roster.delegates.push_back(addresses[i]);
    roster.seats.push_back(delegates.seats(static_cast<int>(i)));
    for (const pb::AgentRecord& agent : answer->roster().agents()) {
      by_name[agent.machine().name()] = agent;
    }
  }
  for (auto& [name, agent] : by_name) roster.ours.push_back(std::move(agent));
  if (!roster.ours.empty()) roster.unreachable.clear();
  return roster;
}

absl::StatusOr<Roster> ReadRoster(const JobStore& store, const pb::Notice* notice) {
  NJ_ASSIGN_OR_RETURN(const LiveDelegates live, store.ListDelegates());
  Roster roster = AskDelegates(store, live.ours, notice);
  roster.strangers = live.strangers;
  return roster;
}

}  // namespace nightjar
