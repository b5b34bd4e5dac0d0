#include "cli/roles/parcels.h"

#include <absl/random/random.h>
#include <absl/strings/str_cat.h>
#include <fcntl.h>

#include <cstdio>

#include "cli/submit/ask.h"
#include "cluster/records/cluster_frames.h"
#include "cluster/records/names.h"
#include "io/os/files.h"
#include "io/os/posix_disk.h"

namespace nightjar {
namespace {

constexpr size_t kParcelBytes = 4 << 20;
constexpr Duration kReceiptPatience = 15s;
constexpr char kIncoming[] = "-incoming";

absl::Status Deliver(const pb::Parcel& parcel, const std::string& secret,
                     const std::string& delegate) {
  pb::ClusterMessage message;
  *message.mutable_parcel() = parcel;
  NJ_ASSIGN_OR_RETURN(const std::string answer,
                      AskAll(secret, {&delegate, 1}, FrameType::kCluster,
                             message.SerializeAsString(), kReceiptPatience)[0]);
  const auto reply = ParseCluster(FrameType::kCluster, answer);
  if (!reply || !reply->has_receipt()) return absl::UnavailableError("no receipt came");
  const std::string& error = reply->receipt().error();
  return error.empty() ? absl::OkStatus() : absl::UnavailableError(error);
}

absl::Status AppendParcel(const std::filesystem::path& path, const pb::Parcel& parcel) {
  const Descriptor file(open(path.c_str(), O_WRONLY | O_CREAT | O_APPEND | O_CLOEXEC, 0644));
  if (!file) return FileError("create", path);
  if (std::cmp_not_equal(lseek(file.get(), 0, SEEK_END), parcel.offset())) {
    return absl::DataLossError(absl::StrCat("a piece of ", path.string(), " is missing"));
  }
  for (std::string_view rest = parcel.data(); !rest.empty();) {
    const ssize_t written = write(file.get(), rest.data(), rest.size());
    if (written < 0) return FileError("write", path);
    rest.remove_prefix(static_cast<size_t>(written));
  }
  return fsync(file.get()) == 0 ? absl::OkStatus() : FileError("sync", path);
}

absl::Status SyncNamesAbove(const std::filesystem::path& place) {
  NJ_ASSIGN_OR_RETURN(const std::unique_ptr<Disk> above, OpenPosixDisk(place.parent_path()));
  return above->SyncNames();
}

absl::Status PutInPlace(const std::filesystem::path& incoming, const std::filesystem::path& place,
                        uint32_t files) {
  NJ_ASSIGN_OR_RETURN(const std::unique_ptr<Disk> disk, OpenPosixDisk(incoming));
  NJ_ASSIGN_OR_RETURN(const std::vector<std::string> names, disk->List());
  if (names.size() != files) return absl::DataLossError("a file is missing from the copy");
  NJ_RETURN_IF_ERROR(disk->SyncNames());
  // Only an empty folder can be replaced.
  if (rename(incoming.c_str(), place.c_str()) != 0) return FileError("create", place);
  return SyncNamesAbove(place);
}

absl::Status OtherFiles() { return absl::AlreadyExistsError("it has other files of that server"); }

int64_t CountFiles(const std::filesystem::path& folder) {
  std::error_code ignored;
  return std::ranges::distance(std::filesystem::directory_iterator(folder, ignored));
}

// Succeeds if `place` has what the parcel brings. `compared` gets a mark for each file that was
// compared from its start, since `place` may have come from another sender in mid-copy.
absl::Status ConfirmParcel(const std::filesystem::path& place,
                           const std::filesystem::path& compared, const pb::Parcel& parcel) {
  if (parcel.has_files()) {
    const bool is_whole =
        CountFiles(compared) == parcel.files() && CountFiles(place) == parcel.files();
    return is_whole ? SyncNamesAbove(place) : OtherFiles();
  }
  const std::filesystem::path path = place / parcel.file();
  const Descriptor file(open(path.c_str(), O_RDONLY | O_CLOEXEC));
  if (!file) return FileError("open", path);
  // A file's last piece is empty, and must find the end here too.
  std::string held(std::max<size_t>(parcel.data().size(), 1), '\0');
  const ssize_t bytes =
      pread(file.get(), held.data(), held.size(), static_cast<off_t>(parcel.offset()));
  if (bytes < 0) return FileError("read", path);
  held.resize(static_cast<size_t>(bytes));
  if (held != parcel.data()) return OtherFiles();
  return parcel.offset() == 0 ? MakeFolders(compared / parcel.file()) : absl::OkStatus();
}

bool HasFolderFor(const StateFolder& state, const pb::Parcel& parcel) {
  return std::ranges::count(state.ServersOf(parcel.job()), parcel.server()) > 0;
}

// An empty folder, which says that the server's folder was handed over after this run. Its sender
// may record that at any time until the job runs again.
std::filesystem::path MarkOfDelivery(const StateFolder& state, const pb::Parcel& parcel) {
  return absl::StrCat(state.server(parcel.job(), parcel.server()).string(), "-taken-",
                      parcel.run());
}

}  // namespace

bool IsBlockedByOldFiles(const StateFolder& state, const pb::Parcel& parcel) {
  std::error_code error;
  return IsJobId(parcel.job()) && HasFolderFor(state, parcel) &&
         !std::filesystem::exists(MarkOfDelivery(state, parcel), error) && !error;
}

absl::Status SendFolder(const StateFolder& state, pb::Parcel label, const std::string& secret,
                        const std::string& delegate, const std::atomic<bool>& stop) {
  // This waits for a server that was killed to let go of its files.
  const std::filesystem::path folder = state.server(label.job(), label.server());
  NJ_ASSIGN_OR_RETURN(const std::unique_ptr<Disk> disk, OpenPosixDisk(folder));
  NJ_ASSIGN_OR_RETURN(const std::vector<std::string> names, disk->List());
  label.set_copy(absl::Uniform<uint64_t>(absl::BitGen()));
  pb::Parcel parcel = label;
  for (const std::string& name : names) {
    const Descriptor file(open((folder / name).c_str(), O_RDONLY | O_CLOEXEC));
    if (!file) return FileError("open", folder / name);
    parcel.set_file(name);
    parcel.set_offset(0);
    do {
      if (stop) return absl::CancelledError("the agent is leaving");
      std::string& data = *parcel.mutable_data();
      data.resize(kParcelBytes);
      const ssize_t bytes = read(file.get(), data.data(), data.size());
      if (bytes < 0) return FileError("read", folder / name);
      data.resize(static_cast<size_t>(bytes));
      NJ_RETURN_IF_ERROR(Deliver(parcel, secret, delegate));
      parcel.set_offset(parcel.offset() + data.size());
    } while (!parcel.data().empty());
  }
  label.set_files(static_cast<uint32_t>(names.size()));
  return Deliver(label, secret, delegate);
}

absl::Status TakeParcel(const StateFolder& state, const pb::Parcel& parcel) {
  if (!IsJobId(parcel.job()) || parcel.file().find('/') != std::string::npos) {
    return absl::InvalidArgumentError("that is no server's file");
  }
  // A delivery that may yet be recorded cannot be replaced, but a second one can confirm it.
  const bool is_repeat = HasFolderFor(state, parcel);
  if (is_repeat && IsBlockedByOldFiles(state, parcel)) return OtherFiles();
  const std::filesystem::path place = state.server(parcel.job(), parcel.server());
  const std::filesystem::path copies = absl::StrCat(place.string(), kIncoming);
  const std::filesystem::path incoming =
      copies / absl::StrCat(parcel.copy(), is_repeat ? "-compared" : "");
  std::error_code ignored;
  // A copy that was broken off gives way to the next.
  if (!std::filesystem::exists(incoming, ignored)) std::filesystem::remove_all(copies, ignored);
  NJ_RETURN_IF_ERROR(MakeFolders(incoming));
  if (parcel.has_files()) NJ_RETURN_IF_ERROR(MakeFolders(MarkOfDelivery(state, parcel)));
  absl::Status status = is_repeat            ? ConfirmParcel(place, incoming, parcel)
                        : parcel.has_files() ? PutInPlace(incoming, place, parcel.files())
                                             : AppendParcel(incoming / parcel.file(), parcel);
  if (parcel.has_files() || !status.ok()) std::filesystem::remove_all(copies, ignored);
  return status;
}

void RemoveHalfCopies(const StateFolder& state, const std::string& job) {
  std::error_code ignored;
  std::filesystem::directory_iterator entry(state.server(job, 0).parent_path(), ignored);
  for (; entry != std::filesystem::directory_iterator(); entry.increment(ignored)) {
    if (entry->path().string().ends_with(kIncoming)) std::filesystem::remove_all(*entry, ignored);
  }
}

}  // namespace nightjar
