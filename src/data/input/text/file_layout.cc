#include "data/input/text/file_layout.h"

#include <absl/strings/ascii.h>
#include <absl/strings/match.h>

#include <algorithm>

#include "data/input/encode/labels.h"
#include "data/input/encode/values.h"
#include "data/input/text/file_head.h"
#include "data/input/text/hidden_rows.h"

namespace nightjar {
namespace {

constexpr size_t kLinesExamined = 20;

std::vector<std::string_view> FirstLines(std::string_view head) {
  std::vector<std::string_view> lines;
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

// Such a file may still have a few LFs, as at its end or after its header.
bool EndsLinesInBareCr(const FileHead& head) {
  const size_t bare = CountBareCrs(head.text);
  const auto newlines = static_cast<size_t>(std::ranges::count(head.text, '\n'));
  if (head.lines.size() == 1) return bare > 0;
  return bare > 8 * newlines && head.text.find('"') == kNone;
}

absl::StatusOr<FileLayout> LayoutOfFormat(const FileHead& head) {
  switch (head.spec.format()) {
    case pb::InputSpec::CRITEO:
      return CriteoLayout(head);
    case pb::InputSpec::RATINGS:
      return RatingsLayout(head);
    case pb::InputSpec::CSV:
      return CsvLayout(head);
    default:
      return FileLayout{};
  }
}

// As where a log was cut and joined, or a writer repeats its header. A title has no label, or fills
// few fields.
bool HasRowsAboveHeader(const FileHead& head, const FileLayout& layout) {
  const std::optional<uint32_t> label =
      layout.label && layout.label->field ? layout.label->field
                                          : NameIndex(layout.header_names).Find(head.spec.label());
  const ClickReader clicks(head.spec);
  for (const std::string_view line : head.lines) {
    if (line.starts_with(layout.header)) break;
    const Names values = ValuesOf(line, layout.syntax);
    const bool whole = values.size() == layout.header_names.size();
    const bool full = whole && 2 * std::ranges::count(values, "") < std::ssize(values);
    if (!label && full) return true;
    if (!label || *label >= values.size() || values.size() == 1) continue;
    if (ParseNumber(values[*label], kMaxRowWeight) || (full && clicks.Read(values[*label]))) {
      return true;
    }
  }
  return false;
}

}  // namespace

std::vector<Syntax> FileHead::Syntaxes() const {
  std::vector<Syntax> syntaxes;
  if (dialect.separator_given()) syntaxes.push_back({dialect.separator(), dialect.quote()});
  if (dialect.separator_given() && !dialect.held_out()) return syntaxes;
  const std::string_view examined =
      text.substr(0, text.find('\n', lines.back().data() - text.data()));
  for (const char* separator : {"\x01", "\t", "::", ";", ",", "|", " "}) {
    if (dialect.separator_given() && separator == dialect.separator()) continue;
    if (examined.find(separator) != kNone) syntaxes.push_back({separator, dialect.quote()});
  }
  if (syntaxes.empty()) syntaxes.push_back({",", dialect.quote()});  // It has a single column.
  return syntaxes;
}

Syntax FileHead::WidestSyntax() const {
  const std::vector<Syntax> syntaxes = Syntaxes();
  Syntax widest = syntaxes[0];
  for (const Syntax& syntax : syntaxes) {
    const size_t most = CountFields(lines[0], widest);
    if ((syntax.separator != " " || most <= 1) && CountFields(lines[0], syntax) > most) {
      widest = syntax;
    }
  }
  return widest;
}

void FileHead::TakeHeader(std::string_view line, FileLayout& layout) const {
  const FieldsEnd end = FindRecordEnd(line, layout.syntax);
  const size_t length =
      end.kind == FieldsEnd::kRecordEnd ? end.length : std::min(line.find('\n'), line.size());
  layout.header = line.substr(0, length);
  if (layout.header.ends_with('\r')) layout.header.pop_back();
  layout.header_names = NamesInUtf8(ValuesOf(line, layout.syntax));
  layout.data_begin = std::min(text.size() - line.size() + length + 1, text.size());
}

size_t CountFields(std::string_view line, const Syntax& syntax) {
  size_t count = 0;
  VisitFields(line, syntax, [&](Field) { ++count; });
  return count;
}

bool IsName(const std::string& text) {
  return (absl::ascii_isalpha(text[0]) || text[0] == '_' || (text[0] & 0x80) != 0) &&
         !IsMissingNumber(text) && !absl::EqualsIgnoreCase(text, "inf") &&
         !absl::EqualsIgnoreCase(text, "infinity");
}

bool IsNumbering(const Names& values) {
  const std::span numbers = std::span(values).subspan(values[0].empty() ? 1 : 0);
  const size_t first = !numbers.empty() && numbers[0] == "1" ? 1 : 0;
  for (size_t i = 0; i < numbers.size(); ++i) {
    if (numbers[i] != std::to_string(first + i)) return false;
  }
  return numbers.size() > 1;
}

absl::StatusOr<FileLayout> DetectLayout(const pb::InputSpec& spec, const pb::Dialect& dialect,
                                        Labels labels, std::string_view url,
                                        std::string_view text) {
  if (IsTarArchive(text)) return absl::InvalidArgumentError("it is a tar archive; unpack it");
  const FileHead head{spec, dialect, labels, url, text, FirstLines(text)};
  if (head.lines.empty()) return FileLayout{};
  absl::StatusOr<FileLayout> found = LayoutOfFormat(head);
  // Any bytes may be values in csv, whose header or --columns has then shown it to be a table.
  if ((!found.ok() || spec.format() != pb::InputSpec::CSV) && IsBinary(text)) {
    return absl::InvalidArgumentError(kNotText);
  }
  if (EndsLinesInBareCr(head)) return absl::InvalidArgumentError(kBareCr);
  NJ_ASSIGN_OR_RETURN(FileLayout layout, std::move(found));
  if (layout.data_begin > 0 && HasRowsAboveHeader(head, layout)) layout.data_begin = 0;
  layout.multiline &= dialect.quote() != pb::Dialect::NONE;
  layout.quote_given = dialect.quote_given();
  layout.checks_quote = !dialect.quote_given() && !dialect.on_trial() && layout.fields > 0 &&
                        dialect.quote() == pb::Dialect::DOUBLE;
  layout.keeps_backslashes = dialect.doubled_backslashes();
  layout.held_out = dialect.held_out();
  layout.labels_are_texts = !spec.positive().empty();
  if (dialect.header() == pb::Dialect::NO) return layout;  // No later line is a header either.
  std::ranges::transform(layout.header_names, std::back_inserter(layout.name_hashes),
                         HashFoldedName);
  std::ranges::sort(layout.name_hashes);
  return layout;
}

absl::StatusOr<FileLayout> LayoutOfNames(const pb::InputSpec& spec, const pb::Dialect& dialect,
                                         Labels labels, std::string_view url, const Names& names) {
  if (spec.format() == pb::InputSpec::LIBSVM) {
    return absl::InvalidArgumentError("it is a Parquet file, and libsvm has no columns");
  }
  if (names.empty()) return absl::InvalidArgumentError("it has no columns");
  const FileHead head{spec, dialect, labels, url};
  FileLayout layout;
  layout.header_names = names;
  layout.held_out = dialect.held_out();
  layout.fields = static_cast<uint32_t>(names.size());
  return (spec.format() == pb::InputSpec::CSV ? MapColumns : MapFixedColumns)(head,
                                                                              std::move(layout));
}

}  // namespace nightjar
