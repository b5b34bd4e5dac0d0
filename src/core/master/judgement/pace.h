// Finds the one process that makes progress, but so slowly that the rest of the job waits for it.
// It is measured only against its peers, so nobody is singled out when all are slow.
#pragma once

#include <map>

#include "core/master/state/strain.h"

namespace nightjar {

// Workers that wait for less than this share of their time are not held back by anyone.
constexpr double kHeldBackShare = 0.25;

struct Laggard {
  bool severe() const;
  // It is a server, without which the job would be over four times as fast.
  bool crippling() const;
  // It is a server with more work than its peers, and so would be last even on an equal machine.
  bool has_more_work() const;

  PaceSetter who;
  double share = 0;  // Of the job's time.
  // It has lagged for long enough, and by more than its work explains: its machine is to blame.
  bool slow_machine = false;
  bool slow_primary =
      false;  // Workers wait for the shards that it leads, more than for its others.
  // If it is a server: how much work each server has for its speed, as a multiple of its own. The
  // share cannot tell that, since a queue forms at the slowest server however small its handicap.
  std::vector<double> loads = {};
  // Likewise each server's work, as a multiple of the usual primary's, and at least 1.
  std::vector<double> work = {};
  // If it is a worker: those on its machine that are as slow.
  std::vector<TaskIndex> neighbours = {};
  double lagged_seconds = 0;   // Without a break, and counting mild lag for less.
  double workers_waiting = 0;  // The mean share of their time.
};

class PaceSurvey {
 public:
  explicit PaceSurvey(const Cluster& cluster);

  // Takes a sample if one is due, and says whether it did.
  bool Survey();
  const std::optional<Laggard>& laggard() const { return laggard_; }
  // Should the slot lag again, the move was probably no cure, so the next one waits longer.
  void NoteMove(Slot slot);
  // What a server lags by without its lead has to be measured afresh.
  void NoteHandOver() { laggard_.reset(); }

 private:
  struct ShardWaits {
    RecentShare workers;  // For this shard alone, averaged over the workers.
    RecentShare keys{10};
    RecentShare bytes{10};
    std::vector<RecentShare> commits;  // For each of its servers alone.
    std::vector<RecentShare> busy;     // Each of them had entries to sync.
  };
  struct TaskWaits {
    RecentShare waiting;  // For the servers.
    RecentShare holding;  // Reads at the staleness bound wait for it, and for few others.
    RecentShare steps;
    double held_seconds = 0;
  };
  struct Moves {
    int count = 0;
    Moment last{};
  };

  void SampleShards(Moment last_sample);
  bool FewHoldReads(const pb::ReplicaReport& report) const;
  void SampleTasks(Duration elapsed);
  std::optional<Laggard> FindServer() const;
  bool IsAtWork(TaskIndex task) const;
  std::vector<TaskIndex> AtWorkBeside(TaskIndex task) const;
  std::optional<Laggard> FindWorker() const;
  std::vector<double> LoadsBeside(ServerId laggard) const;
  std::optional<ServerId> StandsInFor(ServerId server) const;
  bool HasStopped(ServerId server) const;
  std::vector<double> Work(RecentShare ShardWaits::*measure) const;
  Duration Limit(Slot slot) const;

  const Cluster& cluster_;
  std::vector<ShardWaits> shards_;
  std::vector<TaskWaits> tasks_;
  size_t present_ = 0;  // Those that have not left the job.
  int training_ = 0;
  double workers_waiting_ = 0;  // The mean share of their time.
  Moment sampled_{};
  std::optional<Laggard> laggard_;
  AttemptNumber lagging_attempt_ = 0;
  Moment lagging_since_{};
  double lagged_seconds_ = 0;                        // Since then, counting mild lag for less.
  std::map<std::pair<int, uint32_t>, Moves> moves_;  // By role and id.
};

}  // namespace nightjar
