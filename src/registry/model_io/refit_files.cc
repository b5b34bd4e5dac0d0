#include "registry/model_io/refit_files.h"

#include <absl/strings/str_cat.h>

#include "registry/model_io/job_files.h"
#include "registry/model_io/part_file.h"

namespace nightjar {
namespace {

// `writers` has one for each shard.
absl::Status DealRefittedRows(const pb::JobSpec& job, Plane plane, const RowBatch& rows,
                              std::span<const std::unique_ptr<PartWriter>> writers) {
  const ShardMap map(job);
  const pb::MatrixSpec& matrix = job.matrices(static_cast<int>(rows.matrix));
  const size_t row_bytes = RowBytes(matrix, plane);
  std::vector<std::vector<Key>> keys(writers.size());
  std::vector<Bytes> values(writers.size());
  for (size_t i = 0; i < rows.keys.size(); ++i) {
    const ShardId shard = map.ShardOf(matrix, rows.keys[i]);
    keys[shard].push_back(rows.keys[i]);
    values[shard].Append(rows.values.substr(i * row_bytes, row_bytes));
  }
  for (size_t shard = 0; shard < writers.size(); ++shard) {
    if (keys[shard].empty()) continue;
    NJ_RETURN_IF_ERROR(
        writers[shard]->Add(plane, {rows.matrix, keys[shard], values[shard].view()}));
  }
  return absl::OkStatus();
}

}  // namespace

// Only a custom worker has initial vectors, so their files' names are free.
absl::Status WriteRefit(const Weights& whole, pb::JobSpec& job) {
  std::vector<std::unique_ptr<PartWriter>> writers;
  for (ShardId shard = 0; shard < job.servers(); ++shard) {
    NJ_ASSIGN_OR_RETURN(writers.emplace_back(),
                        PartWriter::Create(InitialVectorsUrl(job, shard), shard));
  }
  for (const PartKind kind : kPartKinds) {
    for (const Plane plane : PlanesIn(kind)) {
      NJ_RETURN_IF_ERROR(whole.Export(plane, [&](const RowBatch& rows) {
        return DealRefittedRows(job, plane, rows, writers);
      }));
    }
  }
  for (const std::unique_ptr<PartWriter>& writer : writers) {
    NJ_ASSIGN_OR_RETURN(const PartFile file, writer->Commit());
    job.mutable_refit()->add_bytes(file.bytes);
    job.mutable_refit()->add_checksums(file.checksum);
  }
  return absl::OkStatus();
}

absl::Status ImportRefit(const pb::JobSpec& job, ShardId shard, Weights& weights) {
  const auto place = static_cast<int>(shard);
  const PartFile file{InitialVectorsUrl(job, shard), job.refit().bytes(place),
                      job.refit().checksums(place)};
  absl::Status read = ReadPartFile(file, job, shard, std::bind_front(&Weights::Import, &weights));
  if (read.ok()) weights.EndImport();
  if (!absl::IsDataLoss(read)) return read;
  return absl::DataLossError(absl::StrCat("the job's refit of the earlier nights is lost: ",
                                          read.message(), "; start the job again with --fresh"));
}

}  // namespace nightjar
