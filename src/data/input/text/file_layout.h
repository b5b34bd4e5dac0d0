// Where one file keeps the values that the schema asks for: what its first lines and its folders
// say about its separator, its header and the order of its columns.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "base/status.h"
#include "data/input/encode/column_names.h"
#include "data/input/encode/records.h"
#include "data/input/text/quoting.h"
#include "job/job.pb.h"
#include "nightjar/rows.h"

namespace nightjar {

// A field of each record, or one value for the whole file.
struct ValueSource {
  std::optional<uint32_t> field;
  std::string constant;  // A folder's value, or empty for an optional column that the file lacks.

  bool operator==(const ValueSource&) const = default;
};

struct FileLayout {
  Syntax syntax;
  bool multiline = false;          // Quoted fields may hold newlines.
  bool quote_given = false;        // So a quoted field may hold even lines that look like rows.
  bool checks_quote = false;       // The quoting is a guess, which any record may prove wrong.
  bool keeps_backslashes = false;  // See Dialect.doubled_backslashes.
  bool held_out = false;
  std::string header;                 // Its text, since joined files repeat it.
  uint64_t data_begin = 0;            // Just after the header, unless there are rows above it.
  Names header_names;                 // From the header, or from --columns.
  std::vector<uint64_t> name_hashes;  // HashFoldedName of each, sorted. None under --header no.

  uint32_t fields = 0;  // 0 for libsvm, and for a file with no text.
  bool allows_more_fields = false;
  bool labels_are_texts = false;     // As with --positive, under which any text is a label.
  std::optional<ValueSource> label;  // These three are unset where labels are ignored.
  std::optional<ValueSource> weight;
  std::optional<ValueSource> trials;
  std::vector<ValueSource> columns;  // One for each encoding, or for each of FixedColumns.

  bool operator==(const FileLayout&) const = default;
};

// `head` is the first few whole lines of the file at `url`. The error does not name the file.
absl::StatusOr<FileLayout> DetectLayout(const pb::InputSpec& spec, const pb::Dialect& dialect,
                                        Labels labels, std::string_view url, std::string_view head);

// For a file that has no text, and stores the names of its fields.
absl::StatusOr<FileLayout> LayoutOfNames(const pb::InputSpec& spec, const pb::Dialect& dialect,
                                         Labels labels, std::string_view url, const Names& names);

// The columns of a format that fixes them.
Names FixedColumns(pb::InputSpec::Format format);

}  // namespace nightjar
