// Small files on this machine: locks, secrets and names.
#pragma once

#include <unistd.h>

#include <filesystem>
#include <string>
#include <utility>

#include "base/status.h"
#include "base/time.h"

namespace nightjar {

// Owns a file descriptor.
class Descriptor {
 public:
  Descriptor() = default;
  explicit Descriptor(int fd) : fd_(fd) {}
  Descriptor(Descriptor&& other) noexcept : fd_(std::exchange(other.fd_, -1)) {}
  Descriptor& operator=(Descriptor&& other) noexcept {
    std::swap(fd_, other.fd_);
    return *this;
  }
  ~Descriptor() {
    if (fd_ >= 0) close(fd_);
  }

  int get() const { return fd_; }
  explicit operator bool() const { return fd_ >= 0; }

 private:
  int fd_ = -1;
};

// "cannot <action> <path>: <errno's text>".
absl::Status FileError(const char* action, const std::filesystem::path& path);

absl::Status MakeFolders(const std::filesystem::path& folder);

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
std::string LastWords(const std::filesystem::path& log);

}  // namespace nightjar
