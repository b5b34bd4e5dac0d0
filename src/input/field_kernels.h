// The loops that most of the input passes through, in the processor's widest vectors.
#pragma once

#include "input/parser.h"

namespace nightjar {

using RowMask = uint64_t;  // One bit for each record of a batch.
static_assert(kBatchRecords <= 64);

// Where a batch's fields lie. Field f of record r runs from text + row(r)[f] up to the byte before
// text + row(r)[f + 1].
struct FieldTable {
  static constexpr size_t kSpareBounds = 66;  // What a scan may write beyond a row's fields.

  char* text;
  uint32_t* bounds;
  size_t stride;  // At least the number of fields plus kSpareBounds.

  uint32_t* row(size_t record) const { return bounds + record * stride; }
  std::string_view field(size_t record, size_t index) const {
    const uint32_t* bound = row(record) + index;
    return {text + bound[0], bound[1] - bound[0] - 1};
  }
};

// Whether the line has no NUL or CR, no spaces around a value, and quotes only in pairs around
// whole values. kRecordPadding bytes must follow it.
bool IsPlainLine(std::string_view line, char separator);

struct FoundFields {
  RowMask irregular = 0;  // Not plain, or with the wrong number of fields: their bounds are void.
  RowMask quoted = 0;     // Some of their fields still have quotes around them.
  bool marked = false;    // False only if no record holds a point or a backslash.
};

// Fills in the bounds of each record's first `fields` fields.
FoundFields FindFields(std::span<const Record> records, char separator, size_t fields,
                       bool allows_more, const FieldTable& table);

// Each of these hashes one field of each of `count` records into `features`, which has room for
// kBatchRecords, and returns the records that it left to the caller.

// Leaves fields over 8 bytes. With `respelt`, also those that may be another spelling of a value:
// the ones that begin with a backslash, or begin like a number and hold a point.
RowMask HashShortTexts(const FieldTable& table, size_t field, size_t count, uint64_t seed,
                       bool respelt, Feature* features);

// Leaves all but empty fields and plain integers of up to 8 bytes.
RowMask HashShortIntegers(const FieldTable& table, size_t field, size_t count, uint64_t seed,
                          std::span<const double> cuts, Feature* features);

// Replaces the bits of each of `count` doubles by its HashNumber. `words` has room for
// kBatchRecords.
void HashNumbers(uint64_t* words, size_t count, uint64_t seed, std::span<const double> cuts);

}  // namespace nightjar
