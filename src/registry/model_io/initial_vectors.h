// Matrices that start from a user's vectors, or from the tables of another series. The submitter
// reads and checks those once, and deals them to a scratch file for each shard, in the job's
// folder. So every replica starts from the same bytes, however late it starts and whatever has
// become of the user's files. See journal/export-and-import.md.
#pragma once

#include "registry/model_io/manifest.h"
#include "registry/model_io/vector_file.h"

namespace nightjar {

// The files that one matrix starts from.
struct VectorSource {
  // `path` is a file, a folder or a glob. Reads the footers, and the first row of the first file.
  static absl::StatusOr<VectorSource> Open(const std::string& path, const StartedMatrix& matrix,
                                           const pb::InputSpec& input);
  // For InitialVectors.sources.
  static absl::StatusOr<uint64_t> DigestOf(const std::string& path);

  std::string matrix;
  uint64_t digest = 0;
  uint64_t rows = 0;
  std::vector<VectorFile> files;
};

// Embedding tables that a job takes from a model, with their optimizer's state. The job has tables
// of the same names and widths.
struct BorrowedTables {
  std::string model;
  pb::ModelIndex index;
  std::vector<std::string> names;
  bool lies_in_out = false;
};

struct InitialRows {
  std::vector<VectorSource> files;
  BorrowedTables tables;
};

// Tells sizing how many rows the matrices will start with, and how old those are.
void ExpectVectors(const InitialRows& rows, pb::JobSpec& job);

// Sets job.vectors. It leaves no file if a row is refused, and needs 8 bytes of memory for each
// row of a user's files.
absl::Status WriteInitialVectors(const InitialRows& rows, pb::JobSpec& job);

// Does nothing if the job has none.
absl::Status ImportInitialVectors(const pb::JobSpec& job, ShardId shard, Weights& weights);

}  // namespace nightjar
