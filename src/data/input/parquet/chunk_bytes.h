// The stored bytes of a Parquet file's column chunks.
#pragma once

#include <atomic>
#include <future>

#include "data/input/parquet/arrow_client.h"
#include "io/blob/blob.h"
#include "io/blob/open_file.h"

namespace nightjar {

// What the readers of one file's chunks share. They may run side by side if the file is remote.
struct PageSource {
  BlobInfo blob;
  std::optional<OpenFile> local;
  bool unchecked = false;  // Set by each read of `local`, which cannot tell if the file changes.
  std::atomic<int> blocks_coming = 0;  // Asked for in the background, and not yet used.
  ArrowClient arrow;
};

// Holds a usual page of indices, or the entries of a dictionary that a few thousand rows need.
inline constexpr uint64_t kSmallBlockBytes = 40 << 10;

// One chunk, which is read mostly in order. A local file is read as asked, and a remote one in
// blocks. Not thread-safe.
class ChunkBytes {
 public:
  struct Range {
    uint64_t begin = 0;
    uint64_t likely_end = 0;  // Of what will be asked for.
    uint64_t end = 0;
  };

  ChunkBytes(PageSource& source, Range range, uint64_t block_bytes)
      : source_(&source), range_(range), block_bytes_(block_bytes), held_begin_(range.begin) {}

  PageSource& source() const { return *source_; }
  const Range& range() const { return range_; }

  // For chunks of one remote file. Blocks that touch share a request, and requests run together.
  static absl::Status FetchFirstBlocks(std::span<ChunkBytes> chunks);

  // The result lasts until this thread next reads from any chunk.
  absl::StatusOr<ByteView> Read(uint64_t offset, uint64_t size);

 private:
  uint64_t held_end() const { return held_begin_ + held_.size(); }
  uint64_t BlockAt(uint64_t offset) const;
  absl::Status Hold(uint64_t offset, uint64_t size);

  PageSource* source_;
  Range range_;
  uint64_t block_bytes_;
  Bytes start_;  // The first block, if it is small. A dictionary is read after its first indices.
  Bytes held_;
  uint64_t held_begin_;
  std::future<absl::StatusOr<Bytes>> coming_;  // What follows `held_`.
};

}  // namespace nightjar
