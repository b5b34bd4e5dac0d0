#include "data/input/encode/typed_values.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_format.h>
#include <absl/time/civil_time.h>

#include <bit>
#include <charconv>
#include <cmath>

#include "data/input/encode/values.h"

namespace nightjar {
namespace {

template <typename... Arguments>
std::string_view Print(SpellingBuffer& buffer, Arguments... arguments) {
  return {buffer.data(), std::to_chars(buffer.begin(), buffer.end(), arguments...).ptr};
}

// As Python writes it, but 7.0 as 7. Data frames write NaN as nothing.
template <typename Real>
std::string_view SpellReal(Real value, SpellingBuffer& buffer) {
  if (std::isnan(value)) return "";
  if (value == 0) return "0";
  const bool plain = std::abs(value) >= Real{1e-4} && std::abs(value) < Real{1e16};
  return Print(buffer, value, plain ? std::chars_format::fixed : std::chars_format::scientific);
}

// 2024-01-31 18:30:00, with the thousandths, millionths or billionths if there are any.
std::string SpellTime(int64_t ticks, const FieldType& type) {
  int64_t seconds = ticks / type.ticks_per_second;
  int64_t fraction = ticks % type.ticks_per_second * (1'000'000'000 / type.ticks_per_second);
  if (fraction < 0) {
    --seconds;
    fraction += 1'000'000'000;
  }
  const absl::CivilSecond time = absl::CivilSecond(1970) + seconds;
  std::string text = absl::FormatCivilTime(time);
  const size_t date_end = text.find('T');
  text[date_end] = ' ';
  if (type.kind == ValueKind::kTime) text.erase(0, date_end + 1);
  if (fraction == 0) return text;
  absl::StrAppendFormat(&text, ".%09d", fraction);
  while (text.ends_with("000")) text.resize(text.size() - 3);
  return text;
}

}  // namespace

std::string_view SpellWord(uint64_t word, const FieldType& type, SpellingBuffer& buffer) {
  const auto number = static_cast<int64_t>(word);
  std::string time;
  switch (type.kind) {
    case ValueKind::kBoolean:
      return word != 0 ? "true" : "false";
    case ValueKind::kSigned:
      return Print(buffer, number);
    case ValueKind::kUnsigned:
      return Print(buffer, word);
    case ValueKind::kFloat:
      return SpellReal(static_cast<float>(std::bit_cast<double>(word)), buffer);
    case ValueKind::kDouble:
      return SpellReal(std::bit_cast<double>(word), buffer);
    case ValueKind::kDate:
      time = absl::FormatCivilTime(absl::CivilDay(1970) + number);
      break;
    default:
      time = SpellTime(number, type);
  }
  return {buffer.data(), time.copy(buffer.data(), buffer.size())};
}

std::string_view RespellNumber(std::string_view text, SpellingBuffer& buffer) {
  text = AsWholeNumber(text, std::span(buffer).first<24>());
  const std::string_view digits = text.substr(text.starts_with('-') ? 1 : 0);
  const size_t point = std::ranges::find_if_not(digits, absl::ascii_isdigit) - digits.begin();
  if (point == 0 || point + 1 >= digits.size() || digits[point] != '.' ||
      (point > 1 && digits[0] == '0'))
    return text;
  double value = 0;
  const auto [end, error] = std::from_chars(text.data(), text.data() + text.size(), value);
  if (error != std::errc() || end != text.data() + text.size() || std::abs(value) > 0x1p53)
    return text;
  const bool is_float = value != std::trunc(value) && value == static_cast<float>(value);
  // Ids such as 1234567890.1234567890 have more digits than a double holds.
  constexpr size_t kExactDigits = 15;
  const std::string_view mantissa = digits.substr(0, digits.find_first_of("eE"));
  if (!is_float &&
      mantissa.find_last_not_of("0.") - mantissa.find_first_not_of("0.") >= kExactDigits)
    return text;
  return is_float ? SpellReal(static_cast<float>(value), buffer) : SpellReal(value, buffer);
}

size_t YearDigits(std::string_view text) {
  const size_t year = std::ranges::find_if_not(text, absl::ascii_isdigit) - text.begin();
  const auto fits = [](char given, char wanted) {
    return wanted == '0' ? absl::ascii_isdigit(given) : given == wanted;
  };
  constexpr std::string_view kRest = "-00-00";
  return std::ranges::equal(text.substr(year, kRest.size()), kRest, fits) ? year : 0;
}

void AppendPackedItem(std::string_view item, std::string& list, std::string_view if_empty) {
  if (item.empty()) item = if_empty;
  if (item.empty()) return;
  const auto size = static_cast<uint32_t>(item.size());
  list.append(1, '\0').append(reinterpret_cast<const char*>(&size), sizeof size).append(item);
}

void VisitPackedItems(std::string_view list, absl::FunctionRef<void(std::string_view)> visit) {
  for (uint32_t size = 0; list.size() > 1 + sizeof size;) {
    std::memcpy(&size, list.data() + 1, sizeof size);
    const std::string_view item = list.substr(1 + sizeof size, size);
    visit(item);
    list.remove_prefix(1 + sizeof size + item.size());
  }
}

std::string ShowValue(std::string_view text, std::string_view separator) {
  if (!IsPackedList(text)) return std::string(text);
  std::string shown;
  std::string packed;
  VisitPackedItems(text, [&](std::string_view item) {
    shown.append(shown.empty() ? "" : separator).append(item);
    AppendPackedItem(item, packed);
  });
  return packed == text ? shown : std::string(text);  // A binary id may begin with a NUL too.
}

}  // namespace nightjar
