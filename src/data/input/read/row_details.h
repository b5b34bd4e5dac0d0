// A row's *details* are what a model learns from it beyond its hash: its further labels, the raw
// numbers that a worker reads, and its own date. The hash leaves them out, so that a row is known
// again when they have been corrected. A digest of the details then shows the correction.
#pragma once

#include <vector>

#include "job/job.pb.h"
#include "nightjar/rows.h"

namespace nightjar {

// Which column gives the date may change from job to job. So dates leave these bits alone, in a
// hash, in a sum of hashes and in `columns_digest`.
constexpr uint64_t kUndatedDetailBits = UINT32_MAX;

// Stored histories hold these hashes.
class DetailHasher {
 public:
  explicit DetailHasher(const pb::InputSpec& spec);

  // Digests of details can be compared only if this is equal. It is 0 if the rows have none.
  uint64_t columns_digest() const { return columns_digest_; }

  // Hashes the details of the rows from `first` on, each together with its row's hash.
  void Hash(const Rows& rows, size_t first, const std::vector<uint64_t>& row_hashes,
            std::vector<uint64_t>& hashes) const;

 private:
  std::vector<std::pair<int, uint64_t>> raw_;  // The place and the seed of each raw column.
  bool has_days_ = false;
  uint64_t columns_digest_ = 0;
};

}  // namespace nightjar
