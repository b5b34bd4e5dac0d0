#include "protocol/sparse_reply.h"

#include <algorithm>

#include "base/vectorize.h"

namespace nightjar {
namespace {

constexpr size_t kLeastWords = 512;

size_t MaskBytes(size_t words) { return PadTo8((words + 7) / 8); }

NJ_VECTORIZED size_t CountZeros(std::span<const uint16_t> words) {
  uint32_t zeros = 0;
  for (const uint16_t word : words) zeros += word == 0 ? 1 : 0;
  return zeros;
}

NJ_VECTORIZED void Squeeze(std::span<const uint16_t> words, uint64_t* masks, uint16_t* kept) {
  for (size_t first = 0; first < words.size(); first += 64) {
    uint64_t mask = 0;
    for (size_t i = 0; i < std::min<size_t>(64, words.size() - first); ++i) {
      mask |= uint64_t{words[first + i] != 0} << i;
    }
    *masks++ = mask;
    for (; mask != 0; mask &= mask - 1) *kept++ = words[first + std::countr_zero(mask)];
  }
}

NJ_VECTORIZED size_t CountBits(std::span<const uint64_t> masks) {
  size_t bits = 0;
  for (const uint64_t mask : masks) bits += std::popcount(mask);
  return bits;
}

}  // namespace

// Both ends together spend about as much on a word as a small machine does on a third of one that
// crosses the network.
std::optional<Bytes> OmitZeros(ByteView values) {
  const auto words = AsSpan<uint16_t>(values);
  if (words.size() < kLeastWords) return std::nullopt;
  const size_t zeros = CountZeros(words);
  if (3 * zeros < words.size()) return std::nullopt;
  const size_t kept_bytes = (words.size() - zeros) * sizeof(uint16_t);
  Bytes sparse;
  char* const start = sparse.ExtendPadded(MaskBytes(words.size()) + kept_bytes);
  Squeeze(words, reinterpret_cast<uint64_t*>(start),
          reinterpret_cast<uint16_t*>(start + MaskBytes(words.size())));
  return sparse;
}

std::optional<Bytes> RestoreZeros(ByteView sparse, size_t size) {
  ByteReader reader(sparse);
  const auto mask_bytes = reader.TakePadded(MaskBytes(size / sizeof(uint16_t)));
  if (!mask_bytes) return std::nullopt;
  const auto masks = AsSpan<uint64_t>(*mask_bytes);
  const auto kept_bytes = reader.TakePadded(CountBits(masks) * sizeof(uint16_t));
  if (!kept_bytes || !reader.done() || masks.empty()) return std::nullopt;

  Bytes values;
  const size_t room = masks.size() * 64 * sizeof(uint16_t);  // The last mask may be partly used.
  auto* words = static_cast<uint16_t*>(std::memset(values.Extend(room), 0, room));
  const uint16_t* kept = AsSpan<uint16_t>(*kept_bytes).data();
  for (uint64_t mask : masks) {
    for (; mask != 0; mask &= mask - 1) words[std::countr_zero(mask)] = *kept++;
    words += 64;
  }
  values.Resize(size);
  return values;
}

}  // namespace nightjar
