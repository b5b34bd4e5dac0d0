// What every part of one run shares.
#pragma once

#include <deque>

#include "cluster/agent/host.h"
#include "cluster/records/cluster_frames.h"
#include "sim/cluster/audit.h"
#include "sim/cluster/finite_store.h"
#include "sim/cluster/save_storage.h"
#include "sim/world/process.h"

namespace nightjar::sim {

// Visits the frame if it is a control frame, and otherwise any that it carries.
inline void ForEachControl(FrameType type, ByteView payload, const auto& visit) {
  if (type == FrameType::kControl) return visit(payload);
  const std::optional<pb::ClusterMessage> message = ParseCluster(type, payload);
  if (!message) return;
  for (const pb::StreamFrame& frame : message->frames()) {
    if (frame.type() == static_cast<uint32_t>(FrameType::kControl)) visit(frame.payload());
  }
}

// A master's record. One that takes over rewrites it, so the last one's saves fail.
struct SavedMaster {
  uint64_t version = 0;
  AttemptNumber attempt = 0;
  std::optional<std::string> state;
};

struct SimStore : SavedMaster {
  // Versions never repeat, even in a store that is restored from a backup.
  void Restore(const SimStore& old) {
    *this = {{version + 1, old.attempt, old.state},
             {old.current.job, current.version + 1},
             {old.delegates.record, delegates.version + 1},
             up};
  }

  CurrentRecord current;
  DelegatesRecord delegates;
  bool up = true;
};

// What each job of a run has to itself.
struct StagedJob {
  const Scenario& scenario;
  Audit& audit;
  SavedMaster& saved;
  uint32_t first_folder = 0;  // A machine numbers all jobs' servers in one series.
  std::string name_suffix;    // Tells its processes from those of other jobs.
  // Makes the process a master. It calls `listens` once its address is in the store.
  std::function<void(Process&, AttemptNumber, std::function<void()> listens)> host_master;
  pb::Continuation origin;
  std::map<ServerId, int> starts_without_init;
};

// A job beside the first, or after it. Its faults are reported to the first one's audit.
struct OtherJob {
  OtherJob(World& world, Scenario chosen, const Audit& first, uint32_t first_folder,
           std::string name_suffix)
      : scenario(std::move(chosen)),
        audit(world, scenario),
        job{scenario, audit, saved, first_folder, std::move(name_suffix)} {
    audit.TakeFaultsFrom(first);
  }

  const Scenario scenario;
  Audit audit;
  SavedMaster saved;
  StagedJob job;
};

struct Stage {
  Stage(uint64_t seed, Scenario chosen)
      : scenario(std::move(chosen)), world(seed, scenario.world), audit(world, scenario) {
    if (!scenario.two_jobs) return;
    second = std::make_unique<OtherJob>(world, scenario.ChooseSecondJob(), audit,
                                        ShardMap(scenario.job).servers(), " too");
  }

  StagedJob& JobOf(const std::string& id) {
    for (OtherJob& continuation : continuations) {
      if (id == continuation.scenario.job.id()) return continuation.job;
    }
    return id == scenario.job.id() ? first : second->job;
  }

  // A process whose frames the probes and the faults get to see.
  Process& Spawn(std::string name, MachineId machine) {
    Process& process = world.Spawn(std::move(name), machine);
    process.on_frame = [this, &process](Process& sender, FrameType type, ByteView payload) {
      if (!on_frame) return;
      if (type != FrameType::kControl) on_frame(sender, process, type, payload);
      ForEachControl(type, payload, [&](ByteView control) {
        on_frame(sender, process, FrameType::kControl, control);
      });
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
  bool all_workers_read = false;   // Otherwise some only push.
  bool refuses_snapshots = false;  // As new servers would those of a later release.
  bool workers_hurry = false;      // The rest of a long job shows nothing new.
  SimStore store;
  SaveStorage saves{world};  // Of the first job and its continuations.
  FiniteStore store_load{world, scenario, store.up};
  StagedJob first{scenario, audit, store};
  std::unique_ptr<OtherJob> second;
  std::deque<OtherJob> continuations;  // Of the first job.
  // The Chain of a run sets this. A staged case has none.
  std::function<void(const pb::Continuation&)> start_continuation = [](const pb::Continuation&) {};
  std::function<void(Process& sender, Process& receiver, FrameType, ByteView)> on_frame;
  std::function<void(Process& master)> on_published = [](Process&) {};
  std::function<void(Process& master)> on_giving_up = [](Process&) {};
};

}  // namespace nightjar::sim
