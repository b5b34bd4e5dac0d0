// The loops that turn a batch's fields into features, in the processor's widest vectors.
#pragma once

#include "data/input/text/field_words.h"

namespace nightjar {

RowMask FindEmpty(const FieldWords& words, size_t count);

struct PlainTexts {
  const FieldWords* words;
  uint64_t seed;
  Feature* features;  // With room for kBatchRecords.
};

// For columns whose first `count` fields are all short, and spelt as they are hashed.
void HashPlainTexts(std::span<const PlainTexts> columns, size_t count);

// Each of these hashes `count` fields into `features`, which has room for kBatchRecords, and
// returns the records that it left to the caller.

// Leaves fields over 8 bytes. With `respelt`, also those that may be another spelling of a value:
// the ones that begin with a backslash, or begin like a number and hold a point.
RowMask HashShortTexts(const FieldWords& words, size_t count, uint64_t seed, bool respelt,
                       Feature* features);

// The same from the text, at a pass for each 8 bytes of the longest field, up to this many.
inline constexpr size_t kLongestVectorText = 64;
RowMask HashLongTexts(const FieldTable& table, size_t field, size_t count, uint64_t seed,
                      bool respelt, Feature* features);

// Leaves all but empty fields and plain decimals of up to 8 bytes, such as 12 or -0.25.
RowMask HashShortNumbers(const FieldWords& words, size_t count, uint64_t seed,
                         std::span<const double> cuts, uint32_t octave_bits, Feature* features);

// Hashes each value as a word. Leaves all but runs of 1 to 8 digits.
RowMask HashShortIndices(const FieldWords& words, size_t count, uint64_t seed, Feature* features);

// Like those, for ParseNumber. Leaves all but plain decimals of up to 8 bytes, within the limit.
RowMask ReadShortNumbers(const FieldWords& words, size_t count, double limit, float* numbers);

// Replaces the bits of each of `count` doubles by its HashNumber. `words` has room for
// kBatchRecords.
void HashNumbers(uint64_t* words, size_t count, uint64_t seed, std::span<const double> cuts,
                 uint32_t octave_bits);

}  // namespace nightjar
