// Carries out judgement's decisions: ends attempts, and numbers and places their successors.
#pragma once

#include "core/master/judgement/links.h"
#include "core/master/judgement/pace.h"
#include "core/master/judgement/planner.h"
#include "core/master/judgement/replacement.h"
#include "core/master/state/state_editor.h"

namespace nightjar {

class Attempts {
 public:
  explicit Attempts(StateEditor& state)
      : state_(state), liveness_(cluster_), links_(cluster_), pace_(cluster_) {}

  // Replaces what must go. `scorers_wanted` workers are kept running after their tasks retire.
  void Replace(size_t scorers_wanted);
  // Carries out the planner's moves. The shards must have been reviewed since Replace, and must be
  // again if this returns true: a server has then been ended or withdrawn.
  bool Place();
  // Adds tasks to an elastic job, or lets some leave. Comes after Place.
  void Resize();
  std::set<MachineId> TakeUnconfirmedLinkEnds() { return links_.TakeUnconfirmed(); }

 private:
  // A decision against a server's attempt that could not be carried out at once.
  struct Pending {
    Decision decision;
    Moment since;
    bool withdrawn = false;
  };

  void TrackWholeness(ServerId id);
  void MendLinks();
  void SurveyLinks();
  void DoubtCutMachines();
  void FollowUp(TaskIndex id);
  PlanScope ChooseScope();
  void CarryOut(const MoveGroup& group);
  bool EndServers(const MoveGroup& group);
  void FinishWaitingMoves();
  void StartWithoutUnplacedServers();
  void KeepScorers(size_t wanted);
  void WatchProbation(ServerId id);
  void LeaveSlowMachine();
  bool AllServersAreWhole() const;
  void ReviewServer(ServerId id);
  // Every decision passes here. False if a server must stay: see MayEndServer.
  bool Apply(Slot slot, const Decision& decision);
  void Supersede(Slot slot, const Verdict& verdict);

  StateEditor& state_;
  const Cluster& cluster_ = state_.view();
  Liveness liveness_;
  Links links_;
  PaceSurvey pace_;
  std::map<ServerId, Pending> pending_;
  bool gathering_ = true;
  Moment surveyed_{};  // When the planner was last asked for everything.
  // Moves that wait for the withdrawal of a server among them. Nothing else is placed meanwhile.
  std::optional<MoveGroup> waiting_;
  Moment waiting_since_{};
  bool server_has_left_ = false;  // During this call of Place.
};

}  // namespace nightjar
