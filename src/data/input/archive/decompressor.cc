#include "data/input/archive/decompressor.h"

#include <algorithm>

#include "data/input/archive/decompress.h"

namespace nightjar {
namespace {

constexpr size_t kStoredBlockBytes = 64 << 10;
constexpr uint64_t kLongestSearchBytes = 16 << 20;  // Of text, for a place that can be marked.

}  // namespace

absl::StatusOr<size_t> Decompressor::Read(std::span<char> buffer) {
  while (true) {
    NJ_RETURN_IF_ERROR(Fetch(1));
    const bool at_end = input_.empty();
    if (at_end && between_members_) return 0;
    if (between_members_ && marking()) NJ_RETURN_IF_ERROR(MarkBetweenMembers());
    NJ_ASSIGN_OR_RETURN(const size_t count, Decode(buffer));
    text_offset_ += count;
    if (marking()) Remember({buffer.data(), count});
    if (count > 0) return count;
    if (at_end && !between_members_) return Damaged("is truncated: it ends inside its data");
  }
}

absl::Status Decompressor::Fetch(size_t bytes) {
  if (input_.empty()) {
    input_ = stored_->Borrow();
    fetched_ += input_.size();
  }
  const size_t kept = input_.size();
  if (kept >= bytes) return absl::OkStatus();
  block_.Reserve(kept);  // Moves nothing if `input_` lies there.
  if (kept > 0) std::memmove(block_.data(), input_.data(), kept);
  block_.Resize(kept);
  const size_t room = std::max(bytes, std::min<size_t>(size_, kStoredBlockBytes));
  NJ_ASSIGN_OR_RETURN(const size_t count, ReadFully(*stored_, {block_.Extend(room), room}));
  input_ = {block_.data(), kept + count};
  fetched_ += count;
  return absl::OkStatus();
}

absl::Status Decompressor::Damaged(const std::string& how) const {
  return absl::DataLossError("the archive " + url_ + " " + how);
}

absl::Status Decompressor::Restart(const pb::RestartPoint& point, BlobReader& state) {
  fetched_ = point.stored_offset();
  text_offset_ = point.text_offset();
  between_members_ = point.window_bytes() == 0;
  return between_members_ ? absl::OkStatus() : RestartInMember(point, state);
}

void Decompressor::MarkRestartPoints(uint64_t spacing, RestartSink sink) {
  spacing_ = spacing;
  sink_ = std::move(sink);
}

// A point stores a window of text, so points are at least a few windows apart.
uint64_t Decompressor::Spacing() const {
  return std::max({spacing_, std::min(4 * window_, kMaxSeekBytes / 2), 2 * window_});
}

absl::Status Decompressor::MarkBetweenMembers() {
  Postpone();
  if (text_offset_ - last_point_ < spacing_) return absl::OkStatus();
  last_point_ = text_offset_;
  pb::RestartPoint point;
  point.set_stored_offset(stored_offset());
  point.set_text_offset(text_offset_);
  return sink_(std::move(point), {});
}

void Decompressor::Remember(std::string_view text) {
  if (text_offset_ + window_ < counted_from_ + Spacing()) return;
  if (history_.empty()) history_.reserve(window_ + kLongestSearchBytes);
  history_ += text;
  if (history_.size() > window_ + kLongestSearchBytes / 2) Postpone();
}

absl::Status Decompressor::Mark(pb::RestartPoint point, std::string_view prelude) {
  point.set_text_offset(text_offset_);
  point.set_window_bytes(window_);
  point.set_prelude_bytes(prelude.size());
  history_.replace(0, history_.size() - window_, prelude);
  NJ_RETURN_IF_ERROR(sink_(std::move(point), history_));
  last_point_ = text_offset_;
  Postpone();
  return absl::OkStatus();
}

void Decompressor::Postpone() {
  history_.clear();
  counted_from_ = text_offset_;
}

}  // namespace nightjar
