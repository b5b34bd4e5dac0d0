#include "input/file_layout.h"

#include <absl/container/flat_hash_map.h>
#include <absl/strings/ascii.h>
#include <absl/strings/match.h>
#include <absl/strings/str_cat.h>
#include <absl/strings/str_join.h>
#include <absl/strings/strip.h>

#include <algorithm>
#include <array>
#include <functional>
#include <numeric>

#include "input/quoting.h"
#include "input/values.h"

namespace nightjar {
namespace {

using Names = std::vector<std::string>;
using Lines = std::vector<std::string_view>;  // Each runs on to the end of the head.

constexpr uint32_t kCriteoIntegers = 13;
constexpr uint32_t kCriteoCategories = 26;
constexpr size_t kLinesExamined = 20;
// Where two fit equally well, the earlier is less likely to be part of a value.
constexpr std::array<std::string_view, 6> kSeparators{"\t", "::", ";", ",", "|", " "};

template <typename Range>
bool Contains(const Range& names, const std::string& name) {
  return std::find(names.begin(), names.end(), name) != names.end();
}

Lines FirstLines(std::string_view head) {
  Lines lines;
  while (!head.empty() && lines.size() < kLinesExamined) {
    head = WithoutByteOrderMark(head);
    const size_t end = std::min(head.find('\n'), head.size());
    if (head.find_first_not_of(" \t\r") < end) lines.push_back(head);
    head.remove_prefix(std::min(end + 1, head.size()));
  }
  return lines;
}

bool IsTarArchive(std::string_view head) {
  constexpr size_t kMagicAt = 257;
  return head.size() > kMagicAt && head[kMagicAt - 1] == '\0' &&
         head.substr(kMagicAt).starts_with("ustar");
}

Names ValuesOf(std::string_view line, std::string_view separator) {
  Names values;
  VisitFields(line, separator, [&](Field field) {
    std::string& value = values.emplace_back(field.text.size(), '\0');
    value.resize(field.CopyValue(value.data()) - value.data());
  });
  return values;
}

size_t CountFields(std::string_view line, std::string_view separator) {
  size_t count = 0;
  VisitFields(line, separator, [&](Field) { ++count; });
  return count;
}

void TakeHeader(std::string_view head, std::string_view line, FileLayout& layout) {
  const FieldsEnd end = FindRecordEnd(line, layout.separator);
  const size_t length =
      end.kind == FieldsEnd::kRecordEnd ? end.length : std::min(line.find('\n'), line.size());
  layout.header = line.substr(0, length);
  if (layout.header.ends_with('\r')) layout.header.pop_back();
  layout.header_names = ValuesOf(line, layout.separator);
  layout.data_begin = std::min(head.size() - line.size() + length + 1, head.size());
}

// A word such as "rating", as opposed to a number, sound or not.
bool IsName(const std::string& text) {
  return !IsMissingNumber(text) && absl::ascii_isalpha(text[0]) &&
         !absl::EqualsIgnoreCase(text, "nan") && !absl::StartsWithIgnoreCase(text, "inf");
}

// Picks the separator and the number of fields that several lines fit, so that a damaged first line
// misleads nothing. `fits` is given a line, a separator and a number of fields.
template <typename Fits>
void ChooseShape(const Lines& lines, uint32_t labelled_fields, Labels labels, Fits fits,
                 FileLayout& layout) {
  const size_t decisive = std::min<size_t>(lines.size(), 3);
  size_t most = 0;
  layout.fields = labelled_fields;
  const uint32_t fewest = labelled_fields - (labels == Labels::kIgnored ? 1 : 0);
  for (uint32_t fields = labelled_fields; fields >= fewest; --fields) {
    for (const std::string_view separator : kSeparators) {
      if (most >= decisive) break;
      size_t votes = 0;
      for (size_t i = 0; i < lines.size() && votes < decisive; ++i) {
        votes += fits(lines[i], separator, fields) ? 1 : 0;
      }
      if (votes > most) {
        most = votes;
        layout.separator = separator;
        layout.fields = fields;
      }
    }
  }
  layout.has_label = layout.fields == labelled_fields;
}

void NumberColumnsFrom(uint32_t first_field, FileLayout& layout) {
  layout.column_fields.resize(layout.columns.size());
  std::iota(layout.column_fields.begin(), layout.column_fields.end(), first_field);
}

FileLayout CriteoLayout(std::string_view head, const Lines& lines, Labels labels) {
  FileLayout layout{.separator = "\t", .columns = FixedColumns(pb::InputSpec::CRITEO)};
  const auto fits = [](std::string_view line, std::string_view separator, uint32_t fields) {
    return CountFields(line, separator) == fields;
  };
  ChooseShape(lines, 1 + kCriteoIntegers + kCriteoCategories, labels, fits, layout);
  if (labels == Labels::kRequired) layout.label_field = 0;
  NumberColumnsFrom(layout.has_label ? 1 : 0, layout);
  const Names first = ValuesOf(lines[0], layout.separator);
  if (first.size() == layout.fields &&
      std::all_of(first.begin(), first.begin() + kCriteoIntegers, IsName)) {
    TakeHeader(head, lines[0], layout);
  }
  return layout;
}

// Where a header puts the user, the item and the rating, if it names all three in the usual words.
std::optional<std::array<uint32_t, 3>> FindRatingsFields(const Names& names) {
  static const std::array<Names, 3> kWords{
      Names{"user", "customer"}, Names{"item", "movie", "product", "book"}, Names{"rating"}};
  const auto means = [](const Names& words, std::string name) {
    absl::AsciiStrToLower(&name);
    std::erase_if(name, std::not_fn(absl::ascii_isalnum));
    return Contains(words, std::string(absl::StripSuffix(name, "id")));
  };
  std::array<uint32_t, 3> fields{};
  for (size_t role = 0; role < fields.size(); ++role) {
    const auto found = std::ranges::find_if(names, std::bind_front(means, kWords[role]));
    if (found == names.end()) return std::nullopt;
    fields[role] = found - names.begin();
  }
  return fields;
}

bool IsRatingsHeader(const Names& values) {
  if (values.size() < 2) return false;
  if (FindRatingsFields(values)) return true;
  const bool worded = std::ranges::none_of(values[0] + values[1], absl::ascii_isdigit);
  if (values.size() > 2) return worded && IsName(values[2]);
  return worded && absl::StartsWithIgnoreCase(values[0], "user");
}

FileLayout RatingsLayout(std::string_view head, const Lines& lines, Labels labels) {
  FileLayout layout{.separator = ",",
                    .multiline = true,
                    .allows_more_fields = true,
                    .columns = FixedColumns(pb::InputSpec::RATINGS)};
  const auto fits = [](std::string_view line, std::string_view separator, uint32_t fields) {
    const Names values = ValuesOf(line, separator);
    if (fields == 2) return values.size() >= 2;
    return values.size() >= 3 && (ParseNumber(values[2], kMaxRating) || IsRatingsHeader(values));
  };
  ChooseShape(lines, 3, labels, fits, layout);
  if (labels == Labels::kRequired) layout.label_field = 2;
  NumberColumnsFrom(0, layout);
  for (const std::string_view line : lines) {  // A title may come first.
    const Names values = ValuesOf(line, layout.separator);
    if (IsRatingsHeader(values)) TakeHeader(head, line, layout);
    if (const auto named = FindRatingsFields(values)) {
      layout.column_fields = {(*named)[0], (*named)[1]};
      if (layout.label_field) layout.label_field = (*named)[2];
      layout.fields = std::ranges::max(*named) + 1;
    }
    if (fits(line, layout.separator, layout.fields)) break;
  }
  return layout;
}

absl::Status MissingColumn(const std::string& name, const Names& names) {
  constexpr size_t kMaxShown = 50;
  Names shown;
  for (size_t i = 0; i < std::min(names.size(), kMaxShown); ++i) shown.push_back(Excerpt(names[i]));
  return absl::InvalidArgumentError(absl::StrCat("the header has no column ", Excerpt(name),
                                                 "; it has ", absl::StrJoin(shown, ", ")));
}

// Finds each column that the job uses among the header's `names`.
absl::Status MapColumns(const pb::InputSpec& spec, Labels labels, const Names& names,
                        FileLayout& layout) {
  constexpr uint32_t kRepeated = UINT32_MAX;
  absl::flat_hash_map<std::string, uint32_t> fields;
  for (uint32_t field = 0; field < names.size(); ++field) {
    if (!fields.emplace(names[field], field).second) fields[names[field]] = kRepeated;
  }
  const auto find = [&](const std::string& name) -> absl::StatusOr<uint32_t> {
    const auto found = fields.find(name);
    if (found == fields.end()) return MissingColumn(name, names);
    if (found->second != kRepeated) return found->second;
    return absl::InvalidArgumentError("the header has the column " + Excerpt(name) + " twice");
  };
  layout.fields = names.size();
  layout.has_label = fields.contains(spec.label());
  if (labels == Labels::kRequired) {
    NJ_ASSIGN_OR_RETURN(layout.label_field, find(spec.label()));
    if (!spec.weight().empty()) {
      NJ_ASSIGN_OR_RETURN(layout.weight_field, find(spec.weight()));
    }
  }
  layout.columns.assign(spec.columns().begin(), spec.columns().end());
  if (layout.columns.empty()) {
    for (const auto* named : {&spec.ignore(), &spec.numeric()}) {
      for (const std::string& name : *named) {
        if (!fields.contains(name)) return MissingColumn(name, names);
      }
    }
    std::ranges::copy_if(names, std::back_inserter(layout.columns), [&](const std::string& name) {
      return !name.empty() && name != spec.label() && name != spec.weight() &&
             !Contains(spec.ignore(), name);
    });
    if (layout.columns.empty()) return absl::InvalidArgumentError("no column is left as a feature");
  }
  for (const std::string& name : layout.columns) {
    NJ_ASSIGN_OR_RETURN(layout.column_fields.emplace_back(), find(name));
  }
  return absl::OkStatus();
}

// The header is the first line that names a column that we know of. Lines above it are a title.
absl::StatusOr<FileLayout> CsvLayout(const pb::InputSpec& spec, Labels labels,
                                     std::string_view head, const Lines& lines) {
  const bool labelled = labels == Labels::kRequired || spec.columns().empty();
  const std::string& known = labelled ? spec.label() : spec.columns(0);
  const size_t fewest = labelled ? 2 : std::min(spec.columns_size(), 2);
  Names widest;
  for (const std::string_view line : lines) {
    for (const std::string_view separator : kSeparators) {
      if (separator == " " && line.data() != lines[0].data()) continue;
      Names names = ValuesOf(line, separator);
      const bool is_prose =
          separator == " " && lines.size() > 1 && CountFields(lines[1], separator) != names.size();
      if (is_prose) continue;
      if (names.size() >= fewest && Contains(names, known) &&
          (names.size() > 1 || line.find_first_of("\t;,|") >= line.find('\n'))) {
        FileLayout layout{.separator = std::string(separator), .multiline = true};
        TakeHeader(head, line, layout);
        NJ_RETURN_IF_ERROR(MapColumns(spec, labels, names, layout));
        return layout;
      }
      if (line.data() == lines[0].data() && names.size() > widest.size()) widest = std::move(names);
    }
  }
  if (Contains(widest, known)) return absl::InvalidArgumentError("the header has only one column");
  return MissingColumn(known, widest);
}

}  // namespace

absl::StatusOr<FileLayout> DetectLayout(const pb::InputSpec& spec, Labels labels,
                                        std::string_view head) {
  if (IsTarArchive(head)) return absl::InvalidArgumentError("it is a tar archive; unpack it");
  const Lines lines = FirstLines(head);
  if (lines.empty()) return FileLayout{};
  const std::string_view first = lines[0];
  if (first.find('\n') == std::string_view::npos &&
      first.find('\r') < first.find_last_not_of('\r')) {
    return absl::InvalidArgumentError("its lines end in a bare CR; save it with LF or CRLF");
  }
  switch (spec.format()) {
    case pb::InputSpec::CRITEO:
      return CriteoLayout(head, lines, labels);
    case pb::InputSpec::RATINGS:
      return RatingsLayout(head, lines, labels);
    case pb::InputSpec::CSV:
      return CsvLayout(spec, labels, head, lines);
    default:
      return FileLayout{};
  }
}

std::vector<std::string> FixedColumns(pb::InputSpec::Format format) {
  if (format == pb::InputSpec::RATINGS) return {"user", "item"};
  Names names;
  if (format == pb::InputSpec::CRITEO) {
    for (uint32_t i = 1; i <= kCriteoIntegers; ++i) names.push_back(absl::StrCat("I", i));
    for (uint32_t i = 1; i <= kCriteoCategories; ++i) names.push_back(absl::StrCat("C", i));
  }
  return names;
}

bool IsNumericColumn(const pb::InputSpec& spec, size_t column) {
  if (spec.format() == pb::InputSpec::CRITEO) return column < kCriteoIntegers;
  return spec.format() == pb::InputSpec::CSV &&
         Contains(spec.numeric(), spec.columns(static_cast<int>(column)));
}

}  // namespace nightjar
