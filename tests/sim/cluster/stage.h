// What every part of one run shares.
#pragma once

#include "sim/cluster/audit.h"
#include "sim/world/process.h"

namespace nightjar::sim {

constexpr MachineId kStoreMachine = 1'000'000;

// The store's one entry. A master that takes over rewrites it, so the last one's saves fail.
struct SimStore {
  uint64_t version = 0;
  std::optional<std::string> state;
  std::string master_address;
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
  std::function<void(Process& sender, Process& receiver, FrameType, ByteView)> on_frame;
};

}  // namespace nightjar::sim
