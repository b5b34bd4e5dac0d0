#include "core/replica/checkpointer.h"

namespace nightjar {
namespace {

constexpr Duration kLongestCheckpointPause = 100ms;
// More than one, or the checkpoint would get only a piece for each turn of a busy event loop.
constexpr uint64_t kMostUnwrittenPieces = 4;
// A backup's delta also holds what changed between its generation's start and the backup's loss.
constexpr uint64_t kGenerationsInBacklog = 32;
constexpr uint64_t kMostRowBytesOfLogByte = 8;

uint64_t MemoryBytesOf(const WeightsQueue& weights) {
  uint64_t bytes = 0;
  for (const TableUsage& table : weights.Usage()) bytes += table.bytes;
  return bytes;
}

}  // namespace

Checkpointer::Checkpointer(ServerContext& context, DiskLanes& lanes, CheckpointFiles& files,
                           ReplicaState& state, std::function<void(LogIndex)> on_snapshot)
    : context_(context),
      lanes_(lanes),
      files_(files),
      state_(state),
      on_snapshot_(std::move(on_snapshot)),
      stagger_(1 - static_cast<double>(context.jitter.Next() % 128) / 1024),
      memory_bytes_(MemoryBytesOf(state.weights)) {}

void Checkpointer::Poll() {
  if (state_.applied_bytes - state_.generations.newest().applied_bytes >
      budget().Backlog() / kGenerationsInBacklog) {
    state_.StartGeneration();
    memory_bytes_ = MemoryBytesOf(state_.weights);
  }
  if (!underway_ && (demanded_ || IsDue())) Begin();
  while (PieceIsDue()) EncodePiece();
}

void Checkpointer::Demand() {
  Hurry();
  demanded_ |= (underway_ ? underway_->index : state_.checkpoint_index) < state_.applied();
}

void Checkpointer::DemandSnapshot() {
  Hurry();
  demanded_ = snapshot_demanded_ = true;
}

void Checkpointer::DemandDelta(LogIndex from) {
  Hurry();
  demanded_ = true;
  demanded_from_ = std::min(from, demanded_from_.value_or(from));
}

void Checkpointer::BeginSnapshotNow(std::function<void()> on_finished) {
  NJ_CHECK(MayInterrupt());
  if (underway_) {
    applied_bytes_at_start_ = std::exchange(underway_, std::nullopt)->applied_bytes_before;
    ++interruptions_;
  }
  DemandSnapshot();
  Begin();
  underway_->on_finished = std::move(on_finished);
}

std::optional<LogIndex> Checkpointer::draft() const {
  if (!underway_ || underway_->name != kTheSnapshot || finishing()) return std::nullopt;
  return underway_->index;
}

uint64_t Checkpointer::Supply(LogIndex index, uint64_t wanted) {
  if (!underway_ || underway_->name != kTheSnapshot || underway_->index != index) {
    return CheckpointReader::kAllWritten;
  }
  hurried_ = demanded_;  // Outrunning the joiner would only slow training down.
  underway_->wanted_bytes = std::max(underway_->wanted_bytes, wanted);
  return underway_->written_bytes;
}

// A server's replicas take turns, as far as their budgets allow.
bool Checkpointer::IsDue() const {
  const StorageBudget limits = budget();
  const double due = context_.checkpoint_underway
                         ? static_cast<double>(limits.OverdueBacklog())
                         : static_cast<double>(limits.Backlog()) * stagger_;
  return NewLogBytes() > 0 && static_cast<double>(BacklogBytes()) > due;
}

std::optional<uint64_t> Checkpointer::DeltaBytes(LogIndex from) const {
  const Generations::Start* start =
      state_.generations.Covering(std::min(from, state_.checkpoint_index));
  if (state_.checkpoint_index == 0 || start == nullptr) return std::nullopt;
  const uint64_t bytes = state_.weights->DeltaBytes(start->generation);
  // Half, because a backup that is sent this delta may have filled the rest with its own.
  const uint64_t room = budget().Backlog();
  if (bytes > room / 2 || state_.StoredDeltaBytes() + bytes > room) return std::nullopt;
  return bytes;
}

bool Checkpointer::DeltaPays() const {
  const std::optional<uint64_t> bytes = DeltaBytes(state_.checkpoint_index);
  return bytes && state_.StoredDeltaBytes() + *bytes <= budget().Deltas();
}

uint64_t Checkpointer::NextBytes() const {
  return DeltaPays() ? *DeltaBytes(state_.checkpoint_index) : state_.weights.SnapshotBytes();
}

bool Checkpointer::PieceIsDue() const {
  if (!underway_ || underway_->all_queued || underway_->unwritten_pieces == kMostUnwrittenPieces) {
    return false;
  }
  return hurried_ || underway_->bytes < underway_->wanted_bytes ||
         context_.now >= underway_->next_piece_at ||
         underway_->pieces * kLogBytesPerPiece < PacedLogBytes() ||
         OldRowBytes() > budget().OldRows() * 3 / 4;
}

// A step that changes a row before the checkpoint has reached it leaves the old row in memory.
bool Checkpointer::IsBehind() const {
  return LogIsAhead() || (underway_ && OldRowBytes() > budget().OldRows());
}

bool Checkpointer::HasRoomToApply(size_t entry_bytes) const {
  return !underway_ || OldRowBytes() + kMostRowBytesOfLogByte * entry_bytes <= budget().OldRows();
}

// With the most that the entries still queued for the weights can add.
uint64_t Checkpointer::OldRowBytes() const {
  return state_.weights.UndoBytes() + kMostRowBytesOfLogByte * state_.queued_bytes;
}

bool Checkpointer::LogIsAhead() const {
  return underway_ && PacedLogBytes() > underway_->pieces * kLogBytesPerPiece + budget().LogLead();
}

// A log that is ahead gets no further ahead: each write must be matched before the next begins.
void Checkpointer::OnLogWrite(uint64_t bytes) {
  const uint64_t pieces = (bytes + kLogBytesPerPiece - 1) / kLogBytesPerPiece;
  pieces_to_match_ = std::max(LogIsAhead() ? pieces_to_match_ + pieces : 0, pieces_written_ + 1);
}

// A gradient may be an eighth of its row, and all that one write holds is applied together.
uint64_t Checkpointer::LargestLogWrite() const {
  const bool near_limit = underway_ && OldRowBytes() > budget().OldRows() / 2;
  const uint64_t most =
      near_limit ? std::max<uint64_t>(budget().OldRows() / 32, kPieceBytes) : UINT64_MAX;
  if (!LogIsAhead()) return most;
  const uint64_t spare_pieces = pieces_written_ - std::min(pieces_written_, pieces_to_match_);
  return std::min(most, (spare_pieces + 1) * kLogBytesPerPiece);
}

void Checkpointer::Begin() {
  const LogIndex from = std::min(state_.checkpoint_index, demanded_from_.value_or(UINT64_MAX));
  CheckpointName name;
  if (!snapshot_demanded_ && (demanded_from_ ? DeltaBytes(from).has_value() : DeltaPays())) {
    name = DeltaSpan{from, state_.applied()};
    state_.weights->BeginDelta(state_.generations.Covering(from)->generation);
  } else {
    state_.weights->BeginSnapshot();
    ++snapshots_begun_;
  }
  state_.StartGeneration();  // For the next delta.
  const uint64_t late_bytes = BacklogBytes() - std::min(BacklogBytes(), budget().OverdueBacklog());
  underway_ = Underway{.name = name, .index = state_.applied(), .late_bytes = late_bytes};
  underway_->applied_bytes_before = std::exchange(applied_bytes_at_start_, state_.applied_bytes);
  hurried_ = demanded_;
  demanded_ = snapshot_demanded_ = false;
  demanded_from_.reset();
  EncodePiece(state_.HeadRecord(name));
}

void Checkpointer::EncodePiece(Bytes head) {
  underway_->next_piece_at = context_.now + kLongestCheckpointPause;
  ++underway_->pieces;
  ++underway_->unwritten_pieces;
  const auto piece = std::make_shared<Piece>(Piece{std::move(head)});
  const auto is_needless = std::make_shared<bool>();
  state_.weights.Run(
      kPieceBytes,
      [piece, is_needless, all_encoded = underway_->all_encoded](Weights& weights) {
        *is_needless = *all_encoded;
        for (size_t work = 0; work < kPieceBytes && !*all_encoded;) {
          std::optional<Bytes> chunk = weights.NextSnapshotChunk();
          *all_encoded = piece->last = !chunk;
          if (!chunk) break;
          // A chunk of untouched rows is tiny but takes time to scan, so it counts as a minimum
          // size.
          work += std::max(chunk->size(), kPieceBytes / 8);
          if (!chunk->empty()) piece->chunks.push_back(*std::move(chunk));
        }
        return absl::OkStatus();
      },
      [this, piece, is_needless, interruptions = interruptions_] {
        if (!*is_needless && interruptions == interruptions_) WritePiece(piece);
      });
}

void Checkpointer::WritePiece(std::shared_ptr<Piece> piece) {
  const bool last = underway_->all_queued = piece->last;
  underway_->bytes += piece->head.size();
  for (const Bytes& chunk : piece->chunks) underway_->bytes += kRecordHeaderBytes + chunk.size();
  lanes_.Run(
      DiskLanes::kCheckpoints,
      [&files = files_, name = underway_->name, piece = std::move(piece)] {
        if (!piece->head.empty()) NJ_RETURN_IF_ERROR(files.Begin());
        if (piece->last) piece->chunks.emplace_back();
        std::vector<Bytes> headers;
        std::vector<ByteView> views{piece->head.view()};
        for (const Bytes& chunk : piece->chunks) {
          views.push_back(headers.emplace_back(RecordHeaderFor(chunk.view())).view());
          views.push_back(chunk.view());
        }
        NJ_RETURN_IF_ERROR(files.Write(views));
        return piece->last ? files.Finish(name) : absl::OkStatus();
      },
      [this, last, bytes = underway_->bytes, interruptions = interruptions_] {
        if (interruptions != interruptions_) return;
        underway_->written_bytes = bytes;
        ++pieces_written_;
        --underway_->unwritten_pieces;
        if (last) Finish();
      });
}

void Checkpointer::Finish() {
  const Underway done = *std::exchange(underway_, std::nullopt);
  state_.NoteCheckpoint(done.name, done.index, done.bytes);
  if (done.name == kTheSnapshot) on_snapshot_(done.index);
  if (done.on_finished) done.on_finished();
}

}  // namespace nightjar
