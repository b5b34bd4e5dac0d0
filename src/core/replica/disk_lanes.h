// Runs a replica's disk work in the background. The log has a lane of its own, so that its syncs
// never queue behind a checkpoint, or behind reading for a joiner.
#pragma once

#include <array>
#include <atomic>
#include <deque>

#include "core/replica/context.h"

namespace nightjar {

class DiskLanes {
 public:
  enum Files {
    kLog,
    kCheckpoints,
    kOpened,  // Only reads or closes files that are open.
    kAll,     // Such work overlaps no work on the log or the checkpoints.
  };
  using Work = std::function<absl::Status()>;

  // After a failed write or sync, nobody knows what the files hold. So once any work has failed,
  // `fail` is called, and no `done` runs any more.
  DiskLanes(ServerContext& context, ShardId shard, std::function<void(const absl::Status&)> fail)
      : context_(context), shard_(shard), fail_(std::move(fail)) {}

  // `work`, with all that it has captured, is also destroyed on the lane.
  void Run(Files files, Work work, std::function<void()> done = {});
  // The work that was asked for so far still runs, but its `done` does not.
  void ForgetResults() { ++era_; }

  // Call in each poll. `advanced` says that the work under way has shown some progress.
  void Watch(bool advanced);
  // How long any lane has had work to do, and has finished none of it.
  Duration Wait() const { return SinceFirst(waiting_since_); }
  // Likewise, but each single write of a large piece of work counts.
  Duration Idle() const { return SinceFirst(idle_since_); }

 private:
  struct DiskJob {
    Files files;
    Work work;
    std::function<void()> done;
    uint64_t era;
    absl::Status status;
  };

  static constexpr size_t kLanes = 3;
  static size_t LaneOf(Files files) { return files == kAll ? kLog : files; }
  using Starts = std::array<std::optional<Time>, kLanes>;
  Duration SinceFirst(const Starts& starts) const;
  void NoteIfSlow(size_t lane);
  void StartWaitingJobs();
  void Start(const std::shared_ptr<DiskJob>& job);

  ServerContext& context_;
  const ShardId shard_;
  const std::function<void(const absl::Status&)> fail_;
  uint64_t era_ = 0;
  bool failed_ = false;
  std::deque<std::shared_ptr<DiskJob>> waiting_;
  std::array<size_t, kAll + 1> started_{};  // Unfinished jobs, by their Files.
  Starts waiting_since_;
  Starts idle_since_;
  std::array<std::atomic<Time>, kLanes> wrote_at_;  // Each lane sets its own, and Watch clears it.
  std::array<absl::Status, kLanes> lane_status_;    // Each is touched only by its lane.
};

}  // namespace nightjar
