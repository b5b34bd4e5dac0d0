// One replica's log on disk: segments named by their first entry. A segment ends where the next
// begins, whatever else it holds. Every call blocks.
#pragma once

#include <deque>

#include "core/storage/log_entry.h"

namespace nightjar {

class LogFiles {
 public:
  LogFiles(Disk& disk, FileOwner owner, uint64_t segment_bytes)
      : disk_(disk), owner_(std::move(owner)), segment_bytes_(segment_bytes) {}

  // Visits the unbroken run of entries that follows `after`, syncs it and removes what lies beyond.
  // Returns a description of the damage that ended the run, if any did. If it fails because a
  // block is unreadable, it has changed nothing.
  absl::StatusOr<std::string> Recover(LogIndex after,
                                      const std::function<absl::Status(SharedBytes)>& visit,
                                      BadBlocks bad_blocks = BadBlocks::kFail);
  // Each Append takes a multiple of this on the disk.
  size_t block_bytes() const { return disk_.BlockBytes(); }
  // The last committed entry that any recovery of these files has found to be lost, or 0.
  LogIndex lost_through() const { return lost_through_; }
  // Returns once the entries are synced to the disk.
  absl::Status Append(std::span<const SharedBytes> entries);
  // Removes the entries after `index`.
  absl::Status KeepThrough(LogIndex index);
  // Removes the segments that hold nothing later than `index`, except the newest.
  absl::Status DropThrough(LogIndex index);
  // Reads entries, starting at index `from`, until they exceed `max_bytes` or the log ends.
  // Returns NotFound if that part of the log has been dropped. After any failure, later entries go
  // to a new segment, so that a snapshot can leave the damaged ones behind.
  absl::StatusOr<std::vector<SharedBytes>> Read(LogIndex from, size_t max_bytes);

 private:
  struct Segment {
    LogIndex first;
    std::vector<uint64_t> offsets;  // Where each entry starts, and then where the last ends.
    LogIndex next() const { return first + offsets.size() - 1; }
  };

  static constexpr const char* kSegment = "log-";
  static constexpr const char* kLossNote = "lost-through-";  // An empty file.

  std::string Name(LogIndex index, const char* kind = kSegment) const;
  absl::StatusOr<std::vector<LogIndex>> List(const char* kind);
  absl::Status NoteLoss(LogIndex after, const std::vector<LogIndex>& firsts);
  absl::Status Scan(LogIndex first, LogIndex limit, LogIndex after, BadBlocks bad_blocks,
                    const std::function<absl::Status(SharedBytes)>& visit);
  absl::StatusOr<std::vector<SharedBytes>> ReadEntries(LogIndex from, size_t max_bytes);
  absl::Status StartSegment(LogIndex first);
  absl::Status ReopenNewest();
  // `pieces` are already counted in the newest segment's offsets.
  absl::Status WriteAndSync(std::vector<ByteView> pieces);

  Disk& disk_;
  FileOwner owner_;
  uint64_t segment_bytes_;
  LogIndex lost_through_ = 0;
  std::deque<Segment> segments_;
  std::unique_ptr<AppendFile> newest_;
  bool newest_is_suspect_ = false;
};

}  // namespace nightjar
