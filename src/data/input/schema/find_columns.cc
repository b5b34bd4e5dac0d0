// Collects the feature columns from the headers and the folders of the training files.
#include <absl/strings/str_cat.h>
#include <absl/strings/str_join.h>

#include <algorithm>
#include <mutex>
#include <numeric>
#include <set>

#include "data/input/encode/released_spellings.h"
#include "data/input/encode/timestamps.h"
#include "data/input/encode/values.h"
#include "data/input/encode/vector_columns.h"
#include "data/input/read/file_text.h"
#include "data/input/read/open_piece.h"
#include "data/input/schema/absent_columns.h"
#include "data/input/schema/schema.h"
#include "io/blob/parallel.h"

namespace nightjar {
namespace {

absl::StatusOr<OpenPiece> OpenFile(const pb::InputSpec& spec, const BlobInfo& file) {
  return OpenPiece::Open(spec, Labels::kRequired, WholeFiles({&file, 1}).pieces(0));
}

absl::Status InFile(const BlobInfo& file, const absl::Status& status) {
  if (status.ok()) return status;
  return absl::InvalidArgumentError(absl::StrCat(file.url, ": ", status.message()));
}

void AddColumn(const std::string& name, const std::string& source, bool optional,
               pb::InputSpec& spec) {
  spec.add_columns(name);
  pb::ColumnEncoding& encoding = *spec.add_encodings();
  encoding.set_source(source);
  encoding.set_optional(optional);
  encoding.set_reads_int128(true);
}

// Whether a file without a header would be misread if it had this one's order.
bool HasUnusualOrder(const FileLayout& layout, pb::InputSpec::Format format) {
  if (layout.header.empty()) return false;
  const bool ratings = format == pb::InputSpec::RATINGS;
  uint32_t usual = ratings ? 0 : 1;
  return layout.label->field != (ratings ? 2 : 0) ||
         std::ranges::any_of(layout.columns, [&](auto& source) { return source.field != usual++; });
}

// Files without a header are then refused, as they may be parts of one with such a header.
absl::Status NoteUnusualHeader(std::span<const BlobInfo> files, pb::InputSpec& spec) {
  // A night of criteo may have a million files, and `split` leaves the header in the first.
  constexpr size_t kMostOpenedFiles = 256;
  std::vector<uint32_t> widths(std::min(files.size(), kMostOpenedFiles));
  const auto url = [&](size_t file) -> std::string_view { return files[file].url; };
  NJ_RETURN_IF_ERROR(ForEachUrlInParallel(widths.size(), url, [&](size_t file) -> absl::Status {
    NJ_ASSIGN_OR_RETURN(const OpenPiece open, OpenFile(spec, files[file]));
    if (HasUnusualOrder(open.layout(), spec.format()))
      widths[file] = open.layout().header_names.size();
    return absl::OkStatus();
  }));
  const auto found = std::ranges::find_if(widths, [](uint32_t width) { return width > 0; });
  if (found != widths.end()) spec.set_reordered_header_fields(*found);
  return absl::OkStatus();
}

// Remembers what the first file calls the format's columns, so that later files are found by them.
absl::Status FindFixedColumns(std::span<const BlobInfo> files, pb::InputSpec& spec) {
  FileLayout layout;
  for (size_t file = 0; file < files.size() && layout.fields == 0; ++file) {
    NJ_ASSIGN_OR_RETURN(const OpenPiece open, OpenFile(spec, files[file]));
    layout = open.layout();
    if (layout.header_names.empty()) continue;
    const NameIndex header(layout.header_names);
    Names given(spec.features().begin(), spec.features().end());
    if (!spec.label().empty()) given.push_back(spec.label());
    for (const std::string& name : given) {
      NJ_RETURN_IF_ERROR(InFile(files[file], header.Require(name).status()));
    }
  }
  const Names& header = layout.header_names;
  if (header.empty() && layout.fields > 0 && !(spec.label().empty() && spec.features().empty())) {
    return absl::InvalidArgumentError(
        "--label and --features name columns, but the input has no header. Name its columns with "
        "--columns, or leave these options out");
  }
  if (!header.empty()) spec.set_label(header[*layout.label->field]);
  for (size_t column = 0; const std::string& name : FixedColumns(spec.format())) {
    AddColumn(name, header.empty() ? name : header[*layout.columns[column++].field], false, spec);
  }
  return NoteUnusualHeader(files, spec);
}

// What Parquet files say that one column holds, each with the first file to say it.
using StoredTypes = std::map<std::string, size_t>;

void NoteType(const std::string& type, size_t file, StoredTypes& types) {
  size_t& first = types.try_emplace(type, file).first->second;
  first = std::min(first, file);
}

// What the files with one list of names have in common.
struct Header {
  Names names;        // The fields, and then the keys of folders.
  size_t fields = 0;  // How many of them are fields.
  size_t first_file = 0;
  std::vector<StoredTypes> types;       // By field. Empty for text.
  std::vector<int64_t> duration_ticks;  // Likewise: the finest unit of its durations, or 0.
  std::set<size_t> real_fields;         // Those that Parquet holds as floats or decimals.
};

void NoteTypes(const ParquetFile& parquet, size_t file, Header& header) {
  header.types.resize(header.fields);
  header.duration_ticks.resize(header.fields);
  for (size_t field = 0; const FieldType& type : parquet.types()) {
    int64_t& ticks = header.duration_ticks[field];
    if (type.is_duration) ticks = std::max(ticks, type.ticks_per_second);
    using enum ValueKind;
    if (!type.all_null && (type.kind == kFloat || type.kind == kDouble || type.kind == kDecimal)) {
      header.real_fields.insert(field);
    }
    StoredTypes& types = header.types[field++];
    if (type.all_null && !type.is_list) continue;
    NoteType(type.all_null ? "lists" : DescribeType(type), file, types);
  }
}

// Refuses a column whose type differs between files, and makes a stored list a list.
absl::Status FollowStoredType(const std::string& name, StoredTypes types, bool is_given_list,
                              std::span<const BlobInfo> files, const SchemaHints& hints,
                              pb::InputSpec& spec) {
  const auto is_list = [](const auto& type) { return type.first.starts_with("lists"); };
  if (std::ranges::count_if(types, is_list) > 1) types.erase("lists");
  if (types.size() > 1) {
    const auto& [one, other] = std::pair(*types.begin(), *types.rbegin());
    return absl::InvalidArgumentError(
        absl::StrCat("the column ", Excerpt(name), " holds ", one.first, " in ",
                     files[one.second].url, ", but ", other.first, " in ", files[other.second].url,
                     ". Give it one type, or leave it out with --ignore"));
  }
  if (is_given_list || std::ranges::none_of(types, is_list)) return absl::OkStatus();
  // The separator serves when the model reads text.
  const bool known = hints.previous != nullptr && hints.previous->lists().contains(name);
  (*spec.mutable_lists())[name] = known ? hints.previous->lists().at(name) : ",";
  return absl::OkStatus();
}

// Each different header, in the order in which they first appear. Every file is opened: a column
// that only one of them has must not be lost.
absl::StatusOr<std::vector<Header>> ReadHeaders(std::span<const BlobInfo> files,
                                                const pb::InputSpec& spec,
                                                const SchemaHints& hints) {
  std::mutex mutex;
  std::map<std::pair<Names, size_t>, Header> found;
  const auto url = [&](size_t file) -> std::string_view { return files[file].url; };
  NJ_RETURN_IF_ERROR(ForEachUrlInParallel(files.size(), url, [&](size_t file) -> absl::Status {
    const absl::StatusOr<OpenPiece> open = OpenFile(spec, files[file]);
    if (hints.parquet && !(open.ok() && open->parquet))
      NJ_RETURN_IF_ERROR(RequireParquet(files[file]));
    NJ_RETURN_IF_ERROR(open.status());
    const FileLayout& layout = open->layout();
    if (layout.fields == 0) return absl::OkStatus();
    const Names names = WithFolderKeys(layout.header_names, FolderValues(files[file].url));
    const std::lock_guard lock(mutex);
    const auto [entry, is_new] = found.try_emplace({names, layout.fields});
    Header& header = entry->second;
    if (is_new) header = {names, layout.fields, file};
    header.first_file = std::min(header.first_file, file);
    if (open->parquet) NoteTypes(open->parquet->file(), file, header);
    return absl::OkStatus();
  }));
  std::vector<Header> headers;
  headers.reserve(found.size());
  for (auto& [key, header] : found) headers.push_back(std::move(header));
  std::ranges::sort(headers, {}, &Header::first_file);
  return headers;
}

// Enough columns that every field of every header is read as one of them.
Names UnionOf(const std::vector<Header>& headers) {
  Names all;
  // A new column can make an earlier file's loose match unclear, so this goes on until none is new.
  for (size_t before = SIZE_MAX; std::exchange(before, all.size()) != all.size();) {
    for (const Header& header : headers) {
      const NameIndex index(header.names, all);
      const std::set<std::string> known(all.begin(), all.end());
      std::vector<bool> is_read(header.names.size());
      for (const std::string& name : known) {
        if (const auto place = index.Find(name)) is_read[*place] = true;
      }
      for (size_t place = 0; const std::string& name : header.names) {
        if (!is_read[place++] && !known.contains(name) && !IsRowNumberName(name))
          all.push_back(name);
      }
    }
  }
  return all;
}

// What the headers say of one of the columns.
struct Presence {
  bool in_every_file = true;
  bool is_field = false;  // In some file. Otherwise it is only the key of folders.
  StoredTypes types;
  int64_t duration_ticks = 0;
  bool has_reals = false;
};

std::vector<Presence> FindPresence(const Names& all, const std::vector<Header>& headers) {
  std::vector<Presence> columns(all.size());
  for (const Header& header : headers) {
    const NameIndex index(header.names, all);
    for (size_t column = 0; column < all.size(); ++column) {
      const std::optional<uint32_t> place = index.Find(all[column]);
      columns[column].in_every_file &= place.has_value();
      if (!place || *place >= header.fields) continue;
      columns[column].is_field = true;
      if (header.types.empty()) continue;
      columns[column].has_reals |= header.real_fields.contains(*place);
      int64_t& ticks = columns[column].duration_ticks;
      ticks = std::max(ticks, header.duration_ticks[*place]);
      for (const auto& [type, file] : header.types[*place])
        NoteType(type, file, columns[column].types);
    }
  }
  return columns;
}

// Held-out files need no weight and no trials, so their layouts do not insist on them.
absl::Status RequireTargets(std::span<const BlobInfo> files, const std::vector<Header>& headers,
                            const pb::InputSpec& spec) {
  for (const Header& header : headers) {
    const NameIndex index(header.names, RivalNames(spec));
    for (const std::string& name : TargetNames(spec)) {
      if (name.empty()) continue;
      NJ_RETURN_IF_ERROR(InFile(files[header.first_file], index.Require(name).status()));
    }
    for (const std::string& name : spec.id()) {
      NJ_RETURN_IF_ERROR(InFile(files[header.first_file], index.Require(name).status()));
    }
  }
  return absl::OkStatus();
}

// The values of each key=value folder. Three folders in a row that spell a date are left out, as
// the number of a day or a month does not come back in time.
std::map<std::string, std::set<std::string>> ValuesOfFolders(std::span<const BlobInfo> files) {
  std::map<std::string, std::set<std::string>> values;
  for (const BlobInfo& file : files) {
    const FolderValues folders(file.url);
    for (size_t i = 0; i < folders.keys.size(); ++i) {
      const auto three = std::span(folders.values).subspan(i);
      if (three.size() >= 3 && three[0].starts_with("20") &&
          ParseTimestamp(absl::StrJoin(three.first(3), "-"), pb::ColumnEncoding::YYYYMMDD)) {
        i += 2;
      } else {
        values[folders.keys[i]].insert(folders.values[i]);
      }
    }
  }
  return values;
}

bool NamesDate(const std::string& text) {
  return ParseTimestamp(text, pb::ColumnEncoding::YYYYMMDD).has_value();
}

// Whether the values are dates, or hours: numbers up to 23 that reach it or have two digits.
bool AreTimes(const std::set<std::string>& values) {
  const auto is_hour = [](const std::string& text) { return ParseNumber(text, 23) >= 0; };
  const auto marks_hours = [](const std::string& text) {
    return text == "23" || (text.size() == 2 && text[0] == '0');
  };
  return (!values.empty() && std::ranges::all_of(values, NamesDate)) ||
         (std::ranges::all_of(values, is_hour) && std::ranges::any_of(values, marks_hours));
}

// Whether the model of --init read or ignored the column. Any other unknown name may be a typo.
bool WasColumn(const std::string& name, const pb::InputSpec* previous) {
  if (previous == nullptr) return false;
  Names names = LearntColumns(*previous);
  names.insert(names.end(), previous->ignore().begin(), previous->ignore().end());
  return NameIndex(DistinctNames(std::move(names))).Find(name).has_value();
}

// One night's values, such as h=10 alone, may not show it. Its rows must keep their hashes.
bool WasFolderOfTimes(const std::string& name, const pb::InputSpec* previous) {
  return previous != nullptr &&
         std::ranges::any_of(previous->encodings(), [&](const pb::ColumnEncoding& encoding) {
           return encoding.dropout() && encoding.source() == name;
         });
}

Names VectorsOf(const pb::InputSpec* previous) {
  Names names;
  for (const pb::AbsentColumn& column : KnownColumns(previous)) {
    if (IsVector(column.encoding())) names.push_back(column.name());
  }
  return names;
}

// The places among `all`, with those of the previous model first if they are to be kept.
std::vector<uint32_t> OrderOfColumns(const NameIndex& all, const SchemaHints& hints) {
  std::vector<uint32_t> order(all.names().size());
  std::iota(order.begin(), order.end(), 0);
  if (!hints.keeps_places || hints.previous == nullptr) return order;
  for (auto next = order.begin();
       const pb::ColumnEncoding& encoding : hints.previous->encodings()) {
    const auto found = std::find(next, order.end(), all.Find(encoding.source()));
    if (found != order.end()) std::rotate(next++, found, found + 1);
  }
  return order;
}

// A label, a weight or an id keeps the unit of its first durations, as a feature does.
void NoteUnitsOfTargets(const NameIndex& all, const std::vector<Presence>& presence,
                        const pb::InputSpec* previous, pb::InputSpec& spec) {
  Names names = TargetNames(spec);
  names.insert(names.end(), spec.id().begin(), spec.id().end());
  for (const std::string& name : names) {
    const std::optional<uint32_t> place = name.empty() ? std::nullopt : all.Find(name);
    if (!place) continue;
    const bool is_known = previous != nullptr && previous->duration_ticks().contains(name);
    const int64_t ticks =
        is_known ? previous->duration_ticks().at(name) : presence[*place].duration_ticks;
    if (ticks > 0) (*spec.mutable_duration_ticks())[name] = ticks;
  }
}

absl::Status FindCsvColumns(std::span<const BlobInfo> files, const SchemaHints& hints,
                            pb::InputSpec& spec) {
  NJ_ASSIGN_OR_RETURN(const std::vector<Header> headers, ReadHeaders(files, spec, hints));
  NJ_RETURN_IF_ERROR(RequireTargets(files, headers, spec));
  if (headers.empty()) return absl::OkStatus();
  // If the model has learnt both ad.id and id, and ad.id has gone, no option's ad.id means id.
  const NameIndex all(UnionOf(headers), hints.previous ? LearntColumns(*hints.previous) : Names());
  const auto places_of = [&](const auto& names, std::set<uint32_t>& places) -> absl::Status {
    for (const std::string& name : names) {
      const bool is_needed = std::ranges::count(TargetNames(spec), name) > 0;
      const bool has_gone = !all.Find(name) && WasColumn(name, hints.previous) && !is_needed;
      if (IsRowNumberName(name) || has_gone) continue;
      NJ_RETURN_IF_ERROR(InFile(files[0], all.Require(name).status()));
      places.insert(*all.Find(name));
    }
    return absl::OkStatus();
  };
  std::set<uint32_t> left_out;
  std::set<uint32_t> chosen;
  std::set<uint32_t> typed;
  NJ_RETURN_IF_ERROR(places_of(TargetNames(spec), left_out));
  const std::set<uint32_t> targets = left_out;
  for (const std::string& name : spec.ignore()) {
    if (!all.Find(name)) NJ_RETURN_IF_ERROR(places_of(Names{name}, left_out));
    for (uint32_t place = 0; place < all.names().size(); ++place) {  // It may be there twice.
      if (all.names()[place] == name || all.Find(name) == place) left_out.insert(place);
    }
  }
  NJ_RETURN_IF_ERROR(places_of(spec.features(), chosen));
  for (const auto* names : {&spec.numeric(), &spec.categorical(), &spec.timestamps()}) {
    NJ_RETURN_IF_ERROR(places_of(*names, typed));
  }
  std::set<uint32_t> lists;
  for (const auto& list : spec.lists()) NJ_RETURN_IF_ERROR(places_of(Names{list.first}, lists));
  typed.insert(lists.begin(), lists.end());
  std::set<uint32_t> vectors;
  NJ_RETURN_IF_ERROR(places_of(spec.vectors(), vectors));
  NJ_RETURN_IF_ERROR(places_of(VectorsOf(hints.previous), vectors));

  auto folders = ValuesOfFolders(files);
  const std::vector<Presence> presence = FindPresence(all.names(), headers);
  NoteUnitsOfTargets(all, presence, hints.previous, spec);
  for (const uint32_t place : OrderOfColumns(all, hints)) {
    const std::string& name = all.names()[place];
    if (left_out.contains(place) || (!spec.features().empty() && !chosen.contains(place))) {
      if (!targets.contains(place)) spec.add_unused_columns(name);
      continue;
    }
    bool optional = !presence[place].in_every_file;
    bool dropout = false;
    bool needed_to_score = optional;
    if (!presence[place].is_field) {
      const bool known = hints.previous && std::ranges::count(hints.previous->columns(), name) > 0;
      const bool varies = folders[name].size() > 1;
      if (!varies && !known && !chosen.contains(place) && !typed.contains(place)) {
        spec.add_unused_columns(name);
        continue;
      }
      // Logs are filed by time, but what is scored seldom is. Only a name can show that of day=1.
      const bool is_time =
          AreTimes(folders[name]) || IsTimeName(name) || WasFolderOfTimes(name, hints.previous);
      dropout = is_time && hints.infers_types;
      // A custom model has no average to give a row without its hour. A scored date is new anyway,
      // so it may be left out, unless its weekday has a level.
      const bool may_be_lacked = dropout || (is_time && !hints.has_day_levels &&
                                             std::ranges::all_of(folders[name], NamesDate));
      optional |= may_be_lacked;
      needed_to_score &= !may_be_lacked;
    }
    const bool is_vector = vectors.contains(place);
    NJ_RETURN_IF_ERROR(FollowStoredType(name, presence[place].types,
                                        lists.contains(place) || is_vector, files, hints, spec));
    AddColumn(name, name, optional, spec);
    // So that the sample may read Parquet's lists.
    if (is_vector) spec.mutable_encodings()->rbegin()->set_type(pb::ColumnEncoding::VECTOR);
    spec.mutable_encodings()->rbegin()->set_dropout(dropout);
    spec.mutable_encodings()->rbegin()->set_needed_to_score(needed_to_score);
    spec.mutable_encodings()->rbegin()->set_duration_ticks(presence[place].duration_ticks);
    // Writers of text spell a float in many ways, such as 1e-05, 1e-5 and 0.00001.
    if (presence[place].has_reals && !hints.keeps_texts)
      spec.mutable_encodings()->rbegin()->set_kind(pb::ColumnEncoding::NUMBERS);
  }
  for (int column = 0; const pb::ColumnEncoding& learnt : LearntEncodings(hints, spec)) {
    pb::ColumnEncoding& found = *spec.mutable_encodings(column++);
    if (learnt.duration_ticks() > 0) found.set_duration_ticks(learnt.duration_ticks());
    found.set_reads_int128(learnt.source().empty() || !KeepsInt128Bytes(learnt));
    if (!found.reads_int128()) found.clear_kind();
  }
  if (spec.columns().empty()) return absl::InvalidArgumentError("no column is left as a feature");
  constexpr int kMostColumns = 50'000;  // Each takes memory in every reader.
  if (spec.columns_size() > kMostColumns) {
    return absl::InvalidArgumentError(
        absl::StrCat("the input has ", spec.columns_size(), " columns, and at most ", kMostColumns,
                     " can be features. Choose them with --features, or use --format libsvm"));
  }
  return RequireTargets(files, headers, spec);  // Now that the other columns have claimed theirs.
}

}  // namespace

absl::Status FindColumns(std::span<const BlobInfo> files, const SchemaHints& hints,
                         pb::InputSpec& spec) {
  if (spec.format() == pb::InputSpec::LIBSVM) return absl::OkStatus();
  if (spec.format() == pb::InputSpec::CSV) return FindCsvColumns(files, hints, spec);
  return FindFixedColumns(files, spec);
}

}  // namespace nightjar
