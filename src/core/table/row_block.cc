#include "core/table/row_block.h"

#include "base/numbers.h"
#include "base/vectorize.h"
#include "core/table/arithmetic.h"
#include "core/table/position_order.h"

namespace nightjar {
namespace {

enum class KeyCoding : uint8_t { kPlain = 0, kGaps = 1, kPositions = 2 };

struct BlockHeader {
  uint16_t matrix = 0;
  uint8_t content = 0;
  KeyCoding coding = KeyCoding::kPlain;
  uint32_t count = 0;
  uint32_t key_bytes = 0;
  uint32_t value_bytes = 0;
  Key first = 0;
};
static_assert(sizeof(BlockHeader) == kBlockHeaderBytes);

// A byte skips that many keys and then names one, except this, which only skips.
constexpr uint8_t kSkip = 255;

// Gives up if the keys do not ascend, or if plain keys would be smaller.
std::optional<size_t> EncodeGaps(std::span<const Key> keys, uint8_t* out) {
  size_t size = 0;
  Key next = keys.empty() ? 0 : keys[0];
  for (const Key key : keys) {
    if (key < next) return std::nullopt;
    Key gap = key - next;
    for (; gap >= kSkip && size < keys.size_bytes(); gap -= kSkip) out[size++] = kSkip;
    if (size == keys.size_bytes()) return std::nullopt;
    out[size++] = static_cast<uint8_t>(gap);
    next = key + 1;
  }
  return size;
}

void DecodeGaps(Key next, ByteView gaps, std::vector<Key>& keys) {
  keys.resize(gaps.size());
  size_t count = 0;
  for (const uint8_t gap : AsSpan<uint8_t>(gaps)) {
    keys[count] = next + gap;
    count += gap != kSkip ? 1 : 0;
    next += gap + (gap != kSkip ? 1 : 0);
  }
  keys.resize(count);
}

// KeyCoding::kPositions starts with this. For each key but the first, `bits` bits follow: how far
// its position lies after the last one, without the `zeros` lowest bits.
struct PositionPacking {
  static constexpr uint32_t kMostBits = 56;  // One load gets a distance, wherever it starts.

  uint32_t zeros = 0;
  uint32_t bits = 0;

