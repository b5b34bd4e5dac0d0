#include "serving/predict/stored_keys.h"

#include <set>

#include "registry/model_io/features.h"

namespace nightjar {

std::vector<Key> StoredKeys(const Model& model, MatrixId matrix, std::span<const Key> given) {
  // No hashed matrix has this many rows, and only one feature in 16 million is smaller.
  constexpr Key kLeastFeature = Key{1} << 40;
  const pb::JobSpec& job = model.job();
  std::vector<Key> keys(given.begin(), given.end());
  const bool is_layer = job.model() == pb::JobSpec::DEEP && matrix != kEmbeddingMatrix;
  if (job.model() == pb::JobSpec::CUSTOM || is_layer) return keys;
  std::set<uint64_t> tables;
  for (const pb::ColumnEncoding& encoding : job.input().encodings()) {
    if (!encoding.table().empty()) tables.insert(ColumnSeed(encoding.table()));
  }
  const ServedMatrix& stored = model.matrix(matrix);
  for (Key& key : keys) {
    if (key < kLeastFeature) continue;
    // A feature does not say which table it is from, but a table's tag changes only 16 of its bits.
    // The other 48 tell it from the values of all other columns.
    for (const uint64_t table : tables) {
      if (!stored.HasWeight(key) && stored.HasWeight(TagItem(table, key)))
        key = TagItem(table, key);
    }
    key = KeyOfFeature(key, job.matrices(static_cast<int>(matrix)).rows());
  }
  return keys;
}

}  // namespace nightjar
