#include "registry/model_io/chains.h"

#include <spdlog/spdlog.h>

#include "io/blob/expiry.h"
#include "io/blob/parallel.h"
#include "registry/model_io/part_file.h"
#include "registry/model_io/version_rows.h"

namespace nightjar {
namespace {

// The expiry of one of the version's files, or nothing if none expires. A lifecycle rule may select
// objects by their size, so every file is asked, and the oldest base answers first.
absl::StatusOr<std::string> ExpiryOfVersion(const std::string& folder, const Manifest& version) {
  const std::vector<LayeredPart> parts = PartsOfAllLayers(version.index);
  std::vector<std::string> expiries(2 * parts.size());
  NJ_RETURN_IF_ERROR(ForEachInParallel(expiries.size(), [&](size_t i) -> absl::Status {
    const PartFile file = FileOf(folder, parts[i / 2].part, kPartKinds[i % 2]);
    NJ_ASSIGN_OR_RETURN(expiries[i], ExpiryOfBlob(file.url));
    return absl::OkStatus();
  }));
  std::erase(expiries, "");
  return expiries.empty() ? "" : expiries.back();
}

}  // namespace

bool AreOfOneChain(const Manifest& a, const Manifest& b) {
  const auto first_job = [](const pb::ModelIndex& index) {
    return index.bases().empty() ? index.job().id() : index.bases().rbegin()->job();
  };
  return first_job(a.index) == first_job(b.index);
}

absl::StatusOr<const Manifest*> FindSpareVersion(const ModelFolder& folder,
                                                 std::span<const uint32_t> numbers,
                                                 const Manifest& version, VersionCheck check) {
  for (const uint32_t number : numbers) {
    const Manifest* other = folder.Find(number);
    if (other == nullptr || AreOfOneChain(*other, version)) continue;
    const absl::Status status = check(*other);
    if (status.ok()) return other;
    if (!absl::IsDataLoss(status)) return status;
  }
  return nullptr;
}

absl::StatusOr<bool> MayExtendChain(const ModelFolder& folder, const pb::JobSpec& job) {
  const Manifest* parent = folder.FindJob(job.init_job());
  if (parent == nullptr || folder.current() == nullptr) return false;
  NJ_ASSIGN_OR_RETURN(const std::string expiry, ExpiryOfVersion(folder.url(), *parent));
  if (!expiry.empty()) {
    spdlog::warn(
        "a lifecycle rule will delete version {} ({}), so this job writes a whole version and no "
        "delta. The rule deletes the current version too, unless another is published in time",
        parent->number, expiry);
    return false;
  }
  if (folder.history().keep == 0 && job.keep() == 0) return true;
  std::vector<uint32_t> line = folder.history().earlier;
  line.insert(line.begin(), folder.current()->number);
  const auto is_whole = [&](const Manifest& other) { return CheckWhole(folder.url(), other); };
  NJ_ASSIGN_OR_RETURN(const Manifest* const spare,
                      FindSpareVersion(folder, line, *parent, is_whole));
  return spare != nullptr;
}

absl::StatusOr<bool> MayPublishDelta(const pb::JobSpec& job, const Manifest& delta,
                                     const Manifest& parent) {
  // The server of a delta part has just verified the files under it. A whole part may be whole
  // because its server found damage.
  const absl::Status sound = std::ranges::all_of(delta.index.parts(), IsDelta)
                                 ? CheckWhole(job.out(), parent)
                                 : VerifyChecksums(job.out(), parent);
  if (absl::IsDataLoss(sound)) {
    spdlog::warn("the new version cannot build on its parent: {}", std::string(sound.message()));
    return false;
  }
  NJ_RETURN_IF_ERROR(sound);
  NJ_ASSIGN_OR_RETURN(const ModelFolder folder, ModelFolder::Read(job.out()));
  return MayExtendChain(folder, job);
}

}  // namespace nightjar
