// A command's search for room beside the jobs that a cluster runs.
#pragma once

#include "cli/submit/offer.h"
#include "cli/submit/roster.h"

namespace nightjar {

// Calls block, as they ask the delegates for the agents.
class RoomSearch {
 public:
  // Both must outlive this.
  RoomSearch(const JobRequest& request, const JobStore& store);

  // From now on, it looks for what this job needs, and not for the least that the options allow.
  void SetJob(const pb::JobSpec& job);
  // Why the job cannot start now, as a clause. Empty if it can.
  absl::StatusOr<std::string> FindObstacle(const pb::CurrentJob& current);
  // The record in which `next` runs. Aborted if the room has gone since FindObstacle.
  absl::StatusOr<pb::CurrentJob> Take(const pb::CurrentJob& current, pb::CurrentJob next) const;
  // The part of `offer` that --max-cores allows.
  absl::StatusOr<Offer> WithinMaxCores(Offer offer);

 private:
  absl::Status ReadAgents();

  const JobStore& store_;
  pb::CurrentJob wish_;  // The fields of the job's record that the scheduler reads.
  Roster roster_;
  Time roster_expires_;
};

}  // namespace nightjar
