#include "data/input/text/given_columns.h"

#include <absl/strings/str_cat.h>

#include <algorithm>
#include <map>

#include "data/input/encode/labels.h"

namespace nightjar {
namespace {

// What one field holds below the first line.
struct FieldBelow {
  // Whether a value that it has not had is unlikely.
  bool is_closed() const {
    constexpr int kOften = 5;
    return !counts.empty() &&
           std::ranges::all_of(counts, [](const auto& value) { return value.second >= kOften; });
  }

  std::map<std::string, int> counts;
  bool repeats_first = false;
  bool has_numbers = false;
  bool has_words = false;
};

std::vector<FieldBelow> LookBelow(const FileHead& head, const Syntax& syntax) {
  const Names first = ValuesOf(head.lines[0], syntax);
  std::vector<FieldBelow> fields(first.size());
  for (std::string_view text = head.lines[0]; text.find('\n') != kNone;) {
    text.remove_prefix(text.find('\n') + 1);
    const Names row = ValuesOf(WithoutByteOrderMark(text), syntax);
    if (row.size() != first.size() || row == first) continue;
    for (size_t field = 0; field < row.size(); ++field) {
      if (IsMissingNumber(row[field])) continue;
      ++fields[field].counts[row[field]];
      fields[field].repeats_first |= row[field] == first[field];
      (IsName(row[field]) ? fields[field].has_words : fields[field].has_numbers) = true;
    }
  }
  return fields;
}

}  // namespace

std::vector<Names> FieldsWithoutHeader(const FileHead& head) {
  const pb::InputSpec& spec = head.spec;
  std::vector<Names> omissions{{}};
  if (head.labels == Labels::kIgnored) {
    omissions.push_back({spec.label(), spec.weight(), spec.trials()});
    omissions.push_back({spec.label()});
  } else {
    omissions.push_back({spec.weight()});
  }
  std::vector<Names> choices;
  for (const Names& omitted : omissions) {
    std::erase_if(choices.emplace_back(spec.field_names().begin(), spec.field_names().end()),
                  [&](const std::string& name) {
                    return !name.empty() && std::ranges::count(omitted, name) > 0;
                  });
  }
  return choices;
}

// A row's values come back in their fields, and a header's names do not. But a column may hold its
// own name, as with the labels click and view, so a given name that comes back proves nothing.
absl::StatusOr<bool> BeginsWithHeader(const FileHead& head, const Syntax& syntax) {
  const Names first = NamesInUtf8(ValuesOf(head.lines[0], syntax));
  const NameIndex given({head.spec.field_names().begin(), head.spec.field_names().end()});
  const auto is_given = [&](const std::string& name) { return given.Find(name).has_value(); };
  const auto is_no_name = [](const std::string& name) { return !name.empty() && !IsName(name); };
  const int64_t named = std::ranges::count_if(first, is_given);
  if (std::ranges::any_of(first, is_no_name)) return false;
  if (named == std::ssize(first)) return true;
  if (named < 2) return false;
  const std::vector<Names> choices = FieldsWithoutHeader(head);
  const auto columns = std::ranges::find(choices, first.size(), &Names::size);
  if (columns == choices.end()) return true;

  const std::vector<FieldBelow> below = LookBelow(head, syntax);
  const ClickReader clicks(head.spec);
  const std::optional<uint32_t> label = NameIndex(*columns).Find(head.spec.label());
  // Of the given names that are not known as values of their fields.
  int lone_names = 0;
  bool names_own_column = false;
  // Of the other words.
  bool has_value = false;
  bool has_other_name = false;
  bool has_stranger = false;
  for (size_t field = 0; field < first.size(); ++field) {
    if (first[field].empty()) continue;
    const bool heads_numbers = below[field].has_numbers && !below[field].has_words;
    const bool is_click = field == label && clicks.has_positive() && clicks.Read(first[field]) > 0;
    if (!is_given(first[field])) {
      has_value |= below[field].repeats_first || is_click;
      has_other_name |= heads_numbers;
      has_stranger |= below[field].is_closed();
    } else if (!below[field].repeats_first && !is_click) {
      const bool is_own = given.Find(first[field]) == given.Find((*columns)[field]);
      if (is_own && heads_numbers) return true;
      if (field == label && !clicks.Read(first[field])) return true;
      ++lone_names;
      names_own_column |= is_own;
    }
  }
  if (has_value && !names_own_column) return false;
  if (!has_value && (has_other_name || lone_names > 1)) return true;
  if (lone_names == 0 && !has_stranger) return false;
  return absl::InvalidArgumentError(absl::StrCat(
      "the first line, ", ListNames(first),
      ", could be a header or a row. If it is a header, give its names to --columns. If it is a "
      "row, put a header above it"));
}

}  // namespace nightjar
