// Whether this process's calls to storage get anywhere. Slow storage delivers now and then, and a
// hung call never does. All of it is thread-safe.
#pragma once

#include <atomic>
#include <stop_token>

#include "base/time.h"

namespace nightjar {

struct StorageProgress {
  // When storage last delivered or accepted bytes, or answered a question. The memory for a large
  // table counts too, since it can take as long to come.
  Time last{};
  bool awaits_input = false;
  // Remote storage has taken a request for input, and has not begun to answer. The process asks
  // again at least every 20 s, as a successor would, and takes whichever answer comes first.
  bool awaits_answer = false;
};

StorageProgress CurrentStorageProgress();
void NoteStorageProgress();

// Lives while its thread waits for input.
class AwaitingInput {
 public:
  AwaitingInput();
  AwaitingInput(const AwaitingInput&) = delete;
  AwaitingInput& operator=(const AwaitingInput&) = delete;
  ~AwaitingInput();
};

// Lives while StorageProgress::awaits_answer holds for one reader.
class AwaitingAnswer {
 public:
  AwaitingAnswer();
  AwaitingAnswer(const AwaitingAnswer&) = delete;
  AwaitingAnswer& operator=(const AwaitingAnswer&) = delete;
  ~AwaitingAnswer();
};

// While it lives, `stop` ends its thread's waits for remote storage. `progress`, unless null, gets
// the time of that thread's own progress.
class StoppableStorage {
 public:
  explicit StoppableStorage(std::stop_token stop, std::atomic<Time>* progress = nullptr);
  StoppableStorage(const StoppableStorage&) = delete;
  StoppableStorage& operator=(const StoppableStorage&) = delete;
  ~StoppableStorage();

  // `own` if that can be stopped, and otherwise this thread's, if any.
  static std::stop_token Or(const std::stop_token& own);
  // This thread's `progress`, for the threads that work for it.
  static std::atomic<Time>* progress();

 private:
  const std::stop_token stop_;
  std::atomic<Time>* const progress_;
  const StoppableStorage* const outer_;
};

}  // namespace nightjar
