// Tells a stray quote from the start of a field that is too long to hold in memory.
#pragma once

#include <optional>

#include "io/blob/blob.h"
#include "job/job.pb.h"

namespace nightjar {

// Reads ahead in a file with a reader of its own, which only moves forward if its calls do.
class FarQuotes {
 public:
  // In an archive it starts from the piece's restart point, if there is one.
  FarQuotes(BlobInfo blob, bool compressed, const pb::Piece& piece)
      : blob_(std::move(blob)), compressed_(compressed) {
    if (piece.has_restart()) restart_ = piece.restart();
  }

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
  std::optional<pb::RestartPoint> restart_;
  std::unique_ptr<BlobReader> reader_;
  std::string block_;
  std::string_view unread_;
  uint64_t offset_ = 0;  // Of `unread_`.
};

}  // namespace nightjar
