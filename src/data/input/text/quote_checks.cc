#include "data/input/text/quote_checks.h"

#include <absl/strings/str_cat.h>

#include "data/input/text/file_head.h"

namespace nightjar {
namespace {

bool HasRightWidth(size_t fields, const FileLayout& layout) {
  return fields == layout.fields || (fields > layout.fields && layout.allows_more_fields);
}

bool FitsUnder(const Syntax& syntax, std::string_view record, const FileLayout& layout) {
  size_t fields = 0;
  const FieldsEnd end = VisitFields(record, syntax, [&](Field) { ++fields; });
  return end.kind == FieldsEnd::kRecordEnd && HasRightWidth(fields, layout);
}

bool IsBlankText(std::string_view text) { return text.find_first_not_of(" \t\r\n") == kNone; }

// Whether each line is a row under the file's own syntax. A line whose separators all follow a
// backslash does not count, as that is just how the inside of an escaped value looks.
bool AreOwnRows(std::string_view lines, const Syntax& escaped, const FileLayout& layout) {
  while (!IsBlankText(lines)) {
    const std::string_view line = lines.substr(0, lines.find('\n'));
    lines.remove_prefix(std::min(line.size() + 1, lines.size()));
    if (!FitsUnder(layout.syntax, line, layout) || CountFields(line, escaped) < 2) return false;
  }
  return true;
}

}  // namespace

bool MayBeSeveralRows(std::string_view record, const FileLayout& layout) {
  if (layout.quote_given || !layout.syntax.has_quotes()) return false;
  const Syntax unquoted{layout.syntax.separator, pb::Dialect::NONE};
  const auto is_row = [&](std::string_view line) {
    const Names values = ValuesOf(line, unquoted);
    if (!HasRightWidth(values.size(), layout)) return false;
    return !layout.label || !layout.label->field ||
           values[*layout.label->field].find_first_of(layout.labels_are_texts ? "\"" : " \"") ==
               kNone;
  };
  // Of the later lines that are rows over those that are not. The first may be a damaged row, but
  // then the others must be clearer: a field's last line often looks like a row.
  int64_t lead = is_row(record) ? 0 : -2;
  for (size_t end = 0; (end = record.find('\n')) != kNone;) {
    record.remove_prefix(end + 1);
    const std::string_view line = record.substr(0, record.find('\n'));
    if (!IsBlankText(line)) lead += is_row(line) ? 1 : -1;
  }
  return lead > 0;
}

Syntax SyntaxOfRecord(std::string_view record, const FileLayout& layout) {
  const bool guessed = !layout.quote_given && layout.syntax.quote == pb::Dialect::DOUBLE;
  if (!guessed || record.find("\\\"") == kNone) return layout.syntax;
  const Syntax spark{layout.syntax.separator, pb::Dialect::BACKSLASH};
  return !FitsUnder(layout.syntax, record, layout) && FitsUnder(spark, record, layout)
             ? spark
             : layout.syntax;
}

std::optional<pb::Dialect::Quote> ContradictingQuote(std::string_view record,
                                                     const FileLayout& layout) {
  if (!layout.checks_quote || record.find('\\') == kNone) return std::nullopt;
  const Syntax escaped{layout.syntax.separator, pb::Dialect::ESCAPED};
  if (record.find('\\' + escaped.separator) != kNone && !FitsUnder(layout.syntax, record, layout) &&
      SyntaxOfRecord(record, layout) == layout.syntax && FitsUnder(escaped, record, layout)) {
    return pb::Dialect::ESCAPED;
  }
  return std::nullopt;
}

std::optional<Syntax> SyntaxThatContinues(std::string_view record, bool is_open,
                                          const FileLayout& layout) {
  if (!is_open && record.find('\\') == kNone) return std::nullopt;
  for (const auto quote : {pb::Dialect::BACKSLASH, pb::Dialect::ESCAPED}) {
    const Syntax syntax{layout.syntax.separator, quote};
    const bool may_differ = quote == pb::Dialect::ESCAPED ? record.ends_with('\\')
                                                          : is_open || record.find("\\\"") != kNone;
    if (may_differ && FindRecordEnd(record, syntax).kind == FieldsEnd::kInsideQuotes) return syntax;
  }
  return std::nullopt;
}

bool IsLongerRow(std::string_view longer, std::string_view record, const Syntax& syntax,
                 const FileLayout& layout) {
  if (longer.size() <= record.size() || !FitsUnder(syntax, longer, layout)) return false;
  // A path may end in a backslash. What follows it is then a row, or nothing.
  const std::string_view rest = longer.substr(record.size() + 1);
  if (syntax.has_quotes()) return true;
  if (IsBlankText(rest) || CountFields(rest, syntax) >= layout.fields) return false;
  return !FitsUnder(layout.syntax, record, layout) || !AreOwnRows(rest, syntax, layout);
}

std::string AskForQuote(pb::Dialect::Quote quote) {
  const bool spark = quote == pb::Dialect::BACKSLASH;
  return absl::StrCat("this row is escaped as ", spark ? "Spark" : "Snowflake",
                      " does it, which the sampled rows did not show. Give --quote ",
                      spark ? "backslash" : "escaped",
                      ", or --quote double if a backslash is only text");
}

}  // namespace nightjar
