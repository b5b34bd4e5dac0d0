#include "registry/model_io/read_back.h"

#include <fcntl.h>

#include "io/blob/open_file.h"
#include "io/blob/parallel.h"

namespace nightjar {
namespace {

// The file has been synced, so all of its pages can go.
absl::Status DropCachedPages(const std::string& path) {
  NJ_ASSIGN_OR_RETURN(const OpenFile file, OpenFile::Open(path, O_RDONLY));
  posix_fadvise(file.descriptor(), 0, 0, POSIX_FADV_DONTNEED);
  return absl::OkStatus();
}

}  // namespace

absl::Status ReadPartBack(const std::string& folder, pb::ModelPart& part, ReadFrom source) {
  std::vector<pb::ModelPart*> parts = {&part};
  for (pb::ModelPart& other : *part.mutable_others()) parts.push_back(&other);
  std::vector<std::string> versions(2 * parts.size());
  NJ_RETURN_IF_ERROR(ForEachInParallel(versions.size(), [&](size_t i) -> absl::Status {
    const PartFile file = FileOf(folder, *parts[i / 2], kPartKinds[i % 2]);
    NJ_ASSIGN_OR_RETURN(const BlobInfo blob, FindPartFile(file));
    if (source == ReadFrom::kStorage && !IsRemoteUrl(file.url)) {
      NJ_RETURN_IF_ERROR(DropCachedPages(file.url));
    }
    versions[i] = blob.version;
    return VerifyPartFile(file, blob);
  }));
  for (size_t i = 0; pb::ModelPart * each : parts) {
    each->mutable_read_back()->set_weights_version(versions[i++]);
    each->mutable_read_back()->set_state_version(versions[i++]);
  }
  return absl::OkStatus();
}

void ForgetReadBack(pb::ModelPart& part) {
  part.clear_read_back();
  for (pb::ModelPart& other : *part.mutable_others()) other.clear_read_back();
}

absl::Status VerifyPart(const std::string& folder, const pb::ModelPart& part, PartKind kind) {
  const PartFile file = FileOf(folder, part, kind);
  NJ_ASSIGN_OR_RETURN(const BlobInfo blob, FindPartFile(file));
  const pb::ReadBack& read = part.read_back();
  const std::string& sound =
      kind == PartKind::kWeights ? read.weights_version() : read.state_version();
  return !sound.empty() && blob.version == sound ? absl::OkStatus() : VerifyPartFile(file, blob);
}

}  // namespace nightjar
