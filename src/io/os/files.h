// Small files on this machine: locks, secrets and names.
#pragma once

#include <filesystem>
#include <string>

#include "base/status.h"
#include "base/time.h"
#include "io/os/descriptor.h"

namespace nightjar {

// "cannot <action> <path>: <errno's text>".
absl::Status FileError(const char* action, const std::filesystem::path& path);

absl::Status MakeFolders(const std::filesystem::path& folder);

// ResourceExhausted if next to nothing more can be written under `folder`.
absl::Status CheckDiskIsNotFull(const std::filesystem::path& folder);

// The lock lasts until every copy of the descriptor is closed. AlreadyExists if it is still held
// by another after `patience`.
absl::StatusOr<Descriptor> LockFile(const std::filesystem::path& path, Duration patience);

// The file's text, without surrounding white space.
absl::StatusOr<std::string> ReadWord(const std::filesystem::path& path);

// Likewise, after creating it with `word`, for its owner only, if it is absent. Callers that race
// all get the same answer.
absl::StatusOr<std::string> ReadOrCreateWord(const std::filesystem::path& path,
                                             const std::string& word);

// `given`, or else $NIGHTJAR_SECRET_FILE, or else a file under ~/.config/nightjar.
std::filesystem::path SharedSecretFile(const std::string& given);
absl::StatusOr<std::string> ReadOrCreateSecret(const std::filesystem::path& path);

// The last lines of a log, or nothing.
std::string LastWords(const std::filesystem::path& log, std::streamoff most_bytes = 600);

}  // namespace nightjar