  size_t BytesFor(size_t keys) const {
    return sizeof(PositionPacking) + (keys - 1) * bits / 8 + sizeof(uint64_t);
  }
};

// Gives up if plain keys would be smaller.
NJ_VECTORIZED std::optional<size_t> EncodePositions(std::span<const Key> keys, uint8_t* out) {
  if (keys.size() < 2) return std::nullopt;
  std::vector<uint64_t> distances(keys.size());
  for (size_t i = 0; i < keys.size(); ++i) distances[i] = PositionOf(keys[i]);
  uint64_t any = 0;
  for (size_t i = 0; i + 1 < keys.size(); ++i)
    any |= distances[i] = distances[i + 1] - distances[i];
  distances.pop_back();
  if (any == 0) return std::nullopt;
  const auto zeros = static_cast<uint32_t>(std::countr_zero(any));
  const PositionPacking packing{zeros, static_cast<uint32_t>(std::bit_width(any >> zeros))};
  const size_t size = packing.BytesFor(keys.size());
  if (packing.bits > PositionPacking::kMostBits || size > keys.size_bytes()) return std::nullopt;
  std::memcpy(out, &packing, sizeof packing);
  out += sizeof packing;
  uint64_t word = 0;
  uint32_t filled = 0;
  for (const uint64_t distance : distances) {
    word |= distance >> zeros << filled;
    filled += packing.bits;
    std::memcpy(out, &word, sizeof word);
    out += filled / 8;
    word >>= filled & ~7U;
    filled %= 8;
  }
  std::memcpy(out, &word, sizeof word);
  return size;
}

// Leaves `keys` empty if the bytes are malformed.
NJ_VECTORIZED void DecodePositions(Key first, size_t count, ByteView coded,
                                   std::vector<Key>& keys) {
  keys.clear();
  const auto packing = ByteReader(coded).Take<PositionPacking>().value_or(PositionPacking{});
  if (packing.bits == 0 || packing.bits > PositionPacking::kMostBits || packing.zeros >= 64 ||
      count == 0 || count > kBlockBytes || packing.BytesFor(count) != coded.size()) {
    return;
  }
  keys.resize(count);
  uint64_t position = keys[0] = PositionOf(first);
  for (size_t i = 1, bit = 8 * sizeof packing; i < count; ++i, bit += packing.bits) {
    uint64_t word;
    std::memcpy(&word, coded.data() + bit / 8, sizeof word);
    keys[i] = position += (word >> bit % 8 & ~(UINT64_MAX << packing.bits)) << packing.zeros;
  }
  for (Key& key : keys) key = KeyAtPosition(key);
}

template <typename Word>
size_t CollectWords(ByteView rows, Key first, Key* keys, char* values) {
  size_t count = 0;
  for (size_t i = 0; i < rows.size() / sizeof(Word); ++i) {
    Word word;
    std::memcpy(&word, rows.data() + i * sizeof word, sizeof word);
    std::memcpy(values + count * sizeof word, &word, sizeof word);
    keys[count] = first + i;
    count += word != 0 ? 1 : 0;
  }
  return count;
}

}  // namespace

void AppendRowBlock(const RowBlock& block, Bytes& out) {
  const ByteView values = block.rows.values;
  values.copy(ExtendRowBlock(block, values.size(), out), values.size());
}

char* ExtendRowBlock(const RowBlock& block, size_t value_bytes, Bytes& out) {
  const std::span<const Key> keys = block.rows.keys;
  Bytes gaps;
  auto* const room = reinterpret_cast<uint8_t*>(gaps.Extend(keys.size_bytes()));
  const auto gap_bytes = block.by_position ? EncodePositions(keys, room) : EncodeGaps(keys, room);
  const KeyCoding coding = block.by_position ? KeyCoding::kPositions : KeyCoding::kGaps;
  const ByteView coded = gap_bytes ? gaps.view().substr(0, *gap_bytes) : AsBytes(keys);
  out.Put(BlockHeader{.matrix = static_cast<uint16_t>(block.rows.matrix),
                      .content = block.content,
                      .coding = gap_bytes ? coding : KeyCoding::kPlain,
                      .count = static_cast<uint32_t>(keys.size()),
                      .key_bytes = static_cast<uint32_t>(coded.size()),
                      .value_bytes = static_cast<uint32_t>(value_bytes),
                      .first = keys.empty() ? 0 : keys[0]});
  out.AppendPadded(coded);
  return out.ExtendPadded(value_bytes);
}

size_t RowBlockBytes(ByteView header) {
  const BlockHeader sizes = ByteReader(header).Take<BlockHeader>().value_or(BlockHeader{});
  return sizeof sizes + PadTo8(sizes.key_bytes) + PadTo8(sizes.value_bytes);
}

absl::StatusOr<RowBlock> TakeRowBlock(ByteReader& reader, std::vector<Key>& keys) {
  const auto header = reader.Take<BlockHeader>();
  const auto coded = header ? reader.TakePadded(header->key_bytes) : std::nullopt;
  const auto values = coded ? reader.TakePadded(header->value_bytes) : std::nullopt;
  if (!header || !coded || !values) return absl::DataLossError("a block of rows is cut short");
  RowBlock block{{header->matrix, AsSpan<Key>(*coded), *values}, header->content};
  if (header->coding == KeyCoding::kGaps) {
    DecodeGaps(header->first, *coded, keys);
    block.rows.keys = keys;
  } else if (header->coding == KeyCoding::kPositions) {
    DecodePositions(header->first, header->count, *coded, keys);
    block.rows.keys = keys;
  }
  if (header->coding > KeyCoding::kPositions || block.rows.keys.size() != header->count) {
    return absl::DataLossError("a block of rows has malformed keys");
  }
  return block;
}

NJ_VECTORIZED void WidenValues(ByteView stored, std::span<float> out) {
  if (stored.size() == out.size_bytes()) {
    std::ranges::copy(AsSpan<float>(stored), out.begin());
  } else {
    const uint16_t* const halves = AsSpan<uint16_t>(stored).data();
    for (size_t i = 0; i < out.size(); ++i) out[i] = FromBfloat16(halves[i]);
  }
}

NJ_VECTORIZED bool AllValues(std::span<const float> numbers) {
  uint32_t wrong = 0;
  for (const float number : numbers) wrong |= IsValue(number) ? 0 : 1;
  return wrong == 0;
}

// As integers, negative numbers and NaNs are larger than any sound one.
NJ_VECTORIZED bool AllSquares(std::span<const float> numbers) {
  uint32_t highest = 0;
  for (const float number : numbers) highest = std::max(highest, std::bit_cast<uint32_t>(number));
  return highest <= std::bit_cast<uint32_t>(kLargestSquares);
}

RowBatch RowCollector::Collect(MatrixId matrix, ByteView rows, size_t row_bytes, Key first,
                               const Key* keys, bool keep_zeros) {
  const size_t total = rows.size() / row_bytes;
  if (keys_.size() < total) keys_.resize(total);
  values_.Resize(rows.size());
  size_t count = 0;
  if (keys == nullptr && row_bytes == sizeof(uint32_t)) {
    count = CollectWords<uint32_t>(rows, first, keys_.data(), values_.data());
  } else if (keys == nullptr && row_bytes == sizeof(uint64_t)) {
    count = CollectWords<uint64_t>(rows, first, keys_.data(), values_.data());
  } else {
    for (size_t i = 0; i < total; ++i) {
      const ByteView row = rows.substr(i * row_bytes, row_bytes);
      if (!keep_zeros && AllZero(row)) continue;
      std::memcpy(values_.data() + count * row_bytes, row.data(), row_bytes);
      keys_[count++] = keys != nullptr ? keys[i] : first + i;
    }
  }
  return {matrix, std::span(keys_).first(count), values_.view().substr(0, count * row_bytes)};
}

}  // namespace nightjar
