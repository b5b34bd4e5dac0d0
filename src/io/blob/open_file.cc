#include "io/blob/open_file.h"

#include <fcntl.h>
#include <unistd.h>

#include <cstdlib>
#include <system_error>

#include "base/storage_progress.h"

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

// Not O_TMPFILE, which NFS and some kernels lack.
absl::StatusOr<OpenFile> OpenFile::Nameless(const std::string& folder) {
  std::string path = folder + "/.nightjar-XXXXXX";
  const int descriptor = mkostemp(path.data(), O_CLOEXEC);
  if (descriptor < 0) return FileError("open", folder);
  OpenFile file(descriptor, folder);
  if (unlink(path.c_str()) != 0) return FileError("remove", path);
  return file;
}

absl::StatusOr<size_t> OpenFile::ReadAt(uint64_t offset, std::span<char> buffer) const {
  const ssize_t count = TEMP_FAILURE_RETRY(
      pread(descriptor(), buffer.data(), buffer.size(), static_cast<off_t>(offset)));
  if (count < 0) return FileError("read", path_);
  NoteStorageProgress();
  return count;
}

absl::Status OpenFile::Write(std::string_view bytes) const {
  while (!bytes.empty()) {
    const ssize_t count = TEMP_FAILURE_RETRY(write(descriptor(), bytes.data(), bytes.size()));
    if (count < 0) return FileError("write", path_);
    NoteStorageProgress();
    bytes.remove_prefix(count);
  }
  return absl::OkStatus();
}

// A large file is flushed piece by piece, so that a slow disk is not taken for a hung one.
absl::Status OpenFile::Sync() const {
  constexpr off_t kPieceBytes = 16 << 20;
  NJ_ASSIGN_OR_RETURN(const struct stat status, Stat());
  for (off_t offset = 0; offset + kPieceBytes < status.st_size; offset += kPieceBytes) {
    if (sync_file_range(descriptor(), offset, kPieceBytes, SYNC_FILE_RANGE_WRITE_AND_WAIT) != 0) {
      // A kernel or a file system may lack this call, and fsync then does all the work. Any other
      // error counts, since fsync would not report it again.
      if (errno == ENOSYS || errno == EOPNOTSUPP || errno == EINVAL || errno == EPERM ||
          errno == ESPIPE)
        break;
      return FileError("sync", path_);
    }
    NoteStorageProgress();
  }
  return fsync(descriptor()) == 0 ? absl::OkStatus() : FileError("sync", path_);
}

absl::StatusOr<struct stat> OpenFile::Stat() const {
  struct stat status {};
  if (fstat(descriptor(), &status) != 0) return FileError("read", path_);
  return status;
}

}  // namespace nightjar
