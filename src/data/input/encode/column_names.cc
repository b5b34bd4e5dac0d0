#include "data/input/encode/column_names.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_cat.h>
#include <absl/strings/str_join.h>

#include <algorithm>
#include <array>

#include "base/percent.h"
#include "data/input/encode/values.h"
#include "job/outputs.h"

namespace nightjar {
namespace {

bool IsWordByte(char c) { return absl::ascii_isalnum(c) || (c & 0x80) != 0; }

// Where the name begins, after a "table." in front.
size_t EndOfTable(std::string_view name) {
  const size_t point = name.rfind('.');
  const bool has_table = point != std::string_view::npos && point + 1 < name.size() &&
                         absl::ascii_isalpha(name[point + 1]);
  return has_table ? point + 1 : 0;
}

std::string WordBytes(std::string_view name) {
  std::string folded;
  for (const char c : name) {
    if (IsWordByte(c)) folded += absl::ascii_tolower(c);
  }
  return folded;
}

}  // namespace

std::string NameInUtf8(std::string name) {
  if (IsUtf8(name)) return name;
  std::string utf8;
  for (const unsigned char code : name) {
    if (code >= 0x80) utf8 += static_cast<char>(0xc0 | code >> 6);
    utf8 += static_cast<char>(code >= 0x80 ? code & 0xbf : code);
  }
  return utf8;
}

Names NamesInUtf8(Names names) {
  for (std::string& name : names) name = NameInUtf8(std::move(name));
  return names;
}

std::string FoldName(std::string_view name) { return WordBytes(name.substr(EndOfTable(name))); }

uint64_t HashFoldedName(std::string_view name) {
  uint64_t hash = 0;
  for (const char c : name.substr(EndOfTable(name))) {
    if (IsWordByte(c)) hash = hash * 257 + static_cast<uint8_t>(absl::ascii_tolower(c));
  }
  return hash;
}

Names WordsOfName(std::string_view name) {
  Names words;
  for (char before = ' '; const char c : name) {
    if (IsWordByte(c)) {
      const bool hump = absl::ascii_islower(before) && absl::ascii_isupper(c);
      if (!IsWordByte(before) || hump) words.emplace_back();
      words.back() += absl::ascii_tolower(c);
    }
    before = c;
  }
  return words;
}

bool IsTimeName(std::string_view name) {
  constexpr std::array<std::string_view, 16> kWords{
      "time", "timestamp", "datetime", "ts",    "date", "dt", "ds",     "at",
      "year", "month",     "day",      "epoch", "hour", "hr", "minute", "unixtime"};
  const Names own = WordsOfName(name);
  return std::ranges::find_first_of(own, kWords) != own.end();
}

bool IsRowNumberName(std::string_view name) {
  return name.empty() || name.starts_with("Unnamed: ") || name.starts_with("__index_level_");
}

NameIndex::NameIndex(Names names, Names rivals)
    : names_(std::move(names)), rivals_(std::move(rivals)) {}

std::string NameIndex::KeyOf(const std::string& name, Distance distance) {
  if (distance == kNothing) return name;
  if (distance == kCase) return absl::AsciiStrToLower(name);
  if (distance == kTable) return FoldName(name);
  return WordBytes(name.substr(0, EndOfTable(name))) + '.' + FoldName(name);
}

const NameIndex::Places& NameIndex::PlacesAt(Distance distance) const {
  Places& places = places_[distance];
  if (!places.empty()) return places;
  places.reserve(names_.size());
  for (uint32_t place = 0; place < names_.size(); ++place) {
    const auto [found, is_new] = places.try_emplace(KeyOf(names_[place], distance), Place{place});
    found->second.repeated = !is_new;
  }
  return places;
}

std::optional<NameIndex::Match> NameIndex::FindClosest(const std::string& name) const {
  for (const Distance distance : {kNothing, kCase, kPunctuation, kTable}) {
    const Places& places = PlacesAt(distance);
    const auto found = places.find(KeyOf(name, distance));
    if (found == places.end()) continue;
    const auto [place, repeated] = found->second;
    if (distance != kNothing && (repeated || FoldName(name).empty())) break;
    // Names under two different tables, such as user.id and ad.id, are different columns.
    if (distance == kTable && EndOfTable(name) > 0 && EndOfTable(names_[place]) > 0) break;
    return Match{place, distance};
  }
  return std::nullopt;
}

bool NameIndex::LosesToRival(const std::string& name, Match match) const {
  if (match.distance == kNothing) return false;
  if (claims_.empty()) {
    for (const std::string& rival : rivals_) {
      if (const auto claim = FindClosest(rival)) claims_[claim->place][rival] = claim->distance;
    }
  }
  const auto& claims = claims_[match.place];
  return claims.contains(name) && std::ranges::any_of(claims, [&](const auto& claim) {
           return claim.first != name && claim.second <= match.distance;
         });
}

std::optional<uint32_t> NameIndex::Find(const std::string& name) const {
  const std::optional<Match> match = FindClosest(name);
  if (!match || LosesToRival(name, *match)) return std::nullopt;
  return match->place;
}

std::string NameIndex::Resolve(const std::string& name) const {
  const std::optional<uint32_t> place = Find(name);
  return place ? names_[*place] : name;
}

bool NameIndex::HasUnderSameTable(const std::string& name) const {
  return PlacesAt(kNothing).contains(name) ||
         PlacesAt(kPunctuation).contains(KeyOf(name, kPunctuation));
}

absl::StatusOr<uint32_t> NameIndex::Require(const std::string& name) const {
  const std::optional<uint32_t> place = Find(name);
  if (!place) {
    return absl::InvalidArgumentError(
        absl::StrCat("the header has no column ", Excerpt(name), "; it has ", ListNames(names_)));
  }
  if (!PlacesAt(kNothing).at(names_[*place]).repeated) return *place;
  return absl::InvalidArgumentError("the header has the column " + Excerpt(name) + " twice");
}

Names TargetNames(const pb::InputSpec& spec) {
  Names names = LabelsOfOutputs(spec);
  names.insert(names.end(), {spec.weight(), spec.trials()});
  return names;
}

Names RivalNames(const pb::InputSpec& spec) {
  Names names(spec.unused_columns().begin(), spec.unused_columns().end());
  std::ranges::copy(TargetNames(spec), std::back_inserter(names));
  for (const pb::ColumnEncoding& encoding : spec.encodings()) {
    // A kept text is a second view of a column, under the name that the user typed.
    if (encoding.type() != pb::ColumnEncoding::TEXT) names.push_back(encoding.source());
  }
  return names;
}

Names ColumnsOfInput(const pb::InputSpec& spec) { return DistinctNames(RivalNames(spec)); }

Names LearntColumns(const pb::InputSpec& spec) {
  Names names;
  for (const pb::ColumnEncoding& encoding : spec.encodings()) {
    if (encoding.type() != pb::ColumnEncoding::TEXT) names.push_back(encoding.source());
  }
  for (const pb::AbsentColumn& column : spec.absent()) names.push_back(column.encoding().source());
  return DistinctNames(std::move(names));
}

std::optional<std::string> FindInputColumn(const pb::InputSpec& spec, const std::string& name) {
  Names names = LearntColumns(spec);
  if (std::ranges::count(names, name) > 0) return name;
  // A feature keeps its first name when its column is respelt. The layouts criteo and ratings have
  // names of their own, which may be typed in either case.
  const bool has_own_names = spec.format() != pb::InputSpec::CSV;
  const std::string feature =
      has_own_names ? NameIndex({spec.columns().begin(), spec.columns().end()}).Resolve(name)
                    : name;
  const auto is_plain = [](const pb::ColumnEncoding& encoding) {
    return encoding.type() != pb::ColumnEncoding::CROSS && !encoding.source().empty();
  };
  for (int i = 0; i < std::min(spec.columns_size(), spec.encodings_size()); ++i) {
    if (spec.columns(i) == feature && is_plain(spec.encodings(i)))
      return spec.encodings(i).source();
  }
  for (const pb::AbsentColumn& column : spec.absent()) {
    if (column.name() == name && is_plain(column.encoding())) return column.encoding().source();
  }
  // A column that was respelt and then ignored is both absent and unused, under two spellings.
  Names absent;
  for (const pb::AbsentColumn& column : spec.absent()) absent.push_back(column.encoding().source());
  const NameIndex absent_index(std::move(absent));
  for (const std::string& other : ColumnsOfInput(spec)) {
    if (!absent_index.HasUnderSameTable(other)) names.push_back(other);
  }
  const NameIndex columns(DistinctNames(std::move(names)));
  if (!columns.Find(name)) return std::nullopt;
  return columns.Resolve(name);
}

Names DistinctNames(Names names) {
  std::ranges::sort(names);
  names.erase(std::unique(names.begin(), names.end()), names.end());
  std::erase(names, "");
  return names;
}

Names WithFolderKeys(Names header, const FolderValues& folders) {
  const NameIndex index(folders.keys.empty() ? Names() : header);
  for (const std::string& key : folders.keys) {
    if (!index.HasUnderSameTable(key)) header.push_back(key);
  }
  return header;
}

std::string ListNames(const Names& names) {
  constexpr size_t kMaxShown = 50;
  Names shown;
  for (size_t i = 0; i < std::min(names.size(), kMaxShown); ++i) shown.push_back(Excerpt(names[i]));
  return absl::StrJoin(shown, ", ");
}

std::string PathAsNamed(std::string_view url) {
  const bool is_http = url.starts_with("http://") || url.starts_with("https://");
  return is_http ? PercentDecoded(url.substr(0, url.find('?'))) : std::string(url);
}

FolderValues::FolderValues(std::string_view url) {
  const std::string path = PathAsNamed(url);
  url = path;
  for (size_t slash = 0; (slash = url.find('/')) != std::string_view::npos;
       url.remove_prefix(slash + 1)) {
    const size_t equals = url.substr(0, slash).find('=');
    if (equals == 0 || equals == std::string_view::npos) continue;
    std::string key = NameInUtf8(PercentDecoded(url.substr(0, equals)));
    const std::string value = PercentDecoded(url.substr(equals + 1, slash - equals - 1));
    const size_t place = std::ranges::find(keys, key) - keys.begin();
    if (place == keys.size()) keys.push_back(std::move(key));
    values.resize(keys.size());
    values[place] = value == "__HIVE_DEFAULT_PARTITION__" ? "" : value;
  }
}

}  // namespace nightjar
