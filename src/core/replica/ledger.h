// The ledger: which attempt owns each task, and how far the task has got, as one shard knows it.
//
// The ledger is what makes an update land exactly once. A task numbers its steps, and a shard takes
// only the task's next step, from the task's newest attempt. That prevents two faults:
//
// - A worker whose acknowledgement was lost sends its step again. The ledger already holds that
//   number, so the shard acknowledges the step and does not apply it.
// - A worker wakes from a pause after its successor has started. The ledger has the successor's
//   fence, so the shard refuses the old attempt.
//
// The ledger changes only through the shard's log and is saved in its checkpoints, so it always
// describes exactly the updates that the weights beside it contain.
#pragma once

#include <deque>
#include <limits>
#include <optional>

#include "core/protocol/data_frames.h"
#include "core/protocol/replication.pb.h"
#include "core/protocol/span.h"

namespace nightjar {

struct Step {
  StepHeader header;
  std::vector<Section> sections;
  StepTrailer trailer;
};

// Reuses `step`'s memory. The step points into `bytes`.
absl::Status ParseStep(const pb::JobShape& job, ByteView bytes, Step& step,
                       SectionKind kind = SectionKind::kStep);

struct TaskFence {
  TaskIndex task = 0;
  AttemptNumber attempt = 0;
  uint64_t retired = 0;
};

// Takes a task as far as `stage`, and numbers any below it that the ledger lacks.
struct TaskJoin {
  TaskIndex task = 0;
  pb::JoinStage stage = pb::NUMBERED;
  std::span<const uint64_t> clocks = {};  // For JOINED: where it starts, by matrix.
};

class Ledger {
 public:
  static constexpr TaskClock kNoTaskLeft = std::numeric_limits<TaskClock>::max();

  struct Totals {
    uint64_t rows = 0;
    uint64_t skipped = 0;
    double loss = 0;
    // From the steps' trailers.
    pb::Counters counters;
    KeyedCounters keyed_counters;
    std::string kept;
  };

  // Why a step or a Hello must be refused.
  struct Objection {
    pb::Refusal::Reason reason;
    std::string detail;
  };

  explicit Ledger(const pb::JobShape& job);
  static absl::StatusOr<Ledger> Load(const pb::JobShape& job, const pb::SnapshotHead& head);
  void Save(pb::SnapshotHead& head) const;

  // No objection means that the step is the task's next, or repeats one that the ledger holds.
  std::optional<Objection> Judge(const StepHeader& header, std::span<const Section> sections) const;
  // Judges a step that is read from a log. Its cursor is not checked, since the logs of earlier
  // releases may hold any.
  std::optional<Objection> JudgeLogged(const StepHeader& header,
                                       std::span<const Section> sections) const;
  // Objects to a new step whose counters might make the ledger too large to save and send.
  std::optional<Objection> JudgeSize(const Step& step) const;
  std::optional<Objection> JudgeAttempt(TaskIndex task, AttemptNumber attempt) const;
  bool Holds(const StepHeader& header) const { return header.number < steps(header.task); }

  // The step must be the task's next, and come from the attempt that owns the task.
  void Record(const Step& step);
  void Record(const TaskFence& fence);
  void Record(const TaskJoin& join);

  size_t tasks() const { return lines_.size(); }
  AttemptNumber attempt(TaskIndex task) const { return lines_[task].attempt; }
  StepNumber steps(TaskIndex task) const { return lines_[task].steps; }
  std::span<const TaskClock> clocks(TaskIndex task) const { return lines_[task].clocks; }
  // A task is active from when it has clocks until it retires.
  bool IsActive(TaskIndex task) const { return lines_[task].active(); }
  uint32_t active_tasks() const { return active_tasks_; }
  // The lowest clock of any active task. It never falls.
  TaskClock lowest_clock(MatrixId matrix) const { return lowest_[matrix].clock; }
  bool IsBelow(TaskIndex task, MatrixId matrix, TaskClock clock) const {
    return IsActive(task) && lines_[task].clocks[matrix] < clock;
  }
  uint32_t retired_tasks() const { return retired_tasks_; }
  // How many steps the task would have if it were level with the mean of the active ones.
  StepNumber MeanStepsFor(TaskIndex task) const {
    const StepNumber mean = active_steps_ / std::max(active_tasks_, 1U);
    return mean - std::min(mean, lines_[task].missed_steps);
  }
  // How many steps the task would have if it were level with the active task furthest ahead.
  StepNumber MostStepsFor(TaskIndex task) const;
  bool IsBehind(TaskIndex task) const { return IsActive(task) && steps(task) < MeanStepsFor(task); }
  const Totals& totals() const { return totals_; }

  // For the ledger of a save point: its steps so far are those of an earlier job.
  void Inherit() { inherited_steps_ = CountSteps(); }
  // Whether any step has come through this job's log.
  bool HasSteps() const { return CountSteps() > inherited_steps_; }
  pb::Welcome Describe(TaskIndex task) const;
  pb::TaskMark Mark(TaskIndex task) const;

 private:
  struct RecentStep {
    StepSummary summary;
    std::vector<uint32_t> ticked;
  };
  // All that the ledger holds about one task.
  struct Line {
    AttemptNumber attempt = 1;
    bool retired = false;
    StepNumber steps = 0;
    std::vector<TaskClock> clocks;
    std::deque<RecentStep> recent;  // The last of them is step `steps - 1`.
    OpenSpan span;
    pb::JoinStage stage = pb::JOINED;
    StepNumber missed_steps = 0;  // Those that the other tasks had taken when it joined.
    bool active() const { return !retired && stage != pb::NUMBERED; }
    StepNumber first_recent() const { return steps - recent.size(); }
    Position position() const {
      return recent.empty() ? Position() : recent.back().summary.cursor.end;
    }
  };
  struct Lowest {
    TaskClock clock = 0;
    size_t tasks = 0;  // How many are at that clock. Only the last one's tick needs a scan.
  };

  void CheckIsNext(const Step& step) const;
  StepNumber CountSteps() const;
  void Recount();
  void FindLowest(MatrixId matrix);
  void LeaveClock(MatrixId matrix, TaskClock clock);

  std::vector<Line> lines_;
  std::vector<Lowest> lowest_;
  uint32_t retired_tasks_ = 0;
  uint32_t active_tasks_ = 0;
  StepNumber active_steps_ = 0;  // Summed over the active tasks, with the steps that they missed.
  StepNumber inherited_steps_ = 0;
  Totals totals_;
};

}  // namespace nightjar
