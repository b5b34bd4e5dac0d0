// The body of a log entry: steps and fences, in the order in which they were admitted.
#pragma once

#include "shard/ledger.h"
#include "storage/log_entry.h"
#include "weights/weights.h"

namespace nightjar {

void AddChange(Bytes& entry, ByteView step);
void AddChange(Bytes& entry, const TaskFence& fence);

// Plays an entry into a ledger, and into weights unless they are null. DataLoss if the entry does
// not follow from the ledger; part of it may have been played by then.
absl::Status PlayEntry(const pb::JobSpec& job, ByteView entry, Ledger& ledger, Weights* weights);

}  // namespace nightjar
