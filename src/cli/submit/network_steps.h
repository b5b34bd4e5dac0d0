// Workers, threads, steps and windows for a job that trains a network. journal/dense-tables.md has
// the measurements.
#pragma once

#include "job/job.pb.h"

namespace nightjar {

class NetworkSteps {
 public:
  // `cores` are those that all workers have together.
  NetworkSteps(uint64_t rows_in_flight, uint32_t cores)
      : rows_in_flight_(rows_in_flight), cores_(cores) {}

  static bool HasThreads(const pb::JobSpec& job) { return job.model() == pb::JobSpec::DEEP; }

  // Each of these needs what those before it have settled, and the last two the staleness.
  uint64_t UsefulWorkers(const pb::JobSpec& job) const;
  uint32_t StepRows(const pb::JobSpec& job) const;
  void SetWindowAndTurns(pb::JobSpec& job) const;
  uint32_t Threads(const pb::JobSpec& job) const;

 private:
  uint64_t StepsInFlight(uint64_t workers) const;

  uint64_t rows_in_flight_;
  uint32_t cores_;
};

}  // namespace nightjar
