// The files of a job's save points, in parts/ of its --out: see core/master/safety/cuts.h. A chain
// of jobs shares one JobSpec, and so these names. Every call blocks on storage.
//
// The calls that read give DataLoss only if the save point itself is damaged or gone. Any other
// error may be this machine's alone, as when storage refuses it or it lacks the mount.
#pragma once

#include <absl/status/statusor.h>

#include "core/protocol/master_state.pb.h"
#include "core/protocol/save_points.h"
#include "job/job.pb.h"

namespace nightjar {

// FailedPrecondition if --out is a path, and this machine does not find the job's files there.
absl::Status CheckOutIsMounted(const pb::JobSpec& job);

// Nothing of the part shows in storage before the file's one Sync.
absl::StatusOr<std::unique_ptr<AppendFile>> CreateSavePart(const pb::JobSpec& job, uint32_t number,
                                                           ShardId shard);
// It waits out outages, and so do the part's reads. `job` must outlive the result.
// `resizes` says whether the job began with a resize.
absl::StatusOr<StoredPart> OpenSavePart(const pb::JobSpec& job, bool resizes, uint32_t number,
                                        ShardId shard);

absl::Status WriteSaveManifest(const pb::JobSpec& job, const pb::SavePointManifest& manifest);
// DataLoss if it is damaged, or that of another save point.
absl::StatusOr<pb::SavePointManifest> ReadSaveManifest(const pb::JobSpec& job,
                                                       const pb::SavePoint& save_point);

// Whether the manifest is sound and every part is there. It does not read the parts.
absl::Status FindSavePointFiles(const pb::JobSpec& job, const pb::SavePoint& save_point);

}  // namespace nightjar
