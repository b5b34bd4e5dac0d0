// Ends a lot before its embeddings or factors outgrow what one pull or one step may carry. Only the
// rows tell how many distinct ids they have, and a lot cannot give rows back once it has read them.
#pragma once

#include <absl/container/flat_hash_set.h>

#include <span>

#include "job/job.pb.h"
#include "nightjar/rows.h"

namespace nightjar {

class LotRoom {
 public:
  explicit LotRoom(const pb::JobSpec& job);

  void Clear() {
    sample_.clear();
    unsampled_ = 0;
  }
  void Add(const Rows& rows);
  bool full() const {
    return most_ids_ > 0 && unsampled_ + sample_.size() * kSampledOneIn >= most_ids_;
  }
  // How many rows to read next, so that a lot ends soon after it is full.
  size_t chunk_rows() const { return chunk_rows_; }

 private:
  static constexpr size_t kSampledOneIn = 256;

  void Sample(std::span<const Feature> ids);

  size_t most_ids_;       // 0 if the job has neither.
  size_t step_rows_;      // 0 in a network, whose lots may be many steps long.
  size_t unsampled_ = 0;  // Ids that count as distinct.
  size_t chunk_rows_;
  absl::flat_hash_set<Feature> sample_;
};

}  // namespace nightjar
