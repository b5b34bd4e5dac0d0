// Checksummed records, of which logs and checkpoints are made.
//
//   record = checksum:u64 size:u64 payload padding     the checksum covers all that follows it
//   file   = record(FileHeader) record* zeros*
#pragma once

#include <optional>
#include <string>

#include "core/protocol/ports.h"
#include "core/protocol/shard_map.h"

namespace nightjar {

constexpr size_t kRecordHeaderBytes = 16;

// Returns a record with room for its header. Append the payload to it, then call SealRecord.
Bytes StartRecord();
Bytes SealRecord(Bytes record);
Bytes MakeRecord(ByteView payload);
void AppendRecord(ByteView payload, Bytes& records);
// The record that `bytes` start with, unchecked. Nothing if they end before it does.
std::optional<ByteView> FirstRecord(ByteView bytes);
// The bytes that precede `payload` in its record. Its size must be a multiple of 8.
Bytes RecordHeaderFor(ByteView payload);
bool IsIntactRecord(ByteView record);
// `record` must be intact.
ByteView RecordPayload(ByteView record);

// Names one replica's files, and ties them to their job and shard.
class FileOwner {
 public:
  FileOwner(const std::string& job, ShardId shard);

  const std::string& prefix() const { return prefix_; }
  Bytes HeaderRecord() const;
  // FailedPrecondition for another job, shard or format version: such a file must be left alone.
  absl::Status CheckHeader(ByteView record) const;

 private:
  uint64_t job_;
  ShardId shard_;
  std::string prefix_;
};

// What becomes of a block that the disk cannot read. Such a failure may pass, so it counts as
// damage, which gets a file cut or removed, only once the data can be had elsewhere.
enum class BadBlocks { kFail, kCountAsDamage };
// Whether this is the failure of BadBlocks::kFail.
bool IsUnreadable(const absl::Status& status);

class RecordReader {
 public:
  RecordReader(std::unique_ptr<ReadFile> file, BadBlocks bad_blocks, uint64_t offset = 0)
      : file_(std::move(file)), bad_blocks_(bad_blocks), offset_(offset) {}

  // Returns the next record, or nothing at the end of the file. Damage gives DataLoss.
  absl::StatusOr<std::optional<Bytes>> Next();
  // The same, but appends the record to `out`. False at the end of the file.
  absl::StatusOr<bool> AppendNext(Bytes& out);
  // Where the next record starts.
  uint64_t offset() const { return offset_; }
  // Up to `size` bytes from offset().
  absl::StatusOr<ByteView> Peek(size_t size);
  // Moves on to the next place at which a record could start.
  void Slide() { offset_ += 8; }
  // For a file that is still being written: it is not read beyond `end`, where a record ends.
  void SetEnd(uint64_t end) { end_ = end; }

 private:
  absl::StatusOr<Bytes> ReadBlockByBlock(size_t size);
  // Like Peek, but reads nothing from the file that the buffer holds.
  absl::Status Copy(size_t size, Bytes& out);

  std::unique_ptr<ReadFile> file_;
  BadBlocks bad_blocks_;
  uint64_t offset_;
  uint64_t end_ = UINT64_MAX;
  Bytes buffer_;
  uint64_t buffer_offset_ = 0;
};

}  // namespace nightjar
