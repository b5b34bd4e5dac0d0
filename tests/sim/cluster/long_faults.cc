#include "sim/cluster/long_faults.h"

#include "cluster/records/continuations.h"
#include "core/master/state/timeouts.h"

namespace nightjar::sim {
namespace {

constexpr Duration kLongestPause = 40s;

// Waits for a moment in the last job's start, its training or its export. False if it ends first.
bool AwaitAnyMoment(Stage& stage, const Chain& chain) {
  Random& random = stage.world.random();
  const Scenario& scenario = stage.scenario;
  const uint64_t rows = random.Below(scenario.records * scenario.job.epochs() + 1);
  const bool in_export = random.OneIn(4);
  const bool in_loading = !chain.last_job().origin.save_points().empty() && random.OneIn(3);
  const auto is_due = [&] {
    const Audit& audit = chain.last_job().audit;
    const pb::JobStatus& status = chain.last_masters().last_answer();
    bool all_finished = true;
    for (TaskIndex task = 0; task < audit.numbered_tasks(); ++task) {
      all_finished &= audit.HasFinished(task);
    }
    if (in_loading && !status.servers().empty() && !status.servers(0).host().empty()) return true;
    return chain.HasStopped() || all_finished ||
           (!in_export && !status.shards().empty() && status.rows_trained() >= rows);
  };
  stage.world.RunUntil(is_due, 2 * kPromise);
  stage.world.RunFor(random.Between(0s, 10 * scenario.store_delay));
  return !chain.HasStopped() && chain.last_job().saved.state.has_value();
}

void PauseWholeMachine(Stage& stage, Machine& machine, Duration span) {
  stage.world.Trace("== machine ", machine.id(), " pauses for ", span / 1ms, " ms");
  stage.audit.Struck(machine.id());
  const std::vector<Process*> processes = machine.processes();
  for (Process* process : processes) process->Pause();
  stage.world.After(span, [processes] {
    for (Process* process : processes) process->Resume();
  });
}

void TakeOneMachineAway(Stage& stage, std::deque<Machine>& machines) {
  constexpr Duration kAbsence = kGoneForGood + 2 * kPromise;
  Random& random = stage.world.random();
  Machine& machine = machines[random.Below(stage.scenario.server_machines)];
  if (random.OneIn(2)) {
    PauseWholeMachine(stage, machine, kAbsence);
  } else {
    stage.world.Trace("== machine ", machine.id(), " loses power for minutes");
    machine.LosePower();
  }
}

// Waits a while for the continuation.
void LoseRing(Stage& stage, std::deque<Machine>& machines, const Chain& chain) {
  World& world = stage.world;
  Random& random = world.random();
  const ShardMap map(chain.last_job().scenario.job);
  const size_t continued = stage.continuations.size();
  const pb::JobStatus status = DescribeJob(chain.last_masters().SavedState());
  for (const pb::SavePoint& kept : status.save_points()) {
    if (!random.OneIn(4)) continue;
    stage.saves.Damage(kept.number());
    // Servers that have yet to load it will fail.
    for (const Machine& machine : machines) {
      if (!chain.last_masters().SavedState().opened()) stage.audit.Struck(machine.id());
    }
  }
  if (!status.save_points().empty() && random.OneIn(4)) stage.saves.GoAway(random.Between(0s, 20s));
  std::set<std::string> ring;
  for (const ServerId server : map.ServersOf(random.Below(map.shards()))) {
    ring.insert(status.servers(static_cast<int>(server)).host());
  }
  for (Machine& machine : machines) {
    if (!ring.contains(machine.host()) && !random.OneIn(5)) continue;
    world.Trace("== machine ", machine.id(), " is destroyed");
    machine.Destroy();
    world.After(random.Between(0s, random.OneOf<Duration>({1s, 30s, 100s})),
                [&machine] { machine.Boot(); });
  }
  world.RunUntil([&] { return chain.HasStopped() || stage.continuations.size() > continued; },
                 4 * kPromise);
}

// Waits a while for the old job to go on.
void DamageBase(Stage& stage, const std::deque<Machine>& machines, const Chain& chain) {
  const StagedJob* resized = &chain.last_job();
  if (!resized->origin.resizes()) return;
  stage.saves.Damage(NewestSavePoint(resized->origin)->number());
  for (const Machine& machine : machines) {
    if (!chain.last_masters().SavedState().opened()) stage.audit.Struck(machine.id());
  }
  stage.world.RunUntil([&] { return chain.HasStopped() || &chain.last_job() != resized; },
                       kOneFault);
}

void RequestServers(Stage& stage, uint32_t servers) {
  stage.world.Trace("== the job is asked to have ", servers, " servers");
  FindEndOfChain(stage.store.current.job, stage.scenario.job.id())->set_resize_to(servers);
  ++stage.store.current.version;
}

}  // namespace

void LoseRings(Stage& stage, std::deque<Machine>& machines, const Chain& chain) {
  Random& random = stage.world.random();
  for (uint32_t left = random.OneOf({1U, 1U, 2U, kMostContinuations + 1}); left > 0; --left) {
    if (!AwaitAnyMoment(stage, chain)) return;
    LoseRing(stage, machines, chain);
  }
}

void ResizeOften(Stage& stage, std::deque<Machine>& machines, const Chain& chain) {
  World& world = stage.world;
  Random& random = world.random();
  for (uint64_t left = random.Between(1, 4); left > 0 && !chain.HasStopped(); --left) {
    const pb::JobShape& job = chain.last_job().scenario.job;
    uint32_t servers = 0;
    while (servers < job.replicas() || servers == job.servers())
      servers = random.Pick(kResizedServers);
    const size_t continued = stage.continuations.size();
    const auto has_ended = [&] {
      return chain.HasStopped() || stage.continuations.size() > continued;
    };
    const auto has_begun = [&] {
      return has_ended() || chain.last_masters().last_answer().rows_trained() > 0;
    };
    if (!random.OneIn(4)) world.RunUntil(has_begun, kPromise);
    world.RunFor(random.Between(0s, 10 * stage.scenario.step_time));
    RequestServers(stage, servers);
    if (random.OneIn(6)) stage.saves.GoAway(random.Between(0s, 20s));
    if (random.OneIn(6)) stage.saves.SpoilNextDealtPart();
    if (random.OneIn(4)) {
      world.RunUntil(has_ended, kPromise);
      world.RunFor(random.Between(0s, random.OneOf<Duration>({1ms, 300ms, 3s})));
      DamageBase(stage, machines, chain);
    } else if (random.OneIn(3)) {
      if (random.OneIn(2)) world.RunUntil(has_ended, kPromise);
      world.RunFor(random.Between(0s, 2s));
      if (chain.HasStopped() || !chain.last_job().saved.state) continue;
      random.OneIn(5) ? RequestServers(stage, 0) : LoseRing(stage, machines, chain);
    }
    world.RunUntil(has_ended, kPromise);
  }
}

void TryPatience(Stage& stage, std::deque<Machine>& machines, const Chain& chain) {
  World& world = stage.world;
  Random& random = world.random();
  const auto has_stopped = [&] { return chain.HasStopped(); };
  if (!AwaitAnyMoment(stage, chain)) return;
  if (random.OneIn(3)) {
    TakeOneMachineAway(stage, machines);
    world.RunUntil(has_stopped, kGoneForGood + kPromise);
    return;
  }
  for (uint32_t round = 0; round < 3 && !has_stopped(); ++round) {
    const uint64_t spared = random.OneOf({0, 1, 3, 5});  // In ten.
    const auto stagger = random.OneOf<Duration>({1ms, 2s, kLongestPause});
    for (Machine& machine : machines) {
      if (random.Below(10) < spared) continue;
      world.After(random.Between(0s, stagger),
                  [&stage, &machine] { PauseWholeMachine(stage, machine, kLongestPause); });
    }
    world.RunFor(stagger + kLongestPause + random.Between(5s, 10s));
  }
}

}  // namespace nightjar::sim
