// The first lines of a file, and the layout that each format finds in them.
#pragma once

#include "data/input/text/file_layout.h"

namespace nightjar {

struct FileHead {
  const pb::InputSpec& spec;
  const pb::Dialect& dialect;
  Labels labels;
  std::string_view url;
  std::string_view text;
  std::vector<std::string_view> lines;  // None is blank. Each runs on to the end of `text`.

  // The ones to try. Where two fit, the earlier is less likely to be part of a value.
  std::vector<Syntax> Syntaxes() const;
  // The one that finds the most fields in the first line. Spaces count only if nothing else does.
  Syntax WidestSyntax() const;
  // Makes `line` the header, under the layout's syntax.
  void TakeHeader(std::string_view line, FileLayout& layout) const;
};

size_t CountFields(std::string_view line, const Syntax& syntax);

// A word such as "rating", as opposed to a number, sound or not.
bool IsName(const std::string& text);

// The header of a data frame whose columns have no names: 0, 1, 2..., or 1, 2, 3... if the first
// was dropped. An empty name may come first, for the row numbers.
bool IsNumbering(const Names& values);

absl::StatusOr<FileLayout> CsvLayout(const FileHead& head);
absl::StatusOr<FileLayout> CriteoLayout(const FileHead& head);
absl::StatusOr<FileLayout> RatingsLayout(const FileHead& head);

// These find the spec's columns among the layout's `header_names`: for csv, and for the other two.
absl::StatusOr<FileLayout> MapColumns(const FileHead& head, FileLayout layout);
absl::StatusOr<FileLayout> MapFixedColumns(const FileHead& head, FileLayout layout);

}  // namespace nightjar
