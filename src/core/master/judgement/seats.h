// Decides how many tasks an elastic job should have: one for each seat on its machines, within the
// job's range. See journal/elastic-jobs.md.
#pragma once

#include <optional>
#include <vector>

#include "core/master/state/cluster.h"

namespace nightjar {

// One survey. Its choices count as made.
class Seats {
 public:
  explicit Seats(const Cluster& cluster);

  uint32_t wanted() const { return wanted_; }
  // Those without a seat, if the job has too many tasks. A machine need not be gone for good: if it
  // returns, it gets new tasks.
  std::vector<TaskIndex> ChooseLeavers();
  // A machine for each task that the job lacks, and has a split for.
  std::vector<MachineId> ChooseForNewTasks();

 private:
  bool MayLeave(TaskIndex id) const;

  const Cluster& cluster_;
  std::vector<uint32_t> seats_;  // By machine.
  std::vector<uint32_t> taken_;  // By tasks that stay. It may exceed the seats.
  uint32_t staying_ = 0;
  uint32_t leaving_ = 0;  // And not yet retired.
  uint32_t open_ = 0;     // Tasks that may be granted more splits.
  uint64_t unfed_ = 0;    // Those of them that hold none.
  uint32_t wanted_ = 0;
};

// Where a leaving task finishes, though no machine has memory for it: the others wait at the
// staleness bound until it does.
std::optional<MachineId> ChooseLodging(const Cluster& cluster);

// How many more workers the machines have memory for, once those that lack a machine have one.
int64_t FreeLodgings(const Cluster& cluster);

}  // namespace nightjar
