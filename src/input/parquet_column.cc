#include "input/parquet_column.h"

#include <absl/strings/str_format.h>
#include <absl/time/civil_time.h>

#include <charconv>
#include <cmath>

namespace nightjar {
namespace {

using Buffer = ParquetEntries::Buffer;

template <typename... Arguments>
std::string_view Print(Buffer& buffer, Arguments... arguments) {
  return {buffer.data(), std::to_chars(buffer.begin(), buffer.end(), arguments...).ptr};
}

// As Python writes it, but 7.0 as 7. Data frames write NaN as nothing.
template <typename Real>
std::string_view SpellReal(Real value, Buffer& buffer) {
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

std::string DescribeType(const FieldType& type) {
  using enum ValueKind;
  const std::string list = type.is_list ? "lists of " : "";
  if (type.kind == kText) return list + "text";
  if (type.kind == kBoolean) return list + "booleans";
  if (type.kind == kDate) return list + "dates";
  if (type.kind == kTimestamp) return list + "timestamps";
  if (type.kind == kTime) return list + "times of day";
  if (type.kind == kEncrypted) return "encrypted values";
  return type.kind == kNested ? "structs, maps or nested lists" : list + "numbers";
}

std::string_view ParquetEntries::SpellWord(uint64_t word, Buffer& buffer) const {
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

void ParquetColumn::Take(const FieldType& type, arrow_reader::Message& message) {
  const auto head = message.Take<arrow_reader::ColumnHead>();
  dictionary_ = {type, head.first_new, message.TakeArray<uint64_t>(), message.TakeText()};
  own_ = {type, head.first_own, message.TakeArray<uint64_t>(), message.TakeText()};
  index_bytes_ = head.index_bytes;
  indices_ = message.TakeText().data();
  if (type.is_list) row_ends_ = message.TakeArray<uint32_t>();
}

std::array<ParquetEntries, 3> ParquetColumn::NewEntries() const {
  const ParquetEntries null{{ValueKind::kText}, 0, {&null_text_end_, 1}, null_text_};
  return {null, dictionary_, own_};
}

void ValueTexts::Update(const ParquetColumn& column) {
  texts_.Update(column, [](std::string_view text, uint32_t) { return std::string(text); });
}

std::string ValueTexts::Of(const ParquetColumn& column, size_t row,
                           std::string_view separator) const {
  std::string text;
  for (auto [item, end] = column.is_list() ? column.ItemsOf(row) : std::pair(row, row + 1);
       item < end; ++item) {
    text += texts_[column.index(item)];
    if (item + 1 < end) text += separator;
  }
  return text;
}

}  // namespace nightjar
