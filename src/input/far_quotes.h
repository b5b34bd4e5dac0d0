// Tells a stray quote from the start of a field that is too long to hold in memory.
#pragma once

#include "blob/blob.h"

namespace nightjar {

// Reads ahead in a file with a reader of its own, which only moves forward if its calls do.
class FarQuotes {
 public:
  FarQuotes(BlobInfo blob, bool compressed) : blob_(std::move(blob)), compressed_(compressed) {}

  // For a quoted field that is still open at this offset in the text. True only if it surely never
  // closes properly: false too if that cannot be told within kMaxSeekBytes.
  absl::StatusOr<bool> IsStray(uint64_t offset, char separator);

 private:
  absl::Status MoveTo(uint64_t offset);
  // Makes `unread_` empty only at the end of the file.
  absl::Status Fill();
  void Consume(size_t count);

  BlobInfo blob_;
  bool compressed_;
  std::unique_ptr<BlobReader> reader_;
  std::string block_;
  std::string_view unread_;
  uint64_t offset_ = 0;  // Of `unread_`.
};

}  // namespace nightjar
