// Each export of a job writes its parts under new names. Those of a run that failed would fill the
// room that the next run needs, since otherwise only a publication removes them.
#pragma once

#include <set>
#include <string>

#include "job/job.pb.h"

namespace nightjar {

// The calls block on storage. A failure only leaves the files for the next publication to remove.
class DeadExports {
 public:
  // Lists what the job has exported so far.
  DeadExports(pb::JobSpec job, uint32_t run);

  // Call once the store has shown that no run after `run` began before that listing. Withdraws the
  // publication first, and removes nothing if the job has made its version, or still might.
  void Remove() const;
  // Call only for a job that another has replaced, and that can thus never be resumed.
  void RemoveSavePoints() const;
  // Likewise. The job then publishes nothing even if an older store brings it back.
  void BarRunsThrough(uint32_t run) const;

 private:
  pb::JobSpec job_;
  uint32_t run_;
  std::set<std::string> names_;
};

}  // namespace nightjar
