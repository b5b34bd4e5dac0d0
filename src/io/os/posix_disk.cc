#include "io/os/posix_disk.h"

#include <absl/strings/str_cat.h>
#include <fcntl.h>
#include <sys/file.h>
#include <sys/stat.h>
#include <unistd.h>

#include <future>
#include <thread>

#include "base/storage_progress.h"
#include "io/os/descriptor.h"

namespace nightjar {
namespace {

namespace fs = std::filesystem;

// Files bypass the page cache, so offsets, sizes and buffers are multiples of this.
constexpr size_t kBlockBytes = 4096;
// A commit waits for each write in turn, so a usual batch of the log must take only one.
constexpr size_t kStagingBytes = 8 << 20;
// Reads and padding use only this much of that, which stays in the processor's cache.
constexpr size_t kCachedBytes = 1 << 20;
constexpr size_t kSmallAppendBytes = 64 << 10;

constexpr uint64_t FloorToBlock(uint64_t size) { return size & ~uint64_t{kBlockBytes - 1}; }
constexpr uint64_t CeilToBlock(uint64_t size) { return FloorToBlock(size + kBlockBytes - 1); }

// One for each thread. It takes memory only as far as it has been used.
char* Staging() {
  struct alignas(kBlockBytes) Buffer {
    char bytes[kStagingBytes];
  };
  thread_local const auto buffer = std::make_unique_for_overwrite<Buffer>();
  return buffer->bytes;
}

absl::Status FileError(const char* action, const fs::path& path, int code = errno) {
  return absl::ErrnoToStatus(code, absl::StrCat("cannot ", action, " ", path.string()));
}

class DirectFile {
 public:
  static absl::StatusOr<DirectFile> Open(const fs::path& path, int flags) {
    const int fd = open(path.c_str(), flags | O_CLOEXEC, 0600);
    if (fd < 0) return FileError("open", path);
    // A file system that refuses this runs the same aligned calls through its cache.
    if ((flags & O_DIRECTORY) == 0) fcntl(fd, F_SETFL, O_DIRECT);
    return DirectFile(fd, path);
  }

  int fd() const { return fd_.get(); }
  absl::Status Check(bool ok, const char* action) const {
    return ok ? absl::OkStatus() : FileError(action, path_);
  }

  absl::StatusOr<Bytes> Read(uint64_t offset, size_t size) const {
    struct stat info {};
    NJ_RETURN_IF_ERROR(Check(fstat(fd(), &info) == 0, "read"));
    const auto file_bytes = static_cast<uint64_t>(info.st_size);
    size = std::min(size, file_bytes - std::min(offset, file_bytes));
    Bytes out;
    out.Reserve(size);
    while (out.size() < size) {
      const uint64_t at = offset + out.size();
      const size_t skip = at % kBlockBytes;
      const size_t wanted = std::min(kCachedBytes, CeilToBlock(skip + size - out.size()));
      const ssize_t count =
          TEMP_FAILURE_RETRY(pread(fd(), Staging(), wanted, static_cast<off_t>(at - skip)));
      if (count < 0) return ReadFailure(path_, errno);
      if (static_cast<size_t>(count) <= skip) break;
      out.Append(ByteView(Staging(), count).substr(skip, size - out.size()));
    }
    return out;
  }

  absl::Status Write(uint64_t offset, ByteView bytes) const {
    while (!bytes.empty()) {
      const ssize_t count = pwrite(fd(), bytes.data(), bytes.size(), static_cast<off_t>(offset));
      NJ_RETURN_IF_ERROR(Check(count > 0, "write"));
      // Only the thread's: the process's progress would hide an export that hangs.
      if (auto* progress = StoppableStorage::progress()) *progress = Time::clock::now();
      offset += count;
      bytes.remove_prefix(count);
    }
    return absl::OkStatus();
  }

 private:
  DirectFile(int fd, fs::path path) : fd_(fd), path_(std::move(path)) {}

