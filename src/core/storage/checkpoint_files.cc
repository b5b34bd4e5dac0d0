#include "core/storage/checkpoint_files.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_format.h>
#include <absl/strings/str_split.h>

#include <algorithm>

namespace nightjar {

constexpr uint64_t kBytesBetweenSyncs = uint64_t{4} << 20;

absl::StatusOr<Bytes> CheckpointReader::Next() {
  Bytes record;
  NJ_RETURN_IF_ERROR(AppendNext(record));
  return record;
}

absl::Status CheckpointReader::AppendNext(Bytes& out) {
  const size_t before = out.size();
  NJ_ASSIGN_OR_RETURN(const bool found, files_.front().AppendNext(out));
  if (!found) return absl::DataLossError("it is cut short");
  if (EndsCheckpoint(out.view().substr(before))) files_.pop_front();
  taken_ += out.size() - before;
  return absl::OkStatus();
}

void CheckpointReader::SetWritten(uint64_t bytes) {
  written_ = std::max(bytes, taken_);
  files_.front().SetEnd(files_.front().offset() + (written_ - taken_));
}

std::string CheckpointFiles::FileName(const CheckpointName& name) const {
  return owner_.prefix() +
         (name ? absl::StrFormat("delta-%012d-%012d", name->from, name->through) : "snapshot");
}

absl::StatusOr<std::vector<CheckpointName>> CheckpointFiles::List() {
  NJ_ASSIGN_OR_RETURN(const auto files, disk_.List());
  std::vector<CheckpointName> names;
  for (const std::string& file : files) {
    if (file == FileName(kTheSnapshot)) names.push_back(kTheSnapshot);
    const std::vector<std::string> words = absl::StrSplit(file, '-');
    DeltaSpan span;
    if (words.size() > 2 && absl::SimpleAtoi(words.rbegin()[1], &span.from) &&
        absl::SimpleAtoi(words.back(), &span.through) && file == FileName(span)) {
      names.emplace_back(span);
    }
  }
  std::ranges::sort(names, {}, [](const CheckpointName& name) {
    const DeltaSpan span = name.value_or(DeltaSpan{});
    return std::pair(span.through, span.from);
  });
  return names;
}

absl::StatusOr<std::unique_ptr<CheckpointReader>> CheckpointFiles::Open(
    std::span<const CheckpointName> names, BadBlocks bad_blocks) {
  std::deque<RecordReader> files;
  for (const CheckpointName& name : names) {
    NJ_ASSIGN_OR_RETURN(auto file, disk_.OpenToRead(FileName(name)));
    NJ_ASSIGN_OR_RETURN(const auto header, files.emplace_back(std::move(file), bad_blocks).Next());
    if (!header) return absl::DataLossError("it is empty");
    NJ_RETURN_IF_ERROR(owner_.CheckHeader(header->view()));
  }
  return std::make_unique<CheckpointReader>(std::move(files));
}

absl::StatusOr<std::unique_ptr<CheckpointReader>> CheckpointFiles::OpenDraft() {
  NJ_ASSIGN_OR_RETURN(auto file, disk_.OpenToRead(DraftName()));
  std::deque<RecordReader> files;
  files.emplace_back(std::move(file), BadBlocks::kFail, owner_.HeaderRecord().size());
  return std::make_unique<CheckpointReader>(std::move(files));
}

absl::Status CheckpointFiles::Remove(std::span<const CheckpointName> names) {
  draft_.reset();
  NJ_ASSIGN_OR_RETURN(const auto files, disk_.List());
  if (std::ranges::count(files, DraftName()) > 0) NJ_RETURN_IF_ERROR(disk_.Remove(DraftName()));
  for (const CheckpointName& name : names) NJ_RETURN_IF_ERROR(disk_.Remove(FileName(name)));
  return names.empty() ? absl::OkStatus() : disk_.SyncNames();
}

absl::Status CheckpointFiles::Begin() {
  draft_.reset();
  NJ_ASSIGN_OR_RETURN(draft_, disk_.OpenToAppend(DraftName(), 0));
  return draft_->Append(std::array{owner_.HeaderRecord().view()});
}

// Syncing as it goes keeps one huge flush from holding up the log.
absl::Status CheckpointFiles::Write(std::span<const ByteView> pieces) {
  NJ_RETURN_IF_ERROR(draft_->Append(pieces));
  for (const ByteView piece : pieces) unsynced_bytes_ += piece.size();
  if (unsynced_bytes_ < kBytesBetweenSyncs) return absl::OkStatus();
  unsynced_bytes_ = 0;
  return draft_->Sync();
}

absl::Status CheckpointFiles::Finish(const CheckpointName& name) {
  NJ_RETURN_IF_ERROR(draft_->Sync());
  draft_.reset();
  NJ_RETURN_IF_ERROR(disk_.Rename(DraftName(), FileName(name)));
  NJ_RETURN_IF_ERROR(disk_.SyncNames());
  NJ_ASSIGN_OR_RETURN(auto needless, List());
  std::erase_if(needless, [&](const CheckpointName& other) {
    return !other || other == name || (name && !name->Covers(*other));
  });
  return Remove(needless);
}

}  // namespace nightjar
