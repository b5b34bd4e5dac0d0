// The files of a growing folder whose jobs were refused. They never again share a job with other
// files, among which their fault could pass the gate.
#pragma once

#include "cli/submit/deliveries.h"
#include "cli/submit/file_notes.h"
#include "cli/submit/options.h"
#include "registry/model_io/model_folder.h"

namespace nightjar {

// Files that were refused together.
struct RefusedGroup {
  std::vector<Delivery> deliveries;
  bool is_mended = false;  // Each has changed since.
  // The same files were refused under the same --accept, so another job would most likely be too.
  bool is_settled = false;
  std::string check;  // The check that objected to the labels of just these files, if one did.
};

// Notes in --out that a job on these files was refused.
absl::Status NoteRefusal(const JobOptions& options, std::span<const BlobInfo> files,
                         const std::string& check);

class RefusedFiles {
 public:
  static absl::StatusOr<RefusedFiles> Read(const std::string& out);

  // Adds those of `untrained` that a refused version has had. The master of a job keeps such a
  // version whether or not a command is watching.
  absl::Status AddThoseOfVersions(const ModelFolder& folder, std::span<const BlobInfo> untrained);

  // Brings the folder's note up to date. It loses the files that are in `trained`, or are gone.
  absl::Status Store(std::span<const BlobInfo> trained, std::span<const BlobInfo> listed) const;

  bool empty() const { return note_.empty(); }
  // Whether the file was refused, and has not changed since.
  bool HasUnchanged(const BlobInfo& file) const;

  // Takes the refused ones out of `files`. Those that were tried longest ago come first.
  std::vector<RefusedGroup> TakeOut(const JobOptions& options, std::vector<BlobInfo>& files,
                                    std::span<const std::string> trained) const;

 private:
  std::string out_;
  FileNote note_;
  FileNote of_versions_;
};

}  // namespace nightjar
