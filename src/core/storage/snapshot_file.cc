#include "core/storage/snapshot_file.h"

#include <algorithm>

namespace nightjar {

absl::StatusOr<std::optional<Bytes>> SnapshotReader::Next() {
  NJ_ASSIGN_OR_RETURN(auto record, records_.Next());
  if (!record) return absl::DataLossError("it is cut short");
  if (record->size() == kRecordHeaderBytes) return std::nullopt;
  return record;
}

absl::StatusOr<bool> SnapshotFile::Exists() {
  NJ_ASSIGN_OR_RETURN(const auto names, disk_.List());
  return std::ranges::count(names, Name()) > 0;
}

absl::StatusOr<std::unique_ptr<SnapshotReader>> SnapshotFile::Open(BadBlocks bad_blocks) {
  NJ_ASSIGN_OR_RETURN(const bool exists, Exists());
  if (!exists) return nullptr;
  NJ_ASSIGN_OR_RETURN(auto file, disk_.OpenToRead(Name()));
  RecordReader records(std::move(file), bad_blocks);
  NJ_ASSIGN_OR_RETURN(const auto header, records.Next());
  if (!header) return absl::DataLossError("it is empty");
  NJ_RETURN_IF_ERROR(owner_.CheckHeader(header->view()));
  return std::make_unique<SnapshotReader>(std::move(records));
}

absl::Status SnapshotFile::Remove() {
  NJ_ASSIGN_OR_RETURN(const bool exists, Exists());
  if (exists) NJ_RETURN_IF_ERROR(disk_.Remove(Name()));
  return disk_.SyncNames();
}

absl::Status SnapshotFile::Begin() {
  draft_.reset();
  NJ_ASSIGN_OR_RETURN(draft_, disk_.OpenToAppend(DraftName(), 0));
  return draft_->Append(std::array{owner_.HeaderRecord().view()});
}

// Syncing as it goes keeps one huge flush from holding up the log.
absl::Status SnapshotFile::Write(ByteView records) {
  NJ_RETURN_IF_ERROR(draft_->Append(std::array{records}));
  return draft_->Sync();
}

absl::Status SnapshotFile::Finish() {
  NJ_RETURN_IF_ERROR(Write(MakeRecord({}).view()));
  draft_.reset();
  NJ_RETURN_IF_ERROR(disk_.Rename(DraftName(), Name()));
  return disk_.SyncNames();
}

}  // namespace nightjar
