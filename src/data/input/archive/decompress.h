// gzip and zstd, recognised by their first bytes, whatever the file's name.
#pragma once

#include <absl/strings/match.h>

#include "io/blob/blob.h"
#include "job/job.pb.h"

namespace nightjar {

struct TextStream {
  std::unique_ptr<BlobReader> reader;  // Fails with kDataLoss on a cut or corrupt archive.
  bool compressed = false;
  bool zstd = false;
};

// The file's text from its start. `likely_end` is as for OpenBlob, and counts stored bytes.
// Refuses, by name, the binary formats and encodings that get mistaken for input.
absl::StatusOr<TextStream> OpenText(const BlobInfo& blob, uint64_t likely_end);

// Whether OpenText failed because the file is Parquet, which has a reader of its own.
inline bool IsParquetRefusal(const absl::Status& status) {
  return absl::IsUnimplemented(status) && absl::EndsWith(status.message(), "is a Parquet file");
}

// An archive's text from `point.record_offset` on.
absl::StatusOr<std::unique_ptr<BlobReader>> OpenTextAt(const BlobInfo& blob,
                                                       const pb::RestartPoint& point);

// Each piece decompresses from the restart point before it, so longer stretches without one are
// never cut or sampled.
inline constexpr uint64_t kMaxCutArchiveBytes = 256 << 20;

// The most text that a worker may have to pass over to resume in a split. That takes a few seconds,
// in which the other tasks may be waiting for it.
inline constexpr uint64_t kMaxSeekBytes = uint64_t{2} << 30;

// Whether a file's first ten bytes are those of Parquet, sound or not.
bool StartsLikeParquet(std::string_view start);

}  // namespace nightjar
