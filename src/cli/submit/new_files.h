// --only-new: finds the files of a growing folder that the model has not had. The model's own list
// of inputs decides, so a rollback makes files new again. See journal/only-new.md.
#pragma once

#include "cli/submit/refused_files.h"
#include "data/input/plan/unfinished_files.h"

namespace nightjar {

// For --accept: trained files that have changed, as when users were removed from them, stay
// trained. The model's folder remembers their new sizes and stamps, so it is needed only once.
constexpr char kAcceptChanged[] = "changed";

struct NewFiles {
  std::optional<Manifest> parent;  // The model of --init, unless this is the first job.
  // Whether a second job would start from the first one's model. Otherwise only one may succeed.
  bool jobs_add_up = false;

  // These four hold each file that is still to be trained, once.
  std::vector<Delivery> begun;  // A job that was interrupted, or still runs, has exactly these.
  std::vector<Delivery> arrived;
  std::vector<Delivery> vouched;  // The model in --out has them, though that of --init does not.
  std::vector<RefusedGroup> refused;

  std::vector<BlobInfo> last_trained;  // Of those that are still there.

  std::vector<UnfinishedFile> unfinished;
  // What needs the user but holds up no other files, such as a trained file that has changed.
  std::vector<absl::Status> problems;

  // Whether all of `files` are still to be trained, and are as they were.
  bool HasAll(std::span<const BlobInfo> files) const;
};

absl::StatusOr<NewFiles> FindNewFiles(const JobOptions& options);

// Notes in --out that these files add no row to the model of `job`, or to any if that is empty.
absl::Status NoteHeldFiles(const std::string& out, std::span<const BlobInfo> files,
                           const std::string& job);

}  // namespace nightjar
