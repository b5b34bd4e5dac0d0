#include "cli/submit/vector_options.h"

#include <absl/strings/str_cat.h>

#include <iostream>

#include "cli/submit/borrowed_tables.h"
#include "data/input/encode/column_names.h"
#include "learn/models/deep/feature_lister.h"
#include "learn/models/deep/kind.h"
#include "learn/models/torch/module_batch.h"
#include "registry/model_io/warm_start.h"

namespace nightjar {
namespace {

absl::StatusOr<StartedMatrix> MatrixOfCustomWorker(const MatrixOptions& table,
                                                   const JobOptions& options,
                                                   const pb::InputSpec& input) {
  if (table.rule == pb::MatrixSpec::WINDOW_ADAGRAD &&
      table.l1.value_or(options.l1.value_or(0)) > 0) {
    return absl::InvalidArgumentError(
        absl::StrCat("matrix '", table.name,
                     "' cannot have both 'from' and l1, which would shrink its vectors"));
  }
  StartedMatrix matrix{
      .keys = std::vector<StartedMatrix::KeyOfValue>(PlainColumns(input), std::identity())};
  matrix.spec.set_name(table.name);
  matrix.spec.set_rows(table.size.value_or(0));
  matrix.spec.set_width(table.width);
  matrix.spec.set_rule(table.rule);
  matrix.spec.set_bfloat16(table.bfloat16 &&
                           IsEmbedding(matrix.spec));  // Others are refused later.
  return matrix;
}

StartedMatrix EmbeddingTable(const std::string& name, uint32_t width, const pb::InputSpec& input) {
  StartedMatrix matrix{.keys = std::vector<StartedMatrix::KeyOfValue>(PlainColumns(input))};
  matrix.spec.set_name(name);
  matrix.spec.set_width(width);
  matrix.spec.set_rule(pb::MatrixSpec::ROWWISE_ADAGRAD);
  matrix.spec.set_bfloat16(true);
  return matrix;
}

StartedMatrix TableOfDeep(const JobOptions& options, const pb::InputSpec& input) {
  StartedMatrix matrix = EmbeddingTable(
      kEmbeddingsName, 1 + options.width.value_or(DefaultEmbeddingWidth(input)), input);
  matrix.spec.set_bias_values(1);
  const auto lister = std::make_shared<const FeatureLister>(input);
  for (int column = 0; column < PlainColumns(input); ++column) {
    if (IsVector(input.encodings(column))) continue;
    matrix.keys[column] = [=](Feature feature) { return lister->InTable(column, feature); };
  }
  return matrix;
}

StartedMatrix TableOfModule(pb::ModuleTable table, const pb::InputSpec& input) {
  table.set_parts_columns(true);  // As in every new series.
  StartedMatrix matrix = EmbeddingTable(table.name(), table.width(), input);
  const NameIndex columns({input.columns().begin(), input.columns().end()});
  for (const std::string& name : table.columns()) {
    const uint32_t column = columns.Find(name).value_or(UINT32_MAX);
    if (column >= matrix.keys.size()) continue;
    matrix.keys[column] = [keys = ModuleKeys(table, input, static_cast<int>(column))](
                              Feature feature) { return keys.Of(feature); };
  }
  return matrix;
}

absl::StatusOr<StartedMatrix> FindStartedMatrix(const MatrixOptions& table,
                                                const JobOptions& options,
                                                const pb::InputSpec& input) {
  if (options.model == pb::JobSpec::CUSTOM) return MatrixOfCustomWorker(table, options, input);
  const bool is_deep = options.model == pb::JobSpec::DEEP;
  if (is_deep && table.name == kEmbeddingsName) return TableOfDeep(options, input);
  Names names;
  if (is_deep) names.emplace_back(kEmbeddingsName);
  for (const pb::ModuleTable& own : options.module.tables()) {
    if (own.name() == table.name) return TableOfModule(own, input);
    names.push_back(own.name());
  }
  return absl::InvalidArgumentError(absl::StrCat(
      "a [[matrix]] names '", table.name, "', but the model's tables are ", ListNames(names)));
}

}  // namespace

absl::StatusOr<InitialRows> OpenVectors(const JobOptions& options, const InputSurvey& train) {
  InitialRows rows;
  std::optional<pb::JobSpec> parent;
  for (const MatrixOptions& table : options.started_tables) {
    if (!parent && !options.init.empty()) {
      NJ_ASSIGN_OR_RETURN(parent, ReadModelJob(options.init));
    }
    if (parent && std::ranges::count(parent->matrices(), table.name, &pb::MatrixSpec::name) > 0) {
      std::cerr << "Matrix '" << table.name
                << "' goes on from --init, so its 'from' is not read.\n";
      continue;
    }
    NJ_ASSIGN_OR_RETURN(const StartedMatrix matrix, FindStartedMatrix(table, options, train.spec));
    NJ_ASSIGN_OR_RETURN(rows.files.emplace_back(),
                        VectorSource::Open(table.from, matrix, train.spec));
  }
  NJ_ASSIGN_OR_RETURN(rows.tables, ChooseBorrowedTables(options, train));
  const bool has_rows = !rows.files.empty() || !rows.tables.names.empty();
  if (has_rows && options.model == pb::JobSpec::DEEP && options.epochs > 1) {
    return absl::InvalidArgumentError(
        "--model deep starts its embeddings afresh in each epoch, which would lose those of 'from' "
        "or --init-tables. Give --epochs 1");
  }
  return rows;
}

absl::StatusOr<bool> HasOtherVectors(const JobOptions& options, const pb::JobSpec& job) {
  const auto& sources = job.vectors().sources();
  for (const MatrixOptions& table : options.started_tables) {
    if (!sources.contains(table.name)) continue;
    const absl::StatusOr<uint64_t> digest = VectorSource::DigestOf(table.from);
    if (IsTransient(digest.status())) return digest.status();
    if (digest.ok() && *digest != sources.at(table.name)) return true;
  }
  return false;
}

}  // namespace nightjar
