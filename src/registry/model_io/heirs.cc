#include "registry/model_io/heirs.h"

#include <absl/container/flat_hash_map.h>

#include "data/input/encode/vector_columns.h"
#include "registry/model_io/features.h"

namespace nightjar {
namespace {

// A column's embedding, or its vector.
struct NetworkInput {
  std::string_view column;
  bool is_vector;
  size_t first_row;
  size_t width;

  bool operator==(const NetworkInput&) const = default;
};

// In the order of learn/models/deep/layout.h.
std::vector<NetworkInput> InputsOfNetwork(const pb::InputSpec& input, size_t embedding_width) {
  std::vector<NetworkInput> inputs;
  size_t rows = 0;
  const auto add = [&](int column, bool is_vector, size_t width) {
    inputs.push_back({input.columns(column), is_vector, std::exchange(rows, rows + width), width});
  };
  for (int column = 0; column < input.columns_size(); ++column) add(column, false, embedding_width);
  for (int column = 0; column < input.encodings_size(); ++column) {
    if (IsVector(input.encodings(column))) add(column, true, VectorWidth(input.encodings(column)));
  }
  return inputs;
}

}  // namespace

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
  if (old.model() != pb::JobSpec::DEEP ||
      (matrix != kFirstLayerMatrix && matrix < LayersEnd(old))) {
    return {};
  }
  const std::vector<NetworkInput> before = InputsOfNetwork(old.input(), EmbeddingWidth(job));
  const std::vector<NetworkInput> now = InputsOfNetwork(job.input(), EmbeddingWidth(job));
  if (before == now || now.empty()) return {};
  std::vector<Key> keys;
  for (const NetworkInput& input : before) {
    const auto found = std::ranges::find_if(now, [&](const NetworkInput& other) {
      return other.column == input.column && other.is_vector == input.is_vector &&
             other.width == input.width;
    });
    for (size_t i = 0; i < input.width; ++i) {
      keys.push_back(found == now.end() ? kDroppedRow : found->first_row + i);
    }
  }
  keys.push_back(now.back().first_row + now.back().width);  // The biases.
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
