// The arithmetic of an embedding table. It uses only operations that IEEE 754 rounds exactly, in a
// fixed order, so every processor gives the same bits.
#pragma once

#include <cmath>

#include "core/protocol/embedding_sections.h"

namespace nightjar {

// A row is its values, and then this.
struct [[gnu::packed]] EmbeddingState {
  float squares;       // The sum of the pushes' mean squares, over all values but the bias.
  float bias_squares;  // The same for the bias, if the row has one.
  uint16_t age;        // The matrix's, at the row's last push.
};

// With g a row's gradient, and a its sum once mean(g^2) has been added, the row moves by
// -(g + l2 * row) / (beta + sqrt(a) / learning_rate + l2). A bias has its unit, as in Adagrad.
//
// Pushes that are under way together all correct the same error, so a frequent row overshoots.
// Under a log likelihood, squared gradients add up to the curvature. The divisor therefore also
// gets the late rows' share of that, and those pushes together make at most one Newton step. See
// journal/late-gradients.md.
//
// A schedule fades the steps, so that a frequent row does not keep the chance of the last few
// pushes. A rare row has too few pushes to waste any, and is spared. See journal/rare-ids-fade.md.
//
// A step is often smaller than the last bit of a bfloat16, so such a value is rounded up or down at
// random, with no bias. The draw depends only on the key, the push and the row's sum.
class RowwiseAdagrad {
 public:
  struct Update {
    char* row;
    const char* gradient;
    Key key;  // Only for the draw, and 0 in a coarse push: its rows may be known only by number.
  };

  static constexpr size_t kMostUpdates = 64;  // In one call. A row may have several.

  explicit RowwiseAdagrad(const pb::MatrixSpec& matrix);

  // Of every step, for a rate that has a schedule.
  void SetShare(float share) { share_ = share; }
  void SetLateShare(float share);
  void Apply(std::span<const Update> updates, Encoding encoding, TaskClock clock) const;

  float l2() const { return l2_; }
  // How far a gradient of 1 moves a value that has these squares.
  [[gnu::always_inline]] float StepSize(bool of_bias, float squares) const {
    const Rate rate = of_bias ? bias_rate_ : rate_;
    const float spared = rate.rare_squares / (rate.rare_squares + squares + kLeastSquares);
    const float share = share_ + (1 - share_) * spared;
    return share / (rate.beta + std::sqrt(squares) * rate.inverse + l2_ + squares * rate.damping);
  }

 private:
  struct Rate {
    float inverse;
    float beta;
    float damping = 0;
    float rare_squares = 0;
  };

  static constexpr float kLeastSquares = 1e-30F;  // It keeps a divisor from being 0.

  template <typename Pushed, typename Stored>
  void ApplyAs(size_t width, size_t biases, std::span<const Update> updates, uint64_t seed) const;

  size_t width_;
  size_t biases_;
  bool bfloat16_;
  Rate rate_;
  Rate bias_rate_;
  float l2_;
  float share_ = 1;
  // With constant limits, GCC would use masks instead of min and max.
  float largest_gradient_ = 1e14F;
  float largest_squares_;
};

// Writes the gradients at `rows` of `array` end to end, under Encoding::kInt8.
void EncodeInt8Rows(const pb::MatrixSpec& matrix, const float* array,
                    std::span<const uint32_t> rows, char* encoded);

// Writes rows of bfloat16 end to end, as floats.
void WidenRows(std::span<char* const> rows, size_t width, float* to);

// Whether a parsed section has a gradient for each mark that says so, and all of them are finite.
bool IsSoundPush(const pb::MatrixSpec& matrix, const Section& section);

}  // namespace nightjar
