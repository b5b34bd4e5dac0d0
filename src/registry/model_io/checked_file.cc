#include "registry/model_io/checked_file.h"

#include <absl/strings/str_cat.h>

#define XXH_INLINE_ALL
#include <xxhash.h>

#include "io/blob/blob.h"
#include "registry/model_io/manifest.h"

namespace nightjar {
namespace {

// To a parser this is field 15, of 16 bytes.
constexpr size_t kSealBytes = 18;
std::string SealOf(std::string_view message) {
  return absl::StrCat("\x7a\x10", absl::Hex(FileChecksum(message), absl::kZeroPad16));
}

absl::Status WrongFileChecksum(const std::string& url) {
  return absl::DataLossError(PublicUrl(url) + " is damaged: its checksum is wrong");
}

}  // namespace

uint64_t FileChecksum(std::string_view bytes) { return XXH3_64bits(bytes.data(), bytes.size()); }

std::string Sealed(std::string_view message) { return std::string(message) + SealOf(message); }

std::optional<std::string> Unsealed(std::string_view bytes) {
  if (bytes.size() < kSealBytes) return std::nullopt;
  const std::string_view message = bytes.substr(0, bytes.size() - kSealBytes);
  if (!bytes.ends_with(SealOf(message))) return std::nullopt;
  return std::string(message);
}

absl::StatusOr<std::string> ReadChecked(const std::string& url,
                                        absl::FunctionRef<bool(const std::string&)> is_sound) {
  for (int reading = 0; reading < 2; ++reading) {
    NJ_ASSIGN_OR_RETURN(std::string bytes, ReadModelFile(url));
    if (is_sound(bytes)) return bytes;
  }
  return WrongFileChecksum(url);
}

absl::StatusOr<std::string> ReadSealed(const std::string& url) {
  NJ_ASSIGN_OR_RETURN(const std::string bytes, ReadBlob(url));
  std::optional<std::string> message = Unsealed(bytes);
  if (!message) return WrongFileChecksum(url);
  return *std::move(message);
}

absl::Status WriteChecked(const std::string& url, std::string_view bytes) {
  constexpr int kMostUploads = 3;
  for (int upload = 1;; ++upload) {
    NJ_RETURN_IF_ERROR(WriteBlob(url, bytes));
    absl::Status status =
        ReadChecked(url, [&](const std::string& read) { return read == bytes; }).status();
    if (!absl::IsDataLoss(status) || upload == kMostUploads) return status;
  }
}

}  // namespace nightjar
