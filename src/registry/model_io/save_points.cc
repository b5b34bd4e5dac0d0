#include "registry/model_io/save_points.h"

#include <google/protobuf/util/message_differencer.h>

#include "io/blob/blob.h"
#include "io/blob/parallel.h"
#include "registry/model_io/checked_file.h"
#include "registry/model_io/export.h"
#include "registry/model_io/job_files.h"

namespace nightjar {
namespace {

constexpr size_t kPieceBytes = size_t{4} << 20;

class PartUpload final : public AppendFile {
 public:
  explicit PartUpload(std::unique_ptr<BlobWriter> blob) : blob_(std::move(blob)) {}

  absl::Status Append(std::span<const ByteView> pieces) override {
    for (const ByteView piece : pieces) NJ_RETURN_IF_ERROR(blob_->Append(piece));
    return absl::OkStatus();
  }
  absl::Status Sync() override { return blob_->Commit(); }

 private:
  const std::unique_ptr<BlobWriter> blob_;
};

}  // namespace

absl::StatusOr<std::unique_ptr<AppendFile>> CreateSavePart(const pb::JobSpec& job, uint32_t number,
                                                           ShardId shard) {
  NJ_ASSIGN_OR_RETURN(auto blob, CreateBlob(SavePartUrl(job, number, shard)));
  return std::make_unique<PartUpload>(std::move(blob));
}

absl::Status ReadSavePart(const pb::JobSpec& job, uint32_t number, ShardId shard,
                          const std::function<absl::Status(ByteView)>& take) {
  std::optional<BlobInfo> blob;
  uint64_t taken = 0;  // A try goes on from where the last one failed.
  std::string piece(kPieceBytes, '\0');
  const absl::Status status = OutwaitStorage("reading a save point", [&]() -> absl::Status {
    if (!blob) {
      NJ_ASSIGN_OR_RETURN(blob, StatBlob(SavePartUrl(job, number, shard)));
    }
    NJ_ASSIGN_OR_RETURN(const auto reader, OpenBlob(*blob, taken, blob->size));
    while (true) {
      NJ_ASSIGN_OR_RETURN(const size_t bytes, ReadFully(*reader, piece));
      if (bytes == 0) return absl::OkStatus();
      NJ_RETURN_IF_ERROR(take({piece.data(), bytes}));
      taken += bytes;
    }
  });
  const bool is_gone = absl::IsNotFound(status) || absl::IsFailedPrecondition(status);
  return is_gone ? absl::DataLossError(status.message()) : status;
}

absl::Status WriteSaveManifest(const pb::JobSpec& job, const pb::SavePointManifest& manifest) {
  return WriteChecked(SaveManifestUrl(job, manifest.save_point().number()),
                      Sealed(manifest.SerializeAsString()));
}

absl::StatusOr<pb::SavePointManifest> ReadSaveManifest(const pb::JobSpec& job,
                                                       const pb::SavePoint& save_point) {
  pb::SavePointManifest manifest;
  const auto is_sound = [&](const std::string& bytes) {
    const std::optional<std::string> message = Unsealed(bytes);
    return message && manifest.ParseFromString(*message) &&
           google::protobuf::util::MessageDifferencer::Equals(manifest.save_point(), save_point);
  };
  NJ_RETURN_IF_ERROR(ReadChecked(SaveManifestUrl(job, save_point.number()), is_sound).status());
  return manifest;
}

absl::Status FindSavePointFiles(const pb::JobSpec& job, const pb::SavePoint& save_point) {
  NJ_ASSIGN_OR_RETURN(const pb::SavePointManifest manifest, ReadSaveManifest(job, save_point));
  return ForEachInParallel(manifest.state().shards_size(), [&](size_t shard) {
    return StatBlob(SavePartUrl(job, save_point.number(), shard)).status();
  });
}

}  // namespace nightjar
