#pragma once

#include "nightjar/client.h"

namespace nightjar {

// Trains the job's built-in model on the task's input, then scores held-out splits until the master
// lets the process go. Throws what the client library throws.
void RunTrainer(Task& task);

}  // namespace nightjar
