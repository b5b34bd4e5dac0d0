// Where the bytes of a Parquet file come from.
#pragma once

#include <arrow/buffer.h>
#include <arrow/io/interfaces.h>

#include <string>
#include <vector>

#include "arrow_reader/messages.h"

namespace nightjar::arrow_reader {

using Buffers = std::vector<std::shared_ptr<arrow::Buffer>>;

// A local file is mapped, so that skipped pages cost nothing. Other bytes come from Nightjar, which
// alone knows about URLs and credentials. In both cases it is Nightjar that checks the version.
class FileBytes {
 public:
  // `path` is empty for a remote file. Throws if the file cannot be opened.
  FileBytes(int socket, const std::string& path, uint64_t size);
  FileBytes(const FileBytes&) = delete;
  FileBytes& operator=(const FileBytes&) = delete;
  ~FileBytes();

  uint64_t size() const { return size_; }
  // Fetches the ranges side by side. Throws if Nightjar has gone.
  Buffers Fetch(std::span<const ByteRange> ranges) const;

 private:
  int socket_;
  uint64_t size_;
  void* mapped_ = nullptr;
};

// One column chunk, fetched `block_bytes` at a time.
class ChunkStream : public arrow::io::InputStream {
 public:
  // `start` holds the first bytes of the range.
  ChunkStream(const FileBytes& file, ByteRange range, std::shared_ptr<arrow::Buffer> start,
              int64_t block_bytes)
      : file_(file), unread_(range), held_(std::move(start)), block_bytes_(block_bytes) {}

  arrow::Result<std::string_view> Peek(int64_t size) override;
  arrow::Result<std::shared_ptr<arrow::Buffer>> Read(int64_t size) override;
  arrow::Result<int64_t> Read(int64_t size, void* out) override;
  arrow::Result<int64_t> Tell() const override { return unread_.begin; }
  arrow::Status Close() override { return {}; }
  bool closed() const override { return false; }

 private:
  // Returns `size`, or what is left of the chunk.
  int64_t Hold(int64_t size);

  const FileBytes& file_;
  ByteRange unread_;
  std::shared_ptr<arrow::Buffer> held_;  // The first unread bytes.
  int64_t block_bytes_;
};

}  // namespace nightjar::arrow_reader
