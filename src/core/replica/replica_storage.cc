#include "core/replica/replica_storage.h"

#include <spdlog/spdlog.h>

#include "base/time_spent.h"
namespace nightjar {
namespace {

constexpr size_t kSnapshotWriteBytes = size_t{2} << 20;
// The slowest server sets the job's pace, so a snapshot is written gradually: this many bytes of it
// for each byte of new log, with pauses no longer than the limit below.
constexpr uint64_t kSnapshotBytesPerLogByte = 3;
constexpr Duration kLongestSnapshotPause = 100ms;
// A snapshot that is behind slows training down, but never stops it.
constexpr Duration kLongestLogPause = 2s;
// A server writes one snapshot at a time, unless a log is this many times as long as it should be.
constexpr double kOverdueLog = 1.5;
constexpr Duration kLoadRetryDelay = 1s;
constexpr Duration kSlowWrite = 1s;

uint64_t LeastSnapshotLog(const pb::JobShape& job) {
  return job.snapshot_log_bytes() > 0 ? job.snapshot_log_bytes() : uint64_t{256} << 20;
}

}  // namespace

ReplicaStorage::ReplicaStorage(ServerContext& context, ShardId shard)
    : context_(context),
      shard_(shard),
      snapshot_stagger_(1 + static_cast<double>(context.jitter.Next() % 256) / 1024),
      log_files_(context.disk, {context.job().id(), shard}, LeastSnapshotLog(context.job()) / 4),
      snapshot_file_(context.disk, {context.job().id(), shard}) {
  Load();
}

void ReplicaStorage::OnDisk(std::function<absl::Status()> work, std::function<void()> done) {
  auto status = std::make_shared<absl::Status>();
  ++disk_jobs_;
  context_.background.Run(
      shard_ + 1,
      [this, status, work = std::move(work)] {
        const Spending spending(Activity::kDisk);
        // After a failed write or sync, nobody knows what the files hold.
        if (disk_status_.ok()) disk_status_ = work();
        *status = disk_status_;
      },
      [this, status, generation = generation_, done = std::move(done)] {
        --disk_jobs_;
        if (DiskWait() >= kSlowWrite) context_.slow_write_ended = context_.now;
        waiting_for_disk_since_.reset();
        if (!status->ok()) Fail(*status);
        if (!failed_ && generation == generation_ && done) done();
      });
}

// A damaged or unreadable file does not fail the replica. Its memory is still right, and may be the
// last good state of the shard, so it writes a new snapshot instead.
void ReplicaStorage::OnDiskToRead(std::function<absl::Status()> work,
                                  std::function<void(bool)> done) {
  auto status = std::make_shared<absl::Status>();
  OnDisk(
      [status, work = std::move(work)] {
        *status = work();
        return absl::OkStatus();
      },
      [this, status, done = std::move(done)] {
        if (!status->ok()) {
          spdlog::warn("shard {}: reading back: {}", shard_, std::string(status->message()));
          files_damaged_ = true;
          damaged_through_ = state_->last();
        }
        done(status->ok());
      });
}

void ReplicaStorage::Fail(const absl::Status& status) {
  if (failed_) return;
  failed_ = true;
  needs_other_release_ = absl::IsUnimplemented(status);
  error_ = std::string(status.message());
  context_.report_soon = true;
  spdlog::error("shard {}: this replica is out of service: {}", shard_, error_);
}

void ReplicaStorage::Load(BadBlocks bad_blocks) {
  load_again_at_.reset();
  auto recovered = std::make_shared<absl::StatusOr<RecoveredState>>();
  OnDisk(
      [this, recovered, bad_blocks,
       discarded = std::move(discarded_weights_)]() mutable -> absl::Status {
        // The old weights are freed just before the new ones are made. A virtual machine gives idle
        // free pages back to its host, and getting them again is slow.
        discarded.reset();
        *recovered = RecoverState(context_.setup, shard_, snapshot_file_, log_files_,
                                  load_progress_, bad_blocks);
        return IsUnreadable(recovered->status()) ? absl::OkStatus() : recovered->status();
      },
      [this, recovered] {
        if (!recovered->ok()) return NoteUnreadable(recovered->status());
        unreadable_ = false;
        state_ = std::move((*recovered)->state);
        error_ = (*recovered)->damage;
        lost_through_ = (*recovered)->lost_through;
        synced_ = state_->last();
        dropped_through_ = state_->snapshot_index;
        context_.report_soon = true;
        spdlog::info("shard {}: loaded through entry {}{}{}", shard_, synced_,
                     error_.empty() ? "" : "; discarded ", error_);
      });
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
  return (state_->last() - index) * mean_entry_bytes_;
}

Duration ReplicaStorage::DiskWait() const {
  return failed_ ? Duration{} : context_.now - waiting_for_disk_since_.value_or(context_.now);
}

uint64_t ReplicaStorage::LargestWriteBytes() const {
  return kSnapshotWriteBytes + (ready() ? state_->tail_bytes : 0);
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
  OnDisk([this, index] { return log_files_.KeepThrough(index); });
}

void ReplicaStorage::Commit(LogIndex index, std::optional<uint64_t> own_term) {
  const absl::Status status =
      state_->ApplyThrough(context_.job(), std::min(index, synced_), own_term);
  if (!status.ok()) Fail(status);
}

void ReplicaStorage::Poll() {
  if (ready()) StartWrites();
  if (load_again_at_ && context_.now >= *load_again_at_) Load();
  const uint64_t loaded = load_progress_;
  const Time progress = context_.setup.storage_progress();
  const bool advanced = std::exchange(storage_progress_, progress) != progress;
  if (advanced) advanced_ = context_.now;
  if (std::exchange(records_loaded_, loaded) != loaded || (advanced && !ready())) {
    waiting_for_disk_since_.reset();
  }
  if (disk_jobs_ > 0 && !waiting_for_disk_since_) waiting_for_disk_since_ = context_.now;
}

void ReplicaStorage::StartWrites() {
  if (!writing_through_ && synced_ < state_->last() &&
      (!SnapshotIsBehind() || context_.now - log_written_at_ >= kLongestLogPause)) {
    WriteLog();
  }
  if (!snapshot_writing_ && lent_weights_.expired() &&
      (snapshot_underway_ ? SnapshotPieceIsDue() : SnapshotIsDue())) {
    ContinueSnapshot();
  }
}

void ReplicaStorage::WriteLog() {
  std::vector<SharedBytes> entries;
  for (LogIndex index = synced_ + 1; index <= state_->last(); ++index) {
    entries.push_back(state_->TailEntry(index));
  }
  writing_through_ = state_->last();
  OnDisk([this, entries = std::move(entries)] { return log_files_.Append(entries); },
         [this] {
           synced_ = *std::exchange(writing_through_, std::nullopt);
           log_written_at_ = context_.now;
         });
}

bool ReplicaStorage::SnapshotIsDue() const {
  if (files_damaged_ || FilesNeedMending() || snapshot_hurried_) return true;
  const auto log_bytes = static_cast<double>(state_->bytes_since_snapshot) / snapshot_stagger_ /
                         (context_.snapshot_underway ? kOverdueLog : 1);
  return log_bytes > static_cast<double>(LeastSnapshotLog(context_.job())) &&
         log_bytes > 1.5 * static_cast<double>(state_->weights->SnapshotBytes());
}

uint64_t ReplicaStorage::SlackBytes() const {
  return std::max(state_->weights->SnapshotBytes(), LeastSnapshotLog(context_.job())) / 4;
}

// Less than the slack: a log that is short for a disk to keep takes a slow link many seconds.
uint64_t ReplicaStorage::BacklogBytes() const {
  return std::max(state_->weights->SnapshotBytes(), LeastSnapshotLog(context_.job()) / 32) / 4;
}

void ReplicaStorage::RefreshSnapshot() {
  snapshot_hurried_ = snapshot_underway_ || state_->bytes_since_snapshot > BacklogBytes();
}

uint64_t ReplicaStorage::LogBytesMatchedBySnapshot() const {
  return snapshot_pieces_ * kSnapshotWriteBytes / kSnapshotBytesPerLogByte;
}

bool ReplicaStorage::SnapshotPieceIsDue() const {
  return damaged_through_ || snapshot_hurried_ || context_.now >= snapshot_piece_at_ ||
         LogBytesMatchedBySnapshot() < state_->bytes_since_snapshot ||
         state_->weights->UndoBytes() > SlackBytes() / 2;
}

// A step that changes a row before the snapshot has reached it leaves the old row in memory. When
// too many pile up, or the log outruns the snapshot, log writes pause: no more steps get applied,
// and the snapshot has the disk.
bool ReplicaStorage::SnapshotIsBehind() const {
  return snapshot_underway() &&
         (state_->weights->UndoBytes() > SlackBytes() ||
          state_->bytes_since_snapshot > LogBytesMatchedBySnapshot() + SlackBytes());
}

void ReplicaStorage::ContinueSnapshot() {
  const bool first = !snapshot_underway_;
  auto chunks = std::make_shared<std::vector<Bytes>>();
  auto records = std::make_shared<Bytes>();
  if (first) {
    snapshot_underway_ = state_->applied();
    state_->bytes_since_snapshot = snapshot_pieces_ = 0;
    state_->weights->BeginSnapshot();
    *records = state_->SnapshotHeadRecord();
  }
  bool last = false;
  for (size_t bytes = 0; bytes < kSnapshotWriteBytes && !last;) {
    std::optional<Bytes> chunk = state_->weights->NextSnapshotChunk();
    last = !chunk;
    if (last) break;
    // A chunk of untouched rows is tiny but takes time to scan, so it counts as a minimum size.
    bytes += std::max(chunk->size(), kSnapshotWriteBytes / 8);
    if (!chunk->empty()) chunks->push_back(*std::move(chunk));
  }
  snapshot_writing_ = true;
  ++snapshot_pieces_;
  snapshot_piece_at_ = context_.now + kLongestSnapshotPause;
  OnDisk(
      [this, first, last, chunks, records] {
        if (first) NJ_RETURN_IF_ERROR(snapshot_file_.Begin());
        records->Reserve(2 * kSnapshotWriteBytes);
        for (const Bytes& chunk : *chunks) AppendRecord(chunk.view(), *records);
        NJ_RETURN_IF_ERROR(snapshot_file_.Write(records->view()));
        return last ? snapshot_file_.Finish() : absl::OkStatus();
      },
      [this, last] {
        snapshot_writing_ = false;
        if (last) FinishSnapshot(*std::exchange(snapshot_underway_, std::nullopt));
      });
}

void ReplicaStorage::FinishSnapshot(LogIndex index) {
  state_->snapshot_index = index;
  const bool pinned = pin_ && !files_damaged_;
  files_damaged_ = snapshot_hurried_ = false;
  if (damaged_through_ <= index) damaged_through_.reset();
  dropped_through_ = pinned ? std::clamp(*pin_, dropped_through_, index) : index;
  OnDisk([this, through = dropped_through_] { return log_files_.DropThrough(through); });
}

void ReplicaStorage::ReadLog(LogIndex from, size_t max_bytes,
                             std::function<void(std::vector<SharedBytes>)> done) {
  auto entries = std::make_shared<std::vector<SharedBytes>>();
  OnDiskToRead(
      [this, from, max_bytes, entries]() -> absl::Status {
        NJ_ASSIGN_OR_RETURN(*entries, log_files_.Read(from, max_bytes));
        return absl::OkStatus();
      },
      [entries, done = std::move(done)](bool) { done(std::move(*entries)); });
}

void ReplicaStorage::ReadSnapshot(std::shared_ptr<SnapshotReader> reader, size_t max_bytes,
                                  std::function<void(SnapshotRun)> done) {
  auto run = std::make_shared<SnapshotRun>(SnapshotRun{std::move(reader)});
  OnDiskToRead(
      [this, max_bytes, run]() -> absl::Status {
        if (!run->reader) {
          NJ_ASSIGN_OR_RETURN(run->reader, snapshot_file_.Open());
          if (!run->reader) return absl::DataLossError("the snapshot is gone");
        }
        while (run->records.size() < max_bytes && !run->last) {
          NJ_ASSIGN_OR_RETURN(const auto record, run->reader->Next());
          if (record) run->records.Append(record->view());
          run->last = !record;
        }
        return absl::OkStatus();
      },
      [run, done = std::move(done)](bool ok) { done(ok ? std::move(*run) : SnapshotRun{}); });
}

void ReplicaStorage::Discard() {
  ++generation_;
  if (state_) discarded_weights_ = std::move(state_->weights);
  state_.reset();
  writing_through_.reset();
  snapshot_underway_.reset();
  snapshot_writing_ = snapshot_hurried_ = files_damaged_ = false;
  damaged_through_.reset();
  OnDisk([this] {
    NJ_RETURN_IF_ERROR(log_files_.KeepThrough(0));
    return snapshot_file_.Remove();
  });
}

void ReplicaStorage::ReceiveSnapshot(const pb::SnapshotPiece& piece,
                                     std::function<void()> written) {
  if (!receiving_) {
    receiving_ = true;
    Discard();
    OnDisk([this] { return snapshot_file_.Begin(); });
  }
  OnDisk([this, records = piece.data()] { return snapshot_file_.Write(records); },
         std::move(written));
  if (!piece.last()) return;
  OnDisk([this] { return snapshot_file_.Finish(); });
  AbandonReceiving();
}

void ReplicaStorage::AbandonReceiving() {
  if (std::exchange(receiving_, false)) Load();
}

std::shared_ptr<const Weights> ReplicaStorage::LendWeights() {
  auto owner = std::make_shared<std::shared_ptr<Weights>>(state_->weights);
  std::shared_ptr<const Weights> loan(owner, owner->get());
  lent_weights_ = loan;
  return loan;
}

}  // namespace nightjar
