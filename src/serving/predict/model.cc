#include "serving/predict/model.h"

#include <absl/strings/str_format.h>
#include <unistd.h>

#include "data/input/encode/raw_numbers.h"
#include "io/blob/parallel.h"
#include "job/outputs.h"
#include "learn/models/formula.h"
#include "registry/model_io/manifest.h"
#include "registry/model_io/version_rows.h"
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

// About what share of the stored rows the filter keeps.
double WantedShare(const pb::ModelIndex& index, const KeyFilter* filter) {
  double rows = 0;
  for (const pb::ModelPart& part : index.parts()) rows += static_cast<double>(part.nonzero_rows());
  if (filter == nullptr || rows == 0) return 1;
  return std::min(static_cast<double>(filter->size()) / rows, 1.0);
}

// `sorted_bytes` is what the copies of embedding tables would take if all rows were `wanted`.
absl::StatusOr<std::vector<ServedMatrix>> AllocateMatrices(const pb::ModelIndex& index,
                                                           const MappedWeights& mapped,
                                                           double sorted_bytes, double wanted) {
  double array_bytes = 0;
  for (MatrixId matrix = 0; const pb::MatrixSpec& spec : index.job().matrices()) {
    if (mapped.Holds(matrix++) || spec.init_scale() > 0) continue;
    array_bytes += static_cast<double>(spec.rows()) * static_cast<double>(RowBytes(spec));
  }
  double indexed_bytes = 0;
  double file_bytes = 0;
  for (const pb::ModelPart& part : index.parts()) {
    file_bytes += static_cast<double>(part.has_layout() ? part.layout().head_bytes()
                                                        : part.bytes() + part.spared_bytes());
    indexed_bytes += kIndexBytes * static_cast<double>(part.nonzero_rows() - part.ids());
  }
  for (double* bytes : {&file_bytes, &sorted_bytes, &indexed_bytes}) *bytes *= wanted;
  const bool direct = array_bytes <= indexed_bytes + file_bytes;
  const double needed =
      sorted_bytes + std::max(file_bytes / 2, direct ? array_bytes : indexed_bytes / 2);
  const auto memory = static_cast<double>(sysconf(_SC_PHYS_PAGES) * sysconf(_SC_PAGESIZE));
  const absl::Status too_large = absl::ResourceExhaustedError(
      absl::StrFormat("the model needs at least %.1f GB of memory; this machine has %.1f",
                      needed / 1e9, memory / 1e9));
  if (mapped.size() == 0 && needed > memory) return too_large;
  std::vector<ServedMatrix> matrices;
  for (const pb::MatrixSpec& spec : index.job().matrices()) {
    const ServedMatrix::Layout layout = mapped.Holds(matrices.size())
                                            ? ServedMatrix::Layout::kRanked
                                            : ChooseLayout(index.job(), spec, direct);
    matrices.emplace_back(spec, ShardMap(index.job()), layout,
                          NoiseOf(index.job(), matrices.size()));
    if (!matrices.back().has_memory()) return too_large;
  }
  return matrices;
}

}  // namespace

