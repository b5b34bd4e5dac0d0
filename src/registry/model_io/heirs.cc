#include "registry/model_io/heirs.h"

#include <absl/container/flat_hash_map.h>

#include "registry/model_io/features.h"

namespace nightjar {

std::vector<int> Heirs(const pb::JobSpec& old, const pb::JobSpec& job) {
  absl::flat_hash_map<std::string_view, int> places;
  for (int i = 0; i < job.matrices_size(); ++i) places[job.matrices(i).name()] = i;
  std::vector<int> heirs;
  for (int i = 0; i < old.matrices_size(); ++i) {
    if (job.model() == pb::JobSpec::CUSTOM) {
      heirs.push_back(places.try_emplace(old.matrices(i).name(), kNoHeir).first->second);
    } else if (i < LinearMatrices(old)) {
      heirs.push_back(i < LinearMatrices(job) ? i : kNoHeir);
    } else {
      const int place = i - LinearMatrices(old) + LinearMatrices(job);
      heirs.push_back(place < job.matrices_size() ? place : kNoHeir);
    }
  }
  return heirs;
}

std::vector<Key> MovedRows(const pb::JobSpec& old, const pb::JobSpec& job, int matrix) {
  const auto& columns = job.input().columns();
  if (old.model() != pb::JobSpec::DEEP ||
      (matrix != kFirstLayerMatrix && matrix < LayersEnd(old)) ||
      std::ranges::equal(old.input().columns(), columns)) {
    return {};
  }
  const size_t width = EmbeddingWidth(job);
  std::vector<Key> keys;
  for (const std::string& name : old.input().columns()) {
    const auto found = std::ranges::find(columns, name);
    for (size_t i = 0; i < width; ++i) {
      keys.push_back(found == columns.end() ? kDroppedRow : (found - columns.begin()) * width + i);
    }
  }
  keys.push_back(columns.size() * width);  // The biases.
  keys.resize(old.matrices(matrix).rows(),
              kDroppedRow);  // Half of a cross layer has no biases' row.
  return keys;
}

float GradientGrowth(const pb::JobSpec& old, const pb::JobSpec& job) {
  // A network's workers divide by the unit.
  if (job.model() == pb::JobSpec::DEEP || job.has_module()) return 1;
  const float before = old.series().weight_unit();
  const float now = job.series().weight_unit();
  return before > 0 && now > 0 ? now / before : 1;
}

}  // namespace nightjar
