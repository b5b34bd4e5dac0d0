#include "data/input/text/far_quotes.h"

#include <algorithm>

#include "data/input/archive/decompress.h"

namespace nightjar {

absl::Status FarQuotes::Fill() {
  constexpr size_t kBlockBytes = 128 << 10;
  if (!unread_.empty()) return absl::OkStatus();
  block_.resize(kBlockBytes);
  NJ_ASSIGN_OR_RETURN(const size_t count, reader_->Read(block_));
  unread_ = {block_.data(), count};
  return absl::OkStatus();
}

void FarQuotes::Consume(size_t count) {
  unread_.remove_prefix(count);
  offset_ += count;
}

absl::Status FarQuotes::MoveTo(uint64_t offset) {
  if (!compressed_) {
    NJ_ASSIGN_OR_RETURN(reader_, OpenBlob(blob_, offset, offset));
    unread_ = {};
    offset_ = offset;
  } else if (restart_ && (!reader_ || offset < offset_)) {
    NJ_ASSIGN_OR_RETURN(reader_, OpenTextAt(blob_, *restart_));
    unread_ = {};
    offset_ = restart_->record_offset();
  } else if (!reader_ || offset < offset_) {
    NJ_ASSIGN_OR_RETURN(TextStream stream, OpenText(blob_, 0));
    reader_ = std::move(stream.reader);
    unread_ = {};
    offset_ = 0;
  }
  while (offset_ < offset) {
    NJ_RETURN_IF_ERROR(Fill());
    if (unread_.empty()) break;
    Consume(std::min<uint64_t>(unread_.size(), offset - offset_));
  }
  return absl::OkStatus();
}

absl::StatusOr<bool> FarQuotes::IsStray(uint64_t offset, char separator) {
  NJ_RETURN_IF_ERROR(MoveTo(offset));
  for (bool after_quote = false; offset_ - offset <= kMaxSeekBytes;) {
    NJ_RETURN_IF_ERROR(Fill());
    if (unread_.empty()) return !after_quote;
    if (after_quote && unread_[0] != '"') {
      return unread_[0] != separator && unread_.substr(0, 1).find_first_of(" \r\n") != 0;
    }
    const size_t quote = unread_.find('"');
    const bool found = quote != std::string_view::npos;
    after_quote = found && !after_quote;
    Consume(found ? quote + 1 : unread_.size());
  }
  return false;
}

}  // namespace nightjar
