// What the first lines of a file say about the rest: its separator, header and order of columns.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "input/split_reader.h"

namespace nightjar {

struct FileLayout {
  std::string separator;    // Empty for libsvm.
  bool multiline = false;   // Quoted fields may hold newlines.
  std::string header;       // Its text, since joined files repeat it.
  uint64_t data_begin = 0;  // Just after the header.
  std::vector<std::string> header_names;

  uint32_t fields = 0;  // 0 for libsvm, and for a file with no text.
  bool allows_more_fields = false;
  bool has_label = true;
  std::optional<uint32_t> label_field;  // Unset where labels are ignored.
  std::optional<uint32_t> weight_field;
  std::vector<std::string> columns;  // The spec's or, if it has none yet, the file's own.
  std::vector<uint32_t> column_fields;
};

// `head` is the first few whole lines of a file. The error does not name the file.
absl::StatusOr<FileLayout> DetectLayout(const pb::InputSpec& spec, Labels labels,
                                        std::string_view head);

// The columns of a format that fixes them.
std::vector<std::string> FixedColumns(pb::InputSpec::Format format);

bool IsNumericColumn(const pb::InputSpec& spec, size_t column);

}  // namespace nightjar
