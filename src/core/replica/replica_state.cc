#include "core/replica/replica_state.h"

#include <absl/strings/str_cat.h>

#include "base/time_spent.h"
#include "core/replica/changes.h"
#include "core/replica/term_history.h"

namespace nightjar {
namespace {

absl::StatusOr<std::optional<ReplicaState>> LoadSnapshot(const ServerSetup& setup, ShardId shard,
                                                         SnapshotFile& snapshot,
                                                         LoadProgress& progress,
                                                         BadBlocks bad_blocks) {
  NJ_ASSIGN_OR_RETURN(const auto reader, snapshot.Open(bad_blocks));
  if (!reader) return std::nullopt;
  NJ_ASSIGN_OR_RETURN(const auto first, reader->Next());
  pb::SnapshotHead head;
  if (!first || !head.ParseFromString(std::string(RecordPayload(first->view())))) {
    return absl::DataLossError("it has no ledger");
  }
  NJ_ASSIGN_OR_RETURN(Ledger ledger, Ledger::Load(setup.job, head));
  NJ_ASSIGN_OR_RETURN(auto weights, setup.create_weights(setup.job, shard));
  while (true) {
    NJ_ASSIGN_OR_RETURN(const auto chunk, reader->Next());
    if (!chunk) break;
    ++progress;
    const absl::Status restored = weights->Restore(RecordPayload(chunk->view()));
    if (absl::IsUnimplemented(restored)) return restored;  // Another release can read it.
    if (!restored.ok()) return absl::DataLossError(restored.message());
  }
  return ReplicaState{.ledger = std::move(ledger),
                      .weights = std::move(weights),
                      .log = head.log(),
                      .snapshot_index = head.log().last_index()};
}

}  // namespace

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
    const ByteView entry = tail.front()->view();
    NJ_RETURN_IF_ERROR(
        PlayEntry(job, entry, ledger, weights.get(), HeaderOf(entry).term == own_term));
    tail_bytes -= entry.size();
    bytes_since_snapshot += (entry.size() + block_bytes - 1) / block_bytes * block_bytes;
    tail.pop_front();
  }
  return absl::OkStatus();
}

absl::StatusOr<Ledger> ReplicaState::LedgerAtTip(const pb::JobShape& job) const {
  Ledger tip = ledger;
  for (const SharedBytes& entry : tail) {
    NJ_RETURN_IF_ERROR(PlayEntry(job, entry->view(), tip, nullptr));
  }
  return tip;
}

Bytes ReplicaState::SnapshotHeadRecord() const {
  pb::SnapshotHead head;
  *head.mutable_log() = log;
  CutHistory(*head.mutable_log(), applied());
  ledger.Save(head);
  return MakeRecord(head.SerializeAsString());
}

absl::StatusOr<RecoveredState> RecoverState(const ServerSetup& setup, ShardId shard,
                                            SnapshotFile& snapshot, LogFiles& log,
                                            LoadProgress& progress, BadBlocks bad_blocks) {
  std::string snapshot_damage;
  auto loaded = LoadSnapshot(setup, shard, snapshot, progress, bad_blocks);
  if (absl::IsDataLoss(loaded.status())) {
    snapshot_damage = absl::StrCat("snapshot: ", loaded.status().message());
    NJ_RETURN_IF_ERROR(snapshot.Remove());
    loaded = std::nullopt;
  }
  NJ_ASSIGN_OR_RETURN(std::optional<ReplicaState> state, std::move(loaded));
  if (!state) {
    NJ_ASSIGN_OR_RETURN(auto weights, setup.initial_weights(shard));
    state = ReplicaState{.ledger = Ledger(setup.job), .weights = std::move(weights)};
  }
  state->weights->SetOffload(setup.offload);
  state->block_bytes = log.block_bytes();
  const auto replay = [&](SharedBytes entry) {
    ++progress;
    const LogIndex commit_index = HeaderOf(entry->view()).commit_index;
    state->Append(std::move(entry));
    // DataLoss would be taken for the end of the log, but the entry may be half applied.
    const absl::Status status = state->ApplyThrough(setup.job, commit_index);
    return status.ok() ? status : absl::InternalError(status.message());
  };
  NJ_ASSIGN_OR_RETURN(const std::string log_damage, log.Recover(state->last(), replay, bad_blocks));
  return RecoveredState{*std::move(state), snapshot_damage.empty() ? log_damage : snapshot_damage,
                        log.lost_through()};
}

}  // namespace nightjar
