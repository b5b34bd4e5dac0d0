// Converts what releases 0.1.0 and 0.2.0 stored in a model's folder, or in an unfinished job, to
// today's form. Code outside this folder includes only this header and convert_report.h.
#pragma once

#include "cluster/records/records.pb.h"
#include "registry/model_io/input_history.h"

namespace nightjar::upgrade {

// Returns the job with the `expected_job` that today's `train` would have given it.
pb::JobSpec ConvertJob(pb::JobSpec job);

// Release 0.1.0 gave a job no history, so its night would be trained again. This stores one, as
// 0.2.0 did for a night of many files, and notes its checksum in the record's spec. It leaves other
// jobs alone. Blocks on storage. Any master of the job may call it, any number of times.
absl::Status SupplyMissingHistory(pb::JobRecord& record, const pb::InputPlan& input);

// Whether an old release began the job. Its workers then tally no rows, and its history does not
// end in a checksum.
inline bool IsOldJob(const pb::JobSpec& job) { return job.inputs().sample_bound() == 0; }

struct RepeatedFiles {
  std::string overlap;                            // From DescribeOverlap, or empty.
  std::optional<std::array<BlobInfo, 2>> copies;  // Two files of the night with the same rows.
};
// For a job of over 1,000 files, release 0.2.0 recorded only a sample, and left the rest to its
// master. This lists all of the files in `tonight`, and looks for repeats. Blocks on storage.
absl::StatusOr<RepeatedFiles> CompleteOldNight(const pb::JobSpec& job, const pb::InputPlan& input,
                                               NightList earlier, pb::TrainedNight& tonight);

// An old night has hashes of its own kind, which cannot be converted without its files. So this
// hashes the input in that way too, and matches each file with the old ones among `nights`.
// Without such nights it reads nothing. Otherwise it reads both ends of each file and up to 256 MiB
// of rows, and may read archives to their ends.
struct Overlap {
  std::vector<FileMatch> files;  // One for each file of the input.
  bool same_night = false;       // One night has these very rows, in however many files.
  bool regrouped = false;        // One night shares many rows with the input, in whatever files.
};
absl::StatusOr<Overlap> FindOverlap(const NightList& nights, const InputSurvey& input);

// One night of a history, with the sample of its files that release 0.2.0 may have put before it.
NightList EntriesOfNight(const pb::InputHistory& history, int index);

// Whether `known`, from those entries, shows a correction of an old night of as many files. The
// master finds a correction of any other night, but has no fingerprint of an old one.
bool IsCorrectionOfOldNight(const NightList& entries, const KnownFiles& known,
                            const InputSurvey& input);

// The number of files that a night lists, in either form.
inline size_t ListedFiles(const pb::TrainedNight& night) {
  return night.files_size() + night.old_ends_size();
}
// As an old night ages, it loses its sample and then its lists of files, as any other does.
void DropSample(pb::TrainedNight& night);
void DropFileLists(pb::TrainedNight& night);

}  // namespace nightjar::upgrade
