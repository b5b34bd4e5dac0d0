// What every part of one run shares.
#pragma once

#include "agent/host.h"
#include "sim/cluster/audit.h"
#include "sim/world/process.h"

namespace nightjar::sim {

constexpr MachineId kStoreMachine = 1'000'000;

struct SimStore {
  // Versions never repeat, even in a store that is restored from a backup.
  void Restore(const SimStore& old) {
    *this = {{old.current.job, current.version + 1}, version + 1, old.attempt, old.state, up};
  }

  CurrentRecord current;
  // The master's record. One that takes over rewrites it, so the last one's saves fail.
  uint64_t version = 0;
  AttemptNumber attempt = 0;
  std::optional<std::string> state;
  bool up = true;
};

struct Stage {
  Stage(uint64_t seed, Scenario chosen)
      : scenario(std::move(chosen)), world(seed, scenario.world), audit(world, scenario) {}

  // A process whose frames the probes and the faults get to see.
  Process& Spawn(std::string name, MachineId machine) {
    Process& process = world.Spawn(std::move(name), machine);
    process.on_frame = [this, &process](Process& sender, FrameType type, ByteView payload) {
      if (on_frame) on_frame(sender, process, type, payload);
    };
    return process;
  }
  bool ReachesStore(MachineId machine) const {
    return store.up && !world.Blocked(machine, kStoreMachine) &&
           !world.Blocked(kStoreMachine, machine);
  }

  const Scenario scenario;
  World world;
  Audit audit;
  SimStore store;
  // Makes the process a master. It calls `listens` once its address is in the store.
  std::function<void(Process&, AttemptNumber, std::function<void()> listens)> host_master;
  std::function<void(Process& sender, Process& receiver, FrameType, ByteView)> on_frame;
};

}  // namespace nightjar::sim
