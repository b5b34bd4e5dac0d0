#include "io/blob/leased_mapping.h"

#include <fcntl.h>
#include <linux/magic.h>
#include <sys/mman.h>
#include <sys/resource.h>
#include <sys/vfs.h>

#include <array>
#include <csignal>
#include <fstream>
#include <mutex>
#include <set>
#include <thread>
#include <utility>

#include "io/blob/backend.h"
#include "io/blob/open_file.h"

namespace nightjar {
namespace {

constexpr Duration kBetweenLeaseLooks = 50ms;

void SwapInZeroPages(void* data, size_t size) {
  NJ_CHECK(mmap(data, size, PROT_READ, MAP_PRIVATE | MAP_ANONYMOUS | MAP_FIXED, -1, 0) == data);
}

// Elsewhere, as on NFS, another machine can change or remove a file without asking this kernel.
bool IsOnOwnDisk(const OpenFile& file) {
  constexpr uint32_t kZfs = 0x2fc12fc1;
  constexpr auto kKinds =
      std::to_array<uint32_t>({EXT4_SUPER_MAGIC, XFS_SUPER_MAGIC, BTRFS_SUPER_MAGIC, kZfs,
                               F2FS_SUPER_MAGIC, TMPFS_MAGIC, OVERLAYFS_SUPER_MAGIC});
  struct statfs disk {};
  return fstatfs(file.descriptor(), &disk) == 0 &&
         std::ranges::count(kKinds, static_cast<uint32_t>(disk.f_type)) > 0;
}

absl::Status TakeLease(const OpenFile& file) {
  const int descriptor = file.descriptor();
  if (!IsOnOwnDisk(file)) {
    return absl::FailedPreconditionError(file.path() + " is not on a local file system");
  }
  // A lease keeps its descriptor, and the program around this library needs some too.
  if (rlimit limit{};
      getrlimit(RLIMIT_NOFILE, &limit) != 0 || std::cmp_greater(descriptor, limit.rlim_cur / 2)) {
    return absl::ResourceExhaustedError("half of the limit on open files is used");
  }
  // A writer causes a signal until the owner is cleared. SIGIO would end the process, and SIGURG is
  // ignored.
  if (fcntl(descriptor, F_SETSIG, SIGURG) == 0 && fcntl(descriptor, F_SETLEASE, F_RDLCK) == 0 &&
      fcntl(descriptor, F_SETOWN, 0) == 0) {
    return absl::OkStatus();
  }
  if (errno == EAGAIN) return absl::FailedPreconditionError(file.path() + " is open for writing");
  if (errno != EACCES) return FileError("lease", file.path());
  return absl::PermissionDeniedError("this process neither owns " + file.path() +
                                     " nor has CAP_LEASE");
}

}  // namespace

Duration LeaseBreakTime() {
  int seconds = 0;
  std::ifstream("/proc/sys/fs/lease-break-time") >> seconds;
  return std::max(seconds, 1) * 1s;
}

// It is never destroyed, since mappings may outlive static destructors.
class LeasedMapping::Watcher {
 public:
  static Watcher& Get() {
    static auto* const instance = new Watcher;
    return *instance;
  }

  bool IsOnTime() const { return Time::clock::now() < look_by_.load(); }

  // These three under `mutex`.
  void NoteLoss() { look_by_ = Time(); }
  void Look() {
    Time look_by = Time::max();
    for (LeasedMapping* mapping : mappings) {
      mapping->LookAtLease();
      look_by = std::min(look_by, mapping->intact_until_.load() - mapping->patience_ / 2);
    }
    look_by_ = look_by;
  }
  void StartThread() {
    if (mappings.empty() || has_thread) return;
    // The program may take its signals on a thread of its choice.
    sigset_t all;
    sigset_t before;
    sigfillset(&all);
    pthread_sigmask(SIG_SETMASK, &all, &before);
    pthread_t thread{};
    has_thread = pthread_create(&thread, nullptr, Watch, nullptr) == 0;
    if (has_thread) pthread_detach(thread);
    pthread_sigmask(SIG_SETMASK, &before, nullptr);
  }

  void Add(LeasedMapping* mapping, Time leased_at) {
    const std::lock_guard lock(mutex);
    mappings.insert(mapping);
    look_by_ = std::min(look_by_.load(), leased_at + mapping->patience_ / 2);
    StartThread();
  }

  std::mutex mutex;
  std::set<LeasedMapping*> mappings;
  bool has_thread = false;

 private:
  static void* Watch(void* /*unused*/) {
    while (true) {
      std::this_thread::sleep_for(kBetweenLeaseLooks);
      const std::lock_guard lock(Get().mutex);
      Get().Look();
    }
  }

