#include "registry/model_io/parent.h"

#include <absl/strings/str_cat.h>

#include "io/blob/parallel.h"
#include "registry/model_io/job_files.h"
#include "registry/model_io/versions.h"

namespace nightjar {
namespace {

std::string NameOfCopy(const pb::JobSpec& job, uint32_t shard) {
  return JoinUrl(kPartsFolder, absl::StrCat(JobPrefix(job), "shard", shard, "-parent"));
}

std::string UrlOfCopiedManifest(const pb::JobSpec& job) {
  return JoinUrl(job.out(), NameOfCopy(job, 0) + ".json");
}

PartFile CopyOf(const pb::JobSpec& job, const LayeredPart& at, PartKind kind) {
  pb::ModelPart part = at.part;
  part.set_name(NameOfCopy(job, part.shard()) + (at.layer > 0 ? absl::StrCat(at.layer) : ""));
  return FileOf(job.out(), part, kind);
}

absl::Status CopyPartFile(const PartFile& from, const PartFile& to) {
  constexpr size_t kCopyBytes = 1 << 20;
  NJ_ASSIGN_OR_RETURN(const BlobInfo blob, FindPartFile(from));
  NJ_ASSIGN_OR_RETURN(const auto reader, OpenBlob(blob));
  NJ_ASSIGN_OR_RETURN(const auto writer, CreateBlob(to.url));
  for (std::string buffer(kCopyBytes, '\0');;) {
    NJ_ASSIGN_OR_RETURN(const size_t count, ReadFully(*reader, buffer));
    if (count == 0) return writer->Commit();
    NJ_RETURN_IF_ERROR(writer->Append({buffer.data(), count}));
  }
}

}  // namespace

absl::Status CopyParent(const pb::JobSpec& job) {
  NJ_ASSIGN_OR_RETURN(const Manifest parent, ReadVersionOfJob(job.init(), job.init_job()));
  const std::vector<LayeredPart> parts = PartsOfAllLayers(parent.index);
  NJ_RETURN_IF_ERROR(ForEachInParallel(2 * parts.size(), [&](size_t i) {
    const LayeredPart& at = parts[i / 2];
    const PartKind kind = kPartKinds[i % 2];
    return CopyPartFile(FileOf(job.init(), at.part, kind), CopyOf(job, at, kind));
  }));
  return WriteBlob(UrlOfCopiedManifest(job), parent.text);
}

absl::StatusOr<Manifest> ReadParentManifest(const pb::JobSpec& job) {
  absl::StatusOr<Manifest> parent = ReadVersionOfJob(job.init(), job.init_job());
  // A replica that started from a revision by `forget` would differ from its peers.
  const bool is_revised =
      parent.ok() && parent->job().series().forgotten_at() != job.series().forgotten_at();
  if (!is_revised && !absl::IsNotFound(parent.status())) return parent;
  NJ_ASSIGN_OR_RETURN(const std::string text, ReadBlob(UrlOfCopiedManifest(job)));
  return ParseManifest(UrlOfCopiedManifest(job), text);
}

bool HasRevisedParent(const pb::JobSpec& job) {
  if (job.init_job().empty()) return false;
  const absl::StatusOr<Manifest> parent = ReadVersionOfJob(job.init(), job.init_job());
  return parent.ok() && parent->job().series().forgotten_at() > job.series().forgotten_at();
}

PartLocator FilesOfParent(const pb::JobSpec& job) {
  return [&job](const LayeredPart& at, PartKind kind) {
    const PartFile original = FileOf(job.init(), at.part, kind);
    const PartFile copy = CopyOf(job, at, kind);
    const bool uses_copy = FolderOf(job.init()) != job.out() &&
                           absl::IsNotFound(StatBlob(original.url).status()) &&
                           StatBlob(copy.url).ok();
    return uses_copy ? copy : original;
  };
}

}  // namespace nightjar
