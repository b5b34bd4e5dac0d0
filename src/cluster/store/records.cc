#include "cluster/store/records.h"

#include <absl/strings/str_cat.h>
#include <zstd.h>

#include "cluster/records/job_records.h"
#include "cluster/records/names.h"

namespace nightjar {
namespace {

constexpr size_t kMaxUnpackedBytes = size_t{1} << 30;
// A compressed block takes at least 4 bytes and yields at most 128 KiB.
constexpr size_t kMostExpansion = (128 << 10) / 4;
constexpr int kCompressionLevel = 3;

}  // namespace

std::string JobKey(const std::string& job, const std::string& name) {
  return absl::StrCat("jobs/", job, "/", name);
}

absl::Status DamagedInStore(const std::string& what) {
  return absl::DataLossError(absl::StrCat("the store's record of ", what, " is damaged"));
}

absl::Status CheckSigner(const StoreEntry& entry) {
  if (entry.signer == Signer::kUs) return absl::OkStatus();
  return absl::UnauthenticatedError(absl::StrCat(
      "the store's record '", entry.key, "' ",
      entry.signer == Signer::kNobody
          ? "is not signed: it is from an earlier release, or from someone without the secret. To "
            "resume a job of 0.1.0, start its agents with --adopt-unsigned"
          : "was written with another secret, or altered"));
}

absl::Status CheckRecordVersion(const std::string& key, uint32_t version) {
  if (version >= 1 && version <= RecordVersion()) return absl::OkStatus();
  return absl::FailedPreconditionError(
      absl::StrCat("the store's record ", key, " has version ", version,
                   ", and this program reads only versions 1 to ", RecordVersion()));
}

bool HasSoundNames(const std::string& /*key*/, const pb::CurrentJob& current) {
  const auto is_sound = [](const pb::CurrentJob& job) {
    return IsJobId(job.job()) && IsJobId(FirstJobOf(job));
  };
  return is_sound(current) && std::ranges::all_of(current.earlier(), is_sound);
}

bool HasSoundNames(const std::string& key, const pb::JobRecord& job) {
  return IsJobId(job.spec().id()) && key == JobKey(OwnIdOf(job), "spec") &&
         (job.continuation_id().empty() || job.continuation_id() > job.spec().id());
}

absl::StatusOr<StoreVersion> SwapOnce(Store& store, const std::string& key, StoreVersion expected,
                                      const std::string& value, Glance* glance) {
  absl::StatusOr<StoreVersion> swapped = store.CompareAndSwap(key, expected, value, glance);
  if (!absl::IsAborted(swapped.status())) return swapped;
  NJ_ASSIGN_OR_RETURN(const StoreEntry entry, store.Get(key));
  return entry.value == value && entry.signer == Signer::kUs ? entry.version : swapped;
}

std::string Compress(std::string_view plain, std::string_view base) {
  const std::unique_ptr<ZSTD_CCtx, decltype(&ZSTD_freeCCtx)> context(ZSTD_createCCtx(),
                                                                     ZSTD_freeCCtx);
  ZSTD_CCtx_setParameter(context.get(), ZSTD_c_compressionLevel, kCompressionLevel);
  ZSTD_CCtx_setParameter(context.get(), ZSTD_c_checksumFlag, 1);
  ZSTD_CCtx_refPrefix(context.get(), base.data(), base.size());
  std::string packed(ZSTD_compressBound(plain.size()), '\0');
  const size_t size =
      ZSTD_compress2(context.get(), packed.data(), packed.size(), plain.data(), plain.size());
  NJ_CHECK(!ZSTD_isError(size));
  packed.resize(size);
  return packed;
}

std::optional<std::string> Decompress(std::string_view packed, std::string_view base) {
  const uint64_t size = ZSTD_getFrameContentSize(packed.data(), packed.size());
  if (size > std::min(kMaxUnpackedBytes, packed.size() * kMostExpansion)) return std::nullopt;
  const std::unique_ptr<ZSTD_DCtx, decltype(&ZSTD_freeDCtx)> context(ZSTD_createDCtx(),
                                                                     ZSTD_freeDCtx);
  ZSTD_DCtx_refPrefix(context.get(), base.data(), base.size());
  std::string plain(size, '\0');
  const size_t got =
      ZSTD_decompressDCtx(context.get(), plain.data(), size, packed.data(), packed.size());
  return got == size ? std::optional(std::move(plain)) : std::nullopt;
}

}  // namespace nightjar
