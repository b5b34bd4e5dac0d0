// Decompresses Snappy's raw format. The packaged library takes over twice as long on Parquet's
// short values, and more than all of reading text: see journal/parquet.md.
#pragma once

#include "base/bytes.h"

namespace nightjar {

// `out` has the size of the whole result. Returns how much of its start is filled, which is less
// than all if `stored` is corrupt or cut short. The rest may hold anything.
size_t DecompressSnappy(ByteView stored, std::span<char> out);

}  // namespace nightjar
