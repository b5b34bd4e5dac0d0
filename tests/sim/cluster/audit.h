// Checks the promises against what workers, status queries, replicas and exported parts show.
#pragma once

#include <map>
#include <set>

#include "core/protocol/master_state.pb.h"
#include "core/table/weights.h"
#include "sim/cluster/level_audit.h"
#include "sim/cluster/probes.h"
#include "sim/cluster/scenario.h"
#include "sim/cluster/weights_threads.h"
#include "sim/world/process.h"

namespace nightjar::sim {

// Whether such pushes are small whole numbers, whose logged sums must add up to them exactly.
// Shampoo logs other values than the sums.
inline bool HasAuditedSums(const pb::MatrixSpec& floats, Encoding encoding) {
  if (floats.rule() == pb::MatrixSpec::SHAMPOO) return false;
  return floats.rule() == pb::MatrixSpec::WINDOW_ADAM || encoding == Encoding::kBfloat16;
}

class Audit {
 public:
  struct Floor {
    StepNumber acknowledged;
    StepNumber shown;
  };

  // What a save point holds of the history that its job's audit has seen.
  struct Heritage {
    const Audit* maker = nullptr;
    pb::MasterState state;
    std::vector<std::vector<StepNumber>> steps;  // [shard][task]
    bool has_open_span = false;
    std::string flaw;
  };

  Audit(World& world, const Scenario& scenario);
  const Scenario& scenario() const { return scenario_; }
  // For a continuation that starts from a save point, before anything else.
  void Inherit(const Heritage& heritage);

  // Keeps the first violation, as "check: detail".
  template <typename... Detail>
  void Require(bool holds, const char* check, const Detail&... detail) {
    if (holds || !violation_.empty()) return;
    violation_ = absl::StrCat(check, ": ", detail...);
    world_.Trace("VIOLATION ", violation_);
  }
  const std::string& violation() const { return violation_; }
  // Saved state is about to be destroyed, so only what status has shown must survive.
  void ForgetHistory() { history_holds_ = false; }
  void ForgetStatus() { shown_ = std::make_shared<pb::JobStatus>(); }  // Nor even that.
  bool history_holds() const { return history_holds_; }

  void Started(const pb::ProcessId& process, const Process& host);
  const Process* ProcessOf(const pb::ProcessId& process) const;  // Null unless it has started.
  // A fault has touched this process, or every process of this machine, so it may be replaced.
  void Struck(const Process& process) { struck_.insert(process.name()); }
  void Struck(MachineId machine) { struck_machines_.insert(machine); }
  // Likewise every attempt of this server on that machine, since they share a disk.
  void StruckDisk(MachineId machine, ServerId server) { struck_disks_.emplace(machine, server); }
  // For a second job, whose faults are reported to the first one's audit.
  void TakeFaultsFrom(const Audit& first) { faulted_ = &first; }
  void Replaced(const pb::Replacement& entry);
  void Stored(const pb::MasterState& state);

  // From workers. An attempt may not resume below the Floor at its start.
  Floor FloorOf(TaskIndex task) const;
  void Joined(TaskIndex task, AttemptNumber attempt, StepNumber next_step, const Floor& floor);
  // Every attempt of a task must derive the same number from its clocks.
  void Missed(TaskIndex task, StepNumber steps);
  // `gradient` is small and whole, so that sums of such are exact in bfloat16.
  void PushedRounded(TaskIndex task, AttemptNumber attempt, StepNumber step, Key key,
                     float gradient);
  void Committed(TaskIndex task, AttemptNumber attempt, bool blind);
  void Acknowledged(TaskIndex task, ShardId shard, StepNumber steps);
  void Read(MatrixId matrix, TaskClock clock, Key key, const Tally& tally);
  void Finished(TaskIndex task) { tasks_[task].finished = true; }

  // From a replica that has applied its `index`th step, and whose history and state hash to
  // `digest`.
  void Applied(ShardId shard, uint64_t index, uint64_t digest, std::span<const Section> step);

  // The answer to a query must be at or beyond what had been shown when the query was made.
  std::shared_ptr<const pb::JobStatus> shown() const { return shown_; }
  void Shown(const pb::JobStatus& status, const pb::JobStatus& before);

  std::string Export(ShardId shard, const Weights& weights);
  void Published(const pb::JobResults& publication);
  bool published() const { return published_; }

