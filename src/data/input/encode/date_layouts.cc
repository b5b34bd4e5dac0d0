#include "data/input/encode/date_layouts.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_replace.h>

#include <array>
#include <bit>

#include "data/input/encode/values.h"

namespace nightjar {
namespace {

// Y is a year of four digits and y one of two. M and D have two digits, and m and d no leading
// zero. N is a month's name. Models store the places in this list, so it may only grow at its end.
constexpr std::array<std::string_view, 29> kDateLayouts{
    "Y-M-D", "Y-m-d", "Y/M/D", "Y/m/d", "Y.M.D", "YMD",   "M/D/Y",  "m/d/Y",  "D/M/Y", "d/m/Y",
    "M/D/y", "m/d/y", "D/M/y", "d/m/y", "D.M.Y", "d.m.Y", "M-D-Y",  "m-d-Y",  "D-M-Y", "d-m-Y",
    "D-N-Y", "d-N-Y", "D-N-y", "d-N-y", "D N Y", "d N Y", "N D, Y", "N d, Y", "D/N/Y"};

bool TakeDatePart(std::string_view& text, size_t least, size_t most, int lowest, int highest) {
  int number = 0;
  size_t size = 0;
  for (; size < std::min(most, text.size()) && absl::ascii_isdigit(text[size]); ++size) {
    number = 10 * number + (text[size] - '0');
  }
  const bool has_spare_zero = least < most && text.starts_with('0');
  text.remove_prefix(size);
  return size >= least && !has_spare_zero && number >= lowest && number <= highest;
}

bool TakeMonthName(std::string_view& text) {
  constexpr std::string_view kMonths = "janfebmaraprmayjunjulaugsepoctnovdec";
  const size_t size = std::ranges::find_if_not(text, absl::ascii_isalpha) - text.begin();
  if (size < 3) return false;
  const size_t place = kMonths.find(absl::AsciiStrToLower(std::string(text.substr(0, 3))));
  text.remove_prefix(size);
  return place != kMonths.npos && place % 3 == 0;
}

bool FitsDateLayout(std::string_view text, std::string_view layout) {
  const auto take = [&](char part) {
    switch (part) {
      case 'Y':
        return TakeDatePart(text, 4, 4, 1900, 2099);
      case 'y':
        return TakeDatePart(text, 2, 2, 0, 99);
      case 'M':
      case 'm':
        return TakeDatePart(text, part == 'M' ? 2 : 1, 2, 1, 12);
      case 'D':
      case 'd':
        return TakeDatePart(text, part == 'D' ? 2 : 1, 2, 1, 31);
      case 'N':
        return TakeMonthName(text);
      default:
        return TakePrefix(text, {&part, 1});
    }
  };
  return std::ranges::all_of(layout, take) && (text.empty() || text[0] == ' ' || text[0] == 'T');
}

}  // namespace

uint32_t LayoutsOfDate(std::string_view text) {
  constexpr size_t kShortest = 6;  // 1/2/24
  if (text.size() < kShortest || !(absl::ascii_isdigit(text[0]) || text.find(',') != text.npos))
    return 0;
  uint32_t layouts = 0;
  for (size_t place = 0; place < kDateLayouts.size(); ++place) {
    if (FitsDateLayout(text, kDateLayouts[place])) layouts |= uint32_t{1} << place;
  }
  return layouts;
}

uint32_t WithLayoutsOf(std::span<const std::string> values, uint32_t known) {
  constexpr int kMostLead = 100;  // By which other values may outnumber dates on the way.
  uint32_t fit_all = UINT32_MAX;  // Of the dates that `known` does not fit.
  uint32_t fit_any = 0;
  int64_t lead = 0;
  for (const std::string& text : values) {
    if (IsMissingNumber(text)) continue;
    const uint32_t own = LayoutsOfDate(text);
    lead += own == 0 ? 1 : -1;
    if (lead > kMostLead && known == 0) return 0;
    if (own == 0 || (own & known) != 0) continue;
    fit_all &= own;
    fit_any |= own;
  }
  if (known == 0 && lead >= 0) return 0;
  return known | ((fit_all & fit_any) != 0 ? fit_all : fit_any);
}

std::string ExampleOfDate(uint32_t layouts) {
  const size_t place = std::min<size_t>(std::countr_zero(layouts), kDateLayouts.size() - 1);
  return absl::StrReplaceAll(std::string(kDateLayouts[place]), {{"Y", "2024"},
                                                                {"y", "24"},
                                                                {"M", "01"},
                                                                {"m", "1"},
                                                                {"D", "31"},
                                                                {"d", "31"},
                                                                {"N", "Jan"}});
}

}  // namespace nightjar
