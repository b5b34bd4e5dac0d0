// Parquet's PLAIN encoding, which dictionaries use too.
#pragma once

#include "data/input/encode/typed_values.h"
#include "data/input/encode/values.h"

namespace nightjar {

using arrow_reader::StoredType;

// This many bytes may be read beyond the end of a page or of values copied from it.
inline constexpr size_t kValuePadding = 64;
// A page leaves the cache while the other columns are read, and a batch takes too little of it for
// the processor to see a stream.
inline constexpr size_t kPrefetchedPageBytes = 2048;
inline constexpr size_t kMostDecimalBytes = 32;
inline constexpr size_t kMostVisitedEntries = 512;

// Some values of a column: a word for each, which for text says where it lies.
struct ParquetEntries {
  static uint64_t WordOfText(uint64_t offset, uint64_t size) { return offset << 32 | size; }

  size_t size() const { return words.size(); }
  std::string_view TextOf(size_t entry) const {
    return {text.data() + (words[entry] >> 32), static_cast<uint32_t>(words[entry])};
  }
  // As a CSV file would have it. The result may lie in `buffer`.
  std::string_view Spell(size_t entry, SpellingBuffer& buffer) const {
    if (!IsHeldAsText(type.kind)) return SpellWord(words[entry], type, buffer);
    return WithoutPadding(TextOf(entry));
  }

  FieldType type;
  uint32_t first = 0;  // The index of the first one.
  std::span<const uint64_t> words;
  std::string_view text;  // It has other bytes between the values, and kValuePadding after them.
  bool is_uuid = false;   // They are held as text.
  bool is_half = false;   // They were 16-bit floats.
};

using EntryVisitor = absl::FunctionRef<void(const ParquetEntries&)>;

// Takes `count` values off the front of `bytes`. Nothing if they are not all there, or not sound.
std::optional<ByteView> TakePlainValues(const FieldType& type, const StoredType& stored,
                                        size_t count, ByteView& bytes);

// Where each of the first `count` byte arrays begins, and the last one ends. Stops at one that is
// not all there.
std::vector<uint32_t> BoundsOfByteArrays(ByteView bytes, size_t count);

// Shows values that TakePlainValues gave, kMostVisitedEntries at a time, as entries from `first`
// on.
void VisitPlainValues(const FieldType& type, const StoredType& stored, ByteView bytes, size_t count,
                      uint32_t first, EntryVisitor visit);

template <typename T>
T LoadUnaligned(const char* bytes) {
  T value;
  std::memcpy(&value, bytes, sizeof value);
  return value;
}

}  // namespace nightjar
