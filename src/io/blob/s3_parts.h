// How an upload of unknown length is cut into S3's parts.
#pragma once

#include <algorithm>
#include <cstddef>

namespace nightjar {

inline constexpr int kMostS3Parts = 10'000;

// The size of the part that follows `earlier` others. The first 9,000 parts have 16 MiB each, which
// makes 151 GB: that takes little memory, and Cloudflare R2 accepts only equal parts. The last
// 1,000 double every 125 parts, up to 4 GiB, so that an object can have 1.2 TB.
constexpr size_t S3PartBytes(int earlier) {
  constexpr int kEqualParts = 9'000;
  constexpr int kPartsPerDoubling = 125;
  const int grown = std::min(earlier, kMostS3Parts - 1) - kEqualParts;
  return size_t{16 << 20} << (grown < 0 ? 0 : 1 + grown / kPartsPerDoubling);
}

}  // namespace nightjar
