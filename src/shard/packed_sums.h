// The format of summed pushes in a log entry, at 4 bytes each. For each matrix that has any:
//
//   SectionHeader, a 32-bit count for each region of 65,536 rows, 16-bit rows within their region,
//   bfloat16 values
//
// Applying them region by region also saves most TLB misses.
#pragma once

#include "protocol/data_frames.h"
#include "weights/push_queue.h"

namespace nightjar {

// The rows must be in the shard.
void PackSums(const pb::JobSpec& job, uint16_t matrix, std::span<const RowGradient> sums,
              Bytes& out);

// Rewrites them as a step's sections, whose keys and values are still unchecked.
std::optional<Bytes> UnpackSums(const pb::JobSpec& job, ByteView packed);

}  // namespace nightjar
