#include "core/replica/weights_queue.h"

#include <condition_variable>
#include <mutex>

namespace nightjar {
namespace {

// The master notices a server whose event loop stands still, but not one whose second thread does.
// So once no work has ended for this long, the loop waits for it. A thread that is only behind, as
// on a machine that loses time to its neighbours, must not hold up the loop's acknowledgements.
constexpr Duration kLongestStandstill = 2s;

WeightsQueue::Sizes SizesOf(const Weights& weights) {
  return {weights.Usage(), weights.SnapshotBytes(), weights.UndoBytes()};
}

}  // namespace

// What the two threads share. An owner that waits does the work itself if the second thread has not
// begun it, so waiting needs no second thread, and works in the simulator too.
class WeightsQueue::Jobs {
 public:
  struct Results {
    size_t succeeded = 0;
    absl::Status status;
    std::optional<Sizes> sizes;
  };

  explicit Jobs(Weights& weights) : weights_(weights) {}

  // Returns how many have been added, this one included.
  uint64_t Add(Work work) {
    const std::lock_guard lock(mutex_);
    waiting_.push_back(std::move(work));
    return ++added_;
  }
  uint64_t added() const { return added_; }  // Only for the owner.

  // Returns once `count` pieces of work have ended, since the first.
  void WorkThrough(uint64_t count) {
    std::unique_lock lock(mutex_);
    while (ended_ < count) running_ ? one_ended_.wait(lock) : RunNext(lock);
  }

  void SkipTheRest() {
    const std::lock_guard lock(mutex_);
    skips_ = true;
  }

  // Of the work that has ended since the last call. The status is that of all work.
  Results TakeResults() {
    const std::lock_guard lock(mutex_);
    return std::exchange(results_, {.status = results_.status});
  }

 private:
  void RunNext(std::unique_lock<std::mutex>& lock) {
    Work work = std::move(waiting_.front());
    waiting_.pop_front();
    running_ = true;
    absl::Status status = skips_ ? absl::CancelledError() : results_.status;
    lock.unlock();
    if (status.ok()) status = work(weights_);
    work = nullptr;
    Sizes sizes = SizesOf(weights_);
    lock.lock();
    running_ = false;
    ++ended_;
    results_ = {results_.succeeded + (status.ok() ? 1 : 0), status, std::move(sizes)};
    one_ended_.notify_all();
  }

  Weights& weights_;  // A task of the second thread may outlive them, but then finds no work.
  std::mutex mutex_;
  std::condition_variable one_ended_;
  std::deque<Work> waiting_;
  bool running_ = false;
  bool skips_ = false;
  uint64_t added_ = 0;
  uint64_t ended_ = 0;
  Results results_;
};

WeightsQueue::~WeightsQueue() {
  if (jobs_) jobs_->SkipTheRest();
  ReleaseThread();
}

void WeightsQueue::UseThread(Thread thread) {
  NJ_CHECK(!jobs_);
  thread_ = std::move(thread);
  if (thread_.post) jobs_ = std::make_shared<Jobs>(*weights_);
}

void WeightsQueue::ReleaseThread() {
  if (!jobs_) return;
  for (Pending& pending : pending_) pending.done = nullptr;
  Drain();
  jobs_.reset();
}

void WeightsQueue::Run(size_t bytes, Work work, std::function<void()> done) {
  if (!idle()) Collect(0);
  if (!status_.ok()) return;
  if (!WouldQueue(bytes)) {
    status_ = work(*weights_);
    if (status_.ok() && done) done();
    return;
  }
  if (idle()) {
    sizes_ = SizesOf(*weights_);
    advanced_at_ = polled_at_;
  }
  pending_.push_back({bytes, std::move(done)});
  pending_bytes_ += bytes;
  thread_.post([jobs = jobs_, count = jobs_->Add(std::move(work))] { jobs->WorkThrough(count); });
  while (pending_bytes_ > thread_.most_bytes) Collect(1);
}

void WeightsQueue::Poll(Time now) {
  polled_at_ = now;
  if (!idle()) Collect(now - advanced_at_ > kLongestStandstill ? 1 : 0);
}

void WeightsQueue::Drain() {
  if (!idle()) Collect(pending_.size());
}

Weights& WeightsQueue::operator*() const {
  if (!idle()) jobs_->WorkThrough(jobs_->added());
  return *weights_;
}

void WeightsQueue::Collect(size_t count) {
  if (count > 0) jobs_->WorkThrough(jobs_->added() - pending_.size() + count);
  Jobs::Results results = jobs_->TakeResults();
  if (results.sizes) sizes_ = *std::move(results.sizes);
  for (; results.succeeded > 0; --results.succeeded) {
    const Pending ended = std::move(pending_.front());
    pending_.pop_front();
    pending_bytes_ -= ended.bytes;
    advanced_at_ = polled_at_;
    if (ended.done) ended.done();
  }
  if (results.status.ok()) return;
  status_ = results.status;
  jobs_->WorkThrough(jobs_->added());
  pending_.clear();
  pending_bytes_ = 0;
}

}  // namespace nightjar
