#include "data/input/plan/unfinished_files.h"

#include <absl/container/flat_hash_set.h>
#include <fcntl.h>
#include <linux/magic.h>
#include <sys/stat.h>
#include <sys/vfs.h>

#include <csignal>
#include <thread>

#include "base/time.h"
#include "data/input/parquet/parquet_file.h"
#include "data/input/plan/managed_folders.h"
#include "io/blob/parallel.h"
#include "io/os/files.h"

namespace nightjar {
namespace {

constexpr auto kStillTime = 2s;
constexpr auto kLongestWrite = 24h;
constexpr size_t kRecentFolders = 24;
constexpr const char* kNoFooter = "it has no Parquet footer";
constexpr const char* kMarked = "its writer has marked it as unfinished";

using Folders = absl::flat_hash_set<std::string_view>;

std::string_view FolderOfFile(std::string_view url) { return url.substr(0, url.rfind('/') + 1); }

Folders RecentFolders(const BlobListing& listing) {
  Folders last;
  for (auto file = listing.files.rbegin();
       file != listing.files.rend() && last.size() < kRecentFolders; ++file) {
    last.insert(FolderOfFile(file->url));
  }
  return last;
}

// If one of the last folders has _SUCCESS, the others are still to get it. Older folders do not
// wait, or a writer that stops leaving that file would stop all training.
Folders FoldersAwaitingSuccess(const BlobListing& listing) {
  Folders last = RecentFolders(listing);
  size_t marked = 0;
  for (const std::string& url : listing.hidden) {
    if (url.ends_with("/_SUCCESS")) marked += last.erase(FolderOfFile(url));
  }
  if (marked == 0) last.clear();
  return last;
}

// Linux grants the file's owner a read lease unless it is open for writing. A network file system
// denies leases for other reasons too, so only local ones are asked.
bool IsOpenForWriting(const std::string& path) {
  constexpr std::array<int64_t, 5> kLocalSystems = {
      EXT4_SUPER_MAGIC, XFS_SUPER_MAGIC, BTRFS_SUPER_MAGIC, TMPFS_MAGIC, OVERLAYFS_SUPER_MAGIC};
  const Descriptor file(open(path.c_str(), O_RDONLY | O_CLOEXEC | O_NONBLOCK));
  struct statfs system {};
  if (!file || fstatfs(file.get(), &system) != 0) return false;
  // A writer that comes during the lease sends a signal, and the usual one would end the process.
  return std::ranges::count(kLocalSystems, system.f_type) > 0 &&
         fcntl(file.get(), F_SETSIG, SIGURG) == 0 && fcntl(file.get(), F_SETLEASE, F_RDLCK) != 0 &&
         errno == EAGAIN;
}

bool HasRested(const std::string& path, std::chrono::seconds rest) {
  struct stat status {};
  return stat(path.c_str(), &status) == 0 && time(nullptr) > status.st_mtim.tv_sec + rest.count();
}

bool MayBeGrowing(const BlobInfo& file) {
  return IsRemoteUrl(file.url) ? IsWebUrl(file.url) : !HasRested(file.url, kStillTime);
}

// A remote file's version need not be a time, so the folders after it tell its age.
bool IsOld(const BlobInfo& file, const Folders& recent) {
  return IsRemoteUrl(file.url) ? !recent.contains(FolderOfFile(file.url))
                               : HasRested(file.url, kLongestWrite);
}

// Null if the file itself shows no sign of a writer. S3 lists an object only once it is whole.
absl::StatusOr<const char*> FindSignOfWriter(const BlobInfo& file) {
  constexpr std::string_view kParquetMark = "PAR1";
  if (file.url.starts_with("s3://")) return nullptr;
  if (!IsRemoteUrl(file.url) && IsOpenForWriting(file.url)) {
    return "a program has it open for writing";
  }
  const absl::StatusOr<BlobInfo> now = StatBlob(file.url);
  if (!absl::IsNotFound(now.status())) NJ_RETURN_IF_ERROR(now.status());
  if (!now.ok() || now->size != file.size || BareVersion(now->version) != BareVersion(file.version))
    return "it has just changed";
  if (!file.url.ends_with(".parquet") && !RequireParquet(file).ok()) return nullptr;
  if (file.size >= 3 * kParquetMark.size()) {
    NJ_ASSIGN_OR_RETURN(const std::string end,
                        ReadBlobRange(file, file.size - kParquetMark.size(), file.size));
    if (end == kParquetMark || end == "PARE") return nullptr;  // The second is encrypted.
  }
  return kNoFooter;
}

}  // namespace

absl::StatusOr<std::vector<UnfinishedFile>> TakeOutUnfinished(const BlobListing& listing,
                                                              std::vector<BlobInfo>& files) {
  const WritersMarks marks(listing);
  const Folders awaiting = FoldersAwaitingSuccess(listing);
  std::vector<const char*> signs;
  bool waits = false;
  for (const BlobInfo& file : files) {
    const char* sign = nullptr;
    if (awaiting.contains(FolderOfFile(file.url))) sign = "its folder has no _SUCCESS";
    if (marks.SayUnfinished(file.url)) sign = kMarked;
    waits = waits || (sign == nullptr && MayBeGrowing(file));
    signs.push_back(sign);
  }
  if (waits) std::this_thread::sleep_for(kStillTime);
  NJ_RETURN_IF_ERROR(ForEachInParallel(files.size(), [&](size_t i) -> absl::Status {
    if (signs[i] != nullptr) return absl::OkStatus();
    NJ_ASSIGN_OR_RETURN(signs[i], FindSignOfWriter(files[i]));
    return absl::OkStatus();
  }));
  const Folders recent = RecentFolders(listing);
  std::vector<UnfinishedFile> unfinished;
  for (size_t i = 0; BlobInfo & file : std::exchange(files, {})) {
    if (const char* sign = signs[i++]) {
      const bool is_abandoned =
          (std::string_view(sign) == kNoFooter || std::string_view(sign) == kMarked) &&
          IsOld(file, recent);
      unfinished.push_back({std::move(file.url), sign, is_abandoned});
    } else {
      files.push_back(std::move(file));
    }
  }
  return unfinished;
}

}  // namespace nightjar
