// Finds broken links between processes that both still reach the master, and picks the end to move.
#pragma once

#include <map>
#include <set>

#include "core/master/judgement/liveness.h"

namespace nightjar {

struct Blame {
  Slot slot;
  Verdict verdict;
};

class Links {
 public:
  explicit Links(const Cluster& cluster) : cluster_(cluster) {}

  // Servers of which replacing any one would help, likeliest first.
  std::vector<Blame> BlameAmongServers();
  // Workers that cannot reach a primary, or the primaries of a machine that too many cannot reach.
  std::vector<Blame> BlameBetweenWorkersAndServers();
  // Machines that must answer a call before their links can be judged.
  std::set<MachineId> TakeUnconfirmed() { return std::exchange(unconfirmed_, {}); }
  // Machines whose agents should try to reach a server. They can all do that at once, whereas a
  // successor would take seconds for each.
  std::map<MachineId, ServerId> TakeDoubts() { return std::exchange(doubts_, {}); }
  // The ends of links that seem broken, and are worth a survey.
  std::set<MachineId> TakeSuspectEnds() { return std::exchange(suspect_ends_, {}); }

 private:
  struct Complaint {
    TaskIndex task;
    ServerId server;
    bool proven;  // Else it only shows how widely a fault is felt.
  };
  // Machines whose workers were moved because of one machine's servers alone.
  struct History {
    std::set<MachineId> machines;
    Moment last{};
    std::optional<Moment> blamed;  // When one of those servers last was.
  };

  // `lenient`: the link is new, or the job does not wait for it.
  Duration Limit(Slot a, Slot b, bool lenient) const;
  bool Confirm(Slot a, Slot b, Moment since, Duration limit);
  // When a silence between two servers counts from.
  Moment ExcuseCongestion(ServerId a, ServerId b, Moment began, Duration packets_for);
  void SurveyLinksTo(ServerId server, Moment missed_since);
  void Suspect(Slot a, Slot b, Moment since);
  std::vector<Complaint> Complaints();
  bool Isolated(const History& history, const std::set<MachineId>& complaining) const;

  const Cluster& cluster_;
  std::map<MachineId, History> history_;
  std::map<std::pair<MachineId, MachineId>, Moment> congested_since_;
  std::set<MachineId> unconfirmed_;
  std::map<MachineId, ServerId> doubts_;
  Moment last_hearing_{};
  std::optional<Moment> surveyed_;
  std::set<MachineId> suspect_ends_;
  std::optional<Moment> scouted_;
};

}  // namespace nightjar
