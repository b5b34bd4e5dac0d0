#pragma once

#include "learn/models/model_kind.h"
#include "nightjar/client.h"

namespace nightjar {

// Trains the job's model on the task's input, then scores held-out splits until the master
// lets the process go. Throws what the client library throws. `make_batch` also gets the previous
// model's job, and may be called on any thread. A PyTorch module's `probe` is called once the
// sample of its training rows has been scored, and gives a serialized pb::EvalSums.
void RunTrainer(Task& task, const BatchMaker& make_batch = NewBatch,
                const std::function<std::string()>& probe = nullptr);

}  // namespace nightjar
