// Decides how many tasks an elastic job should have: one for each seat on its machines, within the
// job's range. See journal/elastic-jobs.md.
#pragma once

#include <map>
#include <optional>
#include <vector>

#include "core/master/judgement/arrangement.h"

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
  // Leaving tasks that cannot finish where they are: the job stands still until a server has their
  // memory.
  std::vector<TaskIndex> ChooseEvicted() const;

 private:
  // A machine that keeps memory for a server, and how many workers fit beside that.
  struct Reservation {
    ServerId server;
    uint32_t workers;
  };

  void ReserveRoomFor(ServerId server);
  bool MayLeave(TaskIndex id) const;

  const Cluster& cluster_;
  std::vector<uint32_t> seats_;  // By machine.
  std::vector<uint32_t> taken_;  // By tasks that stay. It may exceed the seats.
  std::map<MachineId, Reservation> reserved_;
  uint32_t displaced_ = 0;  // Tasks that stay, and are in a reservation's way.
  uint32_t staying_ = 0;
  uint32_t leaving_ = 0;  // And not yet retired.
  uint32_t open_ = 0;     // Tasks that may be granted more splits.
  uint64_t unfed_ = 0;    // Those of them that hold none.
  uint32_t wanted_ = 0;
};

// Where a task runs, given the best machine with `room` for it. A job with more than its fewest
// tasks places it even without memory, since the others wait for it at the staleness bound, and
// rather than try it again on a bad machine. It then leaves, or another does for it.
std::optional<MachineId> ChooseBeyondRoom(const Arrangement& arrangement, TaskIndex task,
                                          std::optional<MachineId> room);

// The job is elastic, and has more than its fewest tasks.
bool MayShedTask(const Cluster& cluster);

}  // namespace nightjar
