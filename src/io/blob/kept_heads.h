// Planning looks at the first rows of the same remote files again and again, and cannot know how
// many stored bytes they take. While a KeptHeads lives, OpenBlob fetches the start of a remote file
// in small steps, and only once. A columnar file's first rows lie in many small blocks instead.
#pragma once

#include <memory>

#include "io/blob/backend.h"

namespace nightjar {

class KeptHeads {
 public:
  KeptHeads();  // All that live at one time share their bytes.

  // Reads the file from its start. Null if no KeptHeads lives.
  static std::unique_ptr<BlobReader> Open(BlobBackend& backend, const BlobInfo& blob,
                                          uint64_t likely_end);

  // As ReadBlobRange. While a KeptHeads lives and has room, the same block is fetched only once.
  static absl::StatusOr<std::string> ReadBlock(const BlobInfo& blob, uint64_t begin, uint64_t end);

  class Cache;

 private:
  std::shared_ptr<Cache> cache_;
};

}  // namespace nightjar
