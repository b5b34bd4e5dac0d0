#include "registry/gate/empty_folders.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_cat.h>
#include <absl/strings/str_split.h>
#include <absl/time/time.h>

#include <nlohmann/json.hpp>

#include "data/input/encode/column_names.h"
#include "data/input/plan/listing.h"

namespace nightjar {
namespace {

// Takes 2027-01-31 or 20270131, and either with its hour, as in 2027-01-31T05 or 2027013105.
std::optional<absl::CivilHour> ParseFolderTime(const std::string& text) {
  std::string iso = text;
  if (text.size() >= 8 && text.find('-') == std::string::npos) iso.insert(6, "-").insert(4, "-");
  if (iso.size() == 12) iso.insert(10, "T");
  if (iso.size() == 13) iso[10] = 'T';
  absl::CivilHour time;
  const bool has_day = iso.starts_with("20") && std::ranges::count(iso, '-') == 2;
  return has_day && absl::ParseLenientCivilTime(iso, &time) ? std::optional(time) : std::nullopt;
}

// The first hour of the time that the key=value folders of `url` name, such as
// dt=2027-01-31/hour=05 or year=2027/month=01/day=31. Nothing if they name no date.
std::optional<absl::CivilHour> StartOfPartition(std::string_view url) {
  const auto [keys, values] = FolderValues(url);
  std::optional<absl::CivilHour> start;
  for (size_t i = 0; i < keys.size(); ++i) {
    const std::string key = FoldName(keys[i]);
    const bool names_hour = key.ends_with("hour") || key == "hr" || key == "hh" || key == "h";
    if (int hour = 0; start && names_hour && absl::SimpleAtoi(values[i], &hour) && hour < 24) {
      return absl::CivilHour(absl::CivilDay(*start)) + hour;
    }
    if (!start) start = ParseFolderTime(values[i]);
    if (!start && i >= 2) {
      start = ParseFolderTime(absl::StrCat(values[i - 2], "-", values[i - 1], "-", values[i]));
    }
  }
  return start;
}

// The innermost name in the folder's path that is not a date, since a date does not come again.
std::string PatternForFolder(const std::string& folder) {
  Names names = absl::StrSplit(PathAsNamed(folder), '/', absl::SkipEmpty());
  if (names.size() >= 2 && StartOfPartition(names.back() + "/")) {
    const std::string& outer = names[names.size() - 2];
    if (outer.find('=') != std::string::npos) return outer;
  }
  return names.back();
}

}  // namespace

void CheckEmptyFolders(const InputSurvey& input, const std::vector<std::string>& may_be_empty,
                       absl::CivilHour now, Findings& findings) {
  constexpr size_t kMostSuggested = 10;
  findings.Complete({Check::kEmptyFolder});
  if (input.empty_folders.empty()) return;
  // An hour that has rows in some other folder has come, whatever this machine's clock says.
  absl::CivilHour first_to_come = now;
  for (const BlobInfo& file : input.files) {
    const std::optional<absl::CivilHour> start = StartOfPartition(file.url);
    if (start) first_to_come = std::max(first_to_come, *start + 1);
  }
  Names unexplained;
  std::set<std::string> suggested;
  for (const std::string& folder : input.empty_folders) {
    const auto names_it = [&](const std::string& pattern) { return IsInFolder(folder, pattern); };
    if (StartOfPartition(folder) >= first_to_come || std::ranges::any_of(may_be_empty, names_it)) {
      continue;
    }
    unexplained.push_back(PublicUrl(folder));
    if (suggested.size() < kMostSuggested) suggested.insert(PatternForFolder(folder));
  }
  if (unexplained.empty()) return;
  findings.Add(
      Check::kEmptyFolder,
      absl::StrCat(
          "the folder ", unexplained[0],
          " has no files to read, as when a share is not mounted or a writer has not finished",
          unexplained.size() > 1 ? absl::StrCat(". Nor have ", unexplained.size() - 1, " more")
                                 : "",
          ". If a folder may have no rows, let its writer leave a file _SUCCESS in it, or put "
          "this in the job file: may-be-empty = ",
          nlohmann::json(suggested).dump(-1, ' ', false,
                                         nlohmann::json::error_handler_t::replace)));
}

}  // namespace nightjar
