// Turns what the user asked for into a whole job. Whatever was left out follows from the size of
// the input and from the machines.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "base/status.h"
#include "protocol/job.pb.h"

namespace nightjar {

// A matrix that a job file spells out.
struct MatrixChoice {
  std::string name;
  std::vector<std::string> columns;  // Names from InputSpec::columns.
  uint64_t weights = 0;              // 0: its share of the total.
};

// What the user may choose.
struct JobChoices {
  std::optional<uint32_t> workers;
  std::optional<uint32_t> servers;
  std::optional<uint32_t> replicas;
  std::optional<uint32_t> staleness;
  std::optional<uint64_t> weights;
  std::optional<uint32_t> matrices;
  std::vector<MatrixChoice> named_matrices;
  std::optional<uint32_t> epochs;
  std::optional<uint32_t> rank;
  std::optional<uint32_t> step_rows;
  std::optional<float> learning_rate;
  std::optional<float> l1;
  std::optional<float> l2;
};

// The machines on offer: this one, or the sum over a cluster's agents.
struct Capacity {
  uint32_t cores = 1;
  uint64_t memory_bytes = 0;
  uint32_t server_machines = 0;  // Agents that run servers; 0 for a local cluster.
  uint32_t worker_cores = 0;     // Of the agents that run workers; 0 for a local cluster.
};

// Fills in the job's workers, servers, replicas, staleness, matrices, window_rows, epochs and
// step_rows. The caller has set its model, seed and input (with the columns' names).
// `input_rows` estimates one epoch. `previous` is the job that trained the --init model, if any:
// the new job keeps its matrices' layout. A CUSTOM job keeps the matrices that it came with.
// Refuses choices that contradict each other, in words for the user. Does not check that the
// model fits in memory.
absl::Status CompleteJob(const JobChoices& choices, uint64_t input_rows, const Capacity& capacity,
                         const pb::JobSpec* previous, pb::JobSpec& job);

}  // namespace nightjar
