#include "io/blob/blob.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_cat.h>

#include <algorithm>
#include <cstring>
#include <filesystem>

#include "base/percent.h"
#include "io/blob/expiry.h"
#include "io/blob/kept_heads.h"
#include "io/blob/parallel.h"
#include "io/blob/pipelined_heads.h"
#include "io/blob/remote_backend.h"

namespace nightjar {
namespace {

RemoteBackend& RemoteBackendOf(std::string_view url) {
  return url.starts_with("s3://") ? S3Backend() : HttpBackend();
}

absl::StatusOr<BlobBackend*> BackendOf(std::string_view url) {
  NJ_RETURN_IF_ERROR(CheckScheme(url));
  return IsRemoteUrl(url) ? &RemoteBackendOf(url) : &LocalBackend();
}

absl::StatusOr<std::string> ReadCurrentVersion(const std::string& url) {
  NJ_ASSIGN_OR_RETURN(const BlobInfo blob, StatBlob(url));
  return ReadBlobRange(blob, 0, blob.size);
}

}  // namespace

bool IsWebUrl(std::string_view url) {
  return url.starts_with("http://") || url.starts_with("https://");
}

bool IsRemoteUrl(std::string_view url) { return url.starts_with("s3://") || IsWebUrl(url); }

bool HasScheme(std::string_view url) {
  const std::string_view scheme = url.substr(0, url.find('/'));
  return scheme.size() < url.size() && scheme.ends_with(':') && absl::ascii_isalpha(scheme[0]);
}

absl::Status CheckScheme(std::string_view url) {
  if (!HasScheme(url) || IsRemoteUrl(url)) return absl::OkStatus();
  return absl::InvalidArgumentError(
      absl::StrCat("the scheme ", std::string(url.substr(0, url.find('/'))),
                   " is not supported. Give a path, or an http://, https:// or s3:// URL"));
}

bool IsHiddenName(std::string_view name) {
  const auto has = [&](std::string_view part) { return name.find(part) != name.npos; };
  const bool is_partition = has("=") || has("%3D") || has("%3d");
  return name.starts_with('.') || (name.starts_with('_') && !is_partition) ||
         name.ends_with("._COPYING_");
}

void BlobListing::Append(BlobListing other) {
  if (files.empty()) files.swap(other.files);
  std::ranges::move(other.files, std::back_inserter(files));
  std::ranges::move(other.hidden, std::back_inserter(hidden));
  std::ranges::move(other.empty, std::back_inserter(empty));
}

std::string JoinUrl(std::string_view folder, std::string_view name) {
  return std::string(folder).append(folder.ends_with('/') ? "" : "/").append(name);
}

std::string AbsoluteUrl(std::string_view url) {
  if (HasScheme(url) || url.empty()) return std::string(url);
  return std::filesystem::absolute(url).string();
}

absl::StatusOr<BlobInfo> StatBlob(const std::string& url) {
  NJ_ASSIGN_OR_RETURN(BlobBackend* const backend, BackendOf(url));
  return backend->Stat(url);
}

std::string BareVersion(const std::string& version) {
  return version.substr(version.starts_with("W/") ? 2 : 0);
}

absl::Status CheckUnchanged(std::span<const BlobInfo> blobs, size_t most_connections) {
  const auto is_same = [](const BlobInfo& now, const BlobInfo& then) {
    return now.size == then.size && BareVersion(now.version) == BareVersion(then.version);
  };
  const auto quick = StatByPipelining(
      blobs.size(), [&](size_t index) -> std::string_view { return blobs[index].url; },
      most_connections);
  std::vector<const BlobInfo*> rest;
  for (size_t index = 0; index < blobs.size(); ++index) {
    if (!quick[index] || !is_same(*quick[index], blobs[index])) rest.push_back(&blobs[index]);
  }
  const auto url = [&](size_t index) -> std::string_view { return rest[index]->url; };
  const auto check = [&](size_t index) {
    const BlobInfo& then = *rest[index];
    const absl::StatusOr<BlobInfo> now = StatBlob(then.url);
    if (!now.ok()) return absl::IsNotFound(now.status()) ? absl::OkStatus() : now.status();
    return is_same(*now, then) ? absl::OkStatus() : BlobChanged(then.url);
  };
  return ForEachUrlInParallel(rest.size(), url, check, most_connections);
}

void SortNaturally(std::vector<BlobInfo>& blobs) {
  // A web server escapes names, but they must come in the same order as from its disk.
  const auto is_escaped = [](const BlobInfo& blob) {
    return IsWebUrl(blob.url) && blob.url.find('%') != std::string::npos;
  };
  if (std::ranges::none_of(blobs, is_escaped)) {
    if (std::ranges::is_sorted(blobs, IsNaturallyBefore, &BlobInfo::url)) return;
    std::ranges::sort(blobs, IsNaturallyBefore, &BlobInfo::url);
    return;
  }
  using NamedBlob = std::pair<std::string, BlobInfo>;
  std::vector<NamedBlob> named;
  named.reserve(blobs.size());
  for (BlobInfo& blob : blobs) {
    std::string name = is_escaped(blob) ? PercentDecoded(blob.url) : blob.url;
    named.emplace_back(std::move(name), std::move(blob));
  }
  std::ranges::stable_sort(named, IsNaturallyBefore, &NamedBlob::first);
  std::ranges::transform(named, blobs.begin(),
                         [](NamedBlob& one) { return std::move(one.second); });
}

absl::StatusOr<BlobListing> ListWithHidden(const std::string& url, const std::string& start) {
  NJ_ASSIGN_OR_RETURN(BlobBackend* const backend, BackendOf(url));
  NJ_ASSIGN_OR_RETURN(BlobListing listing, backend->List(url, start));
  SortNaturally(listing.files);
  return listing;
}

absl::StatusOr<std::vector<BlobInfo>> ListBlobs(const std::string& url) {
  NJ_ASSIGN_OR_RETURN(BlobListing listing, ListWithHidden(url));
  return std::move(listing.files);
}

absl::StatusOr<std::vector<std::string>> ListNames(const std::string& folder) {
  NJ_ASSIGN_OR_RETURN(BlobBackend* const backend, BackendOf(folder));
  absl::StatusOr<std::vector<std::string>> names = backend->Names(JoinUrl(folder, ""));
  if (absl::IsNotFound(names.status())) return std::vector<std::string>();
  return names;
}

absl::StatusOr<std::unique_ptr<BlobReader>> OpenBlob(const BlobInfo& blob, uint64_t begin,
                                                     uint64_t likely_end) {
  NJ_ASSIGN_OR_RETURN(BlobBackend* const backend, BackendOf(blob.url));
  likely_end = std::min(likely_end, blob.size);
  if (begin == 0 && IsRemoteUrl(blob.url)) {
    if (auto reader = KeptHeads::Open(*backend, blob, likely_end)) return reader;
  }
  return backend->Open(blob, std::min(begin, blob.size), likely_end);
}

absl::StatusOr<size_t> ReadFully(BlobReader& reader, std::span<char> buffer) {
  size_t filled = 0;
  while (filled < buffer.size()) {
    NJ_ASSIGN_OR_RETURN(const size_t count, reader.Read(buffer.subspan(filled)));
    if (count == 0) break;
    filled += count;
  }
  return filled;
}

absl::StatusOr<std::string> ReadBlobRange(const BlobInfo& blob, uint64_t begin, uint64_t end) {
  end = std::min(end, blob.size);
  if (begin >= end) return std::string();
  // Never from kept heads: a small file can be replaced within one tick of its version.
  NJ_ASSIGN_OR_RETURN(BlobBackend* const backend, BackendOf(blob.url));
  NJ_ASSIGN_OR_RETURN(const auto reader, backend->Open(blob, begin, end));
  std::string bytes(end - begin, '\0');
  NJ_ASSIGN_OR_RETURN(const size_t count, ReadFully(*reader, bytes));
  if (count < bytes.size()) return BlobChanged(blob.url);
  return bytes;
}

absl::StatusOr<std::string> ReadBlob(const std::string& url) {
  constexpr int kTries = 20;  // A replacement can fall between the stat and the read.
  absl::StatusOr<std::string> bytes = ReadCurrentVersion(url);
  for (int tries = 1; tries < kTries && absl::IsFailedPrecondition(bytes.status()); ++tries) {
    bytes = ReadCurrentVersion(url);
  }
  return bytes;
}

absl::StatusOr<std::unique_ptr<BlobWriter>> CreateBlob(const std::string& url) {
  NJ_ASSIGN_OR_RETURN(BlobBackend* const backend, BackendOf(url));
  return backend->Create(url);
}

absl::Status WriteBlob(const std::string& url, std::string_view bytes) {
  NJ_ASSIGN_OR_RETURN(const auto writer, CreateBlob(url));
  NJ_RETURN_IF_ERROR(writer->Append(bytes));
  return writer->Commit();
}

absl::Status WriteBlobIf(const std::string& url, std::string_view bytes,
                         const std::string& version) {
  NJ_CHECK(IsRemoteUrl(url));
  return RemoteBackendOf(url).WriteIf(url, bytes, version);
}

absl::Status CheckWritesAreConditional(const std::string& url) {
  NJ_CHECK(IsRemoteUrl(url));
  return RemoteBackendOf(url).CheckConditions(url);
}

absl::StatusOr<std::string> ExpiryOfBlob(const std::string& url) {
  return url.starts_with("s3://") ? S3Backend().Expiry(url) : std::string();
}

absl::StatusOr<std::string> LocateWebBlob(const std::string& url) {
  NJ_CHECK(IsWebUrl(url));
  return HttpBackend().Locate(url);
}

absl::Status CheckWebServerSyncs(const std::string& url) {
  return IsWebUrl(url) ? HttpBackend().CheckSyncs(url) : absl::OkStatus();
}

absl::Status MoveWebBlob(const std::string& from, const std::string& to, bool once_per_name) {
  NJ_CHECK(IsWebUrl(from) && IsWebUrl(to));
  return HttpBackend().Move(from, to, once_per_name);
}

absl::Status RemoveWebFolder(const std::string& folder) {
  NJ_CHECK(IsWebUrl(folder));
  return HttpBackend().Delete(folder + "/");
}

absl::Status OfferWebBlob(const std::string& url, uint64_t size) {
  NJ_CHECK(IsWebUrl(url));
  return HttpBackend().Offer(url, size);
}

absl::Status AbortUploads(const std::string& folder,
                          absl::FunctionRef<bool(const std::string&)> is_dead) {
  NJ_ASSIGN_OR_RETURN(BlobBackend* const backend, BackendOf(folder));
  return backend->AbortUploads(JoinUrl(folder, ""), is_dead);
}

absl::Status RemoveBlob(const std::string& url) {
  NJ_ASSIGN_OR_RETURN(BlobBackend* const backend, BackendOf(url));
  return backend->Remove(url);
}

}  // namespace nightjar
