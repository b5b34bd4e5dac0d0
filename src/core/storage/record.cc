#include "core/storage/record.h"

#include <absl/strings/str_cat.h>
#include <xxhash.h>
#ifdef __x86_64__
#include <xxh_x86dispatch.h>  // The same hashes, with the widest vectors that the processor has.
#endif

namespace nightjar {
namespace {

constexpr uint32_t kFormatVersion = 1;
constexpr size_t kReadAheadBytes = size_t{1} << 20;
constexpr size_t kDiskBlockBytes = 4096;
constexpr char kUnreadableMark[] = "nightjar/unreadable";

struct RecordHeader {
  uint64_t checksum;
  uint64_t size;
};

struct FileHeader {
  uint32_t version;
  ShardId shard;
  uint64_t job;
};

uint64_t Checksum(ByteView record) { return XXH3_64bits(record.data() + 8, record.size() - 8); }

}  // namespace

Bytes StartRecord() {
  Bytes record;
  record.Put(RecordHeader{});
  return record;
}

Bytes SealRecord(Bytes record) {
  RecordHeader header{0, record.size() - kRecordHeaderBytes};
  record.Append(ByteView("\0\0\0\0\0\0\0", PadTo8(record.size()) - record.size()));
  std::memcpy(record.data(), &header, sizeof header);
  header.checksum = Checksum(record.view());
  std::memcpy(record.data(), &header, sizeof header);
  return record;
}

Bytes MakeRecord(ByteView payload) {
  Bytes record;
  record.Reserve(kRecordHeaderBytes + PadTo8(payload.size()));
  AppendRecord(payload, record);
  return record;
}

void AppendRecord(ByteView payload, Bytes& records) {
  const size_t start = records.size();
  records.Put(RecordHeader{0, payload.size()});
  records.AppendPadded(payload);
  const uint64_t checksum = Checksum(records.view().substr(start));
  std::memcpy(records.data() + start, &checksum, sizeof checksum);
}

Bytes RecordHeaderFor(ByteView payload) {
  NJ_CHECK(payload.size() % 8 == 0);
  const uint64_t size = payload.size();
  const std::unique_ptr<XXH3_state_t, decltype(&XXH3_freeState)> hash(XXH3_createState(),
                                                                      XXH3_freeState);
  XXH3_64bits_reset(hash.get());
  XXH3_64bits_update(hash.get(), &size, sizeof size);
  XXH3_64bits_update(hash.get(), payload.data(), payload.size());
  Bytes header;
  header.Put(RecordHeader{XXH3_64bits_digest(hash.get()), size});
  return header;
}

std::optional<ByteView> FirstRecord(ByteView bytes) {
  ByteReader reader(bytes);
  const auto header = reader.Take<RecordHeader>();
  if (!header || !reader.TakePadded(header->size)) return std::nullopt;
  return bytes.substr(0, bytes.size() - reader.rest().size());
}

bool IsIntactRecord(ByteView record) {
  ByteReader reader(record);
  const auto header = reader.Take<RecordHeader>();
  return header && reader.TakePadded(header->size) && reader.done() &&
         header->checksum == Checksum(record);
}

ByteView RecordPayload(ByteView record) {
  return record.substr(kRecordHeaderBytes, ByteReader(record).Take<RecordHeader>()->size);
}

FileOwner::FileOwner(const std::string& job, ShardId shard)
    : job_(XXH3_64bits(job.data(), job.size())),
      shard_(shard),
      prefix_(absl::StrCat("shard-", shard, ".")) {}

Bytes FileOwner::HeaderRecord() const {
  Bytes record = StartRecord();
  record.Put(FileHeader{kFormatVersion, shard_, job_});
  return SealRecord(std::move(record));
}

absl::Status FileOwner::CheckHeader(ByteView record) const {
  const auto header = ByteReader(RecordPayload(record)).Take<FileHeader>();
  if (!header) return absl::DataLossError("a file has no header");
  if (header->version != kFormatVersion) {
    return absl::FailedPreconditionError(
        absl::StrCat("shard files have format version ", header->version,
                     ", but this build reads version ", kFormatVersion));
  }
  if (header->job != job_ || header->shard != shard_) {
    return absl::FailedPreconditionError("shard files belong to another job or shard");
  }
  return absl::OkStatus();
}

bool IsUnreadable(const absl::Status& status) {
  return status.GetPayload(kUnreadableMark).has_value();
}

// A bad block that only the read-ahead touches must not cost the records before it.
absl::StatusOr<Bytes> RecordReader::ReadBlockByBlock(size_t size) {
  Bytes bytes;
  while (bytes.size() < size + kReadAheadBytes) {
    const uint64_t at = offset_ + bytes.size();
    const size_t wanted = kDiskBlockBytes - at % kDiskBlockBytes;
    const absl::StatusOr<Bytes> block = file_->Read(at, wanted);
    if (!absl::IsDataLoss(block.status())) {
      NJ_RETURN_IF_ERROR(block.status());
      bytes.Append(block->view());
      if (block->size() < wanted) break;
    } else if (bad_blocks_ == BadBlocks::kCountAsDamage) {
      bytes.Append(std::string(wanted, '\xff'));  // No record starts so, and no checksum allows it.
    } else if (bytes.size() >= size) {
      break;
    } else {
      absl::Status unreadable = absl::UnavailableError(block.status().message());
      unreadable.SetPayload(kUnreadableMark, {});
      return unreadable;
    }
  }
  return bytes;
}

absl::StatusOr<ByteView> RecordReader::Peek(size_t size) {
  if (offset_ < buffer_offset_ || offset_ + size > buffer_offset_ + buffer_.size()) {
    absl::StatusOr<Bytes> read = file_->Read(offset_, size + kReadAheadBytes);
    if (absl::IsDataLoss(read.status())) read = ReadBlockByBlock(size);
    NJ_ASSIGN_OR_RETURN(buffer_, std::move(read));
    buffer_.Resize(std::min(buffer_.size(), end_ - offset_));
    buffer_offset_ = offset_;
  }
  return buffer_.view().substr(offset_ - buffer_offset_, size);
}

absl::Status RecordReader::Copy(size_t size, Bytes& out) {
  // A damaged header may claim any size.
  if (out.empty()) out.Reserve(std::min(size, 4 * kReadAheadBytes));
  const ByteView held = buffer_.view().substr(offset_ - buffer_offset_, size);
  const size_t copied = held.size();
  out.Append(held);
  offset_ += copied;
  const absl::StatusOr<ByteView> rest = Peek(size - copied);
  offset_ -= copied;
  NJ_RETURN_IF_ERROR(rest.status());
  out.Append(*rest);
  return absl::OkStatus();
}

absl::StatusOr<std::optional<Bytes>> RecordReader::Next() {
  Bytes record;
  NJ_ASSIGN_OR_RETURN(const bool found, AppendNext(record));
  if (!found) return std::nullopt;
  return record;
}

absl::StatusOr<bool> RecordReader::AppendNext(Bytes& out) {
  NJ_ASSIGN_OR_RETURN(const ByteView start, Peek(kRecordHeaderBytes));
  if (start.find_first_not_of('\0') == ByteView::npos) return false;
  const auto header = ByteReader(start).Take<RecordHeader>();
  if (header && header->size <= kMaxFrameBytes) {
    const size_t before = out.size();
    NJ_RETURN_IF_ERROR(Copy(kRecordHeaderBytes + PadTo8(header->size), out));
    if (IsIntactRecord(out.view().substr(before))) {
      offset_ += out.size() - before;
      return true;
    }
  }
  return absl::DataLossError(absl::StrCat("damaged record at byte ", offset_));
}

}  // namespace nightjar
