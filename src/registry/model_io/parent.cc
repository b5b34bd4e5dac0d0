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

PartFile CopyOf(const pb::JobSpec& job, pb::ModelPart part, PartKind kind) {
  part.set_name(NameOfCopy(job, part.shard()));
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
  NJ_RETURN_IF_ERROR(ForEachInParallel(size_t{2} * parent.index.parts_size(), [&](size_t i) {
    const pb::ModelPart& part = parent.index.parts(static_cast<int>(i / 2));
    const PartKind kind = kPartKinds[i % 2];
    return CopyPartFile(FileOf(job.init(), part, kind), CopyOf(job, part, kind));
  }));
  return WriteBlob(UrlOfCopiedManifest(job), parent.text);
}

absl::StatusOr<Manifest> ReadParentManifest(const pb::JobSpec& job) {
  absl::StatusOr<Manifest> parent = ReadVersionOfJob(job.init(), job.init_job());
  if (!absl::IsNotFound(parent.status())) return parent;
  NJ_ASSIGN_OR_RETURN(const std::string text, ReadBlob(UrlOfCopiedManifest(job)));
  return ParseManifest(UrlOfCopiedManifest(job), text);
}

PartFile FileOfParent(const pb::JobSpec& job, const pb::ModelPart& part, PartKind kind) {
  const PartFile original = FileOf(job.init(), part, kind);
  const PartFile copy = CopyOf(job, part, kind);
  const bool uses_copy = FolderOf(job.init()) != job.out() &&
                         absl::IsNotFound(StatBlob(original.url).status()) &&
                         StatBlob(copy.url).ok();
  return uses_copy ? copy : original;
}

}  // namespace nightjar