  std::atomic<Time> look_by_ = Time::max();
};

LeasedMapping::LeasedMapping(OpenFile file, const struct stat& status, char* data,
                             Duration patience)
    : path_(file.path()),
      status_(status),
      data_(data),
      size_(status.st_size),
      patience_(patience),
      mark_(file.descriptor()),
      file_(std::make_unique<OpenFile>(std::move(file))) {}

absl::StatusOr<std::unique_ptr<LeasedMapping>> LeasedMapping::Open(const BlobInfo& blob,
                                                                   Duration break_time) {
  if (IsRemoteUrl(blob.url)) return absl::FailedPreconditionError("its storage is remote");
  NJ_ASSIGN_OR_RETURN(OpenFile file, OpenFile::Open(blob.url, O_RDONLY));
  const Time leased_at = Time::clock::now();
  NJ_RETURN_IF_ERROR(TakeLease(file));
  NJ_ASSIGN_OR_RETURN(const struct stat status, file.Stat());
  if (std::cmp_not_equal(status.st_size, blob.size)) return BlobChanged(blob.url);
  void* const data = mmap(nullptr, blob.size, PROT_READ, MAP_SHARED, file.descriptor(), 0);
  if (data == MAP_FAILED) return FileError("map", blob.url);
  // The kernel's timer is coarser than our clock.
  std::unique_ptr<LeasedMapping> mapping(
      new LeasedMapping(std::move(file), status, static_cast<char*>(data), break_time * 9 / 10));
  mapping->intact_until_ = leased_at + mapping->patience_;
  Watcher::Get().Add(mapping.get(), leased_at);
  if (mapping->LockPages()) return mapping;
  return absl::ResourceExhaustedError(
      blob.url + " cannot be locked in memory, which takes CAP_IPC_LOCK or enough `ulimit -l`");
}

LeasedMapping::~LeasedMapping() {
  {
    const std::lock_guard lock(Watcher::Get().mutex);
    Watcher::Get().mappings.erase(this);
  }
  munmap(data_, size_);
  if (file_ && !mark_.IsThere()) file_->Disown();
}

// The lease is given up by closing the file. Unlocking it would also take it from forked processes.
void LeasedMapping::LookAtLease() {
  if (!file_) return;
  const Time now = Time::clock::now();
  const bool has_descriptor = mark_.IsThere();
  if (has_descriptor && fcntl(file_->descriptor(), F_GETLEASE) == F_RDLCK &&
      (!std::exchange(needs_locking_, false) || LockPages())) {
    intact_until_ = now + patience_;
    return;
  }
  if (ReplaceByCopy(has_descriptor)) {
    intact_until_ = Time::max();
  } else {
    // Readers get zeros, and then an error. A truncated file would give them SIGBUS.
    intact_until_ = Time();
    Watcher::Get().NoteLoss();
    SwapInZeroPages(data_, size_);
  }
  if (!has_descriptor || !mark_.IsThere()) file_->Disown();
  file_.reset();
}

// Reading the file cannot raise SIGBUS, as reading the mapping can. But if the program has closed
// the descriptor, only the mapping is left. It still holds the lease.
bool LeasedMapping::ReplaceByCopy(bool has_descriptor) {
  constexpr size_t kPiece = size_t{4} << 20;
  const auto is_in_time = [this] { return Time::clock::now() < intact_until_.load(); };
  void* const copy =
      mmap(nullptr, size_, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  if (copy == MAP_FAILED) return false;
  madvise(copy, size_, MADV_HUGEPAGE);
  std::span left(static_cast<char*>(copy), size_);
  for (size_t count = 1; !left.empty() && count > 0 && is_in_time(); left = left.subspan(count)) {
    const size_t offset = size_ - left.size();
    count = has_descriptor ? file_->ReadAt(offset, left).value_or(0)
                           : std::string_view(data_, size_).copy(left.data(), kPiece, offset);
  }
  if (left.empty() && mremap(copy, size_, size_, MREMAP_MAYMOVE | MREMAP_FIXED, data_) == data_) {
    return is_in_time();
  }
  munmap(copy, size_);
  return false;
}

bool LeasedMapping::AllAreIntact() { return Watcher::Get().IsOnTime(); }

absl::Status LeasedMapping::CheckIntact() const {
  if (Time::clock::now() + patience_ / 2 >= intact_until_.load()) {
    const std::lock_guard lock(Watcher::Get().mutex);
    Watcher::Get().Look();
  }
  if (intact_until_.load() != Time()) return absl::OkStatus();
  return absl::DataLossError(path_ + " was overwritten before this process could copy it");
}

absl::Status LeasedMapping::CheckMatchesItsPath() const {
  struct stat now {};
  if (stat(path_.c_str(), &now) != 0) return FileError("read", path_);
  const bool is_same_file = now.st_dev == status_.st_dev && now.st_ino == status_.st_ino;
  const std::lock_guard lock(Watcher::Get().mutex);
  // Once the lease is gone, a writer may have mended the file, but not the private copy.
  return is_same_file && file_ ? absl::OkStatus() : BlobChanged(path_);
}

// In pieces, since other threads cannot get memory from the kernel during a call.
bool LeasedMapping::LockPages() const {
  constexpr size_t kPiece = size_t{4} << 20;
  for (size_t begin = 0; begin < size_; begin += kPiece) {
    if (mlock(data_ + begin, std::min(kPiece, size_ - begin)) != 0) return false;
  }
  return true;
}

void LeasedMapping::BeforeFork() { Watcher::Get().mutex.lock(); }
void LeasedMapping::AfterForkInParent() { Watcher::Get().mutex.unlock(); }

void LeasedMapping::AfterForkInChild(bool may_start_thread) {
  Watcher& watcher = Watcher::Get();
  watcher.has_thread = false;
  for (LeasedMapping* mapping : watcher.mappings) mapping->needs_locking_ = true;
  if (may_start_thread) watcher.StartThread();
  watcher.mutex.unlock();
}

}  // namespace nightjar