  Descriptor fd_;
  fs::path path_;
};

class PosixReadFile final : public ReadFile {
 public:
  explicit PosixReadFile(DirectFile file) : file_(std::move(file)) {}
  absl::StatusOr<Bytes> Read(uint64_t offset, size_t size) override {
    return file_.Read(offset, size);
  }

 private:
  DirectFile file_;
};

// Writes whole blocks: the last is padded with zeros, and written again by the next append.
class PosixAppendFile final : public AppendFile {
 public:
  PosixAppendFile(DirectFile file, uint64_t tail_offset, Bytes tail)
      : file_(std::move(file)), tail_offset_(tail_offset), tail_(std::move(tail)) {}

  absl::Status Append(std::span<const ByteView> pieces) override {
    if (failure_.ok()) failure_ = WriteBlocks(pieces);
    return failure_;
  }

  // A failed sync may have dropped the data, and a second one would not say so.
  absl::Status Sync() override {
    if (failure_.ok()) failure_ = file_.Check(fdatasync(file_.fd()) == 0, "sync");
    return failure_;
  }

 private:
  absl::Status WriteBlocks(std::span<const ByteView> pieces) {
    char* staging = Staging();
    size_t staged = tail_.view().copy(staging, tail_.size());
    ++appends_;
    for (ByteView piece : pieces) {
      appended_bytes_ += piece.size();
      while (!piece.empty()) {
        const size_t count = piece.copy(staging + staged, kStagingBytes - staged);
        piece.remove_prefix(count);
        staged += count;
        if (staged < kStagingBytes) continue;
        NJ_RETURN_IF_ERROR(file_.Write(tail_offset_, {staging, staged}));
        tail_offset_ += std::exchange(staged, 0);
      }
    }
    const size_t padded = PaddedSize(staged);
    std::memset(staging + staged, 0, padded - staged);
    NJ_RETURN_IF_ERROR(file_.Write(tail_offset_, {staging, padded}));
    file_bytes_ = std::max(file_bytes_, tail_offset_ + padded);
    tail_offset_ += FloorToBlock(staged);
    tail_.Resize(0);
    tail_.Append({staging + FloorToBlock(staged), staged % kBlockBytes});
    return absl::OkStatus();
  }

  // A sync that grows the file also writes the file system's metadata, which costs more than a
  // small write. So a small append that must grow it makes room for the next ones too. That
  // room is written twice, so it pays only if they are small too: see journal/disk.md.
  size_t PaddedSize(size_t staged) const {
    const bool grows = tail_offset_ + staged > file_bytes_;
    const bool small =
        appended_bytes_ < appends_ * kSmallAppendBytes && tail_offset_ <= file_bytes_;
    return CeilToBlock(
        grows && small ? std::clamp(tail_offset_, staged, std::max(staged, kCachedBytes)) : staged);
  }

  DirectFile file_;
  uint64_t file_bytes_ = 0;
  uint64_t appends_ = 0;
  uint64_t appended_bytes_ = 0;
  uint64_t tail_offset_;
  Bytes tail_;  // The part of the last block that is in use.
  absl::Status failure_;
};

absl::Status SyncFolder(const fs::path& folder) {
  NJ_ASSIGN_OR_RETURN(const DirectFile file, DirectFile::Open(folder, O_RDONLY | O_DIRECTORY));
  return file.Check(fsync(file.fd()) == 0, "sync");
}

class PosixDisk final : public Disk {
 public:
  PosixDisk(fs::path folder, DirectFile locked)
      : folder_(std::move(folder)), locked_(std::move(locked)) {}

  size_t BlockBytes() const override { return kBlockBytes; }

  absl::StatusOr<std::vector<std::string>> List() override {
    std::vector<std::string> names;
    std::error_code error;
    for (fs::directory_iterator entry(folder_, error), end; entry != end; entry.increment(error)) {
      names.push_back(entry->path().filename());
    }
    if (error) return FileError("list", folder_, error.value());
    std::sort(names.begin(), names.end());
    return names;
  }

