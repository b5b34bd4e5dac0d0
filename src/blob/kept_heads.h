// Planning looks at the first rows of the same remote files again and again, and cannot know how
// many stored bytes they take. While a KeptHeads lives, OpenBlob fetches the start of a remote file
// in small steps, and only once.
#pragma once

#include <memory>

#include "blob/backend.h"

namespace nightjar {

class KeptHeads {
 public:
  KeptHeads();  // All that live at one time share their bytes.

  // Reads the file from its start. Null if no KeptHeads lives.
  static std::unique_ptr<BlobReader> Open(BlobBackend& backend, const BlobInfo& blob,
                                          uint64_t likely_end);

  class Cache;

 private:
  std::shared_ptr<Cache> cache_;
};

}  // namespace nightjar
