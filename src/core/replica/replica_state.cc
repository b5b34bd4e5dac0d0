#include "core/replica/replica_state.h"

#include "base/time_spent.h"
#include "core/replica/changes.h"
#include "core/replica/term_history.h"

namespace nightjar {

void ReplicaState::Append(SharedBytes entry) {
  ExtendHistory(log, HeaderOf(entry->view()));
  tail_bytes += entry->size();
  tail.push_back(std::move(entry));
}

void ReplicaState::KeepThrough(LogIndex index) {
  for (LogIndex dropped = last(); dropped > index; --dropped) {
    tail_bytes -= tail.back()->size();
    tail.pop_back();
  }
  CutHistory(log, index);
}

absl::Status ReplicaState::ApplyThrough(const pb::JobShape& job, LogIndex index,
                                        std::optional<uint64_t> own_term) {
  while (applied() < index && !tail.empty()) {
    const Spending spending(Activity::kApplying);
    const SharedBytes& entry = tail.front();
    const size_t bytes = entry->size();
    const bool checked = HeaderOf(entry->view()).term == own_term;
    NJ_RETURN_IF_ERROR(PlayEntry(job, entry->view(), ledger, checked));
    ++queued_entries;
    queued_bytes += bytes;
    weights.Run(
        bytes,
        [&job, entry, checked](Weights& rows) {
          const Spending on_rows(Activity::kApplying);
          return PlayEntry(job, entry->view(), rows, checked);
        },
        [this, bytes] {
          --queued_entries;
          queued_bytes -= bytes;
        });
    // A primary numbers new steps from the weights, so it must know that they took the old ones.
    if (own_term && !checked) weights.Drain();
    NJ_RETURN_IF_ERROR(weights.status());
    tail_bytes -= bytes;
    applied_bytes += (bytes + block_bytes - 1) / block_bytes * block_bytes;
    tail.pop_front();
  }
  return absl::OkStatus();
}

void ReplicaState::StartGeneration() {
  if (generations.empty())
    return generations.Add({weights->StartGeneration(), applied(), applied_bytes});
  const Generation next = generations.newest().generation + 1;
  generations.Add({next, applied(), applied_bytes});
  weights.Run(0, [next](Weights& rows) {
    NJ_CHECK(rows.StartGeneration() == next);
    return absl::OkStatus();
  });
}

absl::StatusOr<Ledger> ReplicaState::LedgerAtTip(const pb::JobShape& job) const {
  Ledger tip = ledger;
  for (const SharedBytes& entry : tail) {
    NJ_RETURN_IF_ERROR(PlayEntry(job, entry->view(), tip));
  }
  return tip;
}

Bytes ReplicaState::HeadRecord(const CheckpointName& name) const {
  pb::SnapshotHead head;
  *head.mutable_log() = log;
  CutHistory(*head.mutable_log(), applied());
  ledger.Save(head);
  if (name) head.set_delta_from(name->from);
  return MakeRecord(head.SerializeAsString());
}

void ReplicaState::NoteCheckpoint(const CheckpointName& name, LogIndex index, uint64_t bytes) {
  checkpoint_index = index;
  std::erase_if(deltas, [&](const StoredDelta& old) { return !name || name->Covers(old.span); });
  if (name) deltas.push_back({*name, bytes});
  if (!name) stored_snapshot_bytes = bytes;
}

uint64_t ReplicaState::StoredDeltaBytes() const {
  uint64_t bytes = 0;
  for (const StoredDelta& delta : deltas) bytes += delta.bytes;
  return bytes;
}

std::vector<CheckpointName> ReplicaState::CheckpointsAfter(std::optional<LogIndex> held) const {
  std::vector<CheckpointName> names;
  if (!held && stored_snapshot_bytes > 0) names = {kTheSnapshot};
  for (const StoredDelta& delta : deltas) {
    if (held && delta.span.from <= *held && *held < delta.span.through) {
      names = {delta.span};
    } else if (!names.empty()) {
      names.emplace_back(delta.span);
    }
  }
  return names;
}

}  // namespace nightjar
