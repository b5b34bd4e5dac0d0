// For tests that script their own faults on the real master, agents and servers.
#pragma once

#include <gmock/gmock.h>
#include <spdlog/spdlog.h>

#include "core/master/state/timeouts.h"
#include "sim/cluster/masters.h"

namespace nightjar::sim {

struct StallShape {
  uint32_t workers = 3;
  uint32_t servers = 3;
  uint32_t worker_machines = 3;
  uint32_t cores = 4;
  uint32_t steps = 20'000;
  uint64_t snapshot_log_bytes = 1 << 30;
  bool custom_worker = true;
  uint32_t step_timeout_ms = 0;
  uint32_t start_timeout_ms = 0;
  std::optional<uint32_t> staleness;
  size_t uncommitted_bytes = ServerLimits().uncommitted_bytes;
  uint32_t spare_server_machines = 0;
  uint32_t master_machines = 3;
  bool takes_turns = false;  // One worker trains at a time, and the others wait at shard 0.
  uint64_t seed = 1;         // Of the world. The job stays the same.
};

// A calm cluster with a machine for each server.
class StalledJob {
 public:
  explicit StalledJob(StallShape shape)
      : stage(shape.seed, ScenarioFor(shape)), masters_(stage, machines) {
    spdlog::set_level(spdlog::level::critical);
    stage.all_workers_read = true;
    for (MachineId id = 0; id < stage.scenario.machines(); ++id) machines.emplace_back(stage, id);
  }
  ~StalledJob() {
    EXPECT_EQ(stage.audit.violation(), "");
    stage.world.EndAllProcesses();
  }

  void Submit(std::optional<MachineId> absent = std::nullopt) {
    for (Machine& machine : machines) {
      if (machine.id() != absent) machine.Boot();
    }
    stage.world.RunFor(10s);
    masters_.Submit();
  }

  // Gives the limit if the condition never holds.
  Duration TimeUntil(const std::function<bool()>& condition, Duration limit = 200s) {
    const Time start = stage.world.now();
    while (!condition() && stage.world.now() - start < limit) {
      meanwhile();
      stage.world.RunFor(20ms);
    }
    return stage.world.now() - start;
  }
  void Run(Duration span) {
    TimeUntil([] { return false; }, span);
  }
  Duration TimeUntilAllSave(StepNumber steps) {
    std::vector<StepNumber> wanted;
    for (TaskIndex task = 0; task < stage.scenario.job.workers(); ++task) {
      wanted.push_back(stage.audit.SavedSteps(task) + steps);
    }
    return TimeUntil([&] {
      TaskIndex task = 0;
      return std::ranges::all_of(wanted,
                                 [&](StepNumber n) { return stage.audit.SavedSteps(task++) >= n; });
    });
  }

  // Waits for a process whose name starts so. It counts as struck.
  Process& Victim(const std::string& prefix) {
    TimeUntil([&] { return !Named(prefix).empty(); });
    stage.audit.Struck(*Named(prefix).at(0));
    return *Named(prefix).at(0);
  }
  std::vector<Process*> Named(const std::string& prefix) const {
    std::vector<Process*> found;
    for (const Machine& machine : machines) {
      std::ranges::copy_if(machine.processes(), std::back_inserter(found),
                           [&](Process* process) { return process->name().starts_with(prefix); });
    }
    return found;
  }
  const pb::JobStatus& status() const { return masters_.last_answer(); }

  // The task's next step takes so long, in every attempt that tries it.
  void LongStep(TaskIndex task, Duration length) {
    for (bool done = false; !done;) {
      Process& worker = Victim(absl::StrCat("worker", task, "."));
      worker.hangs = 1;
      done = TimeUntil([&] { return !worker.alive(); }, length) >= length;
      worker.hangs = 0;
    }
  }

  Stage stage;
  std::deque<Machine> machines;
  std::function<void()> meanwhile = [] {};

 private:
  static Scenario ScenarioFor(const StallShape& shape) {
    Scenario scenario(1, {.workers = shape.workers,
                          .servers = shape.servers,
                          .matrices = 3,
                          .steps = shape.steps,
                          .trial = Trial::kHangs,
                          .step_ms = 100});
    scenario.job.set_custom_worker(shape.custom_worker);
    if (shape.takes_turns) {
      scenario.job.set_rows_in_flight(scenario.job.step_rows());
      scenario.job.set_standing_turns(false);
    }
    scenario.job.set_step_timeout_ms(shape.step_timeout_ms);
    scenario.job.set_start_timeout_ms(shape.start_timeout_ms);
    scenario.job.set_snapshot_log_bytes(shape.snapshot_log_bytes);
    scenario.server_machines = shape.servers + shape.spare_server_machines;
    scenario.master_machines = shape.master_machines;
    scenario.worker_machines = shape.worker_machines;
    scenario.cores = shape.cores;
    if (shape.staleness) scenario.job.set_staleness(*shape.staleness);
    scenario.limits.uncommitted_bytes = shape.uncommitted_bytes;
    return scenario;
  }

  Masters masters_;
};

}  // namespace nightjar::sim
