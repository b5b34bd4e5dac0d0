// Shampoo in blocks, as a filter on the gradients that Adam then gets.
//
// For a block with gradient G it gathers L = sum of G G' and R = sum of G' G, and replaces G with
// L^(-1/2) G R^(-1/2), scaled so that on average it is as large as G. That strengthens the
// directions in which gradients are weak, which Adam alone needs many more updates to follow. Only
// a primary does this, and the log holds the result. So replicas need not agree on L and R, and a
// new primary gathers them anew. See journal/dense-tables.md.
#pragma once

#include <atomic>
#include <vector>

#include "core/table/offload.h"
#include "core/table/small_matrix.h"

namespace nightjar {

class Shampoo {
 public:
  static constexpr size_t kBlockColumns = 128;

  // For one shard's rows of a matrix. A block is a band of rows, by up to kBlockColumns.
  Shampoo(size_t rows, size_t width, size_t band_rows, Offload offload);
  ~Shampoo();

  // The most memory that a band takes.
  static size_t BandBytes(size_t band_rows, size_t width);

  // Whitens these bands of `sums`, which add up that many steps.
  void Whiten(const std::vector<bool>& bands, uint64_t steps, std::span<float> sums);

 private:
  struct Sides {
    SmallMatrix left;
    SmallMatrix right;
  };
  struct Block {
    size_t band = 0;
    size_t first = 0;  // The place of its first value among the sums.
    size_t rows = 0;
    size_t columns = 0;
    double squares = 0;           // A fading sum of the gradients' squared norms,
    double steps = 0;             // and of the steps that they cover.
    double given_squares = 0;     // Sums that fade more slowly, before whitening
    double whitened_squares = 0;  // and after it.
    Sides statistics;
    Sides roots;       // Empty at first.
    Sides next_roots;  // Belongs to `refresh_` while that is under way.
  };

  void Whiten(Block& block, double steps, float* sums);
  void StartRefresh();

  const size_t width_;
  const Offload offload_;
  std::vector<Block> blocks_;
  uint64_t windows_ = 0;
  uint64_t refresh_at_ = 2;
  std::atomic<bool> stopping_ = false;
  std::future<void> refresh_;
  SmallMatrix gradient_;  // These two are scratch space.
  SmallMatrix other_;
};

}  // namespace nightjar
