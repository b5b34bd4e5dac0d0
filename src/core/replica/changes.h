// The body of a log entry: steps and fences, in the order in which they were admitted, and the sums
// of pushes that were taken out of those steps.
#pragma once

#include "core/replica/ledger.h"
#include "core/replica/push_merger.h"
#include "core/replica/row_merger.h"
#include "core/storage/log_entry.h"
#include "core/table/dense_window.h"
#include "core/table/weights.h"

namespace nightjar {

void AddChange(Bytes& entry, const Step& step);
void AddChange(Bytes& entry, const TaskFence& fence);
void AddChange(Bytes& entry, const TaskJoin& join);
// Moves the merger's sums into the entry, and leaves the merger empty.
void AddChange(Bytes& entry, PushMerger& sums);
void AddChange(Bytes& entry, RowMerger& sums, Weights& weights);
void AddChange(Bytes& entry, DenseWindow& sums);
// Both, for a step that closes the optimizer's window. The sums are then the window's last pushes,
// so a table can add and fold them in one visit to each row.
void AddChange(Bytes& entry, const Step& step, PushMerger& sums);

// These apply an entry: first to a ledger, and then to weights. They return DataLoss if the entry
// does not follow from that state; part of it may have been applied by then. The primary that
// admitted its steps passes `checked`, to skip checking them again.
absl::Status PlayEntry(const pb::JobShape& job, ByteView entry, Ledger& ledger,
                       bool checked = false);
absl::Status PlayEntry(const pb::JobShape& job, ByteView entry, Weights& weights,
                       bool checked = false);

}  // namespace nightjar
