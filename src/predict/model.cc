#include "predict/model.h"

#include <absl/strings/str_format.h>
#include <unistd.h>

#include <cmath>

#include "blob/parallel.h"
#include "model_io/features.h"
#include "model_io/manifest.h"
#include "model_io/part_file.h"
#include "predict/key_filter.h"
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

float FirstValue(ByteView row) { return AsSpan<float>(row)[0]; }

// Rows may come from a user's own code.
bool IsWellFormed(const Rows& rows, size_t columns) {
  const auto whole = [&](const auto& column) { return column.size() == rows.size(); };
  if (columns > 0)
    return rows.columns.size() == columns && std::ranges::all_of(rows.columns, whole);
  return whole(rows.row_ends) && std::ranges::is_sorted(rows.row_ends) &&
         rows.row_ends.back() <= std::min(rows.features.size(), rows.values.size());
}

}  // namespace

absl::Status CheckPredicts(const pb::JobSpec& job) {
  const bool factorization = job.model() == pb::JobSpec::MF && job.matrices_size() >= 2 &&
                             job.input().columns_size() == 2 &&
                             job.matrices(kUserMatrix).width() == job.matrices(kItemMatrix).width();
  if (job.model() == pb::JobSpec::LR || factorization) return absl::OkStatus();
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
    if (newer.index.job().id() == manifest.index.job().id()) return matrices.status();
    manifest = std::move(newer);
  }
}

Model::Model(pb::JobSpec job, std::vector<ServedMatrix> matrices)
    : job_(std::move(job)), matrices_(std::move(matrices)) {}

Model::~Model() = default;

absl::StatusOr<std::vector<float>> Model::Score(const Rows& rows) const {
  NJ_RETURN_IF_ERROR(CheckPredicts(job_));
  if (rows.size() == 0) return std::vector<float>();
  if (!IsWellFormed(rows, job_.input().columns_size())) {
    return absl::InvalidArgumentError("the rows do not have the model's columns");
  }
  return job_.model() == pb::JobSpec::MF ? Ratings(rows) : Margins(rows);
}

absl::StatusOr<std::vector<float>> Model::Predict(const Rows& rows) const {
  NJ_ASSIGN_OR_RETURN(std::vector<float> scores, Score(rows));
  if (job_.model() == pb::JobSpec::LR) {
    for (float& score : scores) score = 1 / (1 + std::exp(-score));
  }
  return scores;
}

ByteView Model::Row(MatrixId matrix, Key key) const { return matrices_.at(matrix).Row(key); }

void Model::ForEachRow(MatrixId matrix, const std::function<void(Key, ByteView)>& visit) const {
  matrices_.at(matrix).ForEachRow(visit);
}

std::vector<float> Model::Margins(const Rows& rows) const {
  std::vector<float> margins(rows.size(), FirstValue(Row(kBiasMatrix, kBiasKey)));
  for (size_t index = 0; const pb::MatrixSpec& spec : job_.matrices()) {
    const ServedMatrix& matrix = matrices_[index++];
    const uint64_t size = spec.rows();
    for (const uint32_t column : spec.columns()) {
      const std::vector<Feature>& features = rows.columns[column];
      for (const Feature feature : features) matrix.Prefetch(KeyOfFeature(feature, size));
      for (size_t i = 0; i < features.size(); ++i) {
        margins[i] += FirstValue(matrix.Row(KeyOfFeature(features[i], size)));
      }
    }
  }
  if (job_.input().columns_size() > 0) return margins;
  for (size_t i = 0, entry = 0; i < rows.size(); ++i) {
    for (; entry < rows.row_ends[i]; ++entry) {
      const Feature feature = rows.features[entry];
      const MatrixId matrix = MatrixOfFeature(feature, job_.matrices_size());
      const Key key = KeyOfFeature(feature, job_.matrices(static_cast<int>(matrix)).rows());
      margins[i] += rows.values[entry] * FirstValue(matrices_[matrix].Row(key));
    }
  }
  return margins;
}

std::vector<float> Model::Ratings(const Rows& rows) const {
  const auto find_rows = [&](MatrixId matrix) {
    const uint64_t size = job_.matrices(static_cast<int>(matrix)).rows();
    std::vector<std::span<const float>> found;
    found.reserve(rows.size());
    for (const Feature id : rows.columns[matrix])
      matrices_[matrix].Prefetch(KeyOfFeature(id, size));
    for (const Feature id : rows.columns[matrix]) {
      PrefetchFar(found.emplace_back(AsSpan<float>(Row(matrix, KeyOfFeature(id, size)))).data());
    }
    return found;
  };
  const auto users = find_rows(kUserMatrix);
  const auto items = find_rows(kItemMatrix);
  const float mean = FirstValue(Row(kBiasMatrix, kBiasKey));
  std::vector<float> ratings(rows.size());
  for (size_t i = 0; i < rows.size(); ++i) {
    ratings[i] = PredictRating(job_, mean, users[i], items[i]);
  }
  return ratings;
}

}  // namespace nightjar
