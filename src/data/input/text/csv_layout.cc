// The layout of a file with any columns, which a header or --columns names.
#include <absl/strings/match.h>
#include <absl/strings/str_cat.h>

#include <algorithm>
#include <set>

#include "data/input/encode/lacked_folder.h"
#include "data/input/encode/values.h"
#include "data/input/text/file_head.h"

namespace nightjar {
namespace {

// Where a file has each column: in its header, or in a folder's name.
class Sources {
 public:
  Sources(const Names& header, const FileHead& head)
      : fields_(header.size()),
        folders_(head.url),
        index_(WithFolderKeys(header, folders_), RivalNames(head.spec)) {}

  bool Has(const std::string& name) const { return index_.Find(name).has_value(); }

  absl::StatusOr<ValueSource> Require(const std::string& name) const {
    NJ_ASSIGN_OR_RETURN(const uint32_t place, index_.Require(name));
    if (place < fields_) return ValueSource{.field = place};
    const auto key = std::ranges::find(folders_.keys, index_.names()[place]);
    return ValueSource{.constant = folders_.values[key - folders_.keys.begin()]};
  }

 private:
  size_t fields_;
  FolderValues folders_;
  NameIndex index_;
};

// Whether the line could be the header: it names the label or, where files need none, a feature.
bool NamesKnownColumn(const FileHead& head, const Names& values) {
  const pb::InputSpec& spec = head.spec;
  // A row has the "name" 0 or true wherever it has that value.
  const bool is_value = ParseNumber(spec.label(), 1e300) || ParseTruth(spec.label());
  if (is_value && spec.field_names().empty() && !IsNumbering(values) &&
      head.labels == Labels::kRequired) {
    return false;
  }
  if (std::ranges::count(values, spec.label()) > 0) return values.size() > 1;
  const NameIndex index(values);
  if (index.Find(spec.label())) return values.size() > 1;
  if (head.labels == Labels::kRequired) {
    // With the label in a folder's name, any line of names will do.
    return NameIndex(FolderValues(head.url).keys).Find(spec.label()) && values.size() > 1 &&
           std::ranges::all_of(values, IsName);
  }
  return std::ranges::any_of(spec.encodings(), [&](const pb::ColumnEncoding& encoding) {
    return index.Find(encoding.source()).has_value();
  });
}

// Under --columns a file may still have a header. But a row may hold some of the names too, as with
// the label click in the column click.
absl::StatusOr<bool> IsHeaderOfGivenColumns(const FileHead& head, const Syntax& syntax,
                                            const Names& first) {
  const pb::InputSpec& spec = head.spec;
  const NameIndex given({spec.field_names().begin(), spec.field_names().end()});
  std::set<uint32_t> named;
  for (const std::string& value : first) {
    if (const auto place = given.Find(value); place && !value.empty()) named.insert(*place);
  }
  if (named.empty()) return false;
  if (named.size() + std::ranges::count(given.names(), "") == given.names().size()) return true;
  if (first.size() != given.names().size()) {  // It is no sound row.
    return named.size() >= std::min<size_t>(first.size(), 2);
  }
  if (named.size() == 1) {
    const uint32_t place = *named.begin();
    const auto has_it = [&](const auto& line) {
      const Names values = ValuesOf(line, syntax);
      return place < values.size() && values[place] == first[place];
    };
    const bool is_value = given.Find(first[place]) != place ||
                          std::ranges::count(spec.positive(), first[place]) > 0 ||
                          std::ranges::count_if(head.lines, has_it) > 1;
    if (is_value) return false;
  }
  return absl::InvalidArgumentError(
      absl::StrCat("the first line, ", ListNames(first),
                   ", could be a header or a row. Give --header yes or --header no"));
}

// A model that was trained under --columns may be given such a file by a call that lacks them. Its
// first row may then hold the names of all the features, among other values.
absl::Status RefuseRowOfTrainingFile(const FileHead& head, const Names& first) {
  const NameIndex known(RivalNames(head.spec));
  const auto is_known = [&](const std::string& name) { return name.empty() || known.Find(name); };
  if (first.size() != head.spec.reordered_header_fields() || std::ranges::all_of(first, is_known)) {
    return absl::OkStatus();
  }
  return absl::InvalidArgumentError(absl::StrCat(
      "the first line, ", ListNames(first),
      ", could be a header or a row. Give --header yes, or --columns and --header no"));
}

// The header is the first line that names a column that we know of. Lines above it are a title.
absl::StatusOr<std::optional<FileLayout>> FindHeader(const FileHead& head) {
  const bool has_names = !head.spec.field_names().empty();
  const bool may_lack_header = has_names || head.spec.reordered_header_fields() > 0;
  for (const std::string_view line : head.lines) {
    const bool is_first = line.data() == head.lines[0].data();
    std::optional<FileLayout> found;
    for (const Syntax& syntax : head.Syntaxes()) {
      if (found && syntax.separator == " ") continue;
      const Names values = NamesInUtf8(ValuesOf(line, syntax));
      const bool is_prose = syntax.separator == " " &&
                            (!is_first || (head.lines.size() > 1 &&
                                           CountFields(head.lines[1], syntax) != values.size()));
      if (is_prose || !(has_names || NamesKnownColumn(head, values))) continue;
      if (found && found->header_names.size() >= values.size()) continue;
      if (has_names) {
        NJ_ASSIGN_OR_RETURN(const bool is_header, IsHeaderOfGivenColumns(head, syntax, values));
        if (!is_header) continue;
      } else {
        NJ_RETURN_IF_ERROR(RefuseRowOfTrainingFile(head, values));
      }
      found = FileLayout{.syntax = syntax};
      head.TakeHeader(line, *found);
    }
    if (found || may_lack_header) return found;
  }
  return std::optional<FileLayout>();
}

// The syntax under which most lines have this many fields. The survey may not have settled the
// quoting yet, so the separator may fit under any.
std::optional<Syntax> SyntaxWithFields(const FileHead& head, size_t fields) {
  for (const auto quote : {head.dialect.quote(), pb::Dialect::BACKSLASH, pb::Dialect::ESCAPED}) {
    std::optional<Syntax> best;
    int64_t most = 0;
    for (const Syntax& syntax : head.Syntaxes()) {
      const int64_t votes = std::ranges::count_if(head.lines, [&](std::string_view line) {
        return CountFields(line, {syntax.separator, quote}) == fields;
      });
      if (votes > most) best = syntax;
      most = std::max(most, votes);
    }
    if (2 * most >= std::ssize(head.lines)) return best;
  }
  return std::nullopt;
}

absl::StatusOr<FileLayout> LayoutWithoutHeader(const FileHead& head) {
  const Names names(head.spec.field_names().begin(), head.spec.field_names().end());
  if (const std::optional<Syntax> syntax = SyntaxWithFields(head, names.size())) {
    return MapColumns(head, {.syntax = *syntax, .header_names = names});
  }
  return absl::InvalidArgumentError(
      absl::StrCat("--columns names ", names.size(), " columns, but the first line has ",
                   CountFields(head.lines[0], head.WidestSyntax()), " fields"));
}

absl::Status ExplainMissingHeader(const FileHead& head) {
  const pb::InputSpec& spec = head.spec;
  const Names first = ValuesOf(head.lines[0], head.WidestSyntax());
  const bool labelled = head.labels == Labels::kRequired || spec.encodings().empty();
  const std::string& wanted = labelled ? spec.label() : spec.encodings(0).source();
  if (first.size() == 1 && NameIndex(first).Find(wanted)) {
    return absl::InvalidArgumentError("the header has only one column");
  }
  const auto is_number = [](const std::string& text) { return ParseNumber(text, 1e300); };
  if (std::ranges::any_of(first, [&](auto& text) { return is_number(text) || ParseTruth(text); })) {
    return absl::InvalidArgumentError(
        absl::StrCat("there seems to be no header, as the first line is ", ListNames(first),
                     ". Name the columns with --columns"));
  }
  return absl::InvalidArgumentError(
      absl::StrCat(NameIndex(first).Require(wanted).status().message(),
                   first.size() == 1 ? ". If that is several names, give --separator" : ""));
}

}  // namespace

absl::StatusOr<FileLayout> MapColumns(const FileHead& head, FileLayout layout) {
  const pb::InputSpec& spec = head.spec;
  const Sources sources(layout.header_names, head);
  layout.multiline = true;
  layout.fields = layout.header_names.size();
  if (head.labels == Labels::kRequired) {
    NJ_ASSIGN_OR_RETURN(layout.label, sources.Require(spec.label()));
    // Held-out files need neither. The survey checks that training files have them.
    if (!spec.weight().empty() && sources.Has(spec.weight())) {
      NJ_ASSIGN_OR_RETURN(layout.weight, sources.Require(spec.weight()));
    }
    if (!spec.trials().empty() && sources.Has(spec.trials())) {
      NJ_ASSIGN_OR_RETURN(layout.trials, sources.Require(spec.trials()));
    }
  }
  for (const pb::ColumnEncoding& encoding : spec.encodings()) {
    ValueSource& source = layout.columns.emplace_back();
    if (encoding.optional() && !sources.Has(encoding.source())) continue;
    if (encoding.dropout() && !sources.Has(encoding.source())) {
      return absl::InvalidArgumentError(absl::StrCat(
          sources.Require(encoding.source()).status().message(), RemedyForLackedFolder(encoding)));
    }
    NJ_ASSIGN_OR_RETURN(source, sources.Require(encoding.source()));
  }
  return layout;
}

absl::StatusOr<FileLayout> CsvLayout(const FileHead& head) {
  const bool has_names = !head.spec.field_names().empty();
  if (head.dialect.header() == pb::Dialect::NO) {
    if (has_names) return LayoutWithoutHeader(head);
    return absl::InvalidArgumentError("--header no needs --columns, to name the fields");
  }
  if (head.dialect.header() == pb::Dialect::YES) {
    FileLayout layout{.syntax = head.WidestSyntax()};
    head.TakeHeader(head.lines[0], layout);
    return MapColumns(head, std::move(layout));
  }
  NJ_ASSIGN_OR_RETURN(std::optional<FileLayout> header, FindHeader(head));
  if (!header && has_names) return LayoutWithoutHeader(head);
  absl::StatusOr<FileLayout> layout =
      header ? MapColumns(head, *std::move(header)) : ExplainMissingHeader(head);
  // A scored file needs no label, so any row with one column's name may have passed for a header.
  if (layout.ok() || !head.dialect.held_out() ||
      absl::StrContains(layout.status().message(), "--columns")) {
    return layout;
  }
  return absl::InvalidArgumentError(absl::StrCat(
      layout.status().message(), ". If the file has no header, name its fields with --columns"));
}

}  // namespace nightjar
