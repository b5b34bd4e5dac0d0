// The layouts of the formats that fix their columns, criteo and ratings. Without a header, a
// column is known by its place; with one, by its name.
#include <absl/strings/ascii.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_cat.h>
#include <absl/strings/strip.h>

#include <algorithm>
#include <array>
#include <map>
#include <set>

#include "data/input/encode/column_encoder.h"
#include "data/input/encode/values.h"
#include "data/input/text/file_head.h"

namespace nightjar {
namespace {

constexpr uint32_t kCriteoIntegers = 13;
constexpr uint32_t kCriteoColumns = kCriteoIntegers + 26;

using Fits = absl::FunctionRef<bool(std::string_view line, const Syntax& syntax, uint32_t fields)>;

// Picks the separator and the number of fields that most lines fit, so that a damaged first line
// misleads nothing. Leaves the layout as it is if none fits.
absl::Status ChooseShape(const FileHead& head, std::span<const uint32_t> widths, Fits fits,
                         FileLayout& layout) {
  const std::vector<Syntax> syntaxes = head.Syntaxes();
  // Without a rival, one line that fits is enough.
  const int64_t enough = syntaxes.size() == 1 && widths.size() == 1 ? 1 : INT64_MAX;
  const auto votes_for = [&](const Syntax& syntax, uint32_t fields) {
    int64_t votes = 0;
    for (size_t line = 0; line < head.lines.size() && votes < enough; ++line) {
      votes += fits(head.lines[line], syntax, fields) ? 1 : 0;
    }
    return votes;
  };
  const int64_t decisive = (std::ssize(head.lines) + 1) / 2;
  int64_t most = 0;
  std::string rival;
  const auto consider = [&](const Syntax& syntax, uint32_t fields) {
    const int64_t votes = votes_for(syntax, fields);
    const bool is_known = syntax.separator == head.dialect.separator();
    if (votes > most || (votes == most && votes > 0 && is_known && fields == layout.fields)) {
      most = votes;
      layout.syntax = syntax;
      layout.fields = fields;
      rival.clear();
    } else if (votes == most && fields == layout.fields && syntax.separator != " ") {
      rival = syntax.separator;
    }
  };
  for (const uint32_t fields : widths) {
    if (most < decisive && head.dialect.separator_given()) consider(syntaxes[0], fields);
  }
  for (const uint32_t fields : widths) {
    if (most >= decisive) break;
    for (const Syntax& syntax : syntaxes) consider(syntax, fields);
  }
  // Values seldom hold a tab or a control character, so those win a tie.
  const std::string& chosen = layout.syntax.separator;
  if (most < decisive || rival.empty() || chosen == head.dialect.separator() || chosen[0] < ' ') {
    return absl::OkStatus();
  }
  return absl::InvalidArgumentError(absl::StrCat("its fields could be separated by ",
                                                 Excerpt(chosen), " or by ", Excerpt(rival),
                                                 ". Say which with --separator"));
}

// A TEXT column, or a number's added cuts, repeat one of the format's own. A TEXT column may also
// be in the header or a folder's name.
absl::StatusOr<ValueSource> PlaceText(const FileHead& head, const std::string& name,
                                      const FileLayout& layout) {
  Names known = FixedColumns(head.spec.format());
  if (const auto column = NameIndex(known).Find(name)) return layout.columns[*column];
  if (const auto field = NameIndex(layout.header_names).Find(name)) return ValueSource{field};
  const FolderValues folders(head.url);
  if (const auto key = NameIndex(folders.keys).Find(name)) {
    return ValueSource{.constant = folders.values[*key]};
  }
  return NameIndex(layout.header_names.empty() ? known : layout.header_names)
      .Require(name)
      .status();
}

// `places` holds each column's field, and then the label's if there is one.
absl::Status PlaceColumns(const FileHead& head, std::span<const uint32_t> places, size_t columns,
                          FileLayout& layout) {
  for (const uint32_t field : places.first(columns)) layout.columns.push_back({.field = field});
  if (head.labels == Labels::kRequired) layout.label = {.field = places.back()};
  for (const pb::ColumnEncoding& encoding : head.spec.encodings()) {
    const bool is_text = encoding.type() == pb::ColumnEncoding::TEXT;
    if (!is_text && !(encoding.added() && IsBucketed(encoding.type()))) continue;
    const std::string& name = is_text ? encoding.source() : NameOfSource(encoding, head.spec);
    NJ_ASSIGN_OR_RETURN(ValueSource source, PlaceText(head, name, layout));
    layout.fields = std::max(layout.fields, source.field.value_or(0) + 1);
    layout.columns.push_back(std::move(source));
  }
  return absl::OkStatus();
}

// What the training files called this column.
std::string StoredName(const pb::InputSpec& spec, int column) {
  if (column < spec.encodings_size()) return spec.encodings(column).source();
  return column < spec.features_size() ? spec.features(column) : "";
}

bool IsIndexName(const std::string& name) {
  const std::string folded = FoldName(name);
  return IsRowNumberName(name) || folded == "id" || folded == "index" || folded == "rowid";
}

// Finds all of Criteo's columns under their usual names or under those of the training files.
std::vector<uint32_t> FindCriteoNames(const pb::InputSpec& spec, const NameIndex& index) {
  const Names usual = FixedColumns(pb::InputSpec::CRITEO);
  std::vector<uint32_t> places;
  for (const bool stored : {true, false}) {
    places.clear();
    for (int column = 0; column < std::ssize(usual); ++column) {
      const std::string name = stored ? StoredName(spec, column) : usual[column];
      if (const auto place = index.Require(name); place.ok()) places.push_back(*place);
    }
    if (places.size() == kCriteoColumns) break;
  }
  return places;
}

// Columns that are read by position cannot have been sorted by name, as in int_10, int_2.
absl::Status CheckNumbersAscend(const Names& names, std::span<const uint32_t> places) {
  std::map<std::string, std::pair<uint64_t, uint32_t>> last_of_stem;  // Its number and its place.
  for (const uint32_t place : places) {
    const std::string& name = names[place];
    const size_t digits = name.find_last_not_of("0123456789") + 1;
    uint64_t number = 0;
    if (!absl::SimpleAtoi(name.substr(digits), &number)) continue;
    auto& last = last_of_stem[name.substr(0, digits)];
    if (number < last.first) {
      return absl::InvalidArgumentError(absl::StrCat(
          "the columns are read by position, but ", Excerpt(names[last.second]), " comes before ",
          Excerpt(name), ". Put them in Criteo's order, or name them I1 to I13 and C1 to C26"));
    }
    last = {number, place};
  }
  return absl::OkStatus();
}

absl::StatusOr<std::vector<uint32_t>> PlaceCriteoHeader(const FileHead& head, const Names& names) {
  const NameIndex index(names);
  std::vector<uint32_t> places = FindCriteoNames(head.spec, index);
  const bool by_name = places.size() == kCriteoColumns;
  const bool in_order = std::ranges::is_sorted(places);
  std::vector<uint32_t> others;
  for (uint32_t field = 0; field < names.size(); ++field) {
    const bool placed = by_name && std::ranges::count(places, field) > 0;
    if (!placed && !IsIndexName(names[field])) others.push_back(field);
  }
  std::optional<uint32_t> label;
  for (const std::string& name : Names{head.spec.label(), "label", "click", "clicked", "target"}) {
    if (!label && !name.empty()) label = index.Find(name);
  }
  if (!label && others.size() == (by_name ? 1 : kCriteoColumns + 1)) label = others[0];
  if (!by_name) {  // Under names of its own, the columns must be in the usual order.
    std::erase(others, label);
    if (!in_order || others.size() != kCriteoColumns) {
      return absl::InvalidArgumentError(
          absl::StrCat("the header does not name I1 to I13 and C1 to C26; it has ",
                       ListNames(names), ". Use --format csv for other columns"));
    }
    NJ_RETURN_IF_ERROR(CheckNumbersAscend(names, others));
    places = others;
  }
  if (label) places.push_back(*label);
  if (label || head.labels == Labels::kIgnored) return places;
  return absl::InvalidArgumentError(
      "the header has no column 'label'; name the label with --label");
}

constexpr size_t kRoles = 3;  // The user, the item and the rating.
using Roles = std::array<std::optional<uint32_t>, kRoles>;

// The fields that a header names as the training files did, or else in the usual words.
Roles FindRatingsNames(const pb::InputSpec& spec, const Names& names) {
  static const std::array<Names, kRoles> kWords{
      Names{"user", "u", "customer", "cust", "reviewer", "member", "visitor", "profile"},
      Names{"item", "i", "movie", "product", "book", "asin", "isbn", "business", "song", "track"},
      Names{"rating", "ratings", "bookrating", "overall", "stars", "starrating", "score"}};
  const NameIndex index(names, RivalNames(spec));
  Roles roles;
  for (int role = 0; role < std::ssize(roles); ++role) {
    const std::string stored = role < 2 ? StoredName(spec, role) : spec.label();
    if (!stored.empty()) roles[role] = index.Find(stored);
  }
  for (size_t role = 0; role < kRoles; ++role) {
    for (const std::string& word : kWords[role]) {
      // rating_id is a table's key, and no rating.
      for (const std::string& name : {role < 2 ? word + "id" : word, word}) {
        const std::optional<uint32_t> field = index.Find(name);
        if (!roles[role] && std::ranges::count(roles, field) == 0) roles[role] = field;
      }
    }
  }
  return roles;
}

bool IsNumber(const std::string& text) { return ParseNumber(text, 1e300).has_value(); }

bool NamesTwoRoles(const FileHead& head, const Names& values) {
  const Roles roles = FindRatingsNames(head.spec, values);
  return std::count(roles.begin(), roles.end(), std::nullopt) <= 1;
}

// For a header in words of its own: they stand above numbers, and do not look like ids.
bool StandsAboveNumbers(const FileHead& head, size_t line, const Syntax& syntax,
                        const Names& values) {
  if (!std::ranges::all_of(values, [](auto& name) { return name.empty() || IsName(name); }))
    return false;
  const auto has_digit = [](const std::string& name) {
    return std::ranges::any_of(name, absl::ascii_isdigit);
  };
  const bool worded = std::ranges::none_of(values, has_digit);
  if (line + 1 == head.lines.size()) return worded && values.size() > 2;
  std::vector<size_t> numbers(values.size());
  for (const std::string_view below : std::span(head.lines).subspan(line + 1)) {
    const Names row = ValuesOf(below, syntax);
    for (size_t field = 0; field < std::min(row.size(), values.size()); ++field) {
      numbers[field] += IsNumber(row[field]) ? 1 : 0;
    }
  }
  const auto mostly = [&](size_t count) { return 4 * count > 3 * (head.lines.size() - line - 1); };
  return worded ? std::ranges::any_of(numbers, mostly) : std::ranges::all_of(numbers, mostly);
}

// A header settles the separator too. A title may come before it, but no row.
void FindRatingsHeader(const FileHead& head, size_t fewest_fields, FileLayout& layout) {
  const std::vector<Syntax> syntaxes = head.Syntaxes();
  bool has_numbers = false;
  bool may_follow_rows = false;
  for (size_t line = 0; line < head.lines.size() && !has_numbers; ++line) {
    const bool needs_usual_names = may_follow_rows;
    for (const Syntax& syntax : syntaxes) {
      const Names values = ValuesOf(head.lines[line], syntax);
      const bool is_prose = syntax.separator == " " && line + 1 < head.lines.size() &&
                            values.size() != CountFields(head.lines[line + 1], syntax);
      if (is_prose || values.size() < fewest_fields) continue;
      const bool numbered = std::ranges::any_of(values, IsNumber);
      const bool is_header =
          numbered ? values[0].empty() && IsNumbering(values)
                   : NamesTwoRoles(head, values) ||
                         (!needs_usual_names && StandsAboveNumbers(head, line, syntax, values));
      if (is_header) {
        layout.syntax = syntax;
        head.TakeHeader(head.lines[line], layout);
        return;
      }
      has_numbers |= numbered;
      may_follow_rows = true;
    }
  }
}

// A row number in front would make the user of the item, and the item of the rating. So a file
// that does not name its user is refused if its first field never repeats and its fourth could be
// the rating.
absl::Status RefuseRowNumbers(const FileHead& head, const Syntax& syntax) {
  constexpr size_t kFewestLinesToTell = 10;
  std::set<std::string> firsts;
  for (std::string_view text = head.lines[0]; text.find('\n') != kNone;) {
    const Names values = ValuesOf(text, syntax);
    text.remove_prefix(text.find('\n') + 1);
    if (values.size() <= kRoles || !ParseNumber(values[kRoles], kMaxRating)) continue;
    if (!firsts.insert(values[0]).second) return absl::OkStatus();
  }
  if (firsts.size() < kFewestLinesToTell) return absl::OkStatus();
  return absl::InvalidArgumentError(
      "its first field never repeats, so it could be a row number. Name the columns, as with "
      "--columns n,user,item,rating or, under a header, --features USER,ITEM and --label RATING");
}

// R writes a name in front of each row, and none for it in the header. Other writers leave the last
// column unnamed. So only --columns can say which the header lacks.
absl::Status NameSurplusFields(const FileHead& head, FileLayout& layout) {
  std::map<size_t, size_t> lines_of_width;
  size_t lines = 0;
  for (const std::string_view line : head.lines) {
    if (line.data() < head.text.data() + layout.data_begin) continue;
    const Names values = ValuesOf(line, layout.syntax);
    // A last separator may only end the line.
    ++lines_of_width[values.size() - (!values.empty() && values.back().empty() ? 1 : 0)];
    ++lines;
  }
  const auto& given = head.spec.field_names();
  for (const auto& [width, count] : lines_of_width) {
    if (width <= layout.header_names.size() || 4 * count < 3 * lines) continue;
    if (width != static_cast<size_t>(given.size())) {
      return absl::InvalidArgumentError(
          absl::StrCat("its header has ", layout.header_names.size(), " names, but its rows have ",
                       width, " fields. Name them all with --columns, such as n,user,item,rating"));
    }
    layout.header_names.assign(given.begin(), given.end());
  }
  return absl::OkStatus();
}

// `split` leaves the header in the first part only, and the others then have its order.
absl::Status RefuseHeadlessPart(const FileHead& head, const FileLayout& layout) {
  const auto is_as_wide = [&](std::string_view line) {
    return CountFields(line, layout.syntax) == head.spec.reordered_header_fields();
  };
  if (!layout.header_names.empty() || head.spec.reordered_header_fields() == 0 ||
      2 * std::ranges::count_if(head.lines, is_as_wide) < std::ssize(head.lines)) {
    return absl::OkStatus();
  }
  return absl::InvalidArgumentError(
      "it has no header, and the training files had the columns in an unusual order, or one that "
      "--columns gave. Say which order it has with --columns");
}

// Roles that no name settles go in order to the other columns, if that leaves no doubt.
absl::StatusOr<std::vector<uint32_t>> PlaceRatingsHeader(const FileHead& head, const Names& names) {
  Roles roles = FindRatingsNames(head.spec, names);
  const size_t needed = head.labels == Labels::kRequired ? kRoles : 2;
  const auto missing = std::count(roles.begin(), roles.begin() + needed, std::nullopt);
  std::vector<uint32_t> others;
  std::vector<uint32_t> ids;
  for (uint32_t field = 0; field < names.size(); ++field) {
    const std::string& name = names[field];
    if (std::ranges::count(roles, field) > 0 || IsRowNumberName(name)) continue;
    (IsIndexName(name) ? ids : others).push_back(field);
  }
  if (std::ssize(others) < missing) others.insert(others.begin(), ids.begin(), ids.end());
  std::vector<uint32_t> places;
  auto other = others.begin();
  for (size_t role = 0; role < kRoles; ++role) {
    if (!roles[role] && other != others.end()) roles[role] = *other++;
    if (roles[role]) places.push_back(*roles[role]);
  }
  const uint32_t first = IsRowNumberName(names[0]) ? 1 : 0;
  const auto may_be_time = [&](uint32_t field) { return IsTimeName(names[field]); };
  const bool usual = places == std::vector{first, first + 1, first + 2} &&
                     std::none_of(others.begin(), other, may_be_time);
  if (std::ssize(others) >= missing && (missing == 0 || other == others.end() || usual)) {
    return places;
  }
  return absl::InvalidArgumentError(
      absl::StrCat("cannot tell the user, the item and the rating among ", ListNames(names),
                   ". Name them with --features USER,ITEM and --label RATING"));
}

}  // namespace

absl::StatusOr<FileLayout> CriteoLayout(const FileHead& head) {
  FileLayout layout{.syntax = {"\t", head.dialect.quote()}, .fields = kCriteoColumns + 1};
  for (const Syntax& syntax : head.Syntaxes()) {
    const Names first = ValuesOf(head.lines[0], syntax);
    if (first.size() < kCriteoColumns || head.dialect.header() == pb::Dialect::NO) continue;
    const bool numbered = IsNumbering(first);
    const bool has_names =
        !absl::ascii_isdigit(first[0][0]) && std::ranges::count_if(first, IsName) >= kCriteoColumns;
    if (!numbered && !has_names && head.dialect.header() != pb::Dialect::YES) continue;
    layout.syntax = syntax;
    head.TakeHeader(head.lines[0], layout);
    if (numbered) {  // The numbers say no more than the order does.
      Names& names = layout.header_names;
      std::ranges::copy(FixedColumns(pb::InputSpec::CRITEO), names.end() - kCriteoColumns);
      if (names.size() > kCriteoColumns + (first[0].empty() ? 1 : 0)) {
        *(names.end() - kCriteoColumns - 1) = "label";
      }
    }
    break;
  }
  if (layout.header.empty()) {
    layout.header_names.assign(head.spec.field_names().begin(), head.spec.field_names().end());
    std::vector<uint32_t> widths{layout.fields};
    if (!layout.header_names.empty()) widths[0] = layout.fields = layout.header_names.size();
    if (head.labels == Labels::kIgnored) widths.push_back(kCriteoColumns);
    const auto fits = [](std::string_view line, const Syntax& syntax, uint32_t fields) {
      return CountFields(line, syntax) == fields;
    };
    // Should no line fit, the damage is reported under the separator that the lines do have.
    for (size_t most = 1; const Syntax& syntax : head.Syntaxes()) {
      const size_t fields = CountFields(head.lines[0], syntax);
      if (fields > most) layout.syntax = syntax;
      most = std::max(most, fields);
    }
    NJ_RETURN_IF_ERROR(ChooseShape(head, widths, fits, layout));
    if (layout.fields != layout.header_names.size()) layout.header_names.clear();
  }
  NJ_RETURN_IF_ERROR(RefuseHeadlessPart(head, layout));
  std::vector<uint32_t> places;
  if (layout.header_names.empty()) {
    const uint32_t first = layout.fields - kCriteoColumns;
    for (uint32_t field = first; field < layout.fields; ++field) places.push_back(field);
    if (first > 0) places.push_back(0);
  } else {
    layout.fields = layout.header_names.size();
    NJ_ASSIGN_OR_RETURN(places, PlaceCriteoHeader(head, layout.header_names));
  }
  NJ_RETURN_IF_ERROR(PlaceColumns(head, places, kCriteoColumns, layout));
  return layout;
}

absl::StatusOr<FileLayout> RatingsLayout(const FileHead& head) {
  FileLayout layout{.syntax = {",", head.dialect.quote()},
                    .multiline = true,
                    .fields = kRoles,
                    .allows_more_fields = true};
  const auto is_rating = [](const std::string& text) {
    return ParseNumber(text, kMaxRating).has_value();
  };
  const auto fits = [&](std::string_view line, const Syntax& syntax, uint32_t fields) {
    const Names values = ValuesOf(line, syntax);
    if (values.size() < fields) return false;
    return fields == 2 || std::ranges::any_of(values, is_rating);
  };
  std::vector<uint32_t> widths{kRoles};
  if (head.labels == Labels::kIgnored) widths.push_back(2);
  if (head.dialect.header() == pb::Dialect::YES) {
    layout.syntax = head.WidestSyntax();
    head.TakeHeader(head.lines[0], layout);
  } else if (head.dialect.header() == pb::Dialect::UNSTATED) {
    FindRatingsHeader(head, widths.back(), layout);
  }
  if (layout.header.empty()) {
    NJ_RETURN_IF_ERROR(ChooseShape(head, widths, fits, layout));
    if (layout.fields == kRoles) {
      layout.header_names.assign(head.spec.field_names().begin(), head.spec.field_names().end());
    }
    NJ_RETURN_IF_ERROR(RefuseHeadlessPart(head, layout));
  } else {
    NJ_RETURN_IF_ERROR(NameSurplusFields(head, layout));
  }
  std::vector<uint32_t> places{0, 1, 2};
  places.resize(layout.fields);
  if (!layout.header_names.empty()) {
    NJ_ASSIGN_OR_RETURN(places, PlaceRatingsHeader(head, layout.header_names));
  }
  if (places[0] == 0 && !FindRatingsNames(head.spec, layout.header_names)[0]) {
    NJ_RETURN_IF_ERROR(RefuseRowNumbers(head, layout.syntax));
  }
  layout.fields = std::ranges::max(places) + 1;
  NJ_RETURN_IF_ERROR(PlaceColumns(head, places, 2, layout));
  return layout;
}

absl::StatusOr<FileLayout> MapFixedColumns(const FileHead& head, FileLayout layout) {
  const bool ratings = head.spec.format() == pb::InputSpec::RATINGS;
  NJ_ASSIGN_OR_RETURN(
      const std::vector<uint32_t> places,
      (ratings ? PlaceRatingsHeader : PlaceCriteoHeader)(head, layout.header_names));
  NJ_RETURN_IF_ERROR(PlaceColumns(head, places, ratings ? 2 : kCriteoColumns, layout));
  return layout;
}

Names FixedColumns(pb::InputSpec::Format format) {
  if (format == pb::InputSpec::RATINGS) return {"user", "item"};
  Names names;
  for (uint32_t i = 0; format == pb::InputSpec::CRITEO && i < kCriteoColumns; ++i) {
    names.push_back(i < kCriteoIntegers ? absl::StrCat("I", i + 1)
                                        : absl::StrCat("C", i + 1 - kCriteoIntegers));
  }
  return names;
}

}  // namespace nightjar
