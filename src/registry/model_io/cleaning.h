// Removes the files that no version needs. A failure only leaves them for the next job to remove.
#pragma once

#include "core/protocol/save_points.h"
#include "registry/model_io/model_folder.h"

namespace nightjar {

// Asks the folder of job.init to keep that version while the job may need it, since a server that
// restarts may read it again. If the job may not write there, it takes a copy instead.
void HoldParent(const pb::JobSpec& job);

// The jobs whose versions are held, once a version of this generation is current.
std::set<std::string> HeldJobs(const ModelFolder& folder, uint64_t generation);

// Removes whatever is not kept, up to the history's generation. That is safe however old `folder`
// is, since no later history can take any of it back.
void RemoveUnkeptFiles(const ModelFolder& folder);

// The URLs of parts/ on every host to which a web server sends the files of some shard. An
// unfinished job may have more shards than any version.
absl::StatusOr<std::vector<std::string>> FindAllHomesOfParts(const ModelFolder& folder);

// Removes the files of these revisers that no version names. They must be unable to swap any in.
void RemoveUnusedCopies(const ModelFolder& folder, const std::set<std::string>& revisers);

// For `forget`, and so it reports a failure. Removes the older copies of report.json, and each file
// up to that generation that no version names, whatever claim its job has.
absl::Status RemoveAllButVersions(const ModelFolder& folder, const std::vector<std::string>& homes,
                                  uint64_t generation);

// Removes all but the newest `keep` of the refused versions, and likewise of replays' steps.
void RemoveOldRefusals(const ModelFolder& folder, uint32_t keep);

// For a job that no longer needs the version that it started from.
void ReleaseParent(const pb::JobSpec& job);

// Removes the drafts, uploads and working files of a job that has made its version.
void RemoveScratchOfJob(const ModelFolder& folder, const pb::JobSpec& job);

// The names of the parts and tallies that the job's servers have written, and of their drafts.
absl::StatusOr<std::set<std::string>> ListExports(const pb::JobSpec& job);
void RemoveNamedFiles(const ModelFolder& folder, const std::set<std::string>& names);

// Removes those files, drafts and uploads of the job's save points that `sweep` names.
void SweepSavePoints(const pb::JobSpec& job, const SavePointSweep& sweep);

// Removes the files of a job whose model can never become a version.
void RemoveFilesOfJob(const ModelFolder& folder, const pb::JobSpec& job);

}  // namespace nightjar
