// Files named by a path, an http(s):// URL or an s3:// URL. Every call blocks, and is thread-safe.
//
// Remote calls retry by themselves. What they still return is either kUnavailable, where trying
// again later or from another machine may work, or permanent: see IsTransient.
#pragma once

#include <absl/functional/function_ref.h>

#include <cstdint>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "base/status.h"

namespace nightjar {

struct BlobInfo {
  std::string url;
  uint64_t size = 0;
  std::string version;  // Changes when the content does: a modification time or an ETag.
};

// What tells whether a file has changed: its version without the mark of a weak ETag, which Apache
// sends only in a file's first second.
std::string BareVersion(const std::string& version);

struct BlobListing {
  std::vector<BlobInfo> files;
  std::vector<std::string> hidden;  // The URLs of the files and folders that were passed over.
  std::vector<std::string> empty;   // Folders with no names, or only hidden ones. Each ends in '/'.

  void Append(BlobListing other);
};

// Reads one version of a file, in order. Not thread-safe.
class BlobReader {
 public:
  virtual ~BlobReader() = default;
  // Fills a prefix of `buffer` and returns its length, which is 0 only at the end of the file.
  // kFailedPrecondition if the file has changed.
  virtual absl::StatusOr<size_t> Read(std::span<char> buffer) = 0;
  // Like Read without the copy, if the reader holds bytes of its own: they last until its next
  // call. Otherwise it gives none, and Read must be asked.
  virtual std::span<char> Borrow() { return {}; }
  // From now on, fetches up to this many stored bytes before they are asked for, as far as the
  // likely end. For a local file the kernel does that anyway.
  virtual void Prefetch(size_t /*bytes*/) {}
};

// Writes a file in bounded memory. Not thread-safe. Nothing shows under its name before Commit,
// and destroying the writer earlier discards what it was given.
class BlobWriter {
 public:
  virtual ~BlobWriter() = default;
  virtual absl::Status Append(std::string_view bytes) = 0;
  // Makes the file durable, and puts it in the place of any older one in one step. For a web
  // server, see CheckWebServerSyncs.
  virtual absl::Status Commit() = 0;
};

inline bool IsTransient(const absl::Status& status) { return absl::IsUnavailable(status); }

bool IsWebUrl(std::string_view url);     // http:// or https://
bool IsRemoteUrl(std::string_view url);  // Those, or s3://
// Whether it starts like gs:/ or file:/. No such name is taken for a path.
bool HasScheme(std::string_view url);
// Refuses a scheme that is not supported.
absl::Status CheckScheme(std::string_view url);
std::string JoinUrl(std::string_view folder, std::string_view name);
// Makes a path absolute, so that other processes find the same file. Leaves a URL as it is.
std::string AbsoluteUrl(std::string_view url);

// kNotFound if there is no such file.
absl::StatusOr<BlobInfo> StatBlob(const std::string& url);

// The XXH3-64 of a whole file, as its web server has just computed it from what it stores. Nothing
// if that fails, or if the file is anywhere else. deploy/storage.sh can do this.
std::optional<uint64_t> AskForChecksum(const std::string& url);

constexpr size_t kThreadsForRequests = 48;  // Keep one core busy at round trips of a few ms.

// kFailedPrecondition if one of the files now has another version. A file that is gone has no
// other version, and passes. One that is out of reach gives its error.
absl::Status CheckUnchanged(std::span<const BlobInfo> blobs,
                            size_t most_connections = kThreadsForRequests);

// By URL, with day_2 before day_10.
void SortNaturally(std::vector<BlobInfo>& blobs);

// Whether a file or folder is no data by Hadoop's convention: _SUCCESS, .part.crc and a._COPYING_
// are not, but _hour=1 is.
bool IsHiddenName(std::string_view name);

// The file itself, or every file below a folder but for hidden names, in natural order. kNotFound
// if nothing has that name. A remote folder's own names that do not begin with `start` are left
// out.
absl::StatusOr<BlobListing> ListWithHidden(const std::string& url, const std::string& start = "");
absl::StatusOr<std::vector<BlobInfo>> ListBlobs(const std::string& url);

// The names directly in a folder, in any order, and none if it is absent. Unlike ListBlobs, it is
// not upset by files that go meanwhile.
absl::StatusOr<std::vector<std::string>> ListNames(const std::string& folder);
// The payload of its error for an index page that it will not follow: the names there, a line each.
constexpr char kUnfollowedNames[] = "nightjar/unfollowed-names";

// Reads from `begin` to the end of the file. Bytes before `likely_end` are fetched while the
// caller computes; later ones only when it asks for them.
absl::StatusOr<std::unique_ptr<BlobReader>> OpenBlob(const BlobInfo& blob, uint64_t begin = 0,
                                                     uint64_t likely_end = UINT64_MAX);

// Reads until `buffer` is full or the file ends, and returns how many bytes that was.
absl::StatusOr<size_t> ReadFully(BlobReader& reader, std::span<char> buffer);

// The bytes from `begin` up to `end` or the end of the file.
absl::StatusOr<std::string> ReadBlobRange(const BlobInfo& blob, uint64_t begin, uint64_t end);

// A whole small file: the old or the new one, if it is being replaced. kNotFound if absent.
absl::StatusOr<std::string> ReadBlob(const std::string& url);

// Creates missing folders too.
absl::StatusOr<std::unique_ptr<BlobWriter>> CreateBlob(const std::string& url);

// Creates or replaces a small file, atomically and durably.
absl::Status WriteBlob(const std::string& url, std::string_view bytes);

// Like WriteBlob, for remote URLs, but kAborted unless the file has this version or, given an empty
// one, is absent. Atomic where the server honours conditional writes, as S3 does. The caller must
// read the file after kAborted, since a repeat of its own successful write also ends so.
absl::Status WriteBlobIf(const std::string& url, std::string_view bytes,
                         const std::string& version);

// FailedPrecondition unless the server itself keeps WriteBlobIf's condition. May empty this file,
// which must exist.
absl::Status CheckWritesAreConditional(const std::string& url);

// Where a web server's redirects put this file, which need not exist.
absl::StatusOr<std::string> LocateWebBlob(const std::string& url);

// HTTP has no request for a sync. So a web server must promise, by the header `Nightjar-Syncs:
// yes`, to answer a write of this file only once it is on disk. The file need not exist.
// InvalidArgument without that promise. Other storage passes.
absl::Status CheckWebServerSyncs(const std::string& url);

// Renames a file on a web server, over any file of the new name: in one step on nginx, though
// WebDAV does not promise that. kNotFound if it is gone, which a repeat of a move also finds.
// With `once_per_name`, each repeat adds "-1", "-2" and so on to the new name. So once the file has
// been seen under a name, no request that would bring it back there is still on its way.
absl::Status MoveWebBlob(const std::string& from, const std::string& to,
                         bool once_per_name = false);

// kNotFound if the web server says that it has no such folder.
absl::Status RemoveWebFolder(const std::string& folder);

// Asks a web server whether it would take a file of this size, without sending one.
absl::Status OfferWebBlob(const std::string& url, uint64_t size);

// Discards the unfinished multipart uploads below an S3 folder whose URLs `is_dead` picks. Other
// storage has none.
absl::Status AbortUploads(const std::string& folder,
                          absl::FunctionRef<bool(const std::string&)> is_dead);

// Succeeds if the file is already gone.
absl::Status RemoveBlob(const std::string& url);

}  // namespace nightjar
