#include <absl/strings/str_cat.h>
#include <dirent.h>
#include <fcntl.h>
#include <unistd.h>

#include <algorithm>
#include <filesystem>
#include <random>

#include "base/storage_progress.h"
#include "base/time_spent.h"
#include "io/blob/backend.h"
#include "io/blob/open_file.h"
#include "io/blob/parallel.h"

namespace nightjar {
namespace {

namespace fs = std::filesystem;

BlobInfo InfoOf(const std::string& path, const struct stat& status) {
  return {path, static_cast<uint64_t>(status.st_size),
          absl::StrCat(status.st_mtim.tv_sec, ".", status.st_mtim.tv_nsec)};
}

absl::Status SyncFolder(const fs::path& folder) {
  NJ_ASSIGN_OR_RETURN(const OpenFile file, OpenFile::Open(folder, O_RDONLY | O_DIRECTORY));
  return file.Sync();
}

// A scheduler may submit as root, and agents, which are not root, must then write in the folders
// that it made, and read its files under any umask. So both get the owner and the group of the
// folder around them, and a folder also its group's right to write.
absl::Status HandOver(const OpenFile& made) {
  NJ_ASSIGN_OR_RETURN(const struct stat own, made.Stat());
  const fs::path around = fs::path(made.path()).parent_path();
  struct stat parent {};
  if (stat(around.c_str(), &parent) != 0) return FileError("read", around);
  // Both may be refused, as on NFS, where root is not root. The master's probe then tells.
  std::ignore = fchown(made.descriptor(), parent.st_uid, parent.st_gid);
  if (S_ISDIR(own.st_mode))
    fchmod(made.descriptor(), (own.st_mode | (parent.st_mode & S_IWGRP)) & ALLPERMS);
  return absl::OkStatus();
}

// Unlike create_directories, makes the new names durable.
absl::Status MakeFolders(const fs::path& folder) {
  if (access(folder.c_str(), F_OK) == 0) return absl::OkStatus();
  NJ_RETURN_IF_ERROR(MakeFolders(folder.parent_path()));
  if (mkdir(folder.c_str(), 0777) != 0 && errno != EEXIST) return FileError("create", folder);
  if (geteuid() == 0) {
    NJ_ASSIGN_OR_RETURN(const OpenFile made, OpenFile::Open(folder, O_RDONLY | O_DIRECTORY));
    NJ_RETURN_IF_ERROR(HandOver(made));
  }
  return SyncFolder(folder.parent_path());
}

class LocalReader : public BlobReader {
 public:
  LocalReader(OpenFile file, BlobInfo blob, uint64_t offset)
      : file_(std::move(file)), blob_(std::move(blob)), offset_(offset) {}

  absl::StatusOr<size_t> Read(std::span<char> buffer) override {
    if (offset_ == blob_.size) return 0;
    const Spending spending(Activity::kInput);
    const AwaitingInput awaiting;
    NJ_ASSIGN_OR_RETURN(const size_t count, file_.ReadAt(offset_, buffer));
    // Checked after the read, as a write sets the time before it changes the bytes.
    NJ_ASSIGN_OR_RETURN(const struct stat status, file_.Stat());
    const BlobInfo now = InfoOf({}, status);
    if (count == 0 || now.size != blob_.size || now.version != blob_.version) {
      return BlobChanged(blob_.url);
    }
    offset_ += count;
    return count;
  }

 private:
  OpenFile file_;
  BlobInfo blob_;
  uint64_t offset_;
};

class LocalWriter : public BlobWriter {
 public:
  LocalWriter(OpenFile draft, fs::path path) : draft_(std::move(draft)), path_(std::move(path)) {}
  ~LocalWriter() override { unlink(draft_.path().c_str()); }

  absl::Status Append(std::string_view bytes) override {
    failure_.Update(draft_.Write(bytes));
    return failure_;
  }

  absl::Status Commit() override {
    failure_.Update(draft_.Sync());
    NJ_RETURN_IF_ERROR(failure_);
    if (rename(draft_.path().c_str(), path_.c_str()) != 0) return FileError("replace", path_);
    return SyncFolder(path_.parent_path());
  }

 private:
  OpenFile draft_;
  fs::path path_;
  absl::Status failure_;  // Sticky: a sync that succeeds after one failed proves nothing.
};

class Local : public BlobBackend {
 public:
  absl::StatusOr<BlobInfo> Stat(const std::string& url) override {
    struct stat status {};
    if (stat(url.c_str(), &status) != 0) return FileError("read", url);
    NoteStorageProgress();
    return FileInfo(url, status);
  }

  absl::StatusOr<BlobListing> List(const std::string& url, const std::string& /*start*/) override {
    BlobListing listing;
    NJ_RETURN_IF_ERROR(Walk(url, {}, listing));
    std::vector<BlobInfo>& blobs = listing.files;
    NJ_RETURN_IF_ERROR(ForEachInBatches(blobs.size(), [&](size_t index) -> absl::Status {
      NJ_ASSIGN_OR_RETURN(blobs[index], Stat(blobs[index].url));
      return absl::OkStatus();
    }));
    return listing;
  }

