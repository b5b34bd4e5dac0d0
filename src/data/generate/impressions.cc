#include "data/generate/impressions.h"

#include <algorithm>
#include <cmath>

#include "base/vectorize.h"

namespace nightjar {
namespace {

constexpr size_t kMaxRowBytes = 2 + 9 * std::tuple_size_v<BlockFields>;

NJ_VECTORIZED char* WriteRow(const BlockFields& fields, size_t row, bool clicked, char* out) {
  *out++ = clicked ? '1' : '0';
  for (const PerRow<uint64_t>& field : fields) {
    const uint64_t text = field[row];
    *out++ = '\t';
    std::memcpy(out, &text, sizeof text);
    out += (std::bit_width(text) + 7) / 8;
  }
  *out++ = '\n';
  return out;
}

float Sigmoid(float margin) { return 1 / (1 + std::exp(-margin)); }

}  // namespace

double ImpressionSource::AppendRows(uint32_t rows, double time, Draws& draws, Bytes& out) const {
  char* end = out.Extend(rows * kMaxRowBytes);
  double loss = 0;
  BlockFields fields;
  for (size_t done = 0; done < rows; done += kBlockRows) {
    const PerRow<float> margins = Draw(time, draws, fields);
    for (size_t row = 0; row < std::min(kBlockRows, rows - done); ++row) {
      const float chance = Sigmoid(bias_ + margins[row]);
      const bool clicked = draws.NextUniform() < chance;
      end = WriteRow(fields, row, clicked, end);
      loss -= std::log(clicked ? chance : 1 - chance);
    }
  }
  out.Resize(end - out.data());
  return loss;
}

float BiasForClickRate(std::span<const float> sample, double click_rate) {
  float bias = 0;
  for (int halvings = 0; halvings < 14; ++halvings) {
    double clicks = 0;
    for (const float margin : sample) clicks += Sigmoid(bias + margin);
    const bool low = clicks < click_rate * static_cast<double>(sample.size());
    bias += std::ldexp(low ? 16.0F : -16.0F, -halvings);
  }
  return bias;
}

}  // namespace nightjar
