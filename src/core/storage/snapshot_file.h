// One replica's snapshot on disk: records, ended by an empty one. Every call blocks.
#pragma once

#include "core/storage/record.h"

namespace nightjar {

class SnapshotReader {
 public:
  explicit SnapshotReader(RecordReader records) : records_(std::move(records)) {}
  // Returns the next record, or nothing after the last. A damaged or short file gives DataLoss.
  absl::StatusOr<std::optional<Bytes>> Next();

 private:
  RecordReader records_;
};

class SnapshotFile {
 public:
  SnapshotFile(Disk& disk, FileOwner owner) : disk_(disk), owner_(std::move(owner)) {}

  // Null if there is no snapshot. The reader is not disturbed by a newer one.
  absl::StatusOr<std::unique_ptr<SnapshotReader>> Open(BadBlocks bad_blocks = BadBlocks::kFail);
  absl::Status Remove();

  // Begin discards an unfinished snapshot; Finish puts the new one in the old one's place.
  absl::Status Begin();
  absl::Status Write(ByteView records);
  absl::Status Finish();

 private:
  std::string Name() const { return owner_.prefix() + "snapshot"; }
  std::string DraftName() const { return Name() + "-draft"; }
  absl::StatusOr<bool> Exists();

  Disk& disk_;
  FileOwner owner_;
  std::unique_ptr<AppendFile> draft_;
};

}  // namespace nightjar
