#include "core/storage/log_files.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_format.h>
#include <absl/strings/strip.h>

#include <algorithm>

#include "base/storage_progress.h"

namespace nightjar {
namespace {

// Pads a write to the end of its disk block. Otherwise the next write would rewrite that block, and
// a power loss could tear entries that were already acknowledged. Filler is an entry with index 0.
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

// Searches the rest of a damaged file for intact entries, whose indexes should start near `next`.
// Returns the highest commit index in their headers.
absl::StatusOr<LogIndex> SalvageCommitIndex(RecordReader reader, LogIndex next) {
  constexpr LogIndex kWidestGap = 1024;  // Rules out most offsets without a checksum.
  LogIndex commit_index = 0;
  constexpr uint64_t kSlidesBetweenNotes = 1 << 16;
  for (uint64_t slides = 0;;) {
    NJ_ASSIGN_OR_RETURN(const ByteView start, reader.Peek(kEmptyEntryBytes));
    if (start.size() < kEmptyEntryBytes) return commit_index;
    const EntryHeader header = HeaderOf(start);
    if (header.index >= next && header.index - next <= kWidestGap &&
        header.commit_index < header.index) {
      const auto record = reader.Next();
      if (!absl::IsDataLoss(record.status())) NJ_RETURN_IF_ERROR(record.status());
      if (record.ok() && CheckEntry(*record, header.index).ok()) {
        commit_index = std::max(commit_index, header.commit_index);
        next = header.index + 1;
        NoteStorageProgress();
        continue;
      }
    }
    reader.Slide();
    if (++slides % kSlidesBetweenNotes == 0) NoteStorageProgress();
  }
}

}  // namespace

std::string LogFiles::Name(LogIndex index, const char* kind) const {
  return absl::StrFormat("%s%s%012d", owner_.prefix(), kind, index);
}

absl::StatusOr<std::vector<LogIndex>> LogFiles::List(const char* kind) {
  NJ_ASSIGN_OR_RETURN(const auto names, disk_.List());
  std::vector<LogIndex> indexes;
  for (const std::string& name : names) {
    absl::string_view rest = name;
    LogIndex index = 0;
    if (absl::ConsumePrefix(&rest, owner_.prefix() + kind) && absl::SimpleAtoi(rest, &index) &&
        name == Name(index, kind)) {
      indexes.push_back(index);
    }
  }
  std::ranges::sort(indexes);
  return indexes;
}

absl::StatusOr<bool> LogFiles::IsEmpty() {
  NJ_ASSIGN_OR_RETURN(const auto segments, List(kSegment));
  NJ_ASSIGN_OR_RETURN(const auto notes, List(kLossNote));
  return segments.empty() && notes.empty();
}

// A torn write loses nothing that was committed, but a corrupted disk may. The commit index in the
// entries beyond the damage reveals that. They are about to be removed, so it is kept in the name
// of an empty file.
absl::Status LogFiles::NoteLoss(LogIndex after, const std::vector<LogIndex>& firsts) {
  NJ_ASSIGN_OR_RETURN(const auto notes, List(kLossNote));
  lost_through_ = notes.empty() ? 0 : notes.back();
  const Segment end = segments_.empty() ? Segment{0, {0}} : segments_.back();
  LogIndex commit_index = 0;
  for (const LogIndex first : firsts) {
    if (first < end.first) continue;
    const Segment kept = first == end.first ? end : Segment{first, {0}};
    NJ_ASSIGN_OR_RETURN(auto file, disk_.OpenToRead(Name(first)));
    RecordReader rest(std::move(file), BadBlocks::kCountAsDamage, kept.offsets.back());
    NJ_ASSIGN_OR_RETURN(const LogIndex said, SalvageCommitIndex(std::move(rest), kept.next()));
    commit_index = std::max(commit_index, said);
  }
  if (commit_index < end.next() || commit_index <= after) return absl::OkStatus();
  lost_through_ = std::max(lost_through_, commit_index);
  NJ_RETURN_IF_ERROR(disk_.OpenToAppend(Name(lost_through_, kLossNote), 0).status());
  return disk_.SyncNames();
}

absl::Status LogFiles::Scan(LogIndex first, LogIndex limit, LogIndex after, BadBlocks bad_blocks,
                            const std::function<absl::Status(SharedBytes)>& visit) {
  if (segments_.empty() ? first > after + 1 : first != segments_.back().next()) {
    return absl::DataLossError("the entries before it are missing");
  }
  NJ_ASSIGN_OR_RETURN(auto file, disk_.OpenToRead(Name(first)));
  RecordReader reader(std::move(file), bad_blocks);
  NJ_ASSIGN_OR_RETURN(const auto header, reader.Next());
  if (!header) return absl::DataLossError("it is empty");
  NJ_RETURN_IF_ERROR(owner_.CheckHeader(header->view()));
  Segment& segment = segments_.emplace_back(Segment{first, {reader.offset()}});
  while (segment.next() < limit) {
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
  return absl::OkStatus();
}

absl::StatusOr<std::string> LogFiles::Recover(LogIndex after,
                                              const std::function<absl::Status(SharedBytes)>& visit,
                                              BadBlocks bad_blocks) {
  newest_.reset();
  segments_.clear();
  NJ_ASSIGN_OR_RETURN(const auto firsts, List(kSegment));
  std::string damage;
  for (size_t i = 0; i < firsts.size() && damage.empty(); ++i) {
    const LogIndex limit = i + 1 < firsts.size() ? firsts[i + 1] : UINT64_MAX;
    if (limit <= after + 1) continue;
    const absl::Status status = Scan(firsts[i], limit, after, bad_blocks, visit);
    if (!absl::IsDataLoss(status)) NJ_RETURN_IF_ERROR(status);
    if (!status.ok()) damage = absl::StrFormat("%s: %s", Name(firsts[i]), status.message());
  }
  NJ_RETURN_IF_ERROR(NoteLoss(after, firsts));
  if (!segments_.empty() && segments_.back().next() <= after) segments_.clear();
  // The last process may have been killed before it synced the snapshot's name. That must be
  // durable before the segments that the snapshot replaces are removed.
  if (after > 0) NJ_RETURN_IF_ERROR(disk_.SyncNames());
  for (const LogIndex first : firsts) {
    if (std::ranges::count(segments_, first, &Segment::first) == 0) {
      NJ_RETURN_IF_ERROR(disk_.Remove(Name(first)));
    }
  }
  // Likewise, what was just read may never have been synced.
  if (!firsts.empty()) NJ_RETURN_IF_ERROR(ReopenNewest());
  return damage;
}

// Removals are synced first. Otherwise a power loss could bring a removed segment back, and it
// would seem to continue entries that were written later.
absl::Status LogFiles::ReopenNewest() {
  newest_.reset();
  NJ_RETURN_IF_ERROR(disk_.SyncNames());
  if (segments_.empty()) return absl::OkStatus();
  const Segment& segment = segments_.back();
  // A block that holds entries is never written again, not even to cut it, since a power loss could
  // tear it. If the log ends inside one, it goes on in a new segment.
  const uint64_t end = segment.offsets.back();
  const uint64_t spare = segment.next() > segment.first ? -end % block_bytes() : 0;
  NJ_ASSIGN_OR_RETURN(newest_, disk_.OpenToAppend(Name(segment.first), end + spare));
  if (spare > 0) {
    NJ_RETURN_IF_ERROR(newest_->Sync());
    NJ_RETURN_IF_ERROR(StartSegment(segment.next()));
  }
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
  newest_is_suspect_ = false;
  NJ_RETURN_IF_ERROR(newest_->Append(std::array{header.view()}));
  return disk_.SyncNames();
}

absl::Status LogFiles::Append(std::span<const SharedBytes> entries) {
  const LogIndex first = HeaderOf(entries.front()->view()).index;
  NJ_CHECK(segments_.empty() || segments_.back().next() == first);
  if (newest_is_suspect_ && !segments_.empty() && segments_.back().first == first) {
    segments_.pop_back();  // It has no entries, and is made again.
  }
  if (segments_.empty() || newest_is_suspect_ ||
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

absl::StatusOr<LogReader> LogFiles::Open(LogIndex from, size_t least_bytes) {
  if (segments_.empty() || from < segments_.front().first) {
    return absl::NotFoundError("that part of the log was dropped");
  }
  std::list<LogReader::Part> parts;
  uint64_t bytes = 0;
  for (const Segment& segment : segments_) {
    const LogIndex first = std::max(from, segment.first);
    if (first >= segment.next() || bytes >= least_bytes) continue;
    NJ_ASSIGN_OR_RETURN(auto file, disk_.OpenToRead(Name(segment.first)));
    const uint64_t offset = segment.offsets[first - segment.first];
    parts.push_back({{std::move(file), BadBlocks::kFail, offset}, segment.next()});
    bytes += segment.offsets.back() - offset;
  }
  return LogReader(from, std::move(parts));
}

absl::StatusOr<std::vector<SharedBytes>> LogReader::Read(size_t max_bytes) {
  std::vector<SharedBytes> entries;
  for (size_t bytes = 0; !parts_.empty() && bytes < max_bytes;) {
    NJ_ASSIGN_OR_RETURN(auto record, parts_.front().records.Next());
    if (IsFiller(record)) continue;
    NJ_RETURN_IF_ERROR(CheckEntry(record, next_++));
    if (next_ == parts_.front().end) parts_.pop_front();
    bytes += record->size();
    entries.push_back(Share(*std::move(record)));
  }
  return entries;
}

}  // namespace nightjar
