#include "registry/model_io/swap_file.h"

#include <absl/cleanup/cleanup.h>
#include <absl/strings/str_cat.h>
#include <absl/time/clock.h>
#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <filesystem>
#include <random>
#include <regex>
#include <thread>

#include "base/time.h"
#include "io/blob/blob.h"
#include "io/blob/open_file.h"

namespace nightjar {
namespace {

namespace fs = std::filesystem;

constexpr int kTries = 20;
constexpr int kSealTries = 3;
constexpr int64_t kSealSeconds = int64_t{7} * 24 * 3600;  // No request is on its way for so long.

absl::StatusOr<bool> ReadAndDecide(const std::string& url, const SwapDecision& decide) {
  absl::StatusOr<std::string> contents = ReadBlob(url);
  if (absl::IsNotFound(contents.status())) return decide(std::nullopt);
  NJ_RETURN_IF_ERROR(contents.status());
  return decide(*std::move(contents));
}

absl::Status TryConditionalSwap(const std::string& url, std::string_view contents,
                                const SwapDecision& decide) {
  const absl::StatusOr<BlobInfo> seen = StatBlob(url);
  if (!absl::IsNotFound(seen.status())) NJ_RETURN_IF_ERROR(seen.status());
  NJ_ASSIGN_OR_RETURN(const bool replace, ReadAndDecide(url, decide));
  return replace ? WriteBlobIf(url, contents, seen.ok() ? seen->version : "") : absl::OkStatus();
}

std::string Unique(const std::string& prefix) {
  std::random_device random;
  return absl::StrCat(prefix, random(), "-", random());
}

// Another writer may have removed the draft.
absl::Status AbortedIfGone(const absl::Status& status) {
  return absl::IsNotFound(status) ? absl::AbortedError(status.message()) : status;
}

bool MeansGone(int error) { return error == ENOENT || error == ESTALE; }

// Whoever may write beside a draft's folder must be able to empty it. Both calls may be refused.
void OpenLikeItsParent(const fs::path& folder) {
  struct stat parent {};
  if (stat(folder.parent_path().c_str(), &parent) != 0) return;
  const absl::StatusOr<OpenFile> own = OpenFile::Open(folder, O_RDONLY | O_DIRECTORY | O_NOFOLLOW);
  if (!own.ok()) return;
  std::ignore = fchown(own->descriptor(), static_cast<uid_t>(-1), parent.st_gid);
  fchmod(own->descriptor(), (parent.st_mode | S_IRWXU) & ALLPERMS);
}

absl::Status WriteDraft(const fs::path& draft, std::string_view contents) {
  NJ_ASSIGN_OR_RETURN(const auto writer, CreateBlob(draft));
  OpenLikeItsParent(draft.parent_path());
  NJ_RETURN_IF_ERROR(writer->Append(contents));
  return writer->Commit();
}

// The folder stays if it has a file that its listing lacks.
absl::Status RemoveDraftFolder(const fs::path& path) {
  const absl::StatusOr<OpenFile> folder = OpenFile::Open(path, O_RDONLY | O_DIRECTORY | O_NOFOLLOW);
  if (!folder.ok()) {
    return absl::IsPermissionDenied(folder.status()) ? folder.status() : absl::OkStatus();
  }
  for (const std::string& name : ListNames(path).value_or(std::vector<std::string>())) {
    if (unlinkat(folder->descriptor(), name.c_str(), 0) != 0 && !MeansGone(errno)) {
      return FileError("remove", path / name);
    }
  }
  rmdir(path.c_str());
  return absl::OkStatus();
}

// Renames the folder `own` to `turn`, which works only once that holds no draft. On NFS the server
// decides this, so a listing that comes from a cache can only delay it.
absl::Status TakeTurn(const fs::path& own, const fs::path& turn) {
  constexpr auto kPause = 20ms;
  constexpr auto kLongestCache = 70s;  // Linux keeps a folder's attributes for up to a minute.
  for (auto waited = 0ms; waited < kLongestCache; waited += kPause) {
    NJ_RETURN_IF_ERROR(RemoveDraftFolder(turn));
    if (rename(own.c_str(), turn.c_str()) == 0) return absl::OkStatus();
    if (MeansGone(errno)) return absl::AbortedError("another writer came between");
    if (errno != ENOTEMPTY && errno != EEXIST) return FileError("create", turn);
    std::this_thread::sleep_for(kPause);
  }
  return absl::UnavailableError(turn.string() + " does not list its files");
}

// These are of writers that crashed before their turn, or of release 0.4.0, which took no turns.
absl::Status RemoveStrayDrafts(const fs::path& turn, const std::string& prefix) {
  NJ_ASSIGN_OR_RETURN(const std::vector<std::string> names, ListNames(turn.parent_path()));
  for (const std::string& name : names) {
    // That release gave a draft one more dot until it was whole.
    if (name != turn.filename() && (name.starts_with(prefix) || name.starts_with("." + prefix))) {
      NJ_RETURN_IF_ERROR(RemoveDraft(turn.parent_path() / name));
    }
  }
  return absl::OkStatus();
}

// Each writer puts its draft in a folder, gives that folder the one name that all writers use,
// reads the file, and renames its draft. Of two overlapping writers, the later either removes the
// other's draft, which makes that rename fail, or finds it renamed already and reads its result.
absl::Status TryLocalSwap(const fs::path& path, std::string_view contents,
                          const SwapDecision& decide) {
  const std::string prefix = absl::StrCat(".draft-of-", path.filename().string(), "-");
  const std::string name = Unique("");
  const fs::path own = path.parent_path() / (prefix + name);
  const fs::path turn = path.parent_path() / (prefix + "0-0");
  const fs::path draft = turn / name;
  const absl::Cleanup discard = [&] {
    RemoveDraft(own).IgnoreError();
    unlink(draft.c_str());
    rmdir(turn.c_str());  // Fails if another writer has the turn by now.
  };
  NJ_RETURN_IF_ERROR(AbortedIfGone(WriteDraft(own / name, contents)));
  NJ_RETURN_IF_ERROR(TakeTurn(own, turn));
  NJ_RETURN_IF_ERROR(RemoveStrayDrafts(turn, prefix));
  // Opening the folder makes an NFS client ask whether the names that it has cached still hold.
  NJ_ASSIGN_OR_RETURN(const OpenFile folder, OpenFile::Open(path.parent_path(), O_RDONLY));
  NJ_ASSIGN_OR_RETURN(const bool replace, ReadAndDecide(path, decide));
  if (replace && rename(draft.c_str(), path.c_str()) != 0) {
    return MeansGone(errno) ? absl::AbortedError("another writer came between")
                            : absl::ErrnoToStatus(errno, "cannot replace " + path.string());
  }
  // Also after another writer's rename, which the caller is about to rely on.
  return folder.Sync();
}

// Puts an empty file in the folder's place. From then on, no request can create anything in it.
// A server that removes no folders can still be used, though without this protection.
absl::Status SealWebFolder(const std::string& folder) {
  for (int tries = 0; tries < kSealTries; ++tries) {
    const absl::Status removed = RemoveWebFolder(folder);
    if (IsTransient(removed)) return removed;
    if (!removed.ok() && !absl::IsNotFound(removed)) return absl::OkStatus();
    const absl::Status sealed = WriteBlob(folder, "");
    if (!absl::IsInvalidArgument(sealed) && (removed.ok() || !absl::IsPermissionDenied(sealed)))
      return sealed;
    // A repeated PUT has made the folder again.
    if (removed.ok()) return absl::AbortedError(sealed.message());
    // After a 404 that may be so too, if the DELETE was repeated as well.
  }
  return absl::OkStatus();  // The server says 404 for a folder that it keeps.
}

// When the upload began, in Unix seconds, if this is the URL of its folder or of its seal.
std::optional<int64_t> TimeOfUpload(const std::string& url) {
  static const std::regex kName(R"(of-.+-\d+-\d+\.(\d{1,12})\.upload/?)");
  const std::string name = url.substr(url.rfind('/', url.size() - 2) + 1);
  std::smatch match;
  return std::regex_match(name, match, kName) ? std::optional(std::stoll(match[1])) : std::nullopt;
}

// Any request may arrive late or twice, and must not bring back a draft that another writer has
// removed. So the draft is uploaded to a folder of its own, which is sealed once it has left.
// The server checks no digest, so the upload is read back.
absl::Status PlaceWebDraft(const std::string& draft, std::string_view contents) {
  const std::string folder = absl::StrCat(draft, ".", absl::ToUnixSeconds(absl::Now()), ".upload");
  const std::string upload = folder + "/draft";
  NJ_RETURN_IF_ERROR(WriteBlob(upload, contents));
  const absl::StatusOr<std::string> stored = ReadBlob(upload);
  NJ_RETURN_IF_ERROR(AbortedIfGone(stored.status()));
  if (*stored != contents) return absl::AbortedError(upload + " was damaged on its way");
  // With one MOVE for each name, only a proxy's repeats need the seal.
  const absl::Status moved = MoveWebBlob(upload, draft, /*once_per_name=*/true);
  // After a lost reply, the listing shows whether the draft is there.
  return moved.ok() || absl::IsNotFound(moved) ? SealWebFolder(folder) : moved;
}

// Likewise, since web servers ignore conditions on a PUT. Index pages omit hidden names.
absl::Status TryWebSwap(const std::string& url, std::string_view contents,
                        const SwapDecision& decide) {
  const size_t name = url.rfind('/') + 1;
  const std::string folder = url.substr(0, name) + ".drafts/";
  const std::string prefix = absl::StrCat(folder, "of-", url.substr(name), "-");
  std::string draft = Unique(prefix);
  absl::Cleanup discard = [&] { RemoveBlob(draft).IgnoreError(); };
  NJ_RETURN_IF_ERROR(PlaceWebDraft(draft, contents));
  // Only their names, since the drafts of other files come and go meanwhile.
  NJ_ASSIGN_OR_RETURN(std::vector<std::string> drafts, ListNames(folder));
  for (std::string& other : drafts) other.insert(0, folder);
  const auto own = std::ranges::find_if(drafts, [&](const std::string& listed) {
    return listed == draft || listed.starts_with(draft + "-");
  });
  if (own == drafts.end()) return absl::AbortedError(folder + " does not list the draft");
  draft = *own;
  for (const std::string& other : drafts) {
    if (const std::optional<int64_t> uploaded = TimeOfUpload(other)) {
      if (*uploaded < absl::ToUnixSeconds(absl::Now()) - kSealSeconds)
        RemoveBlob(other).IgnoreError();
    } else if (other != draft && other.starts_with(prefix)) {
      NJ_RETURN_IF_ERROR(RemoveBlob(other));
    }
  }
  NJ_ASSIGN_OR_RETURN(const bool replace, ReadAndDecide(url, decide));
  if (!replace) return absl::OkStatus();
  NJ_RETURN_IF_ERROR(AbortedIfGone(MoveWebBlob(draft, url)));
  std::move(discard).Cancel();
  return absl::OkStatus();
}

}  // namespace

absl::Status RemoveDraft(const std::string& url) {
  if (std::error_code error; IsRemoteUrl(url) || !fs::is_directory(url, error)) {
    return RemoveBlob(url);
  }
  RemoveDraftFolder(url).IgnoreError();  // A draft in a folder does nothing without the turn.
  return absl::OkStatus();
}

absl::Status SwapFile(const std::string& url, std::string_view contents,
                      const SwapDecision& decide) {
  absl::Status status;
  for (int tries = 1; tries <= kTries; ++tries) {
    status = IsWebUrl(url)      ? TryWebSwap(url, contents, decide)
             : IsRemoteUrl(url) ? TryConditionalSwap(url, contents, decide)
                                : TryLocalSwap(AbsoluteUrl(url), contents, decide);
    if (!absl::IsAborted(status)) return status;
    std::this_thread::sleep_for(std::chrono::milliseconds(std::random_device()() % (10 * tries)));
  }
  return absl::UnavailableError(absl::StrCat("cannot replace ", url, ": ", status.message()));
}

}  // namespace nightjar
