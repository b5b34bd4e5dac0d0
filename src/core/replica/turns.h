// Bounds the rows that are between a read of the weights and the commit of their gradients, which
// is the delay that costs a model quality. The staleness bound alone would allow workers x step
// rows x (staleness + 1) of them, and so force many workers into tiny steps.
//
// Before a trainer reads, it asks one shard, the keeper, for a turn. If the limit has room for a
// step of every task, turns are standing: nobody asks, which saves each step a round trip.
//
// No promise depends on turns. A new primary knows of none. A task that redoes a step takes none,
// because the tasks that hold the turns may be waiting for that step.
#pragma once

#include <algorithm>
#include <map>

#include "core/replica/context.h"
#include "core/replica/ledger.h"
#include "core/table/late_rows.h"

namespace nightjar {

class Turns {
 public:
  Turns(const ServerContext& context, ShardId shard, const Ledger& tip, const Ledger& committed)
      : context_(context),
        tip_(tip),
        committed_(committed),
        limit_(MostLateRows(context.job(), shard)) {}

  // Whether the committed weights lack too many rows to be read. Every shard checks this.
  bool WeightsLag() const {
    const pb::JobShape& job = context_.job();
    const uint64_t standing = job.standing_turns() ? uint64_t{job.workers()} * job.step_rows() : 0;
    return limit_ > 0 && uncommitted() > limit_ - std::min(limit_, standing);
  }
  // Whether this shard has yet to commit a whole window that the keeper had when it gave a turn. A
  // network's rate allows for no such extra delay. NeedCommit then holds, so the wait will end.
  bool TrailsKeeper(uint64_t turn_rows) const {
    return has_network_ && limit_ > 0 &&
           std::min(turn_rows, tip_.totals().rows) >=
               committed_.totals().rows + context_.job().window_rows();
  }
  // Whether another turn may be given. The first always may, however large a step is.
  bool HasRoom() const {
    const uint64_t taken = uncommitted() + holders_.size() * context_.job().step_rows();
    return taken == 0 || taken + context_.job().step_rows() <= limit_;
  }
  // Whether to stop gathering steps into the open entry. Their rows use up turns until it commits.
  bool NeedCommit() const {
    const bool only_commits_free_one = holders_.empty() && !HasRoom();
    return limit_ > 0 &&
           (uncommitted() >= context_.job().window_rows() || only_commits_free_one || WeightsLag());
  }

  void Give(uint64_t session, TaskIndex task) {
    if (!tip_.Mark(task).retired()) holders_[session] = task;
    given_at_ = context_.now;
  }
  // The session's step has arrived, or the session has ended.
  void End(uint64_t session) { holders_.erase(session); }
  void OnRetired(TaskIndex task) {
    std::erase_if(holders_, [task](const auto& holder) { return holder.second == task; });
  }

  // The tasks that hold the job back, if none of them has made room for this long.
  std::vector<TaskIndex> StuckHolders(Duration patience) const {
    std::vector<TaskIndex> tasks;
    if (HasRoom() || context_.now - given_at_ < patience) return tasks;
    for (const auto& [session, task] : holders_) tasks.push_back(task);
    return tasks;
  }

 private:
  uint64_t uncommitted() const { return tip_.totals().rows - committed_.totals().rows; }

  const ServerContext& context_;
  const Ledger& tip_;
  const Ledger& committed_;
  const uint64_t limit_;
  const bool has_network_ = std::ranges::any_of(context_.job().matrices(), UsesAdam);
  std::map<uint64_t, TaskIndex> holders_;  // By session.
  Time given_at_;
};

}  // namespace nightjar
