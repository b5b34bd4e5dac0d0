// Turns what the user asked for into a whole job. Whatever was left out follows from the input and
// from the machines.
#pragma once

#include "base/status.h"
#include "cli/submit/options.h"
#include "data/input/plan/planner.h"
#include "job/job.pb.h"

namespace nightjar {

// The machines on offer: this one, or the sum over a cluster's agents.
struct Capacity {
  uint32_t cores = 1;
  uint64_t memory_bytes = 0;
  uint32_t server_machines = 0;  // Agents that run servers; 0 for a local cluster.
  uint32_t worker_cores = 0;     // Of the agents that run workers; 0 for a local cluster.
  uint32_t worker_machines = 0;  // How many those are.
  uint32_t most_cores = 0;       // That the job may take, however the cluster grows. 0: no limit.
  uint32_t server_ports = UINT32_MAX;  // The fewest of any agent that runs servers.
};

// Fills in the job's model, input, seed, workers, servers, replicas, staleness, matrices,
// window_rows, epochs, step_rows and rating range. `previous` is the job that trained the --init
// model, if any. Refuses options that contradict each other, in words for the user. Does not check
// that the model fits in memory.
absl::Status CompleteJob(const JobOptions& options, const InputSurvey& input,
                         const Capacity& capacity, const pb::JobSpec* previous, pb::JobSpec& job);

}  // namespace nightjar
