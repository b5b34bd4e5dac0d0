// --only-new: chooses the files of a growing folder that the model has not had. The model's own
// list of inputs decides, so a rollback makes files new again. See journal/only-new.md.
#pragma once

#include "cli/submit/options.h"
#include "data/input/plan/unfinished_files.h"

namespace nightjar {

using FileUrls = std::vector<std::string>;

// For --accept: trained files that have changed, as when users were removed from them, stay
// trained. The model's folder remembers their new sizes and stamps, so it is needed only once.
constexpr char kAcceptChanged[] = "changed";

// Each of the first three is the input of one job, and they are trained in this order.
struct NewFiles {
  FileUrls begun;  // A job that was interrupted, or still runs, has exactly these.
  FileUrls arrived;
  // An earlier job was refused for these. Among sound files, their fault could pass the gate.
  FileUrls refused;
  std::vector<UnfinishedFile> unfinished;
  // The paths of --data from which the model has had files, and which now have none at all.
  std::vector<std::string> emptied;

  // Whether all of `files`, which has none twice, are still to be trained.
  bool HasAll(const FileUrls& files) const;
};

// InvalidArgument if a file has changed since the model had it, unless `changed` or `overlap`
// is accepted.
absl::StatusOr<NewFiles> FindNewFiles(const JobOptions& options);

// Replaces the model folder's note of the files that are to be NewFiles::refused.
absl::Status NoteRefusedFiles(const std::string& out, const FileUrls& files);

}  // namespace nightjar
