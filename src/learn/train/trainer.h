#pragma once

#include "learn/models/model_kind.h"
#include "nightjar/client.h"

namespace nightjar {

// Trains the job's model on the task's input, then scores held-out splits until the master
// lets the process go. Throws what the client library throws. `make_batch` also gets the previous
// model's job, and may be called on any thread.
void RunTrainer(Task& task, const BatchMaker& make_batch = NewBatch);

}  // namespace nightjar
