#include "serving/predict/model.h"

#include <absl/strings/str_format.h>
#include <unistd.h>

#include "io/blob/parallel.h"
#include "learn/models/formula.h"
#include "registry/model_io/manifest.h"
#include "registry/model_io/part_file.h"
#include "serving/predict/key_filter.h"

namespace nightjar {
namespace {

// About what an index costs for each row, with room to grow.
constexpr double kIndexBytes = 64;

ServedMatrix::Layout ChooseLayout(const pb::JobSpec& job, const pb::MatrixSpec& spec, bool direct) {
  if (IsEmbedding(spec)) return ServedMatrix::Layout::kSorted;
  if (IsSparse(spec) || spec.init_scale() > 0) return ServedMatrix::Layout::kIndexed;
  if (direct) return ServedMatrix::Layout::kArray;
  const bool hashed = CheckPredicts(job).ok() && RowBytes(spec) == sizeof(float);
  return hashed ? ServedMatrix::Layout::kThin : ServedMatrix::Layout::kIndexed;
}

absl::StatusOr<std::vector<ServedMatrix>> AllocateMatrices(const pb::ModelIndex& index,
                                                           const KeyFilter* filter) {
  double array_bytes = 0;
  for (const pb::MatrixSpec& spec : index.job().matrices()) {
    if (spec.init_scale() > 0) continue;
    array_bytes += static_cast<double>(spec.rows()) * static_cast<double>(RowBytes(spec));
  }
  double indexed_bytes = 0;
  double file_bytes = 0;
  double sorted_bytes = 0;  // Of embedding tables, which the other two leave out.
  double rows = 0;
  for (const pb::ModelPart& part : index.parts()) {
    const uint64_t head_bytes = FileOf("", part, PartKind::kWeights).head_bytes();
    file_bytes += static_cast<double>(head_bytes);
    sorted_bytes += static_cast<double>(part.bytes() - head_bytes);
    rows += static_cast<double>(part.nonzero_rows());
    indexed_bytes += kIndexBytes * static_cast<double>(part.nonzero_rows() - part.ids());
  }
  if (filter != nullptr && rows > 0) {
    const double wanted = std::min(static_cast<double>(filter->size()) / rows, 1.0);
    for (double* bytes : {&file_bytes, &sorted_bytes, &indexed_bytes}) *bytes *= wanted;
  }
  const bool direct = array_bytes <= indexed_bytes + file_bytes;
  const double needed =
      sorted_bytes + std::max(file_bytes / 2, direct ? array_bytes : indexed_bytes / 2);
  const auto memory = static_cast<double>(sysconf(_SC_PHYS_PAGES) * sysconf(_SC_PAGESIZE));
  const absl::Status too_large = absl::ResourceExhaustedError(
      absl::StrFormat("the model needs at least %.1f GB of memory; this machine has %.1f",
                      needed / 1e9, memory / 1e9));
  if (needed > memory) return too_large;
  std::vector<ServedMatrix> matrices;
  for (const pb::MatrixSpec& spec : index.job().matrices()) {
    matrices.emplace_back(spec, ShardMap(index.job()), ChooseLayout(index.job(), spec, direct),
                          NoiseOf(index.job(), matrices.size()));
    if (!matrices.back().has_memory()) return too_large;
  }
  return matrices;
}

absl::StatusOr<std::vector<ServedMatrix>> LoadMatrices(const std::string& url,
                                                       const pb::ModelIndex& index,
                                                       const KeyFilter* filter, size_t threads) {
  NJ_ASSIGN_OR_RETURN(std::vector<ServedMatrix> matrices, AllocateMatrices(index, filter));
  const uint32_t shards = ShardMap(index.job()).shards();
  NJ_RETURN_IF_ERROR(ForEachInParallel(
      shards,
      [&](size_t shard) {
        const pb::ModelPart& part = index.parts(static_cast<int>(shard));
        std::vector<Key> keys;
        Bytes values;
        return ReadWeightsFile(FileOf(url, part, PartKind::kWeights), index.job(), part.shard(),
                               [&](const RowBatch& rows) {
                                 const RowBatch kept =
                                     filter != nullptr ? filter->Select(rows, shard, keys, values)
                                                       : rows;
                                 matrices[rows.matrix].Add(kept, part.shard());
                                 return absl::OkStatus();
                               });
      },
      threads));
  const auto seal = [&](size_t matrix) {
    matrices[matrix].Seal();
    if (matrices[matrix].has_memory()) return absl::OkStatus();
    return absl::ResourceExhaustedError("there is no memory for the model");
  };
  NJ_RETURN_IF_ERROR(ForEachInParallel(matrices.size(), seal, threads));
  return matrices;
}

}  // namespace

absl::Status CheckPredicts(const pb::JobSpec& job) {
  if (job.has_module()) {
    return absl::InvalidArgumentError(
        "only its own code can score a PyTorch module: see nightjar.torch.load");
  }
  const auto holds_floats = [&](const pb::MatrixSpec& matrix) {
    return matrix.rule() != pb::MatrixSpec::INTEGER_SUM &&
           (!matrix.bfloat16() || job.model() == pb::JobSpec::DEEP);
  };
  const FormulaKind* formula = FormulaOf(job.model());
  const bool fits = formula != nullptr && formula->accepts(job);
  if (fits && std::ranges::all_of(job.matrices(), holds_floats)) return absl::OkStatus();
  return absl::InvalidArgumentError(
      "only lr, fm, deep and mf models predict; dump shows any model");
}

ScoreType ScoreTypeOf(const pb::JobSpec& job) {
  const FormulaKind* formula = FormulaOf(job.model());
  return formula != nullptr ? formula->score : ScoreType::kLogOdds;
}

absl::StatusOr<std::unique_ptr<Model>> Model::Load(const std::string& url) {
  return Load(url, [](const pb::ModelIndex&) { return std::unique_ptr<KeyFilter>(); });
}

absl::StatusOr<std::unique_ptr<Model>> Model::Load(const std::string& url, const ChooseRows& choose,
                                                   size_t threads) {
  std::unique_ptr<Model> model(new Model);
  absl::Status chosen;  // Its failure is no fault of the model's files.
  NJ_RETURN_IF_ERROR(ReadCurrentModel(url, [&](const Manifest& manifest) -> absl::Status {
    const absl::StatusOr<std::unique_ptr<KeyFilter>> filter = choose(manifest.index);
    chosen = filter.status();
    if (!chosen.ok()) return absl::OkStatus();
    model->job_ = manifest.job();
    model->version_ = manifest.number;
    NJ_ASSIGN_OR_RETURN(model->matrices_,
                        LoadMatrices(url, manifest.index, filter->get(), threads));
    return absl::OkStatus();
  }));
  NJ_RETURN_IF_ERROR(chosen);
  return model;
}

}  // namespace nightjar
