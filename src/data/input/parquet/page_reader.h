// Finds, checks and decompresses the pages of a Parquet file. Corruption is kDataLoss.
#pragma once

#include "data/input/parquet/chunk_bytes.h"
#include "data/input/parquet/page_header.h"

namespace nightjar {

using arrow_reader::ColumnChunk;

struct Page : PageHeader {
  uint64_t offset = 0;  // Of its stored bytes.
};

// Of one column chunk. Not thread-safe.
class PageReader {
 public:
  PageReader(ChunkBytes bytes, const ColumnChunk& chunk)
      : bytes_(std::move(bytes)), chunk_(chunk), next_(bytes_.range().begin) {}

  // Reads only the header.
  absl::StatusOr<Page> Next();

  // The result is followed by kValuePadding more bytes. With a `share` below 1 it may be only about
  // that much of the page's start.
  absl::StatusOr<ByteView> Load(const Page& page, Bytes& room, double share = 1);

  const BlobInfo& blob() const { return bytes_.source().blob; }
  ArrowClient& arrow() { return bytes_.source().arrow; }

 private:
  // Returns how much of `out` it has filled.
  absl::StatusOr<size_t> Decompress(ByteView stored, std::span<char> out, double share);

  ChunkBytes bytes_;
  ColumnChunk chunk_;
  uint64_t next_;  // The offset of a header.
};

}  // namespace nightjar
