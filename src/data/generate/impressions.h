// What the sources of clicks share: rows in Criteo's layout, and labels drawn from their log odds.
#pragma once

#include <span>

#include "data/generate/log_source.h"

namespace nightjar {

constexpr size_t kCriteoNumbers = 13;
constexpr size_t kCriteoCategories = 26;

// Rows are drawn in blocks, a column at a time, in loops that vectorize.
constexpr size_t kBlockRows = 64;
template <typename T>
using PerRow = std::array<T, kBlockRows>;

// Each field's text, padded with zero bytes. The numbers come first.
using BlockFields = std::array<PerRow<uint64_t>, kCriteoNumbers + kCriteoCategories>;

inline uint64_t HexText(uint32_t value) {
  uint64_t digits = value;
  digits = (digits | digits << 16) & 0x0000ffff0000ffff;
  digits = (digits | digits << 8) & 0x00ff00ff00ff00ff;
  digits = (digits | digits << 4) & 0x0f0f0f0f0f0f0f0f;
  const uint64_t letters = ((digits + 0x0606060606060606) >> 4) & 0x0101010101010101;
  return digits + 0x3030303030303030 + letters * ('a' - '9' - 1);
}

// `value` has at most seven digits.
inline uint64_t DecimalText(uint32_t value) {
  uint64_t text = '0' + value % 10;
#pragma GCC unroll 6
  for (int digit = 1; digit < 7; ++digit) {
    value /= 10;
    text = value == 0 ? text : text << 8 | ('0' + value % 10);
  }
  return text;
}

// A bijection, so that a column's ranks get different names.
inline uint32_t NameOfRank(uint32_t rank, uint64_t salt) {
  const uint32_t name = (rank + static_cast<uint32_t>(salt)) * 0x9e3779b1;
  return name ^ (name >> 15);
}

// What to add to a sample's log odds, so that its mean chance is the click rate.
float BiasForClickRate(std::span<const float> sample, double click_rate);

class ImpressionSource : public LogSource {
 public:
  std::string_view extension() const final { return ".tsv"; }
  double AppendRows(uint32_t rows, double time, Draws& draws, Bytes& out) const final;

 protected:
  // Fills the fields, and returns each row's log odds before the bias.
  virtual PerRow<float> Draw(double time, Draws& draws, BlockFields& fields) const = 0;
  // Sets the bias with which a sample of Draw's results has the click rate.
  void FitBias(std::span<const float> sample, double click_rate) {
    bias_ = BiasForClickRate(sample, click_rate);
  }

 private:
  float bias_ = 0;
};

}  // namespace nightjar
