#include "storage/log_files.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_format.h>
#include <absl/strings/strip.h>

#include <algorithm>

namespace nightjar {
namespace {

// Ends a synced write at a block's end, so that no later write touches acknowledged entries. It is
// an entry with index 0.
Bytes MakeFiller(uint64_t offset, size_t block_bytes) {
  if (offset % block_bytes == 0) return {};
  const size_t beyond = (offset + kEmptyEntryBytes) % block_bytes;
  return MakeRecord(std::string(sizeof(EntryHeader) + (block_bytes - beyond) % block_bytes, '\0'));
}

bool IsFiller(const std::optional<Bytes>& record) {
  return record && record->size() >= kEmptyEntryBytes && HeaderOf(record->view()).index == 0;
}

absl::Status CheckEntry(const std::optional<Bytes>& record, LogIndex index) {
  if (record && record->size() >= kEmptyEntryBytes && HeaderOf(record->view()).index == index) {
    return absl::OkStatus();
  }
  return absl::DataLossError(absl::StrFormat("entry %d is missing", index));
}

}  // namespace

std::string LogFiles::Name(LogIndex first) const {
  return absl::StrFormat("%slog-%012d", owner_.prefix(), first);
}

absl::StatusOr<std::vector<LogIndex>> LogFiles::ListSegments() {
  NJ_ASSIGN_OR_RETURN(const auto names, disk_.List());
  std::vector<LogIndex> firsts;
  for (const std::string& name : names) {
    absl::string_view rest = name;
    LogIndex first = 0;
    if (absl::ConsumePrefix(&rest, owner_.prefix() + "log-") && absl::SimpleAtoi(rest, &first) &&
        name == Name(first)) {
      firsts.push_back(first);
    }
  }
  std::ranges::sort(firsts);
  return firsts;
}

absl::Status LogFiles::Scan(LogIndex first, LogIndex after,
                            const std::function<absl::Status(SharedBytes)>& visit) {
  if (segments_.empty() ? first > after + 1 : first != segments_.back().next()) {
    return absl::DataLossError("the entries before it are missing");
  }
  NJ_ASSIGN_OR_RETURN(auto file, disk_.OpenToRead(Name(first)));
  RecordReader reader(std::move(file));
  NJ_ASSIGN_OR_RETURN(const auto header, reader.Next());
  if (!header) return absl::DataLossError("it is empty");
  NJ_RETURN_IF_ERROR(owner_.CheckHeader(header->view()));
  Segment& segment = segments_.emplace_back(Segment{first, {reader.offset()}});
  while (true) {
    NJ_ASSIGN_OR_RETURN(auto record, reader.Next());
    if (!record) return absl::OkStatus();
    if (IsFiller(record)) {
      segment.offsets.back() = reader.offset();
      continue;
    }
    NJ_RETURN_IF_ERROR(CheckEntry(record, segment.next()));
    if (segment.next() > after) NJ_RETURN_IF_ERROR(visit(Share(*std::move(record))));
    segment.offsets.push_back(reader.offset());
  }
}

absl::StatusOr<std::string> LogFiles::Recover(
    LogIndex after, const std::function<absl::Status(SharedBytes)>& visit) {
  newest_.reset();
  segments_.clear();
  NJ_ASSIGN_OR_RETURN(const auto firsts, ListSegments());
  std::string damage;
  for (size_t i = 0; i < firsts.size() && damage.empty(); ++i) {
    if (i + 1 < firsts.size() && firsts[i + 1] <= after + 1) continue;
    const absl::Status status = Scan(firsts[i], after, visit);
    if (!absl::IsDataLoss(status)) NJ_RETURN_IF_ERROR(status);
    if (!status.ok()) damage = absl::StrFormat("%s: %s", Name(firsts[i]), status.message());
  }
  if (!segments_.empty() && segments_.back().next() <= after) segments_.clear();
  // After a mere kill, the snapshot that replaces these segments may not have its name for good.
  if (after > 0) NJ_RETURN_IF_ERROR(disk_.SyncNames());
  for (const LogIndex first : firsts) {
    if (std::ranges::count(segments_, first, &Segment::first) == 0) {
      NJ_RETURN_IF_ERROR(disk_.Remove(Name(first)));
    }
  }
  // After a mere kill, what was just read may exist only in the page cache.
  if (!firsts.empty()) NJ_RETURN_IF_ERROR(ReopenNewest());
  return damage;
}

// Removed names must be gone for good first, or a power loss could splice a dropped segment onto
// entries written later.
absl::Status LogFiles::ReopenNewest() {
  newest_.reset();
  NJ_RETURN_IF_ERROR(disk_.SyncNames());
  if (segments_.empty()) return absl::OkStatus();
  const Segment& segment = segments_.back();
  NJ_ASSIGN_OR_RETURN(newest_, disk_.OpenToAppend(Name(segment.first), segment.offsets.back()));
  return WriteAndSync({});
}

absl::Status LogFiles::WriteAndSync(std::vector<ByteView> pieces) {
  uint64_t& end = segments_.back().offsets.back();
  const Bytes filler = MakeFiller(end, disk_.BlockBytes());
  end += filler.size();
  if (!filler.empty()) pieces.push_back(filler.view());
  if (!pieces.empty()) NJ_RETURN_IF_ERROR(newest_->Append(pieces));
  return newest_->Sync();
}

absl::Status LogFiles::StartSegment(LogIndex first) {
  NJ_ASSIGN_OR_RETURN(newest_, disk_.OpenToAppend(Name(first), 0));
  const Bytes header = owner_.HeaderRecord();
  segments_.push_back({first, {header.size()}});
  NJ_RETURN_IF_ERROR(newest_->Append(std::array{header.view()}));
  return disk_.SyncNames();
}

absl::Status LogFiles::Append(std::span<const SharedBytes> entries) {
  const LogIndex first = HeaderOf(entries.front()->view()).index;
  NJ_CHECK(segments_.empty() || segments_.back().next() == first);
  if (segments_.empty() ||
      (segments_.back().first < first && segments_.back().offsets.back() >= segment_bytes_)) {
    NJ_RETURN_IF_ERROR(StartSegment(first));
  }
  std::vector<uint64_t>& offsets = segments_.back().offsets;
  std::vector<ByteView> pieces;
  for (const SharedBytes& entry : entries) {
    pieces.push_back(entry->view());
    offsets.push_back(offsets.back() + entry->size());
  }
  return WriteAndSync(std::move(pieces));
}

absl::Status LogFiles::KeepThrough(LogIndex index) {
  while (!segments_.empty() && segments_.back().first > index) {
    NJ_RETURN_IF_ERROR(disk_.Remove(Name(segments_.back().first)));
    segments_.pop_back();
  }
  if (!segments_.empty() && segments_.back().next() > index) {
    segments_.back().offsets.resize(index - segments_.back().first + 2);
  }
  return ReopenNewest();
}

absl::Status LogFiles::DropThrough(LogIndex index) {
  while (segments_.size() > 1 && segments_[1].first <= index + 1) {
    NJ_RETURN_IF_ERROR(disk_.Remove(Name(segments_.front().first)));
    segments_.pop_front();
  }
  return absl::OkStatus();
}

absl::StatusOr<std::vector<SharedBytes>> LogFiles::Read(LogIndex from, size_t max_bytes) {
  if (segments_.empty() || from < segments_.front().first) {
    return absl::NotFoundError("that part of the log was dropped");
  }
  std::vector<SharedBytes> entries;
  size_t bytes = 0;
  for (const Segment& segment : segments_) {
    if (from >= segment.next() || bytes >= max_bytes) continue;
    NJ_ASSIGN_OR_RETURN(auto file, disk_.OpenToRead(Name(segment.first)));
    RecordReader reader(std::move(file), segment.offsets[from - segment.first]);
    while (from < segment.next() && bytes < max_bytes) {
      NJ_ASSIGN_OR_RETURN(auto record, reader.Next());
      if (IsFiller(record)) continue;
      NJ_RETURN_IF_ERROR(CheckEntry(record, from++));
      bytes += record->size();
      entries.push_back(Share(*std::move(record)));
    }
  }
  return entries;
}

}  // namespace nightjar
