// Quoted fields, and the records of several lines that they make.
//
// A quote opens a field only at its start, two quotes inside stand for one, and the closing quote
// must end the field. A line that leaves a quote open starts a longer record only if that record is
// well formed. Otherwise the line stands alone, damaged, and hurts no other.
#pragma once

#include <absl/functional/function_ref.h>

#include <string_view>

#include "io/blob/blob.h"
#include "job/schema.pb.h"

namespace nightjar {

// A piece looks back this far for a record that spans its start, so a longer one is refused.
inline constexpr size_t kMaxMultilineBytes = 1 << 20;
inline constexpr size_t kNone = std::string_view::npos;
inline constexpr std::string_view kByteOrderMark = "\xef\xbb\xbf";

inline std::string_view WithoutByteOrderMark(std::string_view text) {
  return text.starts_with(kByteOrderMark) ? text.substr(kByteOrderMark.size()) : text;
}

// How one file's records divide into fields.
struct Syntax {
  std::string separator;  // " " means a run of spaces. Empty for libsvm.
  pb::Dialect::Quote quote = pb::Dialect::DOUBLE;

  bool has_quotes() const {
    return quote == pb::Dialect::DOUBLE || quote == pb::Dialect::BACKSLASH;
  }
  bool has_backslashes() const {
    return quote == pb::Dialect::BACKSLASH || quote == pb::Dialect::ESCAPED;
  }
  // A line without this character ends its record.
  char opener() const { return quote == pb::Dialect::ESCAPED ? '\\' : '"'; }
  bool operator==(const Syntax&) const = default;
};

struct Field {
  std::string_view text;  // Without the spaces or quotes around it.
  bool quoted = false;
  char escape = 0;  // In `text`, this character stands for the one after it. 0 for none.

  // Copies the value to `out`, which may be at or before the text, and returns its end.
  // Escapes are resolved, and inside quotes CRLF becomes LF.
  char* CopyValue(char* out) const;
};

struct FieldsEnd {
  enum Kind { kRecordEnd, kInsideQuotes, kStrayText } kind;
  size_t
      length;  // For kRecordEnd: up to the newline, or all of the text. For kStrayText: up to it.
};

// Visits the fields of the record at the start of `text`.
FieldsEnd VisitFields(std::string_view text, const Syntax& syntax,
                      absl::FunctionRef<void(Field)> visit);

// The values of the record at the start of `text`, as far as it is well formed.
std::vector<std::string> ValuesOf(std::string_view text, const Syntax& syntax);

// kRecordPadding bytes must follow the line.
bool EndsInsideQuotes(std::string_view line, const Syntax& syntax);

// Where the record at the start of `text` ends, counting a byte-order mark.
FieldsEnd FindRecordEnd(std::string_view text, const Syntax& syntax);

// An offset from `data_begin` to `offset` such that the first line that starts at or after it is
// certainly not the middle of a record. Reading on from there finds the same records as reading
// the whole file does.
absl::StatusOr<uint64_t> FindOffsetOutsideQuotes(const BlobInfo& blob, uint64_t data_begin,
                                                 uint64_t offset, const Syntax& syntax);

}  // namespace nightjar
