#include "registry/model_io/lost_report.h"

#include "io/blob/blob.h"
#include "registry/model_io/model_folder.h"

namespace nightjar {

absl::StatusOr<std::optional<Manifest>> ReadCopyOfLostReport(const std::string& url) {
  const absl::StatusOr<ModelFolder> folder = ModelFolder::Read(url);
  if (IsTransient(folder.status())) return folder.status();
  if (!folder.ok()) return std::nullopt;  // A server that lists no folders has no copy to offer.
  const Manifest* version =
      folder->current() != nullptr ? folder->current() : folder->CurrentBeforeLostMove();
  return version != nullptr ? std::optional(*version) : std::nullopt;
}

}  // namespace nightjar
