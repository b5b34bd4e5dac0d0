#include "core/replica/checkpoint_loader.h"

#include <absl/strings/str_cat.h>

#include "core/replica/save_part.h"
#include "core/replica/term_history.h"

namespace nightjar {
namespace {

absl::Status LoadCheckpoint(CheckpointFiles& files, const CheckpointName& name,
                            CheckpointLoader& loader, LoadProgress& progress,
                            BadBlocks bad_blocks) {
  NJ_ASSIGN_OR_RETURN(const auto reader, files.Open({&name, 1}, bad_blocks));
  while (!reader->done()) {
    NJ_ASSIGN_OR_RETURN(const Bytes record, reader->Next());
    ++progress;
    NJ_RETURN_IF_ERROR(loader.Take(record.view()));
  }
  return loader.name() == name ? absl::OkStatus() : absl::DataLossError("it has another's name");
}

// Nothing if there is no snapshot. Removes the files that are damaged, or that others cover.
absl::StatusOr<std::optional<ReplicaState>> LoadCheckpoints(const ServerSetup& setup, ShardId shard,
                                                            CheckpointFiles& files,
                                                            LoadProgress& progress,
                                                            BadBlocks bad_blocks,
                                                            std::string& damage) {
  NJ_ASSIGN_OR_RETURN(const auto names, files.List());
  // The last process may have been killed before it synced its newest checkpoint's name. That must
  // be durable before the files that it covers are removed.
  if (names.size() > 1) NJ_RETURN_IF_ERROR(files.SyncNames());
  CheckpointLoader loader(setup, shard);
  std::vector<CheckpointName> covered;
  for (auto name = names.begin(); name != names.end(); ++name) {
    if (*name && loader.state() && (*name)->through <= loader.state()->last()) {
      covered.push_back(*name);
      continue;
    }
    const absl::Status status = LoadCheckpoint(files, *name, loader, progress, bad_blocks);
    if (status.ok()) continue;
    if (!absl::IsDataLoss(status)) return status;
    damage = absl::StrCat(*name ? "delta: " : "snapshot: ", status.message());
    NJ_RETURN_IF_ERROR(files.Remove({name, names.end()}));
    loader.state().reset();  // Part of the damaged file is in the weights.
    return LoadCheckpoints(setup, shard, files, progress, bad_blocks, damage);
  }
  NJ_RETURN_IF_ERROR(files.Remove(covered));
  return std::move(loader.state());
}

// The state before the log's first entry.
absl::StatusOr<ReplicaState> FirstState(const ServerSetup& setup, ShardId shard) {
  if (setup.job.has_base()) return LoadBase(setup, shard);
  NJ_ASSIGN_OR_RETURN(std::unique_ptr<Weights> weights, setup.initial_weights(shard));
  weights->SetOffload(setup.offload);
  return ReplicaState{.ledger = Ledger(setup.job), .weights = WeightsQueue(std::move(weights))};
}

}  // namespace

absl::Status CheckpointLoader::Take(ByteView record) {
  const bool is_head = !inside_checkpoint();
  bytes_ += record.size();
  if (is_head) return TakeHead(RecordPayload(record));
  if (EndsCheckpoint(record)) {
    state_->NoteCheckpoint(name_, state_->last(), std::exchange(bytes_, 0));
    return absl::OkStatus();
  }
  const absl::Status restored = state_->weights->Restore(RecordPayload(record));
  // Unimplemented means that another release can read it.
  if (restored.ok() || absl::IsUnimplemented(restored)) return restored;
  return absl::DataLossError(restored.message());
}

absl::Status CheckpointLoader::TakeHead(ByteView payload) {
  pb::SnapshotHead head;
  if (payload.empty() || !head.ParseFromString(std::string(payload))) {
    return absl::DataLossError("it has no ledger");
  }
  NJ_ASSIGN_OR_RETURN(Ledger ledger, Ledger::Load(setup_.job, head));
  ReplicaState next{.ledger = std::move(ledger), .log = head.log()};
  if (head.has_delta_from()) {
    if (!state_ || head.delta_from() > state_->checkpoint_index ||
        CommonPrefix(state_->log, next.log) != state_->last()) {
      return absl::DataLossError("it does not fit the checkpoint before it");
    }
    name_ = DeltaSpan{head.delta_from(), next.last()};
    next.weights = std::move(state_->weights);
    next.deltas = std::move(state_->deltas);
    next.stored_snapshot_bytes = state_->stored_snapshot_bytes;
    next.weights->PrepareForDelta();
  } else {
    name_ = kTheSnapshot;
    NJ_ASSIGN_OR_RETURN(auto fresh, setup_.create_weights(setup_.job, shard_));
    next.weights = WeightsQueue(std::move(fresh));
    next.weights->SetOffload(setup_.offload);
  }
  state_ = std::move(next);
  return absl::OkStatus();
}

absl::Status CheckpointReceiver::Take(ByteView piece) {
  if (!partial_.empty()) partial_.Append(piece);
  ByteView rest = partial_.empty() ? piece : partial_.view();
  const char* unwritten = rest.data();
  const auto write = [&] {
    return files_.Write({std::exchange(unwritten, rest.data()), rest.data()});
  };
  while (const std::optional<ByteView> record = FirstRecord(rest)) {
    if (!IsIntactRecord(*record)) return absl::DataLossError("it was sent a damaged checkpoint");
    if (!loader_.inside_checkpoint()) NJ_RETURN_IF_ERROR(files_.Begin());
    NJ_RETURN_IF_ERROR(loader_.Take(*record));
    rest.remove_prefix(record->size());
    if (loader_.inside_checkpoint()) continue;
    NJ_RETURN_IF_ERROR(write());
    NJ_RETURN_IF_ERROR(files_.Finish(loader_.name()));
  }
  if (unwritten != rest.data()) NJ_RETURN_IF_ERROR(write());
  if (rest.size() != partial_.size()) partial_ = Bytes(rest);
  return absl::OkStatus();
}

absl::StatusOr<ReplicaState> CheckpointReceiver::Finish(LogFiles& log) {
  if (!partial_.empty() || loader_.inside_checkpoint() || !loader_.state()) {
    return absl::DataLossError("it was sent part of a checkpoint");
  }
  NJ_RETURN_IF_ERROR(log.KeepThrough(0));
  ReplicaState state = *std::move(loader_.state());
  state.block_bytes = log.block_bytes();
  state.StartGeneration();
  return state;
}

absl::StatusOr<RecoveredState> RecoverState(const ServerSetup& setup, ShardId shard,
                                            CheckpointFiles& checkpoints, LogFiles& log,
                                            LoadProgress& progress, BadBlocks bad_blocks) {
  std::string damage;
  NJ_ASSIGN_OR_RETURN(std::optional<ReplicaState> state,
                      LoadCheckpoints(setup, shard, checkpoints, progress, bad_blocks, damage));
  if (!state) {
    absl::StatusOr<ReplicaState> first = FirstState(setup, shard);
    if (!first.ok()) return RecoveredState{first.status()};
    state = *std::move(first);
  }
  state->block_bytes = log.block_bytes();
  state->StartGeneration();
  const auto replay = [&](SharedBytes entry) {
    ++progress;
    const LogIndex commit_index = HeaderOf(entry->view()).commit_index;
    state->Append(std::move(entry));
    // DataLoss would be taken for the end of the log, but the entry may be half applied.
    const absl::Status status = state->ApplyThrough(setup.job, commit_index);
    return status.ok() ? status : absl::InternalError(status.message());
  };
  NJ_ASSIGN_OR_RETURN(const std::string log_damage, log.Recover(state->last(), replay, bad_blocks));
  return RecoveredState{*std::move(state), damage.empty() ? log_damage : damage,
                        log.lost_through()};
}

}  // namespace nightjar
