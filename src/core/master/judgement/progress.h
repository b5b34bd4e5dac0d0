// Finds processes that still report, and get nowhere.
//
// One rule covers every activity. A process is stalled while it spends time on one piece of work
// without waiting for anyone else. It is hung once that has lasted twice as long as such work has
// lately taken anywhere in the job. If its predecessors were found hung too, it gets longer.
// A worker that does not even compute never gets more than the promise. A custom worker's own
// work is judged by step_timeout.h instead.
// docs/reference/liveness.md has the limits.
#pragma once

#include "core/master/judgement/stall.h"

namespace nightjar {

// Extra patience for a process that must share its machine's cores.
Duration CrowdingAllowance(const MachineView& machine);

// The least time for an attempt after `stalls` others were found hung at the same point.
Duration HangLimit(uint32_t stalls);

// Its write goes nowhere, though the disk has finished a later one: a new process would do better.
bool HangsOnWorkingDisk(const ServerView& server);

class Progress {
 public:
  explicit Progress(const Cluster& cluster);

  // Learns from work that has finished, for the calls that follow.
  void Survey();
  // `awaited`: the rest of the job is waiting for this attempt, or soon will be.
  std::optional<Verdict> Judge(Slot slot, bool awaited) const;

 private:
  struct Watch {
    AttemptNumber attempt = 0;
    uint32_t stalls = 0;  // Of its predecessors.
    std::optional<Stall> stall;
    Duration witnessed{};  // The part of it in which the process reported on time.
    Moment heard{};
    Duration rested{};      // As in Contact, then.
    bool on_trial = false;  // Its predecessor was found hung, and it has made no progress yet.
    bool has_work = false;  // Only then can its trial show anything.
  };
  // All attempts that are at one activity.
  struct Peers {
    std::optional<RecentMaximum> usual;  // Nothing, until one has been seen to finish.
    RecentMaximum longest_wait;          // For storage, be it usual or not.
    uint32_t stalled = 0;
    std::optional<Slot> probe;  // The one to try replacing, should they all be stalled.
  };

  size_t IndexOf(Slot slot) const;
  void Learn(Stall::Activity activity, Duration lasted);
  void Follow(Slot slot);
  uint32_t TriesOf(Slot slot) const;
  bool IsIdleTooLong(Slot slot, const Watch& watch) const;
  bool IsPastDeadline(Slot slot) const;
  bool SharesCause(Slot slot, const Stall& stall) const;
  // `urgent`: the job waits for it, and its peers are not stalled alike.
  Duration LeastLimit(Slot slot, Stall::Activity activity, bool urgent) const;
  Duration Limit(Slot slot, const Watch& watch, bool urgent) const;

  const Cluster& cluster_;
  std::vector<Watch> watches_;  // In the order of Cluster::slots.
  std::array<Peers, Stall::kActivities> peers_;
  std::array<uint32_t, 2> at_work_{};              // By role.
  std::array<std::optional<Moment>, 2> cured_at_;  // When replacing a hung attempt last helped.
};

}  // namespace nightjar
