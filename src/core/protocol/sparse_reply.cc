#include "core/protocol/sparse_reply.h"

namespace nightjar {
namespace {

constexpr size_t kLeastWords = 512;

}  // namespace

void AppendWithoutZeros(std::span<const uint16_t> words, size_t zeros, Bytes& out) {
  const size_t kept = words.size() - zeros;
  char* const start = out.ExtendPadded(MaskBytes(words.size()) + kept * sizeof(uint16_t));
  auto* mask = reinterpret_cast<uint64_t*>(start);
  MaskNonZeros(words, mask);
  SelectWords(words, mask, {reinterpret_cast<uint16_t*>(start + MaskBytes(words.size())), kept});
}

// The mask takes a sixteenth. With a fifth of zeros, the bytes saved cost a small machine several
// times what both ends spend on it.
std::optional<Bytes> OmitZeros(ByteView values) {
  const auto words = AsSpan<uint16_t>(values);
  if (words.size() < kLeastWords) return std::nullopt;
  const size_t zeros = CountZeros(words);
  if (5 * zeros < words.size()) return std::nullopt;
  Bytes sparse;
  AppendWithoutZeros(words, zeros, sparse);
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
  SpreadWords(AsSpan<uint16_t>(*kept_bytes), masks.data(),
              {reinterpret_cast<uint16_t*>(values.Extend(room)), masks.size() * 64});
  values.Resize(size);
  return values;
}

}  // namespace nightjar
