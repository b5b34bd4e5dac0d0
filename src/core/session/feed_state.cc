#include "core/session/feed_state.h"

namespace nightjar {

bool FeedState::NeedsSplit(const Session& session) const {
  return !split_is_open_ && !session.InputToRedo(NextStep(session), position_);
}

bool FeedState::HasEnded(const Session& session) const {
  return NeedsSplit(session) && session.BeyondLastSplit(position_.split);
}

bool FeedState::MustSeek(const Session& session) const {
  return NeedsSplit(session) && position_.record > 0 && session.Granted(position_.split) != nullptr;
}

void FeedState::BeginStep(Session& session, uint64_t max_records) {
  step_ = NextStep(session);
  MustSeek(session) ? session.NoteSeekingStep(step_) : session.NoteSeekEnded();
  max_records_ = NeedsSplit(session) && position_.record > 0 ? 0 : max_records;
  redo_ = session.InputToRedo(step_, position_);
  summary_ = StepSummary{.cursor = {position_, position_}};
}

// The most that the open step may still take from the present split.
uint64_t FeedState::RecordsLeft() const {
  if (!redo_) return max_records_ - summary_->rows - summary_->skipped;
  const Position end = redo_->cursor.end;
  return position_.split < end.split ? UINT64_MAX : end.record - position_.record;
}

absl::StatusOr<FeedOrder> FeedState::NextOrder(Session& session) {
  const uint64_t left = RecordsLeft();
  if (left == 0) return FeedOrder{FeedOrder::kEndStep};
  if (split_is_open_) return FeedOrder{FeedOrder::kRead, left};
  session.SetReadingSplit(position_.split);
  if (session.Granted(position_.split) != nullptr) return FeedOrder{FeedOrder::kOpen};
  if (!redo_) return FeedOrder{FeedOrder::kEndStep};
  if (!session.Decided(position_.split)) return FeedOrder{FeedOrder::kAwaitGrant};
  return absl::DataLossError("a saved step covers a split that the master never granted");
}

absl::Status FeedState::DidRead(uint64_t wanted, uint64_t rows, uint64_t damaged) {
  summary_->rows += rows;
  summary_->skipped += damaged;
  position_.record += rows + damaged;
  if (rows + damaged == wanted) return absl::OkStatus();
  if (redo_ && position_.split == redo_->cursor.end.split) {
    return absl::DataLossError(
        "a split is shorter than when it was first read: the input has changed");
  }
  split_is_open_ = false;
  position_ = {position_.split + 1, 0};
  return absl::OkStatus();
}

StepSummary FeedState::EndStep() {
  StepSummary summary = *std::exchange(summary_, std::nullopt);
  summary.cursor.end = position_;
  redo_.reset();
  ++step_;
  return summary;
}

}  // namespace nightjar
