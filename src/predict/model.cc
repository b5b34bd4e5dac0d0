#include "predict/model.h"

#include <absl/strings/str_format.h>
#include <unistd.h>

#include "blob/parallel.h"
#include "model_io/manifest.h"
#include "model_io/part_file.h"
#include "predict/key_filter.h"
#include "predict/scorer.h"
#include "predict/served_matrix.h"

namespace nightjar {
namespace {

// About what an index costs for each row, with room to grow.
constexpr double kIndexBytes = 64;

absl::StatusOr<std::vector<ServedMatrix>> AllocateMatrices(const pb::ModelIndex& index,
                                                           const KeyFilter* filter) {
  double array_bytes = 0;
  for (const pb::MatrixSpec& spec : index.job().matrices()) {
    array_bytes += static_cast<double>(spec.rows()) * static_cast<double>(RowBytes(spec));
  }
  double indexed_bytes = 0;
  double file_bytes = 0;
  for (const pb::ModelPart& part : index.parts()) {
    file_bytes += static_cast<double>(part.bytes());
    indexed_bytes += kIndexBytes * static_cast<double>(part.nonzero_rows());
  }
  if (filter != nullptr) {
    const double wanted_bytes = kIndexBytes * static_cast<double>(filter->size());
    file_bytes *= std::min(wanted_bytes / indexed_bytes, 1.0);
    indexed_bytes = std::min(wanted_bytes, indexed_bytes);
  }
  const bool direct = array_bytes <= indexed_bytes + file_bytes;
  const double needed = std::max(file_bytes / 2, direct ? array_bytes : indexed_bytes / 2);
  const auto memory = static_cast<double>(sysconf(_SC_PHYS_PAGES) * sysconf(_SC_PAGESIZE));
  const absl::Status too_large = absl::ResourceExhaustedError(
      absl::StrFormat("the model needs at least %.1f GB of memory; this machine has %.1f",
                      needed / 1e9, memory / 1e9));
  if (needed > memory) return too_large;
  std::vector<ServedMatrix> matrices;
  for (const pb::MatrixSpec& spec : index.job().matrices()) {
    if (!matrices.emplace_back(spec, direct).has_memory()) return too_large;
  }
  return matrices;
}

absl::StatusOr<std::vector<ServedMatrix>> LoadMatrices(const std::string& url,
                                                       const pb::ModelIndex& index,
                                                       const KeyFilter* filter) {
  NJ_ASSIGN_OR_RETURN(std::vector<ServedMatrix> matrices, AllocateMatrices(index, filter));
  const uint32_t shards = ShardMap(index.job()).shards();
  NJ_RETURN_IF_ERROR(ForEachInParallel(shards, [&](size_t shard) {
    const pb::ModelPart& part = index.parts(static_cast<int>(shard));
    std::vector<Key> keys;
    Bytes values;
    return ReadPart(url, index.job(), part, PartKind::kWeights, [&](Plane, const RowBatch& rows) {
      const RowBatch kept = filter != nullptr ? filter->Select(rows, shard, keys, values) : rows;
      matrices[rows.matrix].Add(kept, part.shard(), shards);
      return absl::OkStatus();
    });
  }));
  return matrices;
}

}  // namespace

absl::Status CheckPredicts(const pb::JobSpec& job) {
  const ModelKind& kind = KindOf(job.model());
  if (kind.traits().score && kind.Accepts(job)) return absl::OkStatus();
  return absl::InvalidArgumentError("only lr and mf models predict; dump shows any model");
}

absl::StatusOr<std::unique_ptr<Model>> Model::Load(const std::string& url) {
  return Load(url, [](const pb::ModelIndex&) { return std::unique_ptr<KeyFilter>(); });
}

absl::StatusOr<std::unique_ptr<Model>> Model::Load(const std::string& url,
                                                   const ChooseRows& choose) {
  NJ_ASSIGN_OR_RETURN(Manifest manifest, ReadManifest(url));
  for (;;) {
    NJ_ASSIGN_OR_RETURN(const std::unique_ptr<KeyFilter> filter, choose(manifest.index));
    auto matrices = LoadMatrices(url, manifest.index, filter.get());
    if (matrices.ok()) {
      return std::unique_ptr<Model>(new Model(manifest.index.job(), *std::move(matrices)));
    }
    // A job may have published meanwhile, and removed the parts under us.
    NJ_ASSIGN_OR_RETURN(Manifest newer, ReadManifest(url));
    if (newer.index.job().id() == manifest.index.job().id())
      return SuggestRollback(matrices.status(), url);
    manifest = std::move(newer);
  }
}

Model::Model(pb::JobSpec job, std::vector<ServedMatrix> matrices)
    : job_(std::move(job)), matrices_(std::move(matrices)) {}

Model::~Model() = default;

absl::StatusOr<std::vector<float>> Model::Predict(const Rows& rows) const {
  NJ_RETURN_IF_ERROR(CheckPredicts(job_));
  return Scorer(*this).Predict(rows);
}

ByteView Model::Row(MatrixId matrix, Key key) const { return matrices_.at(matrix).Row(key); }

void Model::ForEachRow(MatrixId matrix, const std::function<void(Key, ByteView)>& visit) const {
  matrices_.at(matrix).ForEachRow(visit);
}

void Model::Fill(const KeyedValues& part) const {
  constexpr size_t kAhead = 32;
  const ServedMatrix& matrix = matrices_[part.matrix];
  const auto values = std::get<std::span<float>>(part.values);
  const size_t count = part.keys.size();
  const size_t width = values.size() / std::max<size_t>(count, 1);
  for (size_t i = 0; i < count; ++i) {
    if (i + kAhead < count) matrix.Prefetch(part.keys[i + kAhead]);
    const float* row = AsSpan<float>(matrix.Row(part.keys[i])).data();
    values[i * width] = row[0];  // Most rows end here, and a call to copy would cost more.
    std::copy(row + 1, row + width, &values[i * width] + 1);
  }
}

}  // namespace nightjar
