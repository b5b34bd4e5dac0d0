// One pass over an archive finds restart points, from which it can then be read in pieces.
#pragma once

#include <map>
#include <memory>
#include <mutex>
#include <vector>

#include "io/blob/blob.h"
#include "job/job.pb.h"

namespace nightjar {

inline constexpr uint64_t kExcerptBytes = 64 << 10;

struct ArchiveIndex {
  uint64_t text_bytes = 0;
  uint64_t spacing = 0;                  // That was asked for.
  std::vector<pb::RestartPoint> points;  // In order. The archive's start is not among them.
  // A long zstd window keeps those far apart. For samples, the index then also keeps *excerpts*:
  // points without a window, whose state is the text itself, for the next kExcerptBytes or more.
  std::vector<pb::RestartPoint> excerpts;
};

inline bool IsExcerpt(const pb::RestartPoint& point) {
  return point.has_state() && point.window_bytes() == 0;
}

using ArchiveIndexes = std::map<size_t, ArchiveIndex>;  // By the file's place in its input.

// Holds the decoder states of restart points, which are too large for the store. Thread-safe.
class RestartFile {
 public:
  // A job's lies in its output folder, which every machine can read.
  explicit RestartFile(const pb::JobSpec& job);
  // A survey's lies in $TMPDIR without a name, and goes with this object.
  RestartFile() = default;

  // Returns the range of the file that holds `packed`, which is a compressed state.
  absl::StatusOr<pb::Piece> Append(std::string_view packed);
  // Makes the file readable, and enters its name and version in the points. It first copies the
  // states that lie in another file.
  absl::Status Commit(std::initializer_list<ArchiveIndexes*> inputs);

 private:
  std::string url_;
  std::mutex mutex_;
  std::unique_ptr<BlobWriter> writer_;  // Null until the first state.
  uint64_t bytes_ = 0;
};

// Removes the restart files of this job and of earlier ones. What it cannot remove, it leaves.
void RemoveRestartFiles(const pb::JobSpec& job);

// Puts points about `spacing` bytes of text apart, and verifies the archive's checksums.
absl::StatusOr<ArchiveIndex> IndexArchive(const pb::InputSpec& spec, const BlobInfo& archive,
                                          uint64_t spacing, RestartFile& states);

}  // namespace nightjar
