#include "cli/submit/borrowed_tables.h"

#include <absl/strings/str_cat.h>
#include <absl/strings/str_join.h>
#include <absl/strings/str_split.h>

#include <iostream>
#include <set>

#include "cli/submit/paths.h"
#include "data/input/encode/column_names.h"
#include "data/input/schema/absent_columns.h"
#include "io/os/logins.h"
#include "learn/models/deep/kind.h"
#include "registry/gate/other_columns.h"
#include "registry/model_io/features.h"
#include "registry/model_io/input_history.h"

namespace nightjar {
namespace {

using pb::ColumnEncoding;

bool HasLender(const JobOptions& options) {
  return !options.init_tables.empty() && options.init.empty();
}

absl::Status RefuseLender(const JobOptions& options, const std::string& reason) {
  return absl::InvalidArgumentError(
      absl::StrCat("cannot take tables from ", PublicUrl(options.init_tables), ": ", reason));
}

absl::StatusOr<Manifest> ReadLender(const JobOptions& options) {
  NJ_ASSIGN_OR_RETURN(Manifest lender, ReadManifest(options.init_tables));
  if (lender.job().model() == options.model) return lender;
  return RefuseLender(options, options.model == pb::JobSpec::DEEP ? "it is no deep model"
                                                                  : "it holds no PyTorch module");
}

// The place among the job's --share options of the one that names the column, or -1.
int ShareOf(const std::string& column, const NameIndex& columns, const pb::InputSpec& input) {
  for (int share = 0; share < input.shares_size(); ++share) {
    const Names names = absl::StrSplit(input.shares(share), ',');
    if (columns.IsNamedIn(column, names)) return share;
  }
  return -1;
}

// The one table of a `deep` model is described as a module's are.
std::vector<pb::ModuleTable> TablesOf(const pb::ModuleSpec& module, const pb::InputSpec& input,
                                      std::optional<uint32_t> deep_width) {
  if (!deep_width) return {module.tables().begin(), module.tables().end()};
  pb::ModuleTable table;
  table.set_name(kEmbeddingsName);
  table.set_width(*deep_width);
  for (const pb::AbsentColumn& column : KnownColumns(&input)) table.add_columns(column.name());
  if (input.format() == pb::InputSpec::LIBSVM) table.add_columns(std::string(kLibsvmColumn));
  return {table};
}

// What decides the keys of a column's values.
std::pair<ColumnEncoding::Type, std::string> ReadingOf(const std::string& name,
                                                       std::span<const pb::AbsentColumn> columns) {
  const auto found = std::ranges::find(columns, name, &pb::AbsentColumn::name);
  if (found == columns.end()) return {};
  return {found->encoding().type(), found->encoding().table()};
}

Names FeatureNames(std::span<const pb::AbsentColumn> columns) {
  Names names;
  for (const pb::AbsentColumn& column : columns) names.push_back(column.name());
  return names;
}

struct TableFit {
  bool fits;
  std::string words;
};

TableFit FitTable(const pb::ModuleTable& table, const pb::InputSpec& input,
                  std::span<const pb::ModuleTable> lent, const pb::InputSpec& lent_input) {
  const auto old = std::ranges::find(lent, table.name(), &pb::ModuleTable::name);
  if (old == lent.end()) return {false, "that model has no table of this name"};
  if (old->width() != table.width()) {
    return {false,
            absl::StrCat("its width is ", old->width(), " there, but ", table.width(), " here")};
  }
  if (old->shared() != table.shared()) return {false, "it is shared in only one of the two"};
  const std::vector<pb::AbsentColumn> before = KnownColumns(&lent_input);
  const std::vector<pb::AbsentColumn> now = KnownColumns(&input);
  const NameIndex lent_features(FeatureNames(before));
  const NameIndex features(FeatureNames(now));
  Names fresh;
  for (const std::string& name : table.columns()) {
    // A feature's name seeds its keys, so a column that takes over the lender's takes that name
    // too.
    const std::string feature = features.Resolve(name);
    const bool was_there = lent_features.IsNamedIn(feature, old->columns());
    if (!was_there || ReadingOf(feature, before) != ReadingOf(feature, now)) fresh.push_back(name);
  }
  if (std::ssize(fresh) == table.columns_size()) return {false, "it has no column in common"};
  return {true, fresh.empty() ? "" : ", with new columns: " + ListNames(fresh)};
}

// Each row's label is in its embeddings already. A new network would learn to read it there, and
// would then be far too sure of other rows.
absl::Status CheckFilesAreNew(const JobOptions& options, const Manifest& lender,
                              const InputSurvey& train) {
  if (std::ranges::count(options.accept, "overlap") > 0) return absl::OkStatus();
  const absl::StatusOr<pb::InputHistory> history = ReadInputHistory(options.init_tables, lender);
  if (absl::IsNotFound(history.status()) || absl::IsDataLoss(history.status())) {
    return RefuseLender(options,
                        absl::StrCat(history.status().message(),
                                     ". If it has not learnt these rows, give --accept overlap"));
  }
  NJ_RETURN_IF_ERROR(history.status());
  KnownFiles known = FindKnownFiles(NightsOf(*history), train.files);
  if (!known.all && known.some.empty() && std::ranges::count(options.accept, "uncompared") == 0) {
    NJ_ASSIGN_OR_RETURN(const auto copies, FindRowsOfModel(train, lender.job().input(), *history));
    known = {.all = copies.any(), .some = copies.files};
  }
  if (!known.all && known.some.empty()) return absl::OkStatus();
  return RefuseLender(
      options,
      absl::StrCat("it has learnt rows of ",
                   PublicUrl(train.files[known.some.empty() ? 0 : known.some[0]].url),
                   ", so its embeddings would give those rows' labels away. Train on later rows, "
                   "name an earlier version as MODEL/versions/N.json, or give --accept overlap"));
}

}  // namespace

absl::Status TakeWidthOfLender(JobOptions& options) {
  if (!HasLender(options) || options.model != pb::JobSpec::DEEP || options.width) return {};
  NJ_ASSIGN_OR_RETURN(const Manifest lender, ReadLender(options));
  options.width = EmbeddingWidth(lender.job());
  return absl::OkStatus();
}

absl::StatusOr<std::optional<pb::InputSpec>> EncodingsOfLender(const JobOptions& options) {
  if (!HasLender(options)) return std::nullopt;
  NJ_ASSIGN_OR_RETURN(const Manifest lender, ReadLender(options));
  const std::vector<pb::AbsentColumn> columns = KnownColumns(&lender.job().input());
  // Times and vectors have the same features in every series, and each series measures its own.
  std::set<std::string> left_out;
  for (const pb::AbsentColumn& column : columns) {
    const ColumnEncoding::Type type = column.encoding().type();
    if (type == ColumnEncoding::HOUR || type == ColumnEncoding::WEEKDAY ||
        type == ColumnEncoding::VECTOR)
      left_out.insert(column.encoding().source());
  }
  // Each shared table goes to one --share, and its other columns begin anew.
  std::map<std::string, int> share_of_table{{"", -1}};
  std::map<int, std::string> table_of_share{{-1, ""}};
  const NameIndex sources(LearntColumns(lender.job().input()));
  pb::InputSpec lent;
  for (const pb::AbsentColumn& column : columns) {
    const ColumnEncoding& encoding = column.encoding();
    if (encoding.type() == ColumnEncoding::CROSS || left_out.contains(encoding.source())) continue;
    const int share = ShareOf(encoding.source(), sources, options.input);
    if (!share_of_table.contains(encoding.table()) && !table_of_share.contains(share)) {
      share_of_table[table_of_share[share] = encoding.table()] = share;
    }
    const auto table = table_of_share.find(share);
    if (table != table_of_share.end() && table->second == encoding.table())
      *lent.add_absent() = column;
  }
  return lent;
}

absl::StatusOr<BorrowedTables> ChooseBorrowedTables(const JobOptions& options,
                                                    const InputSurvey& train) {
  if (!HasLender(options)) {
    if (!options.init_tables.empty()) {
      std::cerr << "The tables go on from --init, so --init-tables is not read.\n";
    }
    return BorrowedTables();
  }
  NJ_ASSIGN_OR_RETURN(const Manifest lender, ReadLender(options));
  const pb::JobSpec& old = lender.job();
  const bool is_deep = options.model == pb::JobSpec::DEEP;
  const std::vector<pb::ModuleTable> lent =
      TablesOf(old.module(), old.input(),
               is_deep ? std::optional<uint32_t>(EmbeddingWidth(old)) : std::nullopt);
  BorrowedTables borrowed{options.init_tables, lender.index};
  borrowed.lies_in_out = IsSameFolder(FolderOf(options.init_tables), options.out);
  Names lines;
  for (const pb::ModuleTable& table :
       TablesOf(options.module, train.spec, is_deep ? options.width : std::nullopt)) {
    const bool has_from =
        std::ranges::count(options.started_tables, table.name(), &MatrixOptions::name) > 0;
    const TableFit fit = has_from ? TableFit{false, "it has a 'from'"}
                                  : FitTable(table, train.spec, lent, old.input());
    if (fit.fits) borrowed.names.push_back(table.name());
    lines.push_back(absl::StrCat("\n  '", table.name(),
                                 fit.fits ? "' is taken" : "' is not taken: ", fit.words));
  }
  if (borrowed.names.empty()) return RefuseLender(options, "none fits" + absl::StrJoin(lines, ""));
  NJ_RETURN_IF_ERROR(CheckFilesAreNew(options, lender, train));
  std::cerr << "Tables from " << PublicUrl(options.init_tables) << ":" << absl::StrJoin(lines, "")
            << '\n';
  return borrowed;
}

}  // namespace nightjar
