// The loops that find lines and fields in text, in the processor's widest vectors.
#pragma once

#include "data/input/text/parser.h"

namespace nightjar {

using RowMask = uint64_t;  // One bit for each record of a batch.
static_assert(kBatchRecords <= 64);

constexpr uint64_t LowBits(size_t count) {
  return count >= 64 ? ~uint64_t{0} : (uint64_t{1} << count) - 1;
}

void ForEachRow(RowMask rows, auto visit) {
  for (; rows != 0; rows &= rows - 1) visit(static_cast<size_t>(std::countr_zero(rows)));
}

// Where a batch's fields lie. Field f of record r runs from text + row(r)[f] up to the byte before
// text + row(r)[f + 1].
struct FieldTable {
  static constexpr size_t kSpareBounds = 66;  // What a scan may write beyond a row's fields.

  char* text;
  uint32_t* bounds;  // With room for the fields plus kSpareBounds, for each record and one more.
  size_t stride = 0;

  uint32_t* row(size_t record) const { return bounds + record * stride; }
  std::string_view field(size_t record, size_t index) const {
    const uint32_t* bound = row(record) + index;
    return {text + bound[0], bound[1] - bound[0] - 1};
  }
};

// kRecordPadding bytes must follow the text that any of these takes.

// Fills a prefix of `ends` with the places of the first newlines before any `stop`, and returns its
// length.
size_t FindLineEnds(std::string_view text, char stop, std::span<uint32_t> ends);

// Whether the line has no NUL or CR, no spaces around a value, and quotes only in pairs around
// whole values.
bool IsPlainLine(std::string_view line, char separator);

struct FoundFields {
  RowMask irregular = 0;  // Not plain, or with the wrong number of fields: their bounds are void.
  RowMask quoted = 0;     // Some of their fields still have quotes around them.
  bool marked = false;    // False only if no record holds a point or a backslash.
};

// Sets the table's stride, and fills in the bounds of each record's first `fields` fields. One
// record's bounds may be changed without harm to the others.
FoundFields FindFields(std::span<const Record> records, char separator, size_t fields,
                       bool allows_more, FieldTable& table);

// Overwrites the ends of lines with separators, which makes adjacent records one long line. Nothing
// if they seem not to be adjacent, or to have quotes.
std::optional<std::string_view> JoinRecords(std::span<const Record> records, char separator);

// Sets a bit for each separator in the line and for the one after it, and may write 16 more bytes.
// Returns whether the line may hold a NUL, CR, space, quote, point or backslash. It needs
// vectors of at least 8 bytes.
bool MarkSeparators(std::string_view line, char separator, uint8_t* bits);

// Nothing unless the line is plain and has no quotes.
std::optional<FoundFields> CheckUnquoted(std::string_view line, char separator);

// FindFields in one faster pass, if the records can be joined, are plain, have no quotes and have
// equally many fields. A record's last bound may then be the next one's first.
std::optional<FoundFields> FindUniformFields(std::span<const Record> records, char separator,
                                             size_t fields, bool allows_more, FieldTable& table);

// For text like "1:2 3:4", writes the bounds of a FieldTable with stride 2 and a record for each
// pair, and returns how many there are. Returns 0 unless colons and single spaces alternate, and no
// byte is NUL. `bounds` has room for one for each byte, plus FieldTable::kSpareBounds.
size_t FindPairs(std::string_view text, uint32_t* bounds);

}  // namespace nightjar
