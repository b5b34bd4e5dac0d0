#include "cli/forget/forgotten_values.h"

#include <absl/strings/str_cat.h>
#include <absl/strings/str_join.h>
#include <absl/strings/str_split.h>

#include "cli/forget/spellings.h"
#include "data/input/encode/column_encoder.h"
#include "data/input/encode/column_names.h"
#include "data/input/encode/values.h"
#include "data/input/schema/absent_columns.h"
#include "io/blob/parallel.h"
#include "learn/models/fm/fields.h"
#include "learn/models/mf/rating.h"
#include "registry/model_io/features.h"
#include "registry/model_io/input_history.h"
#include "registry/model_io/warm_start.h"

namespace nightjar {
namespace {

using pb::ColumnEncoding;

struct ModelColumn {
  std::string name;
  ColumnEncoding encoding;
  std::optional<MatrixId> retired_in = {};  // The matrix of a retired column.
};

// A column that the last night lacked still has its weights, and so may a retired one.
std::vector<ModelColumn> ColumnsOf(const pb::JobSpec& job) {
  std::vector<ModelColumn> columns;
  for (const pb::AbsentColumn& column : KnownColumns(&job.input())) {
    columns.push_back({column.name(), column.encoding()});
  }
  for (const pb::AbsentColumn& column : job.series().retired()) {
    columns.push_back({column.name(), column.encoding(), column.matrix()});
  }
  return columns;
}

// The version's input, in which the retired columns can be found by name too.
pb::InputSpec InputWithRetired(const Manifest& version) {
  pb::InputSpec input = version.job().input();
  input.mutable_absent()->MergeFrom(version.job().series().retired());
  return input;
}

bool Reads(const ModelColumn& column, const std::string& source) {
  return column.encoding.type() != ColumnEncoding::CROSS && column.encoding.source() == source;
}

absl::Status UnclearName(const std::string& name, const Names& columns) {
  return absl::InvalidArgumentError(absl::StrCat("'", name, "' could be the column '",
                                                 absl::StrJoin(columns, "' or '"),
                                                 "'. Give its exact name"));
}

// What each version's input calls the column that the user named. It is empty for a version without
// that column. A series may have respelt the column, so the versions need not agree to the letter.
absl::StatusOr<Names> FindSources(std::span<const Manifest* const> versions,
                                  const std::string& name) {
  Names found;
  std::vector<pb::InputSpec> inputs;
  for (const Manifest* version : versions) {
    const pb::InputSpec& input = inputs.emplace_back(InputWithRetired(*version));
    found.push_back(FindInputColumn(input, name).value_or(""));
    if (!found.back().empty()) continue;
    // A name that fits several columns finds none, but this version must not be passed over.
    Names fitting = LearntColumns(input);
    std::erase_if(fitting, [&](const std::string& one) { return !NameIndex({one}).Find(name); });
    if (!fitting.empty()) return UnclearName(name, fitting);
  }
  // If one version had both user.id and id, then a version with only id has no user.id.
  const auto is_other_column = [&](const std::string& source) {
    for (size_t i = 0; i < versions.size(); ++i) {
      if (found[i].empty() || found[i] == source) continue;
      if (FindInputColumn(inputs[i], source) == source) return true;
    }
    return false;
  };
  Names sources = found;
  for (const std::string& source : DistinctNames(found)) {
    if (is_other_column(source)) std::ranges::replace(sources, source, "");
  }
  const Names spellings = DistinctNames(sources);
  for (const std::string& one : spellings) {
    for (const std::string& other : spellings) {
      if (FoldName(one) != FoldName(other) || NameIndex({one}).Find(other)) continue;
      return UnclearName(name, {one, other});
    }
  }
  return sources;
}

bool HasKeysOfValues(const ModelColumn& column) {
  const ColumnEncoding::Type type = column.encoding.type();
  return type == ColumnEncoding::CATEGORY || type == ColumnEncoding::FLAG ||
         type == ColumnEncoding::LIST;
}

absl::Status CannotForgetIn(const Manifest& version, const std::string& why) {
  return absl::InvalidArgumentError(
      absl::StrCat("version ", version.number, why,
                   ". Train a new model on logs without those values, and delete this one"));
}

absl::Status HasCross(const Manifest& version, const std::string& cross, bool is_dropped) {
  return CannotForgetIn(
      version, absl::StrCat(is_dropped ? " still has the weights of the cross " : " has the cross ",
                            cross, ", whose keys do not tell which value they came from"));
}

absl::Status CheckHasColumns(const Manifest& version) {
  const pb::JobSpec& job = version.job();
  if (job.model() == pb::JobSpec::CUSTOM) {
    return CannotForgetIn(version, " is a custom worker's, and only that program knows its keys");
  }
  if (job.input().format() == pb::InputSpec::LIBSVM) {
    return CannotForgetIn(version, " was trained on libsvm, which has no columns");
  }
  return absl::OkStatus();
}

// The column, and those that share a table with it. Forgetting a value in one forgets it in all.
std::set<std::string> SourcesWithValuesOf(const std::string& source, const pb::JobSpec& job) {
  const std::vector<ModelColumn> columns = ColumnsOf(job);
  std::set<std::string> sources = {source};
  for (const ModelColumn& own : columns) {
    if (!Reads(own, source) || own.encoding.table().empty()) continue;
    for (const ModelColumn& other : columns) {
      if (other.encoding.table() == own.encoding.table()) sources.insert(other.encoding.source());
    }
  }
  return sources;
}

absl::Status CheckKeysCanBeListed(const Manifest& version, const std::string& source) {
  const std::vector<ModelColumn> columns = ColumnsOf(version.job());
  for (const ModelColumn& column : columns) {
    if (!Reads(column, source)) continue;
    for (const ModelColumn& cross : columns) {
      if (std::ranges::count(cross.encoding.crossed(), column.name) == 0) continue;
      return HasCross(version, cross.name, cross.retired_in.has_value());
    }
    // A range may hold one id or thousands, and no weight of it can go without changing the others.
    if (IsBucketed(column.encoding.type()) && !column.retired_in) {
      return absl::InvalidArgumentError(absl::StrCat(
          "version ", version.number, " reads '", source,
          "' as a number, and the weight of a range of numbers may be one value's alone. Train a "
          "new model with --categorical ",
          source, " on logs without those values, and delete this one"));
    }
  }
  return absl::OkStatus();
}

// Earlier releases listed no retired columns, but they recorded each night's options.
absl::Status CheckNoNightHadCross(const pb::InputHistory& history, const Manifest& version,
                                  const std::string& source) {
  const pb::InputSpec input = InputWithRetired(version);
  for (const pb::TrainedNight& night : history.nights()) {
    for (std::string_view cross : night.arguments()) {
      if (!TakePrefix(cross, "--cross=")) continue;
      const Names crossed = absl::StrSplit(std::string(cross), ':');
      const auto is_source = [&](const auto& name) {
        return FindInputColumn(input, name) == source;
      };
      if (crossed.size() > 1 && std::ranges::any_of(crossed, is_source)) {
        return HasCross(version, std::string(cross), /*is_dropped=*/true);
      }
    }
  }
  return absl::OkStatus();
}

// To recognize a night's rows, the list of inputs may keep the one value that a column then had.
absl::Status CheckNoNightKeepsValue(const pb::InputHistory& history, const Manifest& version,
                                    const std::string& source, const Names& texts) {
  for (const pb::TrainedNight& night : history.nights()) {
    pb::InputSpec input;
    if (!input.ParseFromString(night.input())) continue;
    for (const ColumnEncoding& encoding : input.encodings()) {
      for (const ColumnEncoding::EarlierValue& value : encoding.untyped_values()) {
        if (encoding.source() != source || std::ranges::count(texts, value.text()) == 0) continue;
        return CannotForgetIn(
            version, absl::StrCat(" needs ", Excerpt(value.text()),
                                  " to recognize a night on which the column had no other value"));
      }
    }
  }
  return absl::OkStatus();
}

absl::Status CheckCanForgetIn(const std::string& folder, const Manifest& version,
                              const ForgottenValues& forgotten) {
  absl::StatusOr<pb::InputHistory> history = ReadInputHistory(folder, version);
  if (IsTransient(history.status())) return history.status();
  if (!history.ok()) history = pb::InputHistory();
  for (const std::string& source :
       SourcesWithValuesOf(forgotten.sources.at(version.number), version.job())) {
    NJ_RETURN_IF_ERROR(CheckKeysCanBeListed(version, source));
    NJ_RETURN_IF_ERROR(CheckNoNightHadCross(*history, version, source));
    NJ_RETURN_IF_ERROR(CheckNoNightKeepsValue(*history, version, source, forgotten.texts));
  }
  return absl::OkStatus();
}

absl::Status NoSuchColumn(const Manifest& version, const std::string& name,
                          const std::string& source) {
  std::vector<std::string> names;
  for (const ModelColumn& column : ColumnsOf(version.job())) {
    if (Reads(column, source)) {
      return absl::InvalidArgumentError(absl::StrCat(
          "the model reads '", name, "' as a number or a time, so it has no weights of one value"));
    }
    if (HasKeysOfValues(column)) names.push_back(column.name);
  }
  return absl::InvalidArgumentError(
      absl::StrCat("the model has no column '", name,
                   "'. Its categories and lists are: ", absl::StrJoin(names, ", ")));
}

// The empty value is every row's that has none, so it is no one's to forget.
void AddFeatures(ModelColumn column, const std::vector<std::string>& values,
                 absl::flat_hash_set<Feature>& features) {
  column.encoding.clear_passing();  // An earlier night may have learnt its values.
  const ColumnEncoder encoder(column.name, column.encoding);
  const std::optional<Feature> empty = encoder.Encode("");
  for (const std::string& value : values) {
    const std::optional<Feature> feature =
        encoder.type() == ColumnEncoding::LIST ? encoder.EncodeItem(value) : encoder.Encode(value);
    if (feature && feature != empty) features.insert(*feature);
  }
}

// Follows docs/reference/model-format.md, FeatureLister and ModuleBatch.
void AddKeys(const pb::JobSpec& job, const ModelColumn& column,
             const absl::flat_hash_set<Feature>& features, ForgottenValues& forgotten) {
  const auto add = [&](MatrixId id, Feature feature) {
    const uint64_t rows = job.matrices(static_cast<int>(id)).rows();
    forgotten.keys[{id, rows}].insert(KeyOfFeature(feature, rows));
    forgotten.has_hashed_keys |= rows != 0;
  };
  const std::string& table = column.encoding.table();
  forgotten.has_shared_keys |= !table.empty();
  if (job.has_module()) {
    Names names;
    for (const ModelColumn& known : ColumnsOf(job)) names.push_back(known.name);
    const NameIndex columns(std::move(names));
    for (int id = 0; id < job.module().tables_size(); ++id) {
      const pb::ModuleTable& own = job.module().tables(id);
      if (!columns.IsNamedIn(column.name, own.columns())) continue;
      const bool is_salted = own.parts_columns() && !table.empty();
      for (const Feature feature : features) {
        add(id, own.shared() ? TagItem(0, feature)
                : is_salted  ? HashWord(ColumnSeed(column.name), feature)
                             : feature);
      }
    }
    return;
  }
  const auto matrices = MatrixOfEachColumn(job);
  const auto listed = matrices.find(column.name);
  const bool is_spread =
      column.encoding.type() == ColumnEncoding::LIST && !column.encoding.tags_items();
  const EntryMatrices of_entries(job);
  for (const Feature feature : features) {
    if (job.model() == pb::JobSpec::DEEP) {
      add(kEmbeddingMatrix, table.empty() ? feature : TagItem(ColumnSeed(table), feature));
    } else if (job.model() == pb::JobSpec::MF) {
      add(column.name == job.input().columns(0) ? kUserMatrix : kItemMatrix, feature);
    } else if (is_spread) {
      add(of_entries.Of(feature), feature);
    } else if (column.retired_in && std::cmp_less(*column.retired_in, LinearMatrices(job))) {
      add(*column.retired_in, feature);
    } else if (listed != matrices.end()) {
      add(listed->second, feature);
    }
    if (job.model() == pb::JobSpec::FM) add(FactorMatrix(job.matrices_size()), feature);
  }
}

}  // namespace

absl::StatusOr<ForgottenValues> ForgottenValues::Find(const std::string& folder,
                                                      std::span<const Manifest* const> versions,
                                                      const std::string& column,
                                                      const std::vector<std::string>& values) {
  ForgottenValues forgotten;
  std::vector<std::pair<const Manifest*, ModelColumn>> holders;
  std::map<std::string, ModelColumn> distinct;
  NJ_ASSIGN_OR_RETURN(const Names sources, FindSources(versions, column));
  for (size_t i = 0; const Manifest* version : versions) {
    const std::string& source = forgotten.sources[version->number] = sources[i++];
    NJ_RETURN_IF_ERROR(CheckHasColumns(*version));
    for (const ModelColumn& own : ColumnsOf(version->job())) {
      const bool has_unread_buckets = own.retired_in && IsBucketed(own.encoding.type());
      if (!Reads(own, source) || !(HasKeysOfValues(own) || has_unread_buckets)) continue;
      holders.emplace_back(version, own);
      distinct.try_emplace(own.name + own.encoding.SerializeAsString(), own);
    }
  }
  if (holders.empty()) return NoSuchColumn(*versions.front(), column, sources.front());
  std::vector<ColumnEncoding> encodings;
  for (const auto& [text, own] : distinct) {
    if (HasKeysOfValues(own)) encodings.push_back(own.encoding);
  }
  NJ_ASSIGN_OR_RETURN(forgotten.texts, SpellAsInLogs(values, encodings));
  NJ_RETURN_IF_ERROR(ForEachInParallel(versions.size(), [&](size_t i) {
    return CheckCanForgetIn(folder, *versions[i], forgotten);
  }));
  for (const auto& [text, own] : distinct) AddFeatures(own, forgotten.texts, forgotten.features);
  for (const auto& [version, own] : holders) {
    AddKeys(version->job(), own, forgotten.features, forgotten);
  }
  return forgotten;
}

}  // namespace nightjar
