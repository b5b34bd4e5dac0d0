// Looks after suspended, failed and cancelled jobs, which have no master to notice a lost machine.
// One agent calls the roll of those that have their files. Where a shard could not spare another
// disk, it names the agents that should copy theirs in the job's record, which every agent follows.
// cli/roles/handover.h does the copying.
//
// The lost server's files are not rebuilt, since a copy of another server's could not check that
// one for a rollback. Each remaining disk gets a twin instead, which stands in only for it. A wrong
// verdict costs a needless copy.
#pragma once

#include <map>
#include <set>

#include "cluster/store/job_store.h"

namespace nightjar {

class DormantWatch {
 public:
  // `store` must outlive this. `own_address` is where this agent listens as a delegate.
  DormantWatch(const JobStore& store, std::string own_address)
      : store_(store), own_address_(std::move(own_address)) {}

  // Blocks for a few seconds.
  absl::Status Look(const pb::CurrentJob& current);

 private:
  // What a job's saved state last showed. It is large, so it is not read at every look.
  struct Known {
    std::set<std::string> holders;
    std::set<std::string> silent;
    Time next_read;
  };

  absl::Status Review(const pb::CurrentJob& job, const std::set<std::string>& silent, Known& known);

  const JobStore& store_;
  const std::string own_address_;
  std::map<std::string, Known> known_;  // By job.
};

}  // namespace nightjar
