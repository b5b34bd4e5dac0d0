#include "data/input/encode/row_id.h"

#include <absl/strings/ascii.h>

#include <array>
#include <string>

#include "data/input/encode/feature_hash.h"
#include "data/input/encode/typed_values.h"
#include "data/input/encode/values.h"

namespace nightjar {
namespace {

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

}  // namespace

uint64_t HashIdValue(std::string_view text) {
  constexpr uint64_t kSeed = 0x726f775f6964;  // Keeps these hashes apart from any feature.
  constexpr size_t kUuidLength = 36;
  std::array<char, 24> buffer;  // NOLINT(*-member-init)
  text = WithoutPadding(text);
  text = IsNullMarker(text) ? "" : AsWholeNumber(text, buffer);
  if (text.size() == kUuidLength && text[8] == '-') {
    return HashText(kSeed, absl::AsciiStrToLower(std::string(text)));
  }
  if (YearDigits(text) == 4) return HashText(kSeed, ShortestTime(text));
  if (text.starts_with('0') && std::ranges::all_of(text, absl::ascii_isdigit)) {
    text = WithoutLeadingZeros(text);
  }
  return HashText(kSeed, text);
}

}  // namespace nightjar
