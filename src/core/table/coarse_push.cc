#include "core/table/coarse_push.h"

#include <algorithm>
#include <array>

#include "base/prefetch.h"
#include "base/vectorize.h"

namespace nightjar {
namespace {

// Of a gradient under kInt8, with room for whole runs.
constexpr size_t WidenedBytes(CoarseShape shape) {
  return 2 * (shape.biases + 1) + shape.runs() * CoarseShape::kRun;
}

using Multiples [[gnu::vector_size(CoarseShape::kRun)]] = int8_t;

// For each of a run's two bytes of signs, what it adds to the run's multiples.
alignas(Multiples) constexpr auto kMultiplesOfSigns = [] {
  std::array<std::array<std::array<int8_t, CoarseShape::kRun>, 256>, 2> multiples{};
  for (uint32_t byte = 0; byte < 2; ++byte) {
    for (uint32_t value = 0; value < CoarseShape::kRun; ++value) {
      int entries[8];
      for (uint32_t bit = 0; bit < 8; ++bit) entries[bit] = HadamardEntry(8 * byte + bit, value);
      for (uint32_t signs = 0; signs < 256; ++signs) {
        int sum = 0;
        for (uint32_t bit = 0; bit < 8; ++bit) {
          sum += (signs >> bit & 1) != 0 ? -entries[bit] : entries[bit];
        }
        multiples[byte][signs][value] = static_cast<int8_t>(sum);
      }
    }
  }
  return multiples;
}();

// Turns the low half n of each byte into 2n - 15. Adding 128 - 15 carries into no other byte.
constexpr uint64_t MultiplesOfNibbles(uint64_t bytes) {
  constexpr uint64_t kOnes = 0x0101010101010101;
  return (2 * (bytes & 15 * kOnes) + (128 - 15) * kOnes) ^ 128 * kOnes;
}

constexpr uint16_t Bfloat16OfRank(uint32_t above, uint32_t floor) {
  return above == 0 ? 0 : (above + floor) << (SignCoding::kRankShift - 16);
}

}  // namespace

CoarsePushWriter::CoarsePushWriter(const pb::MatrixSpec& matrix, std::span<const float> gradients)
    : shape_(CoarseShape::Of(matrix)),
      gradients_(gradients),
      coding_(ChooseCoding(shape_, gradients)) {
  char* const rows = sign_rows_.Extend(gradients.size() / shape_.width() * shape_.sign_row_bytes());
  EncodeSignRows(shape_, coding_, gradients, reinterpret_cast<uint8_t*>(rows));
}

// Each key is written to every list, and stays in those that it belongs to. Branches would be
// mispredicted for a third of the keys.
[[gnu::always_inline]] inline void CoarsePushWriter::AppendAs(CoarseShape shape,
                                                              std::span<const uint8_t> marks,
                                                              std::span<const uint32_t> rows,
                                                              EpochPlace place, Bytes& frame) {
  constexpr size_t kAhead = 32;
  const size_t count = marks.size();
  const size_t row_bytes = shape.sign_row_bytes();
  CoarseHead head{static_cast<uint32_t>(count - std::ranges::count(marks, kOnlyGradient)), 0,
                  coding_};
  const size_t start = frame.size();
  frame.Extend(sizeof(EmbeddingHead) + CoarsePushBytes(shape, count, count, head));
  auto* has_mark =
      reinterpret_cast<uint64_t*>(frame.data() + start + sizeof(EmbeddingHead) + sizeof head);
  uint64_t* is_large = has_mark + MaskBytes(count) / sizeof(uint64_t);
  char* next_mark = reinterpret_cast<char*>(is_large) + MaskBytes(count);
  char* const first_small = next_mark + PadTo8(head.marks);
  std::fill(next_mark + head.marks, first_small, 0);

  large_.resize(count);
  const char* const sign_rows = sign_rows_.data();
  const float* const gradients = gradients_.data();
  char* next_small = first_small;
  char** next_large = large_.data();
  for (size_t first = 0; first < count; first += 64) {
    uint64_t marked = 0;
    uint64_t large = 0;
    for (size_t i = first; i < std::min(first + 64, count); ++i) {
      __builtin_prefetch(sign_rows + rows[std::min(i + kAhead, count - 1)] * row_bytes);
      const char* const row = sign_rows + rows[i] * row_bytes;
      const uint64_t has_gradient = marks[i] / kHasGradient;
      const uint64_t needs_nibbles =
          has_gradient & (static_cast<uint8_t>(row[shape.scale_offset()]) == kIsLarge);
      std::memcpy(next_small, row, row_bytes);
      next_small += (has_gradient - needs_nibbles) * row_bytes;
      *next_large =
          reinterpret_cast<char*>(const_cast<float*>(gradients + rows[i] * shape.width()));
      next_large += needs_nibbles;
      marked |= uint64_t{marks[i] != kOnlyGradient} << (i - first);
      large |= needs_nibbles << (i - first);
    }
    ForEachBit(marked, [&](size_t i) { *next_mark++ = static_cast<char>(marks[first + i]); });
    *has_mark++ = marked;
    *is_large++ = large;
  }
  head.large = next_large - large_.data();
  const size_t small_bytes = next_small - first_small;
  std::fill(next_small, first_small + PadTo8(small_bytes), 0);
  frame.Resize(first_small + PadTo8(small_bytes) - frame.data());

  char* const nibble_rows = frame.ExtendPadded(head.large * shape.nibble_row_bytes());
  for (size_t first = 0; first < head.large; first += kAhead) {
    const size_t end = std::min<size_t>(first + kAhead, head.large);
    for (size_t i = end; i < std::min<size_t>(end + kAhead, head.large); ++i) {
      Prefetch(large_[i], 0, shape.width() * sizeof(float));
    }
    EncodeNibbleRows(shape, {&large_[first], end - first}, /*bfloat16=*/false,
                     nibble_rows + first * shape.nibble_row_bytes());
  }
  const EmbeddingHead all{static_cast<uint32_t>(small_bytes / row_bytes + head.large), place};
  std::memcpy(frame.data() + start, &all, sizeof all);
  std::memcpy(frame.data() + start + sizeof all, &head, sizeof head);
}

NJ_VECTORIZED void CoarsePushWriter::Append(std::span<const uint8_t> marks,
                                            std::span<const uint32_t> rows, EpochPlace place,
                                            Bytes& frame) {
  if (shape_ == kUsualShape) return AppendAs(kUsualShape, marks, rows, place, frame);
  AppendAs(shape_, marks, rows, place, frame);
}

CoarsePushReader::CoarsePushReader(const pb::MatrixSpec& matrix, const Section& section)
    : shape_(CoarseShape::Of(matrix)), count_(section.count), stride_(WidenedBytes(shape_)) {
  ByteReader reader(section.values);
  gradients_ = reader.Take<EmbeddingHead>()->gradients;
  head_ = *reader.Take<CoarseHead>();
  has_mark_ = AsSpan<uint64_t>(*reader.TakePadded(MaskBytes(count_)));
  is_large_ = AsSpan<uint64_t>(*reader.TakePadded(MaskBytes(count_)));
  marks_ = AsSpan<uint8_t>(*reader.TakePadded(head_.marks)).data();
  const size_t small = gradients_ - head_.large;
  sign_rows_ = AsSpan<uint8_t>(*reader.TakePadded(small * shape_.sign_row_bytes())).data();
  nibble_rows_ = reader.rest().data();
  widened_.Resize(kCoarseBatch * stride_);
  for (size_t i = 0; i < negated_.size(); ++i)
    negated_[i] = (head_.coding.negated >> i & 1) != 0 ? -1 : 0;
}

NJ_VECTORIZED bool CoarsePushReader::IsSound() const {
  if (!FitsCount(has_mark_, count_) || CountBits(has_mark_) != head_.marks ||
      !FitsCount(is_large_, count_) || CountBits(is_large_) != head_.large ||

      head_.coding.scale_floor >= SignCoding::kFiniteRanks - UINT8_MAX) {
    return false;
  }
  size_t gradients = count_;
  const uint8_t* mark = marks_;
  for (size_t batch = 0; batch < has_mark_.size(); ++batch) {
    uint64_t without = 0;
    ForEachBit(has_mark_[batch],
               [&](size_t i) { without |= uint64_t{*mark++ < kHasGradient} << i; });
    if ((without & is_large_[batch]) != 0) return false;
    gradients -= std::popcount(without);
  }
  const size_t small_bytes = (gradients_ - head_.large) * shape_.sign_row_bytes();
  return gradients == gradients_ &&
         RowsBeginFinite(AsBytes<uint8_t>({sign_rows_, small_bytes}), shape_.sign_row_bytes(),
                         shape_.biases) &&
         RowsBeginFinite({nibble_rows_, head_.large * shape_.nibble_row_bytes()},
                         shape_.nibble_row_bytes(), shape_.biases + 1);
}

[[gnu::always_inline]] inline void CoarsePushReader::Widen(CoarseShape shape, uint64_t small,
                                                           uint64_t large) {
  char* const widened = widened_.data();
  const size_t head_bytes = 2 * (shape.biases + 1);
  const SignCoding coding = head_.coding;
  const auto negated = std::bit_cast<Multiples>(negated_);
  const uint8_t* signs = sign_rows_;
  ForEachBit(
      small, [&](size_t key) __attribute__((always_inline)) {
        char* const to = widened + key * WidenedBytes(shape);
        auto* const halves = reinterpret_cast<uint16_t*>(to);
        std::memcpy(to, signs, shape.scale_offset());
        signs += shape.scale_offset();
        halves[shape.biases] = Bfloat16OfRank(*signs++, coding.scale_floor);
        for (size_t run = 0; run < shape.runs(); ++run, signs += 2) {
          const auto rotated = std::bit_cast<Multiples>(kMultiplesOfSigns[0][signs[0]]) +
                               std::bit_cast<Multiples>(kMultiplesOfSigns[1][signs[1]]);
          const Multiples multiples = (rotated ^ negated) - negated;
          std::memcpy(to + head_bytes + run * sizeof multiples, &multiples, sizeof multiples);
        }
      });
  sign_rows_ = signs;
  const char* nibbles = nibble_rows_;
  ForEachBit(
      large, [&](size_t key) __attribute__((always_inline)) {
        char* const to = widened + key * WidenedBytes(shape);
        std::memcpy(to, nibbles, head_bytes);
        for (size_t run = 0; run < shape.runs(); ++run) {
          uint64_t both = 0;
          std::memcpy(&both, nibbles + head_bytes + run * sizeof both, sizeof both);
          const uint64_t multiples[] = {MultiplesOfNibbles(both), MultiplesOfNibbles(both >> 4)};
          std::memcpy(to + head_bytes + run * sizeof multiples, multiples, sizeof multiples);
        }
        nibbles += shape.nibble_row_bytes();
      });
  nibble_rows_ = nibbles;
}

NJ_VECTORIZED uint64_t CoarsePushReader::Next() {
  uint64_t with_gradient = MaskOfFirst(std::min(kCoarseBatch, count_ - batch_ * kCoarseBatch));
  std::ranges::fill(batch_marks_, kOnlyGradient);
  const uint8_t* mark = marks_;
  ForEachBit(has_mark_[batch_], [&](size_t i) {
    with_gradient ^= uint64_t{*mark < kHasGradient} << i;
    batch_marks_[i] = *mark++;
  });
  marks_ = mark;
  const uint64_t large = is_large_[batch_++];
  if (shape_ == kUsualShape) {
    Widen(kUsualShape, with_gradient & ~large, large);
  } else {
    Widen(shape_, with_gradient & ~large, large);
  }
  return with_gradient;
}

}  // namespace nightjar
