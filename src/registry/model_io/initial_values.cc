#include "registry/model_io/initial_values.h"

#include <cstring>

#include "core/protocol/shard_map.h"
#include "io/blob/blob.h"
#include "job/module.h"
#include "registry/model_io/checked_file.h"
#include "registry/model_io/job_files.h"

namespace nightjar {

absl::Status WriteInitialValues(const std::string& values, pb::JobSpec& job) {
  uint64_t count = 0;
  for (const pb::ModuleTensor& tensor : job.module().tensors()) {
    count += tensor.rows() * tensor.width();
  }
  if (values.size() != count * sizeof(float)) {
    return absl::InvalidArgumentError("the program's initial values do not fit its tensors");
  }
  job.mutable_module()->set_initial_checksum(FileChecksum(values));
  return WriteChecked(InitialValuesUrl(job), values);
}

absl::Status ImportInitialValues(const pb::JobSpec& job, ShardId shard, Weights& weights) {
  NJ_ASSIGN_OR_RETURN(const std::string stored, ReadBlob(InitialValuesUrl(job)));
  if (FileChecksum(stored) != job.module().initial_checksum()) {
    return absl::DataLossError(InitialValuesUrl(job) +
                               " is damaged; start the job again with --fresh");
  }
  const ShardMap map(job);
  const char* next = stored.data();
  for (int tensor = 0; tensor < job.module().tensors_size(); ++tensor) {
    const MatrixId id = MatrixOfTensor(job.module(), tensor);
    const pb::MatrixSpec& matrix = job.matrices(static_cast<int>(id));
    const size_t row_bytes = matrix.width() * sizeof(float);
    std::vector<Key> keys;
    std::vector<float> values;
    for (Key key = 0; key < matrix.rows(); ++key, next += row_bytes) {
      if (map.ShardOf(matrix, key) != shard) continue;
      keys.push_back(map.LocalKey(matrix, key));
      values.resize(values.size() + matrix.width());
      std::memcpy(&values[values.size() - matrix.width()], next, row_bytes);
    }
    NJ_RETURN_IF_ERROR(weights.Import(Plane::kValues, {id, keys, AsBytes<float>(values)}));
  }
  return absl::OkStatus();
}

}  // namespace nightjar
