#include "data/input/text/quoting.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_cat.h>

#include <algorithm>
#include <cstring>
#include <optional>

#include "data/input/text/line_kernels.h"

namespace nightjar {
namespace {

constexpr uint64_t kMaxLookBehindBytes = 64 << 20;

bool IsPadding(char c) { return c == ' ' || c == '\r'; }

size_t SkipPadding(std::string_view text, size_t at) {
  while (at < text.size() && IsPadding(text[at])) ++at;
  return at;
}

bool EndsField(std::string_view text, size_t at, std::string_view separator) {
  if (at == text.size() || text[at] == '\n') return true;
  return text[at] == separator[0] &&
         (separator.size() == 1 || text.substr(at).starts_with(separator));
}

size_t FindClosingQuote(std::string_view text, size_t at, const Syntax& syntax) {
  if (syntax.has_backslashes()) {
    while ((at = text.find_first_of("\"\\", at)) != kNone && text[at] == '\\') at += 2;
    return at;
  }
  while ((at = text.find('"', at)) != kNone && at + 1 < text.size() && text[at + 1] == '"') at += 2;
  return at;
}

// A late line start that is surely outside quotes: were it inside, stray text would follow the
// closing quote. Most files with quotes have one among their last few lines.
std::optional<size_t> LineProvedOutsideQuotes(std::string_view text, const Syntax& syntax) {
  constexpr int kMostTries = 64;
  text = text.substr(0, text.rfind('\n') + 1);
  size_t before = text.size();
  for (int tries = 0; tries < kMostTries && syntax.has_quotes(); ++tries) {
    const size_t quote = text.rfind('"', before);
    before = quote == kNone ? kNone : text.rfind('\n', quote);
    if (before == kNone) break;
    const size_t close = FindClosingQuote(text, before + 1, syntax);
    if (close == kNone || EndsField(text, close + 1, syntax.separator)) continue;
    if (!EndsField(text, SkipPadding(text, close + 1), syntax.separator)) return before + 1;
  }
  return std::nullopt;
}

// The last line start from `first_trusted` to `last` that no record could span, whichever of the
// earlier lines start records.
std::optional<size_t> LastUnspannedLine(std::string_view text, size_t start, size_t first_trusted,
                                        size_t last, const Syntax& syntax) {
  std::optional<size_t> found;
  size_t reach = 0;
  while (start <= last) {
    if (start >= first_trusted && reach <= start) found = start;
    const size_t end = text.find('\n', start);
    if (end == kNone) break;
    const std::string_view line = text.substr(start, end - start);
    if (syntax.quote == pb::Dialect::ESCAPED) {
      // Only the line before it can span a line, so a long record need not be followed to its end.
      if (line.ends_with('\\') && EndsInsideQuotes(line, syntax)) reach = end + 2;
    } else if (line.find('"') != kNone && EndsInsideQuotes(line, syntax)) {
      const FieldsEnd record = FindRecordEnd(text.substr(start, kMaxMultilineBytes), syntax);
      if (record.kind == FieldsEnd::kRecordEnd) reach = std::max(reach, start + record.length);
    }
    start = end + 1;
  }
  return found;
}

}  // namespace

char* Field::CopyValue(char* out) const {
  if (escape == 0) {
    std::memmove(out, text.data(), text.size());
    return out + text.size();
  }
  for (size_t i = 0; i < text.size(); ++i) {
    const char next = i + 1 < text.size() ? text[i + 1] : '\0';
    // A backslash before a letter or digit is no escape, as in \N or C:\logs.
    if (text[i] == escape ? next != 0 && !absl::ascii_isalnum(next)
                          : quoted && text[i] == '\r' && next == '\n') {
      ++i;
    }
    *out++ = text[i];
  }
  return out;
}

FieldsEnd VisitFields(std::string_view text, const Syntax& syntax,
                      absl::FunctionRef<void(Field)> visit) {
  const std::string_view separator = syntax.separator;
  const bool spaced = separator == " ";
  const bool has_quotes = syntax.has_quotes();
  const bool escaped = syntax.quote == pb::Dialect::ESCAPED;
  for (size_t at = 0;;) {
    const size_t begin = at = SkipPadding(text, at);
    Field field;
    if (at < text.size() && text[at] == '"' && has_quotes) {
      const size_t close = FindClosingQuote(text, at + 1, syntax);
      if (close == kNone) return {FieldsEnd::kInsideQuotes, 0};
      field = {text.substr(begin + 1, close - begin - 1), true,
               syntax.has_backslashes() ? '\\' : '"'};
      at = spaced && text.substr(close + 1).starts_with(' ') ? close + 1
                                                             : SkipPadding(text, close + 1);
      if (!EndsField(text, at, separator)) return {FieldsEnd::kStrayText, at};
    } else {
      if (escaped) {
        field.escape = '\\';
        for (; !EndsField(text, at, separator); ++at) {
          if (text[at] == '\\' && ++at == text.size()) return {FieldsEnd::kInsideQuotes, 0};
        }
      }
      while (!EndsField(text, at, separator)) ++at;
      field.text = text.substr(begin, at - begin);
      while (!field.text.empty() && IsPadding(field.text.back())) field.text.remove_suffix(1);
    }
    const size_t end = spaced ? SkipPadding(text, at) : at;
    const bool last = end == text.size() || text[end] == '\n';
    visit(field);
    if (last) return {FieldsEnd::kRecordEnd, end};
    at += separator.size();
  }
}

std::vector<std::string> ValuesOf(std::string_view text, const Syntax& syntax) {
  std::vector<std::string> values;
  VisitFields(text, syntax, [&](Field field) {
    std::string& value = values.emplace_back(field.text.size(), '\0');
    value.resize(field.CopyValue(value.data()) - value.data());
  });
  return values;
}

bool EndsInsideQuotes(std::string_view line, const Syntax& syntax) {
  line = WithoutByteOrderMark(line);
  if (line.ends_with('\r')) line.remove_suffix(1);
  const bool has_escapes = syntax.has_backslashes() && line.find('\\') != kNone;
  if (!has_escapes && syntax.separator.size() == 1 && IsPlainLine(line, syntax.separator[0])) {
    return false;
  }
  return VisitFields(line, syntax, [](Field) {}).kind == FieldsEnd::kInsideQuotes;
}

FieldsEnd FindRecordEnd(std::string_view text, const Syntax& syntax) {
  const std::string_view fields = WithoutByteOrderMark(text);
  FieldsEnd end = VisitFields(fields, syntax, [](Field) {});
  end.length += text.size() - fields.size();
  return end;
}

absl::StatusOr<uint64_t> FindOffsetOutsideQuotes(const BlobInfo& blob, uint64_t data_begin,
                                                 uint64_t offset, const Syntax& syntax) {
  const auto back = [&](uint64_t bytes) { return offset - std::min(bytes, offset - data_begin); };
  uint64_t begin = back(kMaxMultilineBytes);
  NJ_ASSIGN_OR_RETURN(std::string text, ReadBlobRange(blob, begin, offset));
  // Usually no record that spans lines is in reach.
  const size_t newline = text.rfind('\n');
  if (newline == kNone) return begin == data_begin ? begin : offset;
  if (text.find(syntax.opener()) == kNone) return begin + newline + 1;
  if (const auto line = LineProvedOutsideQuotes(text, syntax)) return begin + *line;

  for (uint64_t bytes = kMaxMultilineBytes * 9 / 8; bytes < kMaxLookBehindBytes; bytes *= 2) {
    begin = back(bytes);
    NJ_ASSIGN_OR_RETURN(text, ReadBlobRange(blob, begin, offset + kMaxMultilineBytes));
    const size_t size = text.size();
    text.resize(size + kRecordPadding);
    const bool whole = begin == data_begin;
    const auto found = LastUnspannedLine({text.data(), size}, whole ? 0 : text.find('\n') + 1,
                                         whole ? 0 : kMaxMultilineBytes, offset - begin, syntax);
    if (found) return begin + *found;
  }
  return absl::InvalidArgumentError(
      absl::StrCat(blob.url, ": the quotes before byte ", offset,
                   " leave it unclear where rows start; compress the file, so that it is read in "
                   "one piece"));
}

}  // namespace nightjar