  absl::StatusOr<std::unique_ptr<AppendFile>> OpenToAppend(const std::string& name,
                                                           uint64_t keep_bytes) override {
    NJ_ASSIGN_OR_RETURN(DirectFile file, DirectFile::Open(folder_ / name, O_RDWR | O_CREAT));
    NJ_RETURN_IF_ERROR(
        file.Check(ftruncate(file.fd(), static_cast<off_t>(keep_bytes)) == 0, "cut"));
    NJ_ASSIGN_OR_RETURN(Bytes tail, file.Read(FloorToBlock(keep_bytes), keep_bytes % kBlockBytes));
    return std::make_unique<PosixAppendFile>(std::move(file), FloorToBlock(keep_bytes),
                                             std::move(tail));
  }

  absl::StatusOr<std::unique_ptr<ReadFile>> OpenToRead(const std::string& name) override {
    NJ_ASSIGN_OR_RETURN(DirectFile file, DirectFile::Open(folder_ / name, O_RDONLY));
    return std::make_unique<PosixReadFile>(std::move(file));
  }

  absl::Status Rename(const std::string& from, const std::string& to) override {
    const fs::path path = folder_ / from;
    if (rename(path.c_str(), (folder_ / to).c_str()) != 0) return FileError("rename", path);
    return absl::OkStatus();
  }

  absl::Status Remove(const std::string& name) override {
    const fs::path path = folder_ / name;
    if (unlink(path.c_str()) != 0 && errno != ENOENT) return FileError("remove", path);
    return absl::OkStatus();
  }

  absl::Status SyncNames() override {
    absl::Status status = SyncFolder(folder_);
    path_synced_.wait();
    return status;
  }

 private:
  fs::path folder_;
  DirectFile locked_;
  // The agent may have just made this folder and those above it. A server must not wait for their
  // syncs before it reports.
  const std::shared_future<void> path_synced_ = std::async(std::launch::async, SyncPathTo, folder_);
};

}  // namespace

absl::Status ReadFailure(const fs::path& path, int error) {
  // The first three come from a device, and the others from a file system's own checks.
  const bool lost =
      error == EIO || error == ENODATA || error == EILSEQ || error == EBADMSG || error == EUCLEAN;
  return {lost ? absl::StatusCode::kDataLoss : absl::StatusCode::kUnavailable,
          FileError("read", path, error).message()};
}

absl::Status TryPosixDisk(const fs::path& folder, uint64_t bytes) {
  const fs::path path = folder / "disk-trial";
  NJ_ASSIGN_OR_RETURN(DirectFile opened, DirectFile::Open(path, O_RDWR | O_CREAT | O_TRUNC));
  NJ_RETURN_IF_ERROR(opened.Check(unlink(path.c_str()) == 0, "remove"));
  PosixAppendFile file(std::move(opened), 0, {});
  const std::string block(kBlockBytes, '\xff');
  NJ_RETURN_IF_ERROR(file.Append(std::vector<ByteView>(CeilToBlock(bytes) / kBlockBytes, block)));
  return file.Sync();
}

// Folders that cannot be read or synced are not ours, so they are not new. The syncs run side by
// side, or a slow disk would make a server's load look hung.
void SyncPathTo(const fs::path& path) {
  std::error_code error;
  std::vector<std::jthread> syncs;
  for (fs::path above = fs::canonical(path, error); above.has_relative_path();) {
    above = above.parent_path();
    syncs.emplace_back([above] { SyncFolder(above).IgnoreError(); });
  }
}

absl::StatusOr<std::unique_ptr<Disk>> OpenPosixDisk(const fs::path& folder) {
  std::error_code error;
  fs::create_directories(folder, error);
  const fs::path full = error ? folder : fs::canonical(folder, error);
  if (error) return FileError("create", folder, error.value());
  NJ_ASSIGN_OR_RETURN(DirectFile locked, DirectFile::Open(full, O_RDONLY | O_DIRECTORY));
  NJ_RETURN_IF_ERROR(locked.Check(flock(locked.fd(), LOCK_EX) == 0, "lock"));
  return std::make_unique<PosixDisk>(full, std::move(locked));
}

}  // namespace nightjar
