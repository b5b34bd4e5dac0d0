// Workers, threads, steps and windows for a job that trains a network. journal/dense-tables.md has
// the measurements.
#pragma once

#include <optional>

#include "cli/submit/options.h"
#include "job/job.pb.h"

namespace nightjar {

class NetworkSteps {
 public:
  // `cores` are those that all workers have together.
  NetworkSteps(uint64_t rows_in_flight, uint32_t cores, uint32_t most_threads)
      : rows_in_flight_(rows_in_flight), cores_(cores), most_threads_(most_threads) {}

  static constexpr uint32_t kMostThreads = 8;

  static bool HasThreads(const pb::JobSpec& job) { return job.model() == pb::JobSpec::DEEP; }

  // With standing turns a task has room for one step that it computes, and two that are being
  // saved.
  static constexpr uint32_t kStandingSteps = 3;
  // A job with two lanes has steps of half that size, if it can. A reply is then still fresh enough
  // to stand in a few steps later: see journal/stand-ins.md.
  static uint64_t MostStandingSteps(const JobOptions& options);
  // How many times shorter its steps are for that reason.
  static double Shortening(const pb::JobSpec& job);

  // More workers would only wait for a turn.
  uint64_t BusyWorkers(std::optional<uint32_t> step_rows = {}) const;

  // Each of these needs what those before it have settled, and the last two the staleness.
  uint64_t UsefulWorkers(const pb::JobSpec& job) const;
  // If turns stand, each task has room for at most `most_steps` in flight: see MostStandingSteps.
  uint32_t StepRows(const pb::JobSpec& job, uint64_t most_standing_rows, uint64_t most_steps) const;
  void SetWindowAndTurns(pb::JobSpec& job, uint64_t most_steps) const;
  uint32_t Threads(const pb::JobSpec& job) const;

 private:
  uint64_t StepsInFlight(uint64_t workers) const;
  uint32_t CoresOfWorker(const pb::JobSpec& job) const;

  uint64_t rows_in_flight_;
  uint32_t cores_;
  uint32_t most_threads_;
};

}  // namespace nightjar
