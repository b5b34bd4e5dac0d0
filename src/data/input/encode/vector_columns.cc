#include "data/input/encode/vector_columns.h"

#include <algorithm>
#include <charconv>
#include <cmath>

#include "data/input/encode/feature_hash.h"
#include "data/input/encode/typed_values.h"
#include "data/input/encode/values.h"

namespace nightjar {
namespace {

bool IsVectorSeparator(char c) { return c == ',' || c == ';' || c == '|'; }
bool EndsVectorNumber(char c) { return c <= ' ' || IsVectorSeparator(c); }

// Removes a plain number from the start of the text. It goes through a double, as typed ones do.
std::optional<float> TakePlainNumber(std::string_view& text) {
  double number = 0;
  const auto [end, error] = std::from_chars(text.begin(), text.end(), number);
  if (error != std::errc() || (end != text.end() && !EndsVectorNumber(*end))) return std::nullopt;
  text.remove_prefix(end - text.begin());
  return std::abs(number) > kMaxBucketedNumber ? INFINITY : static_cast<float>(number);
}

std::optional<float> TakeVectorNumber(std::string_view& text) {
  if (const std::optional<float> plain = TakePlainNumber(text)) return plain;
  const std::string_view word(text.begin(), std::ranges::find_if(text, EndsVectorNumber));
  text.remove_prefix(word.size());
  return ReadVectorNumber(word);
}

std::string_view WithoutBrackets(std::string_view text) {
  text = WithoutSpaces(text);
  for (const std::string_view pair : {"[]", "{}", "()"}) {
    if (text.size() >= 2 && text.front() == pair[0] && text.back() == pair[1]) {
      return WithoutSpaces(text.substr(1, text.size() - 2));
    }
  }
  return text;
}

}  // namespace

bool HasSoundVectorShape(const pb::ColumnEncoding& encoding) {
  const pb::VectorShape& shape = encoding.vector();
  return IsVector(encoding) == (VectorWidth(encoding) > 0) &&
         shape.means_size() == shape.deviations_size() &&
         std::ranges::all_of(shape.deviations(), [](float deviation) { return deviation > 0; });
}

std::optional<float> ReadVectorNumber(std::string_view text) {
  text = WithoutSpaces(text);
  if (text.starts_with("np.") && text.ends_with(')')) {  // NumPy's scalars: np.float32(0.5).
    text.remove_prefix(text.find('(') + 1);
    text.remove_suffix(1);
  }
  if (IsMissingNumber(text)) return NAN;
  TakePrefix(text, "+");
  const std::optional<float> number = TakePlainNumber(text);
  return text.empty() ? number : std::nullopt;
}

bool ReadVector(std::string_view text, std::vector<float>& numbers) {
  numbers.clear();
  const auto add = [&](std::optional<float> number) {
    numbers.push_back(number.value_or(0));
    return number.has_value();
  };
  if (IsPackedList(text)) {
    bool are_numbers = true;
    VisitPackedItems(text,
                     [&](std::string_view item) { are_numbers &= add(ReadVectorNumber(item)); });
    return are_numbers;
  }
  text = WithoutBrackets(text);
  // All gaps must be alike, or the decimal commas of "0,5 0,25" would give four numbers.
  for (char separator = 0; !text.empty();) {
    if (!add(TakeVectorNumber(text))) return false;
    text = WithoutSpaces(text);
    if (text.empty()) break;
    if (static_cast<signed char>(text[0]) < ' ') return false;
    const char gap = IsVectorSeparator(text[0]) ? text[0] : ' ';
    if (separator != 0 && gap != separator) return false;
    separator = gap;
    if (gap != ' ') text = WithoutSpaces(text.substr(1));
    if (text.empty()) add(NAN);
  }
  return true;
}

// They carry the column's tag, so that no list takes them for its items.
VectorColumn::VectorColumn(std::string_view name, size_t width) {
  const uint64_t seed = ColumnSeed(name);
  while (entries_.size() < width) {
    entries_.push_back(TagItem(seed, HashWord(Mix64(seed), entries_.size())));
  }
}

void VectorColumn::Copy(const Rows& rows, size_t row, float* to) const {
  size_t count = 0;
  if (row < rows.row_ends.size()) {
    const Feature* const all = rows.features.data();
    const Feature* const end = all + rows.row_ends[row];
    const Feature* const first =
        std::find(all + (row == 0 ? 0 : rows.row_ends[row - 1]), end, entries_[0]);
    count = std::min<size_t>(end - first, width());
    std::copy_n(rows.values.begin() + (first - all), count, to);
  }
  std::fill(to + count, to + width(), NAN);
}

}  // namespace nightjar
