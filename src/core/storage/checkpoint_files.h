// One replica's checkpoints on disk: a snapshot, and the deltas that follow it. Each is a file of
// records, ended by an empty one, that never changes once it has its name. Every call blocks.
#pragma once

#include <deque>

#include "core/storage/log_entry.h"

namespace nightjar {

// A delta brings the state after any entry from `from` to `through` up to `through`.
struct DeltaSpan {
  LogIndex from = 0;
  LogIndex through = 0;
  bool Covers(const DeltaSpan& other) const {
    return from <= other.from && other.through <= through;
  }
  bool operator==(const DeltaSpan&) const = default;
};
// A delta, or else the snapshot.
using CheckpointName = std::optional<DeltaSpan>;
constexpr CheckpointName kTheSnapshot;

inline bool EndsCheckpoint(ByteView record) { return record.size() == kRecordHeaderBytes; }

// Reads some checkpoints in turn. Newer ones do not disturb it.
class CheckpointReader {
 public:
  static constexpr uint64_t kAllWritten = INT64_MAX;

  explicit CheckpointReader(std::deque<RecordReader> files) : files_(std::move(files)) {}
  bool done() const { return files_.empty(); }
  // Also returns the record that ends each file. A damaged or short file gives DataLoss.
  absl::StatusOr<Bytes> Next();
  absl::Status AppendNext(Bytes& out);
  // For a draft: how many bytes of its records have been written so far.
  void SetWritten(uint64_t bytes);
  bool has_next() const { return !done() && taken_ < written_; }

 private:
  std::deque<RecordReader> files_;
  uint64_t taken_ = 0;
  uint64_t written_ = kAllWritten;
};

class CheckpointFiles {
 public:
  CheckpointFiles(Disk& disk, FileOwner owner) : disk_(disk), owner_(std::move(owner)) {}

  // The snapshot first, and then the deltas by their last entry.
  absl::StatusOr<std::vector<CheckpointName>> List();
  absl::StatusOr<std::unique_ptr<CheckpointReader>> Open(std::span<const CheckpointName> names,
                                                         BadBlocks bad_blocks = BadBlocks::kFail);
  // The unfinished checkpoint. The reader follows it until it is finished.
  absl::StatusOr<std::unique_ptr<CheckpointReader>> OpenDraft();
  // Also removes an unfinished checkpoint. A power loss does not bring them back.
  absl::Status Remove(std::span<const CheckpointName> names);
  absl::Status SyncNames() { return disk_.SyncNames(); }

  // Begin discards an unfinished checkpoint. Finish needs all its records to be written, the empty
  // one too. It gives the checkpoint its name, and removes those that it makes needless.
  absl::Status Begin();
  absl::Status Write(ByteView records) { return Write(std::span(&records, 1)); }
  absl::Status Write(std::span<const ByteView> pieces);
  absl::Status Finish(const CheckpointName& name);

 private:
  std::string FileName(const CheckpointName& name) const;
  std::string DraftName() const { return owner_.prefix() + "snapshot-draft"; }

  Disk& disk_;
  FileOwner owner_;
  std::unique_ptr<AppendFile> draft_;
  uint64_t unsynced_bytes_ = 0;
};

}  // namespace nightjar
