#include "blob/open_file.h"

#include <fcntl.h>
#include <unistd.h>

#include <system_error>

namespace nightjar {
namespace {

absl::StatusCode CodeOf(int error) {
  switch (error) {
    case ENOENT:
    case ENOTDIR:
      return absl::StatusCode::kNotFound;
    case EACCES:
    case EPERM:
    case EROFS:
      return absl::StatusCode::kPermissionDenied;
    case ENOSPC:
    case EDQUOT:
    case EFBIG:
      return absl::StatusCode::kResourceExhausted;
    case EIO:  // These may be one machine's trouble.
    case ESTALE:
    case ETIMEDOUT:
    case EMFILE:
    case ENFILE:
    case ENOMEM:
      return absl::StatusCode::kUnavailable;
    default:
      return absl::StatusCode::kInvalidArgument;
  }
}

}  // namespace

absl::Status FileError(std::string_view action, const std::string& path) {
  const int error = errno;
  return {CodeOf(error), "cannot " + std::string(action) + " " + path + ": " +
                             std::generic_category().message(error)};
}

absl::StatusOr<OpenFile> OpenFile::Open(const std::string& path, int flags) {
  const int descriptor = open(path.c_str(), flags | O_CLOEXEC, 0666);
  if (descriptor < 0) return FileError("open", path);
  return OpenFile(descriptor, path);
}

absl::StatusOr<size_t> OpenFile::ReadAt(uint64_t offset, std::span<char> buffer) const {
  const ssize_t count = TEMP_FAILURE_RETRY(
      pread(descriptor(), buffer.data(), buffer.size(), static_cast<off_t>(offset)));
  if (count < 0) return FileError("read", path_);
  return count;
}

absl::Status OpenFile::Write(std::string_view bytes) const {
  while (!bytes.empty()) {
    const ssize_t count = TEMP_FAILURE_RETRY(write(descriptor(), bytes.data(), bytes.size()));
    if (count < 0) return FileError("write", path_);
    bytes.remove_prefix(count);
  }
  return absl::OkStatus();
}

absl::Status OpenFile::Sync() const {
  return fsync(descriptor()) == 0 ? absl::OkStatus() : FileError("sync", path_);
}

absl::StatusOr<struct stat> OpenFile::Stat() const {
  struct stat status {};
  if (fstat(descriptor(), &status) != 0) return FileError("read", path_);
  return status;
}

}  // namespace nightjar