  absl::StatusOr<std::vector<std::string>> Names(const std::string& folder) override {
    std::vector<std::string> names;
    std::error_code error;
    for (fs::directory_iterator entry(folder, error), end; entry != end; entry.increment(error)) {
      names.push_back(entry->path().filename());
    }
    errno = error.value();
    if (error) return FileError("list", folder);
    return names;
  }

  absl::StatusOr<std::unique_ptr<BlobReader>> Open(const BlobInfo& blob, uint64_t begin,
                                                   uint64_t /*likely_end*/) override {
    NJ_ASSIGN_OR_RETURN(OpenFile file, OpenFile::Open(blob.url, O_RDONLY));
    posix_fadvise(file.descriptor(), 0, 0, POSIX_FADV_SEQUENTIAL);
    return std::make_unique<LocalReader>(std::move(file), blob, begin);
  }

  absl::StatusOr<std::unique_ptr<BlobWriter>> Create(const std::string& url) override {
    const fs::path path = AbsoluteUrl(url);
    NJ_RETURN_IF_ERROR(MakeFolders(path.parent_path()));
    std::random_device random;
    const fs::path draft = path.parent_path() / absl::StrCat(".", path.filename().string(),
                                                             ".draft-", random(), "-", random());
    NJ_ASSIGN_OR_RETURN(OpenFile file, OpenFile::Open(draft, O_WRONLY | O_CREAT | O_EXCL));
    if (geteuid() == 0) NJ_RETURN_IF_ERROR(HandOver(file));
    return std::make_unique<LocalWriter>(std::move(file), path);
  }

  absl::Status Remove(const std::string& url) override {
    return unlink(url.c_str()) == 0 || errno == ENOENT ? absl::OkStatus()
                                                       : FileError("remove", url);
  }

 private:
  using FolderId = std::pair<dev_t, ino_t>;

  static absl::StatusOr<BlobInfo> FileInfo(const std::string& path, const struct stat& status) {
    if (S_ISREG(status.st_mode)) return InfoOf(path, status);
    return absl::InvalidArgumentError(path + " is not a regular file");
  }

  // Finds only the names. Follows links, except those that lead back to an ancestor. The
  // top folder's entries are walked in parallel.
  static absl::Status Walk(const std::string& path, std::vector<FolderId> ancestors,
                           BlobListing& listing) {
    struct stat status {};
    if (stat(path.c_str(), &status) != 0) return FileError("read", path);
    if (!S_ISDIR(status.st_mode)) {
      listing.files.push_back({path});
      return absl::OkStatus();
    }
    const FolderId id(status.st_dev, status.st_ino);
    if (std::ranges::count(ancestors, id) > 0) return absl::OkStatus();
    ancestors.push_back(id);
    // Not directory_iterator, whose paths cost more than the kernel's work.
    const std::unique_ptr<DIR, int (*)(DIR*)> folder(opendir(path.c_str()), closedir);
    if (!folder) return FileError("list", path);
    std::vector<std::pair<std::string, bool>> entries;  // A name, and whether it is a file's.
    // NOLINTNEXTLINE(concurrency-mt-unsafe): each thread has its own stream.
    for (const dirent* entry = nullptr; errno = 0, (entry = readdir(folder.get())) != nullptr;) {
      const std::string_view name = entry->d_name;
      if (!IsHiddenName(name)) {
        entries.emplace_back(name, entry->d_type == DT_REG);
      } else if (name != "." && name != "..") {
        listing.hidden.push_back(JoinUrl(path, name));
      }
    }
    if (errno != 0) return FileError("list", path);
    if (entries.empty()) listing.empty.push_back(JoinUrl(path, ""));
    // Much quicker than sorting the whole paths afterwards.
    std::ranges::sort(
        entries, IsNaturallyBefore, [](const auto& entry) -> auto& { return entry.first; });
    const auto add = [&](size_t i, BlobListing& to) {
      if (!entries[i].second) return Walk(JoinUrl(path, entries[i].first), ancestors, to);
      to.files.push_back({JoinUrl(path, entries[i].first)});
      return absl::OkStatus();
    };
    if (ancestors.size() > 1) {
      for (size_t i = 0; i < entries.size(); ++i) NJ_RETURN_IF_ERROR(add(i, listing));
      return absl::OkStatus();
    }
    std::vector<BlobListing> found(entries.size());
    NJ_RETURN_IF_ERROR(
        ForEachInBatches(entries.size(), [&](size_t i) { return add(i, found[i]); }));
    for (BlobListing& some : found) listing.Append(std::move(some));
    return absl::OkStatus();
  }
};

}  // namespace

BlobBackend& LocalBackend() {
  static Local backend;
  return backend;
}

}  // namespace nightjar