  StepNumber SavedSteps(TaskIndex task) const;        // Acknowledged by every shard.
  StepNumber MostAppliedSteps(TaskIndex task) const;  // By any shard.
  // A task that has not been numbered, or was retired before it joined, has nothing to do either.
  bool HasFinished(TaskIndex task) const { return tasks_[task].finished || !tasks_[task].wanted; }
  bool IsLeaving(TaskIndex task) const { return tasks_[task].leaving; }
  uint32_t numbered_tasks() const { return numbered_tasks_; }
  // It has pushed without reading, and is beyond where the bound would let it read.
  bool IsFarAhead(TaskIndex task) const;

  Probes probes;
  LevelAudit level;
  WeightsThreads& weights_threads() { return weights_threads_; }

 private:
  struct Line {  // One task at one shard.
    StepNumber acknowledged = 0;
    std::vector<AttemptNumber> applied;  // Whose version of each step.
  };
  struct Task {
    AttemptNumber attempt = 0;  // The highest that has been started or shown.
    bool finished = false;
    bool ran_blind = false;
    bool wanted = false;
    bool leaving = false;
    std::optional<StepNumber> missed;      // The steps that others took before it joined.
    std::map<MatrixId, TaskClock> needed;  // By reads that were answered before that was known.
    std::vector<Line> lines;
    // [column][step] In place of Line::applied, for the steps of a save point.
    std::vector<std::vector<AttemptNumber>> inherited;
    std::map<std::pair<AttemptNumber, StepNumber>, std::pair<Key, float>> rounded;
    std::map<MatrixId, TaskClock> last_clocks;  // A read went ahead as if it had retired at these.
  };
  struct Place {
    std::string name;
    MachineId machine = 0;
    const Process* process = nullptr;
  };
  struct Part {
    std::map<Key, int64_t> records;
    std::map<Key, LaneCounts> lanes;  // In place of `records`, in a job with spans.
    std::set<Key> admitted;
    std::map<std::pair<MatrixId, Key>, Tally> tallies;
  };

  bool MayBeReplaced(const pb::ProcessId& slot, AttemptNumber attempt, const Place& place) const;
  StepNumber MissedBy(TaskIndex task) const { return tasks_[task].missed.value_or(0); }
  TaskClock FirstClock(TaskIndex task, MatrixId matrix) const {
    return scenario_.ClockAt(matrix, MissedBy(task));
  }
  void RaiseAttempt(TaskIndex task, AttemptNumber attempt);
  void NoteStep(ShardId shard, TaskIndex id, const Tally& tally);
  void NoteRounded(ShardId shard, std::span<const Section> sections);
  void CheckTally(TaskIndex task, MatrixId matrix, uint32_t column, const Tally& tally);
  AttemptNumber VersionOf(TaskIndex task, StepNumber step, uint32_t column) const;
  void CheckRise(const char* role, const pb::ProcessStatus& now, const pb::ProcessStatus& before);
  void CheckRecords(const std::vector<const Part*>& parts, const pb::JobStatus& status);
  void CheckLanes(const std::vector<const Part*>& parts, Key record, int64_t expected);
  void CheckAdmitted(const std::vector<const Part*>& parts);
  void CheckTallies(TaskIndex task, const std::vector<const Part*>& parts);

  World& world_;
  const Scenario& scenario_;
  WeightsThreads weights_threads_{world_};
  const Audit* faulted_ = this;
  std::string violation_;
  bool history_holds_ = true;
  bool has_base_ = false;
  bool published_ = false;
  std::vector<Task> tasks_;
  uint32_t numbered_tasks_ = LeastWorkers(scenario_.job);
  std::vector<std::vector<uint64_t>> digests_;  // [shard][index]
  // [shard][row] The rounded pushes of applied steps, less what has reached the weights.
  std::vector<std::vector<float>> owed_;
  std::vector<uint64_t> unsummed_steps_;  // By shard: applied, and in no dense window so far.
  std::map<std::pair<int, uint32_t>, std::map<AttemptNumber, Place>> started_;
  std::set<std::string> struck_;
  std::set<MachineId> struck_machines_;
  std::set<std::pair<MachineId, ServerId>> struck_disks_;
  std::set<std::tuple<int, uint32_t, AttemptNumber>> moved_;
  std::map<AttemptNumber, uint32_t> master_pids_;
  std::shared_ptr<const pb::JobStatus> shown_ = std::make_shared<pb::JobStatus>();
  std::map<std::string, Part> parts_;
  std::set<ShardId> exported_;
};

}  // namespace nightjar::sim
