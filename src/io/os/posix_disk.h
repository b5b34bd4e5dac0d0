#pragma once

#include <filesystem>
#include <memory>

#include "core/protocol/ports.h"

namespace nightjar {

// Creates the folder if need be, and waits until no other Disk has it open. Each append is one
// write to the device, and may leave up to 1 MiB of zeros at the file's end. After a failed
// write or sync, a file refuses every later one.
absl::StatusOr<std::unique_ptr<Disk>> OpenPosixDisk(const std::filesystem::path& folder);

// Appends and syncs so many bytes as a log would, in a file of the folder that it removes again.
absl::Status TryPosixDisk(const std::filesystem::path& folder, uint64_t bytes);

// Syncs every folder above `path`: a synced file is only as durable as the names that lead to it.
void SyncPathTo(const std::filesystem::path& path);

// kDataLoss only if the errno says that the stored bytes are bad, since recovery may then give them
// up. Any other, such as ENOMEM, is kUnavailable.
absl::Status ReadFailure(const std::filesystem::path& path, int error);

}  // namespace nightjar
