#include "data/input/encode/list_literals.h"

#include <absl/strings/ascii.h>

#include <algorithm>
#include <charconv>
#include <string>

#include "data/input/encode/values.h"

namespace nightjar {
namespace {

using ItemVisitor = absl::FunctionRef<void(std::string_view)>;

constexpr size_t kNowhere = std::string_view::npos;

bool IsNullItem(std::string_view word) {
  return word == "None" || word == "null" || word == "NULL" || word == "nan";
}

// Where the quote that opens `text` is closed.
size_t FindItemsQuote(std::string_view text) {
  if (text[0] != '\'' && text[0] != '"') return kNowhere;
  size_t at = 1;
  while (at < text.size() && text[at] != text[0]) at += text[at] == '\\' ? 2 : 1;
  return at < text.size() ? at : kNowhere;
}

// Removes what follows a backslash in Python or JSON, and returns the character that it stands for.
uint32_t TakeEscape(std::string_view& text) {
  const char letter = text[0];
  const size_t form = std::string_view("xuU").find(letter);
  const std::string_view digits = text.substr(1, form == kNowhere ? 0 : 2U << form);
  text.remove_prefix(1 + digits.size());
  uint32_t code = static_cast<uint8_t>(letter);
  std::from_chars(digits.data(), digits.data() + digits.size(), code, 16);
  const size_t control = std::string_view("btnvfr").find(letter);
  return control == kNowhere ? code : '\b' + control;
}

void VisitQuoted(std::string_view item, ItemVisitor visit) {
  std::string unescaped;
  for (size_t at = 0; (at = item.find('\\')) != kNowhere && at + 1 < item.size();) {
    unescaped += item.substr(0, at);
    item.remove_prefix(at + 1);
    uint32_t code = TakeEscape(item);
    if (code >> 10 == 0xd800 >> 10 && item.starts_with("\\u")) {  // A surrogate pair.
      item.remove_prefix(1);
      code = 0x10000 + ((code & 0x3ff) << 10 | (TakeEscape(item) & 0x3ff));
    }
    AppendUtf8(code, unescaped);
  }
  if (!unescaped.empty()) item = unescaped += item;
  item = WithoutPadding(item);
  if (!item.empty()) visit(item);
}

void VisitBare(std::string_view item, ItemVisitor visit) {
  if (item.ends_with('.') && ParseNumber(item, 1e300)) item.remove_suffix(1);  // NumPy's 7.0.
  if (!item.empty() && !IsNullItem(item)) visit(item);
}

// Removes the first item, as NumPy would have printed it. Empty if it is not such an item.
std::string_view TakeNumpyItem(std::string_view& text) {
  const size_t quote = FindItemsQuote(text);
  const size_t end = quote != kNowhere ? quote + 1 : text.find_first_of(" \r\n");
  const std::string_view item = text.substr(0, end);
  text.remove_prefix(item.size());
  const bool ends = text.empty() || absl::ascii_isspace(text[0]);
  text = WithoutSpaces(text);
  const bool is_number = item.find_first_not_of("0123456789+-.e") == kNowhere;
  return ends && (quote != kNowhere || is_number || IsNullItem(item) || ParseTruth(item)) ? item
                                                                                          : "";
}

// NumPy has only spaces between items, and quotes around all that are text.
bool IsNumpyList(std::string_view text) {
  while (!text.empty()) {
    if (TakeNumpyItem(text).empty()) return false;
  }
  return true;
}

// Removes the first item and the separator after it, which does not count inside quotes.
std::string_view TakeSeparatedItem(std::string_view& text, std::string_view separator) {
  constexpr std::string_view kWrapper = "np.str_(";
  const size_t first = text.starts_with(kWrapper) && text != kWrapper ? kWrapper.size() : 0;
  const size_t quoted = first + FindItemsQuote(text.substr(first)) + 1;
  const size_t end = separator.empty() ? kNowhere : text.find(separator, quoted);
  const std::string_view item = WithoutSpaces(text.substr(0, end));
  text = end == kNowhere ? "" : WithoutSpaces(text.substr(end + separator.size()));
  return item;
}

}  // namespace

bool VisitLiteralItems(std::string_view text, std::string_view separator, ItemVisitor visit) {
  text = WithoutSpaces(text);
  const bool numpy = IsNumpyList(text);
  bool is_whole = true;
  for (std::string_view before; !text.empty();) {
    std::string_view item = numpy ? TakeNumpyItem(text) : TakeSeparatedItem(text, separator);
    // Among bare words, it is a word.
    if (item == "..." && !before.empty() && !text.empty() && IsNumpyList(before)) {
      std::string_view rest = text;
      is_whole &= !numpy && !IsNumpyList(TakeSeparatedItem(rest, separator));
    }
    before = item;
    // NumPy's scalars in a Python list: np.int64(7), np.True_.
    if ((item.ends_with(')') || item.ends_with('_')) && TakePrefix(item, "np.")) {
      item.remove_suffix(1);
      item.remove_prefix(item.find('(') + 1);
    }
    if (!item.empty() && FindItemsQuote(item) == item.size() - 1) {
      VisitQuoted(item.substr(1, item.size() - 2), visit);
    } else {
      VisitBare(item, visit);
    }
  }
  return is_whole;
}

}  // namespace nightjar
