#include "data/input/encode/row_id.h"

#include <absl/strings/ascii.h>

#include <array>
#include <string>

#include "data/input/encode/feature_hash.h"
#include "data/input/encode/timestamps.h"
#include "data/input/encode/typed_values.h"
#include "data/input/encode/values.h"

namespace nightjar {
namespace {

constexpr uint64_t kIdSeed = 0x726f775f6964;  // Keeps these hashes apart from any feature.

// For a text that begins with a date. Leaves out all that says "UTC", "no fraction" or "midnight".
std::string ShortestTime(std::string_view text) {
  const auto drop = [&](std::string_view suffix) {
    if (text.ends_with(suffix)) text.remove_suffix(suffix.size());
  };
  for (const char* zone : {"Z", " UTC", "+00:00", "+0000", "+00"}) drop(zone);
  if (text.find('.') != std::string_view::npos) {
    text = text.substr(0, text.find_last_not_of('0') + 1);
    drop(".");
  }
  for (const char* midnight : {" 00:00:00", "T00:00:00"}) drop(midnight);
  std::string time(text);
  std::ranges::replace(time, 'T', ' ');
  return time;
}

// Whether the text has this shape, in which 0 stands for any digit.
bool HasDigitsAs(std::string_view text, std::string_view shape) {
  return std::ranges::equal(text, shape, [](char given, char wanted) {
    return wanted == '0' ? absl::ascii_isdigit(given) : given == wanted;
  });
}

// An id may be a time and then a counter, as in 05:00:12-0003. So an offset counts only as programs
// write it, and one that has a dash but no colon only if it is that of an American zone.
bool IsOffsetOfZone(std::string_view zone, bool is_after_space) {
  if (zone.ends_with(']')) zone = zone.substr(0, zone.find('['));  // Java adds the region.
  TakePrefix(zone, " ");
  const bool is_behind = TakePrefix(zone, "-");
  if (!is_behind && !TakePrefix(zone, "+")) return false;
  if (HasDigitsAs(zone, "00:00")) return true;
  if (!HasDigitsAs(zone, "0000") && !HasDigitsAs(zone, "00")) return false;
  if (!is_behind) return true;
  // Databases write only the hours, and put a space between the date and the time.
  const bool has_usual_end =
      zone.size() == 2 ? is_after_space : zone.ends_with("00") || zone.ends_with("30");
  return has_usual_end && zone >= "02" && zone < "12";
}

// For a text that begins with a date. Nothing unless a time follows that is not yet written in UTC
// and with its seconds. An abbreviation such as CEST is not resolved, and so stays part of the
// text.
std::optional<std::string> InUtcWithSeconds(std::string_view text) {
  constexpr size_t kMinuteSize = 16;  // 2027-01-31 05:00
  if (text.size() < kMinuteSize || (text[10] != ' ' && text[10] != 'T') ||
      !HasDigitsAs(text.substr(11, 5), "00:00")) {
    return std::nullopt;
  }
  const std::string_view rest = text.substr(kMinuteSize);
  const std::string_view seconds = rest.substr(0, rest.find_first_not_of(":.0123456789"));
  const std::string_view zone = rest.substr(seconds.size());
  const bool is_utc = zone.empty() || zone == "Z";
  if (is_utc ? !seconds.empty() : !IsOffsetOfZone(zone, text[10] == ' ')) return std::nullopt;
  const auto number = [&](size_t at, size_t digits) {
    int value = 0;
    for (const char digit : text.substr(at, digits)) value = 10 * value + (digit - '0');
    return value;
  };
  if (number(11, 2) > 23 || number(14, 2) > 59) return std::nullopt;
  const absl::CivilMinute written(number(0, 4), number(5, 2), number(8, 2), number(11, 2),
                                  number(14, 2));
  const std::optional<int> ahead = ParseZone(zone, written);
  if (!ahead) return std::nullopt;
  return absl::FormatCivilTime(written - *ahead).append(seconds.empty() ? ":00" : seconds);
}

}  // namespace

uint64_t HashIdValue(std::string_view text) {
  // A counter in bytes may end in a space. HashText does not count zero bytes at the end either.
  if (HasControlBytes(text)) return HashText(HashWord(kIdSeed, text.size()), text);
  text = WithoutPadding(text);
  if (const std::optional<bool> truth = ParseTruth(text)) text = *truth ? "true" : "false";
  const std::optional<std::string> time =
      YearDigits(text) == 4 ? InUtcWithSeconds(text) : std::nullopt;
  return FirstHashOfId(time ? *time : text);
}

uint64_t FirstHashOfId(std::string_view text) {
  constexpr size_t kUuidLength = 36;
  std::array<char, 24> buffer;  // NOLINT(*-member-init)
  text = WithoutPadding(text);
  text = IsNullMarker(text) ? "" : AsWholeNumber(text, buffer);
  if (text.size() == kUuidLength && text[8] == '-') {
    return HashText(kIdSeed, absl::AsciiStrToLower(std::string(text)));
  }
  if (YearDigits(text) == 4) return HashText(kIdSeed, ShortestTime(text));
  if (text.starts_with('0') && std::ranges::all_of(text, absl::ascii_isdigit)) {
    text = WithoutLeadingZeros(text);
  }
  return HashText(kIdSeed, text);
}

}  // namespace nightjar
