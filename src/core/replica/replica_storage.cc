#include "core/replica/replica_storage.h"

#include <spdlog/spdlog.h>

#include "core/replica/term_history.h"

namespace nightjar {
namespace {

// While a checkpoint is behind, the log's writes are this far apart, or further if the checkpoint
// needs longer to match them. If it stands still, the master finds the disk hung, and the log has
// not outgrown its budget meanwhile.
constexpr Duration kLogPause = 2s;
constexpr Duration kLoadRetryDelay = 1s;
constexpr Duration kPrimaryPatience = 5s;

}  // namespace

ReplicaStorage::ReplicaStorage(ServerContext& context, ShardId shard)
    : context_(context),
      shard_(shard),
      sync_note_(context.setup.sync_note(shard)),
      predecessor_(sync_note_.Read()),
      lanes_(context, shard, std::bind_front(&ReplicaStorage::Fail, this)),
      log_files_(context.disk, {context.job().id(), shard},
                 StorageBudget::LeastBacklog(context.job()) / 4),
      checkpoint_files_(context.disk, {context.job().id(), shard}) {
  LoadUnlessEmpty();
}

// A damaged or unreadable file does not fail the replica. Its memory is still right, and may be the
// last good state of the shard, so it writes a new snapshot instead.
void ReplicaStorage::RunToRead(DiskLanes::Files files, DiskLanes::Work work,
                               std::function<void(bool)> done) {
  auto status = std::make_shared<absl::Status>();
  lanes_.Run(
      files,
      [status, work = std::move(work)] {
        *status = work();
        return absl::OkStatus();
      },
      [this, status, done = std::move(done)] {
        if (!status->ok()) {
          spdlog::warn("shard {}: reading back: {}", shard_, std::string(status->message()));
          damage_recurs_ |= mended_at_ && context_.now - *mended_at_ < kMendingLasts;
          files_damaged_ = true;
          damaged_through_ = state_->last();
          lanes_.Run(DiskLanes::kLog, [this] {
            log_files_.NoteDamage();
            return absl::OkStatus();
          });
        }
        done(status->ok());
      });
}

void ReplicaStorage::Fail(const absl::Status& status) {
  if (failed_) return;
  failed_ = true;
  lanes_.ForgetResults();
  if (state_) state_->weights.ReleaseThread();
  needs_other_release_ = absl::IsUnimplemented(status);
  error_ = std::string(status.message());
  context_.report_soon = true;
  spdlog::error("shard {}: this replica is out of service: {}", shard_, error_);
}

void ReplicaStorage::Load(BadBlocks bad_blocks) {
  load_again_at_.reset();
  auto recovered = std::make_shared<absl::StatusOr<RecoveredState>>();
  lanes_.Run(
      DiskLanes::kAll,
      [this, recovered, bad_blocks] {
        *recovered = RecoverState(context_.setup, shard_, checkpoint_files_, log_files_,
                                  load_progress_, bad_blocks);
        return IsUnreadable(recovered->status()) ? absl::OkStatus() : recovered->status();
      },
      [this, recovered] {
        if (!recovered->ok()) return NoteUnreadable(recovered->status());
        unreadable_ = false;
        initial_weights_ = (*recovered)->state.status();
        if (!initial_weights_.ok()) {
          error_ = std::string(initial_weights_.message());
          return spdlog::warn("shard {}: {}; it needs a primary's snapshot", shard_, error_);
        }
        SetState(*std::move((*recovered)->state));
        error_ = (*recovered)->damage;
        lost_through_ = (*recovered)->lost_through;
        spdlog::info("shard {}: loaded through entry {}{}{}", shard_, synced_,
                     error_.empty() ? "" : "; discarded ", error_);
      });
}

// A job's first attempts all start from the initial weights, side by side.
void ReplicaStorage::LoadUnlessEmpty() {
  const bool is_stored = context_.setup.initial_weights_are_stored || context_.job().has_base();
  if (!is_stored || context_.setup.attempt == 1) return Load();
  auto is_empty = std::make_shared<bool>();
  lanes_.Run(
      DiskLanes::kAll,
      [this, is_empty] {
        // Load deals with a disk that cannot be listed.
        const auto checkpoints = checkpoint_files_.List();
        *is_empty =
            checkpoints.ok() && checkpoints->empty() && log_files_.IsEmpty().value_or(false);
        return absl::OkStatus();
      },
      [this, is_empty] {
        if (!*is_empty) return Load();
        awaits_primary_until_ = context_.now + kPrimaryPatience;
      });
}

void ReplicaStorage::NotePrimaryIsThere() {
  if (awaits_primary()) awaits_primary_until_ = context_.now + kPrimaryPatience;
}

void ReplicaStorage::StopAwaitingPrimary() {
  if (std::exchange(awaits_primary_until_, std::nullopt)) Load();
}

void ReplicaStorage::SetState(ReplicaState state) {
  state_ = std::move(state);
  if (const ServerSetup& setup = context_.setup; setup.run_beside) {
    state_->weights.UseThread({std::bind_front(setup.run_beside, shard_),
                               setup.limits.least_bytes_to_queue, setup.limits.most_queued_bytes});
  }
  checkpointer_.emplace(context_, lanes_, checkpoint_files_, *state_,
                        std::bind_front(&ReplicaStorage::OnSnapshot, this));
  synced_ = state_->last();
  dropped_through_ = state_->checkpoint_index;
  error_.clear();
  context_.report_soon = true;
}

std::optional<ReplicaState> ReplicaStorage::TakeState() {
  lanes_.ForgetResults();
  if (state_) state_->weights.ReleaseThread();
  sync_note_.Blank();
  initial_weights_ = absl::OkStatus();
  awaits_primary_until_.reset();
  checkpointer_.reset();
  writing_through_.reset();
  files_damaged_ = false;
  damaged_through_.reset();
  return std::exchange(state_, std::nullopt);
}

void ReplicaStorage::NoteUnreadable(const absl::Status& status) {
  error_ = std::string(status.message());
  load_again_at_ = context_.now + kLoadRetryDelay;
  if (std::exchange(unreadable_, true)) return;
  context_.report_soon = true;
  spdlog::warn("shard {}: {}; trying again until a primary can replace it", shard_, error_);
}

void ReplicaStorage::GiveUpUnreadable() {
  if (load_again_at_) Load(BadBlocks::kCountAsDamage);
}

void ReplicaStorage::Append(SharedBytes entry) {
  mean_entry_bytes_ = (mean_entry_bytes_ * 31 + entry->size()) / 32;
  state_->Append(std::move(entry));
}

uint64_t ReplicaStorage::LogBytesAfter(LogIndex index) const {
  const Generations::Start* start = state_->generations.Covering(index);
  const uint64_t entry_bytes =
      start == nullptr || index >= state_->applied()
          ? mean_entry_bytes_
          : (state_->applied_bytes - start->applied_bytes) / (state_->applied() - start->index);
  return (state_->last() - index) * entry_bytes;
}

std::optional<pb::LogPosition> ReplicaStorage::SyncedPosition() const {
  return state_ ? std::optional(PositionInLog(state_->log, synced_)) : std::nullopt;
}

void ReplicaStorage::ClaimSyncNote() {
  if (sync_note_.Read().attempt() == context_.setup.attempt) return;
  sync_note_.Write(context_.setup.attempt, *SyncedPosition());
}

Duration ReplicaStorage::DiskWait() const { return failed_ ? Duration{} : lanes_.Wait(); }

uint64_t ReplicaStorage::LargestWriteBytes() const {
  return Checkpointer::kPieceBytes + (ready() ? state_->tail_bytes : 0);
}

void ReplicaStorage::KeepThrough(LogIndex index, bool primary_is_complete) {
  if (index >= state_->last()) return;
  if (index < state_->applied()) {
    // Before the first step and after the last, the master may appoint a primary that lacks
    // committed entries. They hold no update, so this replica can start over.
    if (!state_->ledger.HasSteps() || primary_is_complete) {
      Discard();
      return Load();
    }
    return Fail(absl::DataLossError("it holds committed updates that the primary lacks"));
  }
  state_->KeepThrough(index);
  synced_ = std::min(synced_, index);
  if (writing_through_) writing_through_ = std::min(*writing_through_, index);
  if (damaged_through_) damaged_through_ = std::min(*damaged_through_, index);
  lanes_.Run(DiskLanes::kLog, [this, index] { return log_files_.KeepThrough(index); });
}

void ReplicaStorage::Commit(LogIndex index, std::optional<uint64_t> own_term) {
  const absl::Status status =
      state_->ApplyThrough(context_.job(), std::min(index, synced_), own_term);
  if (!status.ok()) Fail(status);
}

void ReplicaStorage::CommitAtOwnPace(LogIndex index) {
  while (ready() && state_->applied() < std::min(index, synced_) && !MayPutOffNextEntry()) {
    Commit(state_->applied() + 1);
  }
}

// An entry waits more cheaply in the log's tail than in the weights' queue. In the queue it would
// delay the start of a checkpoint, for which the loop waits. It would also count as old rows of one
// under way, and so stop the log and with it the shard's commits.
bool ReplicaStorage::MayPutOffNextEntry() const {
  if (!context_.setup.run_beside) return false;
  const size_t most_queued = context_.setup.limits.most_queued_bytes;
  if (state_->queued_bytes < most_queued / 8 &&
      checkpointer_->HasRoomToApply(state_->tail.front()->size())) {
    return false;
  }
  size_t put_off = state_->tail_bytes;
  for (LogIndex index = state_->last(); index > synced_; --index) {
    put_off -= state_->TailEntry(index)->size();
  }
  return put_off <= std::min<uint64_t>(most_queued, checkpointer_->budget().UnappliedLog());
}

void ReplicaStorage::PollWeights() {
  if (!ready()) return;
  state_->weights.Poll(context_.now);
  if (!state_->weights.status().ok()) Fail(state_->weights.status());
}

void ReplicaStorage::DrainWeights() {
  if (ready()) state_->weights.Drain();
  PollWeights();
}

void ReplicaStorage::Poll() {
  if (context_.log_turns.Poll(context_.now, shard_, LogNeed())) WriteLog();
  if (can_checkpoint()) TendCheckpoints();
  if (load_again_at_ && context_.now >= *load_again_at_) Load();
  if (awaits_primary_until_ && context_.now >= *awaits_primary_until_) StopAwaitingPrimary();
  const uint64_t loaded = load_progress_;
  const Time progress = context_.setup.storage_progress();
  const bool advanced = std::exchange(storage_progress_, progress) != progress;
  if (advanced) advanced_ = context_.now;
  lanes_.Watch(std::exchange(records_loaded_, loaded) != loaded || (advanced && !ready()));
}

LogTurns::Need ReplicaStorage::LogNeed() {
  if (writing_log()) return LogTurns::Need::kWriting;
  if (!ready() || synced_ >= state_->last()) return LogTurns::Need::kNone;
  if (can_checkpoint() && checkpointer_->IsBehind()) {
    if (context_.now - log_written_at_ < kLogPause) return LogTurns::Need::kNone;
    if (!checkpointer_->HasMatchedLog()) {
      // The master is to judge the disk's writes, and not take a backup that waits for a hung one.
      if (lanes_.Wait() < kSlowWrite) context_.slow_write_ended = context_.now;
      return LogTurns::Need::kNone;
    }
  }
  return LogTurns::Need::kWantsToWrite;
}

void ReplicaStorage::WriteLog() {
  std::vector<SharedBytes> entries;
  const uint64_t most_bytes = checkpointer_->LargestLogWrite();
  LogIndex index = synced_;
  uint64_t bytes = 0;
  while (index < state_->last() && bytes < most_bytes) {
    bytes += entries.emplace_back(state_->TailEntry(++index))->size();
  }
  checkpointer_->OnLogWrite(bytes);
  writing_through_ = index;
  lanes_.Run(
      DiskLanes::kLog, [this, entries = std::move(entries)] { return log_files_.Append(entries); },
      [this] {
        synced_ = *std::exchange(writing_through_, std::nullopt);
        sync_note_.Write(context_.setup.attempt, *SyncedPosition());
        log_written_at_ = context_.now;
      });
}

void ReplicaStorage::TendCheckpoints() {
  if (damaged_through_) {
    const bool mends = files_damaged_ || state_->applied() >= *damaged_through_;
    mends && !checkpointer_->underway() ? checkpointer_->DemandSnapshot() : checkpointer_->Hurry();
  }
  // A continuation opens only once its replicas can restart from their own disks.
  if (needs_base() && state_->applied() > 0 && !checkpointer_->busy())
    checkpointer_->DemandSnapshot();
  checkpointer_->Poll();

  const std::pair stage(state_->generations.newest().generation, state_->checkpoint_index);
  if (std::exchange(dropped_at_, stage) == stage) return;
  LogIndex needless = std::min(state_->checkpoint_index, pin_.value_or(UINT64_MAX));
  if (replicas_in_sync_ < context_.job().replicas() && !damaged_through_) {
    const uint64_t held = state_->applied_bytes + state_->StoredDeltaBytes();
    const uint64_t excess = held - std::min(held, checkpointer_->budget().History());
    needless = std::min(needless, state_->generations.FirstFrom(excess).index);
  }
  DropLog(needless);
}

// Damaged log is of no use to a backup, so nothing holds it back.
void ReplicaStorage::OnSnapshot(LogIndex index) {
  context_.report_soon |= context_.job().has_base();
  if (std::exchange(files_damaged_, false)) DropLog(index);
  if (damaged_through_ && *damaged_through_ <= index) {
    DropLog(std::min(index, pin_.value_or(index)));
    damaged_through_.reset();
    mended_at_ = context_.now;
  }
}

void ReplicaStorage::DropLog(LogIndex through) {
  if (through <= dropped_through_) return;
  dropped_through_ = through;
  lanes_.Run(DiskLanes::kLog, [this, through] { return log_files_.DropThrough(through); });
}

void ReplicaStorage::ReadLog(std::shared_ptr<OpenFiles> source, LogIndex from, size_t max_bytes,
                             std::function<void(std::vector<SharedBytes>)> done) {
  auto entries = std::make_shared<std::vector<SharedBytes>>();
  const bool is_open = source->log && source->log->IsAt(from);
  RunToRead(
      is_open ? DiskLanes::kOpened : DiskLanes::kLog,
      [this, source = std::move(source), is_open, from, max_bytes, entries]() -> absl::Status {
        if (!is_open) {
          NJ_ASSIGN_OR_RETURN(source->log, log_files_.Open(from, max_bytes));
        }
        NJ_ASSIGN_OR_RETURN(*entries, source->log->Read(max_bytes));
        return absl::OkStatus();
      },
      [entries, done = std::move(done)](bool) { done(std::move(*entries)); });
}

void ReplicaStorage::ReadCheckpoints(std::shared_ptr<OpenFiles> source, size_t max_bytes,
                                     std::function<void(std::optional<CheckpointRun>)> done) {
  auto run = std::make_shared<CheckpointRun>();
  const bool is_open = source->checkpoints != nullptr;
  RunToRead(
      is_open ? DiskLanes::kOpened : DiskLanes::kCheckpoints,
      [this, source = std::move(source), max_bytes, run]() -> absl::Status {
        if (!source->checkpoints) {
          NJ_ASSIGN_OR_RETURN(source->checkpoints, source->draft
                                                       ? checkpoint_files_.OpenDraft()
                                                       : checkpoint_files_.Open(source->names));
        }
        source->checkpoints->SetWritten(source->written_bytes);
        run->records.Reserve(max_bytes + max_bytes / 2);
        while (run->records.size() < max_bytes && source->checkpoints->has_next()) {
          NJ_RETURN_IF_ERROR(source->checkpoints->AppendNext(run->records));
          run->last = source->checkpoints->done();
        }
        return absl::OkStatus();
      },
      [run, done = std::move(done)](bool ok) {
        done(ok ? std::optional(std::move(*run)) : std::nullopt);
      });
}

void ReplicaStorage::Close(std::shared_ptr<OpenFiles> source) {
  if (!source) return;
  lanes_.Run(DiskLanes::kOpened, [source = std::move(source)] { return absl::OkStatus(); });
}

// The old weights are freed on the lane, just before the new ones are made. A virtual machine gives
// idle free pages back to its host, and getting them again is slow.
void ReplicaStorage::Discard() {
  auto old = std::make_shared<std::optional<ReplicaState>>(TakeState());
  lanes_.Run(DiskLanes::kAll, [this, old = std::move(old)]() -> absl::Status {
    NJ_RETURN_IF_ERROR(log_files_.KeepThrough(0));
    NJ_ASSIGN_OR_RETURN(const auto names, checkpoint_files_.List());
    return checkpoint_files_.Remove(names);
  });
}

bool ReplicaStorage::IsAllInCheckpoints() const {
  return can_checkpoint() && state_->checkpoint_index == state_->last() && !checkpointer_->busy() &&
         !damaged_through_;
}

void ReplicaStorage::ReceiveCheckpoints(const pb::SnapshotPiece& piece,
                                        std::function<void()> written) {
  if (!receiver_) {
    CheckpointLoader loader(context_.setup, shard_,
                            piece.only_deltas() ? TakeState() : std::nullopt);
    if (!piece.only_deltas()) Discard();
    receiver_ = std::make_shared<CheckpointReceiver>(std::move(loader), checkpoint_files_);
  }
  lanes_.Run(
      DiskLanes::kAll, [receiver = receiver_, data = piece.data()] { return receiver->Take(data); },
      std::move(written));
  if (!piece.last()) return;
  auto received = std::make_shared<absl::StatusOr<ReplicaState>>();
  lanes_.Run(
      DiskLanes::kAll,
      [this, receiver = std::exchange(receiver_, nullptr), received] {
        *received = receiver->Finish(log_files_);
        return received->status();
      },
      [this, received] {
        SetState(std::move(**received));
        spdlog::info("shard {}: received checkpoints through entry {}", shard_, synced_);
      });
}

// Half a delta has spoilt the weights in memory, but not the files.
void ReplicaStorage::AbandonReceiving() {
  if (!receiver_) return;
  lanes_.Run(DiskLanes::kAll,
             [freed = std::exchange(receiver_, nullptr)] { return absl::OkStatus(); });
  LoadUnlessEmpty();
}

std::shared_ptr<const Weights> ReplicaStorage::LendWeights() {
  state_->weights.Drain();
  auto owner = std::make_shared<std::shared_ptr<Weights>>(state_->weights.Share());
  std::shared_ptr<const Weights> loan(owner, owner->get());
  lent_weights_ = loan;
  return loan;
}

}  // namespace nightjar
