// Matrices that fit in a core's cache, for Shampoo. Unlike the rules of arithmetic.h, results may
// differ between processors.
#pragma once

#include <span>

#include "core/table/zeroed_memory.h"

namespace nightjar {

class SmallMatrix {
 public:
  // Both sides are padded with zeros to a multiple of this.
  static constexpr size_t kPadding = 16;

  SmallMatrix() = default;
  SmallMatrix(size_t rows, size_t columns) { Reset(rows, columns); }
  // Makes it zeros of this shape.
  void Reset(size_t rows, size_t columns);

  // These count the padding.
  size_t rows() const { return rows_; }
  size_t columns() const { return columns_; }
  float* operator[](size_t row) const { return memory_.data<float>() + row * columns_; }
  std::span<float> values() const { return {memory_.data<float>(), rows_ * columns_}; }

  double SquaredNorm() const;
  // Results that are nearly 0 become 0, since products of those are slow.
  void Scale(double factor);

 private:
  size_t rows_ = 0;
  size_t columns_ = 0;
  ZeroedMemory memory_;
};

void Transpose(const SmallMatrix& matrix, SmallMatrix& out);
void AddProduct(const SmallMatrix& left, const SmallMatrix& right, SmallMatrix& sum);
void SetToProduct(const SmallMatrix& left, const SmallMatrix& right, SmallMatrix& out);

// (A / |A| + ridge I)^(-1/2) within a few percent, for a symmetric A without negative eigenvalues.
SmallMatrix InverseRoot(const SmallMatrix& matrix, float ridge);

}  // namespace nightjar
