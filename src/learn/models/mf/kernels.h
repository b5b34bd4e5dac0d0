// A factorization's gradients, on the processor's vectors.
#pragma once

#include <span>

#include "core/table/zeroed_memory.h"
#include "learn/models/targets.h"

namespace nightjar {

// A step's users, or its items, laid out for random access. Up to rank 8, a row's factors and their
// gradients fill one cache line.
class FactorRows {
 public:
  static constexpr size_t kLanes = 8;
  using Lanes [[gnu::vector_size(kLanes * sizeof(float))]] = float;
  struct alignas(kCacheLine) Factors {
    Lanes values;  // Zeros beyond the rank.
    Lanes gradients;
  };
  struct Bias {
    float value;
    float gradient;
  };

  // Outside, rows lie end to end: a bias and then factors, `width` in all.
  explicit FactorRows(size_t width) : width_(width), lines_((width - 1 + kLanes - 1) / kLanes) {}

  // Takes in values, with no gradients yet.
  void Load(std::span<const float> rows);
  void StoreGradients(float scale, std::span<float> rows) const;

  size_t lines() const { return lines_; }  // Of Factors, in each row.
  Factors* factors() const { return factors_.data<Factors>(); }
  Bias* biases() const { return biases_.data<Bias>(); }

 private:
  size_t width_;
  size_t lines_;
  ZeroedMemory factors_;
  ZeroedMemory biases_;
};

struct FactorSide {
  const uint32_t* ids;  // By rating.
  FactorRows& rows;
};

// Of half the squared error, plus `l2` times half the factors' squares for each rating. Returns the
// summed squared error.
double AddFactorGradients(FactorSide users, FactorSide items, float mean, float l2,
                          const Targets& targets);

}  // namespace nightjar
