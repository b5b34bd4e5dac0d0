// One replica's log on disk: segments named by their first entry. A segment ends where the next
// begins, whatever else it holds. Every call blocks.
#pragma once

#include <deque>
#include <list>

#include "core/storage/log_entry.h"

namespace nightjar {

// Reads a stretch of the log, on any thread. Appending and dropping do not disturb it.
class LogReader {
 public:
  struct Part {
    RecordReader records;
    LogIndex end;
  };

  LogReader(LogIndex from, std::list<Part> parts) : next_(from), parts_(std::move(parts)) {}
  bool IsAt(LogIndex index) const { return next_ == index && !parts_.empty(); }
  // Reads entries until they exceed `max_bytes`, or the stretch ends.
  absl::StatusOr<std::vector<SharedBytes>> Read(size_t max_bytes);

 private:
  LogIndex next_;
  std::list<Part> parts_;
};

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
  // Whether the disk has no segment, and no note that one was lost.
  absl::StatusOr<bool> IsEmpty();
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
  // The entries from `from` on, in as many segments as hold `least_bytes` of them, or to the log's
  // present end. NotFound if that part of the log has been dropped.
  absl::StatusOr<LogReader> Open(LogIndex from, size_t least_bytes);
  // Call if reading has failed. Later entries go to a new segment, so that a snapshot can leave the
  // damaged ones behind.
  void NoteDamage() { newest_is_suspect_ = true; }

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
