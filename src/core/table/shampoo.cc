#include "core/table/shampoo.h"

#include <algorithm>
#include <cmath>
#include <utility>

namespace nightjar {
namespace {

// Measured in journal/dense-tables.md.
constexpr float kRidge = 1e-2F;
constexpr uint64_t kMostWindowsBetweenRoots = 64;
constexpr double kStatisticsKept = 0.5;     // Each time that their roots are taken.
constexpr double kSizeKept = 0.9;           // With each window.
constexpr double kFactorKept = 0.98;        // Likewise.
constexpr uint64_t kEarlyWindows = 32;      // Each of these adds to the statistics,
constexpr uint64_t kWindowsForASample = 3;  // and then one in so many.

}  // namespace

Shampoo::Shampoo(size_t rows, size_t width, size_t band_rows, Offload offload)
    : width_(width), offload_(offload) {
  for (size_t row = 0; row < rows; row += band_rows) {
    for (size_t column = 0; column < width; column += kBlockColumns) {
      Block block{row / band_rows, row * width + column, std::min(band_rows, rows - row),
                  std::min(kBlockColumns, width - column)};
      // A vector, such as a layer's biases, gives too few samples for its statistics.
      if (block.rows == 1 || block.columns == 1) continue;
      block.statistics = {{block.rows, block.rows}, {block.columns, block.columns}};
      blocks_.push_back(std::move(block));
    }
  }
}

Shampoo::~Shampoo() {
  stopping_ = true;
  if (refresh_.valid()) refresh_.wait();
}

size_t Shampoo::BandBytes(size_t band_rows, size_t width) {
  const size_t columns = std::min(width + SmallMatrix::kPadding, kBlockColumns);
  const size_t blocks = width == 1 ? 0 : (width + kBlockColumns - 1) / kBlockColumns;
  return blocks * 3 * (band_rows * band_rows + columns * columns) * sizeof(float);
}

void Shampoo::Whiten(const std::vector<bool>& bands, uint64_t steps, std::span<float> sums) {
  // Nothing waits for a thread: until it is done, the old roots serve.
  if (refresh_.valid() &&
      refresh_.wait_for(std::chrono::seconds(0)) != std::future_status::timeout) {
    refresh_.get();
    for (Block& block : blocks_) block.roots = std::exchange(block.next_roots, {});
  }
  for (Block& block : blocks_) {
    if (bands[block.band]) Whiten(block, static_cast<double>(steps), &sums[block.first]);
  }
  if (++windows_ >= refresh_at_ && !refresh_.valid() && !blocks_.empty()) StartRefresh();
}

void Shampoo::Whiten(Block& block, double steps, float* sums) {
  gradient_.Reset(block.rows, block.columns);
  for (size_t row = 0; row < block.rows; ++row) {
    std::copy_n(sums + row * width_, block.columns, gradient_[row]);
  }
  const double squares = gradient_.SquaredNorm();
  if (squares == 0) return;
  block.squares = kSizeKept * block.squares + squares;
  block.steps = kSizeKept * block.steps + steps;
  const double usual_norm = std::sqrt(block.squares / block.steps * steps);
  gradient_.Scale(1 / usual_norm);  // So that no product overflows.
  if (windows_ < kEarlyWindows || windows_ % kWindowsForASample == 0) {
    Transpose(gradient_, other_);
    AddProduct(gradient_, other_, block.statistics.left);
    AddProduct(other_, gradient_, block.statistics.right);
  }
  if (block.roots.left.rows() == 0) return;

  SetToProduct(block.roots.left, gradient_, other_);
  SetToProduct(other_, block.roots.right, gradient_);
  const double norm = std::sqrt(gradient_.SquaredNorm());
  if (!std::isnormal(norm)) return;  // A backup would refuse an entry that is not finite.
  // One factor serves many windows. If each were scaled to the usual size by itself, a window
  // without a rare click would push as hard as one with it.
  block.given_squares = kFactorKept * block.given_squares + squares;
  block.whitened_squares = kFactorKept * block.whitened_squares + std::pow(norm * usual_norm, 2);
  gradient_.Scale(std::min(usual_norm, 1e30) *
                  std::sqrt(block.given_squares / block.whitened_squares));
  for (size_t row = 0; row < block.rows; ++row) {
    std::copy_n(gradient_[row], block.columns, sums + row * width_);
  }
}

void Shampoo::StartRefresh() {
  refresh_at_ = windows_ + std::min(windows_, kMostWindowsBetweenRoots);
  for (Block& block : blocks_) {
    for (const auto side : {&Sides::left, &Sides::right}) {
      SmallMatrix& statistics = block.statistics.*side;
      (block.next_roots.*side).Reset(statistics.rows(), statistics.columns());
      std::ranges::copy(statistics.values(), (block.next_roots.*side).values().begin());
      statistics.Scale(kStatisticsKept);
    }
  }
  refresh_ = offload_([this] {
    for (Block& block : blocks_) {
      if (stopping_) return;
      Sides& sides = block.next_roots;
      sides = {InverseRoot(sides.left, kRidge), InverseRoot(sides.right, kRidge)};
    }
  });
}

}  // namespace nightjar
