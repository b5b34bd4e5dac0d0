// A file's name, size and time do not prove its rows: archives and images may fix all three.
#pragma once

#include "data/input/plan/survey.h"
#include "io/blob/blob.h"
#include "registry/model_io/input_history.h"

namespace nightjar {

// A digest of a few blocks of some of the files. It is never 0. Blocks on storage.
absl::StatusOr<uint64_t> DigestContent(std::span<const BlobInfo> files);

// Reads the whole file.
absl::StatusOr<uint64_t> DigestBytes(const BlobInfo& file);

// A digest of what the system, and no program, sets when a local file changes: its inode and that
// inode's time of change. 0 if some file is remote.
uint64_t DigestInodes(std::span<const BlobInfo> files);

// The same for each file by itself, and 0 for a remote one.
std::vector<uint32_t> StampInodes(std::span<const BlobInfo> files);

struct FileComparison {
  enum Kind { kSame, kChanged, kUnknown };
  Kind kind = kUnknown;
  std::string doubt;  // Why it is unknown.
};

// Reads a file whole, to tell whether it would teach a model what file `index` of the night did.
// `spec` is the night's own, if that is known. Fails only if storage is out of reach.
absl::StatusOr<FileComparison> CompareWithTrained(const BlobInfo& file,
                                                  const pb::TrainedNight& night, int index,
                                                  pb::InputSpec spec, const pb::ModuleSpec& module);

// Whether the files hold exactly the rows of some trained files whose names follow each other, as
// after those were compacted. Reads them whole.
absl::StatusOr<bool> IsCompactionOfTrained(std::span<const BlobInfo> files,
                                           const pb::InputHistory& history,
                                           const pb::JobSpec& model);

// Looks for proof that the files in `known.by_stamp` are as `nights` trained them: the same inodes,
// S3's ETag, or the same digest of the rows, for which it reads a file whole. Files without proof
// join `known.changed`, or `known.unproven` if there is no digest to compare, and clear
// `known.all`.
absl::Status ProveUnchanged(const NightList& nights, const InputSurvey& input, KnownFiles& known);

// Whether each file has the rows that `nights` trained from its place, whatever its stamp is now.
// Reads the files whole, one after another, until one differs.
absl::StatusOr<bool> HasTrainedRows(const NightList& nights, const InputSurvey& input);

// A record without a digest shows no difference.
inline bool IsOtherContent(uint64_t recorded, uint64_t found) {
  return recorded != 0 && recorded != found;
}

}  // namespace nightjar