absl::Status CheckPredicts(const pb::JobSpec& job) {
  if (job.has_module()) {
    return absl::InvalidArgumentError(
        "only its own code can score a PyTorch module: see nightjar.torch.load and serve");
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

Names ScoredLabels(const pb::JobSpec& job) {
  Names labels = LabelsOfOutputs(job.input());
  if (job.input().outputs().empty()) {
    labels.insert(labels.end(), job.module().labels().begin(), job.module().labels().end());
  }
  return labels;
}

absl::StatusOr<std::unique_ptr<Model>> Model::Load(const std::string& url,
                                                   const LoadOptions& options) {
  const auto all_rows = [](const pb::ModelIndex&) { return std::unique_ptr<KeyFilter>(); };
  return Load(url, all_rows, options);
}

absl::StatusOr<std::unique_ptr<Model>> Model::Load(const std::string& url, const ChooseRows& choose,
                                                   const LoadOptions& options) {
  std::unique_ptr<Model> model(new Model);
  absl::Status chosen;  // Its failure is no fault of the model's files.
  NJ_RETURN_IF_ERROR(ReadCurrentModel(url, [&](const Manifest& manifest) -> absl::Status {
    const absl::StatusOr<std::unique_ptr<KeyFilter>> filter = choose(manifest.index);
    chosen = filter.status();
    if (!chosen.ok()) return absl::OkStatus();
    return model->LoadWeights(url, manifest, filter->get(), options);
  }));
  NJ_RETURN_IF_ERROR(chosen);
  NJ_RETURN_IF_ERROR(model->PrepareScoring(options));
  return model;
}

absl::StatusOr<std::unique_ptr<Model>> Model::LoadRows(const std::string& url,
                                                       const Manifest& version,
                                                       const KeyFilter& filter) {
  std::unique_ptr<Model> model(new Model);
  NJ_RETURN_IF_ERROR(model->LoadWeights(url, version, &filter, {}));
  NJ_RETURN_IF_ERROR(model->PrepareScoring({}));
  return model;
}

absl::Status Model::LoadWeights(const std::string& url, const Manifest& version,
                                const KeyFilter* filter, const LoadOptions& options) {
  const Model none;
  const Model& earlier = options.earlier != nullptr ? *options.earlier : none;
  job_ = version.job();
  version_ = version.number;
  const bool maps = options.maps && filter == nullptr;
  NJ_ASSIGN_OR_RETURN(tables_,
                      OpenTables::Open(url, version.index, earlier.tables_, maps, options.threads));
  weights_ =
      maps ? MappedWeights::Open(url, version.index, options.least_mapped_weights, earlier.weights_)
           : MappedWeights();
  return LoadMatrices(url, version.index, filter, options.threads);
}

absl::Status Model::PrepareScoring(const LoadOptions& options) {
  if (CheckPredicts(job_).ok()) {
    formulas_ = std::make_shared<FormulaPool>(job_, matrices_);
  } else if (job_.has_module() && options.module_formula) {
    NJ_ASSIGN_OR_RETURN(std::unique_ptr<Formula> formula, options.module_formula(*this));
    formulas_ = std::make_shared<FormulaPool>(job_, matrices_, std::move(formula));
    module_input_ = WithNumbersOf(job_.module(), job_.input());
  } else {
    return absl::OkStatus();
  }
  encoders_ = MakeScoringEncoders(input());
  for (const ColumnEncoder& encoder : encoders_) plain_encoders_.emplace_back(encoder);
  return absl::OkStatus();
}

absl::Status Model::LoadMatrices(const std::string& url, const pb::ModelIndex& index,
                                 const KeyFilter* filter, size_t threads) {
  const size_t shards = index.parts_size();
  if (weights_.size() > 0) {
    const auto check = [&](size_t shard) { return weights_.Check(job_, shard); };
    absl::Status status = ForEachInParallel(shards, check, threads);
    if (!status.ok() && !absl::IsOutOfRange(status)) return status;
    if (!status.ok()) weights_.GiveUp(std::move(status));
  }
  const double wanted = WantedShare(index, filter);
  NJ_ASSIGN_OR_RETURN(
      matrices_,
      AllocateMatrices(index, weights_, static_cast<double>(tables_.copied_bytes()), wanted));
  const auto copy = [&](size_t shard) {
    std::vector<Key> keys;
    Bytes values;
    VersionRows version(index, PartKind::kWeights, InModelFolder(url));
    return version.VisitHead(shard, [&](Plane plane, const RowBatch& rows) {
      if (plane != Plane::kValues) return absl::DataLossError("it holds optimizer state");
      if (weights_.Holds(rows.matrix)) return absl::OkStatus();
      const RowBatch kept = filter != nullptr ? filter->Select(rows, shard, keys, values) : rows;
      matrices_[rows.matrix].Add(kept, shard);
      return absl::OkStatus();
    });
  };
  if (weights_.size() < matrices_.size()) {
    NJ_RETURN_IF_ERROR(ForEachInParallel(shards, copy, threads));
  }
  NJ_RETURN_IF_ERROR(tables_.Check(filter, wanted, threads));
  const auto seal = [&](size_t id) {
    ServedMatrix& matrix = matrices_[id];
    if (IsEmbedding(job_.matrices(static_cast<int>(id)))) matrix.SetRows(tables_.RowsOf(id));
    if (weights_.Holds(id)) matrix.SetRows(weights_.WeightsOf(id));
    matrix.Seal();
    return matrix.has_memory() ? absl::OkStatus() : NoMemoryForModel();
  };
  NJ_RETURN_IF_ERROR(ForEachInParallel(matrices_.size(), seal, threads));
  mappings_.clear();
  tables_.AppendMappings(mappings_);
  weights_.AppendMappings(mappings_);
  return CheckIntact();
}

absl::Status Model::CheckIntact() const {
  if (mappings_.empty() || LeasedMapping::AllAreIntact()) return absl::OkStatus();
  for (const LeasedMapping* mapping : mappings_) NJ_RETURN_IF_ERROR(mapping->CheckIntact());
  return absl::OkStatus();
}

}  // namespace nightjar
