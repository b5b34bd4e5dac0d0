#include "registry/model_io/warm_start.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_cat.h>
#include <spdlog/spdlog.h>

#include "job/model_base.h"
#include "job/module.h"
#include "job/shape.h"
#include "registry/model_io/features.h"
#include "registry/model_io/heirs.h"
#include "registry/model_io/initial_values.h"
#include "registry/model_io/initial_vectors.h"
#include "registry/model_io/manifest.h"
#include "registry/model_io/model_folder.h"
#include "registry/model_io/parent.h"
#include "registry/model_io/part_file.h"
#include "registry/model_io/refit_files.h"
#include "registry/model_io/row_importer.h"
#include "registry/model_io/table_size.h"

namespace nightjar {
namespace {

// A model can take over the weights of its base, as a factorization machine does those of lr.
pb::JobSpec::Model ModelAsInherited(const pb::JobSpec& old, const pb::JobSpec& job) {
  return old.model() == BaseOf(job.model()).model ? old.model() : job.model();
}

std::string DescribeKind(pb::JobSpec::Model model, const pb::JobSpec& job) {
  const bool libsvm = job.input().format() == pb::InputSpec::LIBSVM;
  return absl::AsciiStrToLower(pb::JobSpec::Model_Name(model)) + (libsvm ? " on libsvm" : "");
}

std::string DescribeShape(const pb::MatrixSpec& matrix) {
  // These two store only values, so either can start from the other.
  const std::string rule = UsesAdam(matrix)
                               ? "adam or shampoo"
                               : absl::AsciiStrToLower(pb::MatrixSpec::Rule_Name(matrix.rule()));
  return absl::StrCat(IsSparse(matrix) ? "sparse" : absl::StrCat(matrix.rows()), " rows of width ",
                      matrix.width(), matrix.bfloat16() ? " in bfloat16" : "", " under ", rule);
}

bool IsAveraged(const pb::ModuleSpec& module, int matrix) {
  const int tensor = matrix - module.tables_size();
  return tensor >= 0 && tensor < module.tensors_size() &&
         module.tensors(tensor).role() == pb::ModuleTensor::AVERAGED;
}

// A running statistic starts from the parent's result, and with empty sums. The parent's own sums
// are of a network that tonight's steps will change.
absl::Status RestartStatistic(const pb::JobSpec& old, const pb::JobSpec& job, ShardId shard,
                              int matrix, std::span<const float> row, Weights& weights) {
  constexpr Key kRow = 0;
  if (ShardMap(job).ShardOf(job.matrices(matrix), kRow) != shard) return absl::OkStatus();
  std::vector<float> values =
      StatisticOf(old.module().tensors(matrix - old.module().tables_size()), row);
  values.resize(job.matrices(matrix).width());
  return weights.Import(Plane::kValues,
                        {static_cast<MatrixId>(matrix), {&kRow, 1}, AsBytes<float>(values)});
}

absl::Status CheckSuits(const pb::JobSpec& old, const pb::JobSpec& job) {
  const auto same = [&](const std::string& what, const auto& there, const auto& here) {
    if (there == here) return absl::OkStatus();
    return absl::InvalidArgumentError(absl::StrCat("cannot start from ", job.init(), ": ", what,
                                                   " is ", there, " there, but ", here, " here"));
  };
  NJ_RETURN_IF_ERROR(same("the model", DescribeKind(old.model(), old),
                          DescribeKind(ModelAsInherited(old, job), job)));
  const bool custom = job.model() == pb::JobSpec::CUSTOM;
  // Hashed weights cannot be merged into fewer matrices, and spread entries depend on their number.
  if (!custom && (LinearMatrices(job) < LinearMatrices(old) || SpreadsEntries(old.input()))) {
    NJ_RETURN_IF_ERROR(same("the number of matrices", LinearMatrices(old), LinearMatrices(job)));
  }
  const std::vector<int> heirs = Heirs(old, job);
  for (int i = 0; i < old.matrices_size(); ++i) {
    const pb::MatrixSpec& there = old.matrices(i);
    if (heirs[i] == kNoHeir) {
      return absl::InvalidArgumentError(
          absl::StrCat("cannot start from ", job.init(), ": its matrix '", there.name(),
                       "' would be lost. Keep a [[matrix]] table of that name"));
    }
    pb::MatrixSpec here = job.matrices(heirs[i]);
    // A custom worker's keys are its own, so there may be any number of new ones.
    const bool extended = custom && !IsSparse(there) && here.rows() > there.rows();
    const bool moved = !MovedRows(old, job, i).empty();
    if (extended || moved || Doublings(there, here) > 0) here.set_rows(there.rows());
    if (IsAveraged(job.module(), i)) here.set_width(there.width());
    NJ_RETURN_IF_ERROR(same("matrix " + there.name(), DescribeShape(there), DescribeShape(here)));
  }
  const auto before = MatrixOfEachColumn(old);
  const auto now = MatrixOfEachColumn(job);
  for (const std::string& name : job.input().columns()) {
    if (!before.contains(name) || !now.contains(name)) continue;
    NJ_RETURN_IF_ERROR(same("the matrix of column " + name,
                            job.matrices(heirs[before.at(name)]).name(),
                            job.matrices(now.at(name)).name()));
  }
  return absl::OkStatus();
}

// Another version may have become current meanwhile. A copy that started from that one would differ
// from its peers without anyone noticing.
absl::StatusOr<Manifest> ReadParent(const pb::JobSpec& job) {
  absl::StatusOr<Manifest> parent = ReadParentManifest(job);
  if (!absl::IsNotFound(parent.status())) return parent;
  return absl::FailedPreconditionError(
      job.init() +
      " no longer keeps the version that this job started from; start it again with --fresh");
}

}  // namespace

absl::StatusOr<pb::JobSpec> ReadModelJob(const std::string& url) {
  NJ_ASSIGN_OR_RETURN(const Manifest manifest, ReadManifest(url));
  return manifest.index.job();
}

absl::flat_hash_map<std::string, int> MatrixOfEachColumn(const pb::JobSpec& job) {
  absl::flat_hash_map<std::string, int> matrices;
  for (int matrix = 0; matrix < job.matrices_size(); ++matrix) {
    for (const uint32_t column : job.matrices(matrix).columns()) {
      matrices[job.input().columns(static_cast<int>(column))] = matrix;
    }
  }
  for (const pb::AbsentColumn& column : job.input().absent()) {
    if (std::cmp_less(column.matrix(), job.matrices_size())) {
      matrices.try_emplace(column.name(), column.matrix());
    }
  }
  return matrices;
}

absl::StatusOr<std::string> CheckWarmStart(const pb::JobSpec& job) {
  NJ_ASSIGN_OR_RETURN(const Manifest manifest, ReadManifest(job.init()));
  NJ_RETURN_IF_ERROR(CheckSuits(manifest.index.job(), job));
  NJ_RETURN_IF_ERROR(CheckWhole(job.init(), manifest));
  return manifest.index.job().id();
}

absl::StatusOr<std::unique_ptr<Weights>> InitialWeights(const pb::JobSpec& job, ShardId shard,
                                                        Resharder* resharder) {
  NJ_ASSIGN_OR_RETURN(std::unique_ptr<Weights> weights, Weights::Create(ShapeOf(job), shard));
  if (const float bias = job.initial_bias();
      bias != 0 && ShardMap(job).ShardOf(job.matrices(kBiasMatrix), kBiasKey) == shard) {
    std::vector<float> values(job.matrices(kBiasMatrix).width());
    values[0] = bias;
    const RowBatch row{kBiasMatrix, {&kBiasKey, 1}, AsBytes<float>(values)};
    NJ_RETURN_IF_ERROR(weights->Import(Plane::kValues, row));
  }
  if (job.has_module() && job.init().empty()) {
    NJ_RETURN_IF_ERROR(ImportInitialValues(job, shard, *weights));
  }
  NJ_RETURN_IF_ERROR(ImportInitialVectors(job, shard, *weights));
  if (job.init().empty()) return weights;
  if (job.has_refit()) {
    NJ_RETURN_IF_ERROR(ImportRefit(job, shard, *weights));
    return weights;
  }
  NJ_ASSIGN_OR_RETURN(const Manifest manifest, ReadParent(job));
  const pb::JobSpec& old = manifest.index.job();
  NJ_RETURN_IF_ERROR(CheckSuits(old, job));
  for (int matrix = 0; matrix < job.matrices_size(); ++matrix) {
    if (!IsAveraged(job.module(), matrix)) continue;
    const std::vector<float> unstored(old.matrices(matrix).width());
    NJ_RETURN_IF_ERROR(RestartStatistic(old, job, shard, matrix, unstored, *weights));
  }
  RowImporter importer(old, job, shard, *weights);
  for (const PartKind kind : kPartKinds) {
    VersionRows parent(manifest.index, kind, FilesOfParent(job));
    NJ_RETURN_IF_ERROR(parent.VisitSlots(SlotRange::Of(shard, job.servers()),
                                         std::bind_front(&RowImporter::Store, &importer)));
  }
  for (const pb::ModelPart& part : manifest.index.parts()) {
    const auto import = [&](Plane plane, const RowBatch& rows) {
      const auto matrix = static_cast<int>(rows.matrix);
      if (IsAveraged(job.module(), matrix) && rows.keys.size() == 1) {
        return RestartStatistic(old, job, shard, matrix, AsSpan<float>(rows.values), *weights);
      }
      return importer.Import(part.shard(), plane, rows);
    };
    if (!importer.Needs(part.shard())) continue;
    const absl::StatusOr<bool> sorted =
        resharder != nullptr ? resharder->ReadPiece(manifest.index, part.shard(), shard, import)
                             : false;
    if (!sorted.ok()) {
      spdlog::warn("shard {} starts again from whole parts: {}", shard, sorted.status().ToString());
      weights.reset();
      return InitialWeights(job, shard);
    }
    if (*sorted) continue;
    NJ_RETURN_IF_ERROR(ReadHeadsOfPart(FilesOfParent(job), manifest.index, part.shard(), import));
  }
  weights->EndImport();
  return weights;
}

}  // namespace nightjar
