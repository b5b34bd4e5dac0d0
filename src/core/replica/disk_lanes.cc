#include "core/replica/disk_lanes.h"

#include "base/storage_progress.h"
#include "base/thread_name.h"
#include "base/time_spent.h"

namespace nightjar {

void DiskLanes::Run(Files files, Work work, std::function<void()> done) {
  waiting_.push_back(
      std::make_shared<DiskJob>(DiskJob{files, std::move(work), std::move(done), era_, {}}));
  StartWaitingJobs();
}

// kAll shares the log's lane, so only it and kCheckpoints must be kept apart here.
void DiskLanes::StartWaitingJobs() {
  for (; !waiting_.empty() && !failed_; waiting_.pop_front()) {
    const Files files = waiting_.front()->files;
    if (files == kAll && started_[kCheckpoints] > 0) return;
    if (files == kCheckpoints && started_[kAll] > 0) return;
    Start(waiting_.front());
  }
}

void DiskLanes::Start(const std::shared_ptr<DiskJob>& job) {
  const size_t lane = LaneOf(job->files);
  ++started_[job->files];
  context_.background.Run(
      static_cast<uint32_t>(1 + kLanes * shard_ + lane),
      [job, lane, shard = shard_, &status = lane_status_[lane], wrote_at = &wrote_at_[lane]] {
        NameThread(std::array{"log", "checkpoint", "read"}[lane], shard);
        const StoppableStorage watched({}, wrote_at);
        const Spending spending(Activity::kDisk);
        const Work work = std::exchange(job->work, nullptr);
        if (status.ok()) status = work();
        job->status = status;
      },
      [this, job, lane] {
        --started_[job->files];
        NoteIfSlow(lane);
        waiting_since_[lane].reset();
        idle_since_[lane].reset();
        if (!job->status.ok() && !std::exchange(failed_, true)) fail_(job->status);
        const auto done = std::exchange(job->done, nullptr);
        if (!failed_ && job->era == era_ && done) done();
        StartWaitingJobs();
      });
}

// The lane has just finished a write. Another lane's wait does not count, since that one may hang.
void DiskLanes::NoteIfSlow(size_t lane) {
  const Duration waited = context_.now - waiting_since_[lane].value_or(context_.now);
  if (waited >= kSlowWrite) context_.slow_write_ended = context_.now;
}

void DiskLanes::Watch(bool advanced) {
  if (advanced) waiting_since_ = idle_since_ = {};
  for (size_t lane = 0; lane < kLanes; ++lane) {
    if (wrote_at_[lane].load() == Time()) continue;
    wrote_at_[lane] = Time();
    idle_since_[lane].reset();
    NoteIfSlow(lane);
  }
  for (const Files files : {kLog, kCheckpoints, kOpened, kAll}) {
    if (started_[files] == 0) continue;
    const size_t lane = LaneOf(files);
    if (!waiting_since_[lane]) waiting_since_[lane] = context_.now;
    if (!idle_since_[lane]) idle_since_[lane] = context_.now;
  }
}

Duration DiskLanes::SinceFirst(const Starts& starts) const {
  Time first = context_.now;
  for (const std::optional<Time>& since : starts) first = std::min(first, since.value_or(first));
  return context_.now - first;
}

}  // namespace nightjar
