#include "base/storage_progress.h"

#include <atomic>
#include <utility>

namespace nightjar {
namespace {

std::atomic<Time> last_storage_progress;
std::atomic<int> threads_awaiting_input;
std::atomic<int> awaited_answers;
thread_local const StoppableStorage* stoppable_storage = nullptr;

}  // namespace

StorageProgress CurrentStorageProgress() {
  return {last_storage_progress.load(), threads_awaiting_input.load() > 0,
          awaited_answers.load() > 0};
}

void NoteStorageProgress() {
  const Time now = Time::clock::now();
  last_storage_progress.store(now, std::memory_order_relaxed);
  if (auto* own = StoppableStorage::progress()) own->store(now, std::memory_order_relaxed);
}

StoppableStorage::StoppableStorage(std::stop_token stop, std::atomic<Time>* progress)
    : stop_(std::move(stop)), progress_(progress), outer_(std::exchange(stoppable_storage, this)) {}

StoppableStorage::~StoppableStorage() { stoppable_storage = outer_; }

std::stop_token StoppableStorage::Or(const std::stop_token& own) {
  return own.stop_possible() || stoppable_storage == nullptr ? own : stoppable_storage->stop_;
}

std::atomic<Time>* StoppableStorage::progress() {
  return stoppable_storage == nullptr ? nullptr : stoppable_storage->progress_;
}

AwaitingInput::AwaitingInput() { ++threads_awaiting_input; }

AwaitingInput::~AwaitingInput() { --threads_awaiting_input; }

AwaitingAnswer::AwaitingAnswer() { ++awaited_answers; }

AwaitingAnswer::~AwaitingAnswer() { --awaited_answers; }

}  // namespace nightjar
