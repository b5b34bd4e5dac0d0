#include "model_io/input_history.h"

#include <absl/container/flat_hash_map.h>

#define XXH_INLINE_ALL
#include <xxhash.h>

#include "blob/parallel.h"
#include "model_io/cleaning.h"

namespace nightjar {
namespace {

// Longer than the header of a wide table, which many files share.
constexpr uint64_t kEndBytes = 16 << 10;

uint64_t HashBytes(std::string_view bytes, uint64_t seed = 0) {
  return XXH3_64bits_withSeed(bytes.data(), bytes.size(), seed);
}

absl::Status Fingerprint(const BlobInfo& file, uint64_t& contents, uint64_t& start) {
  if (file.url.starts_with("s3://") && !file.version.empty()) {
    // The listing's ETag is a hash of the contents, and objects are not appended to.
    contents = start = HashBytes(file.version, file.size);
    return absl::OkStatus();
  }
  const bool small = file.size <= 2 * kEndBytes;
  NJ_ASSIGN_OR_RETURN(std::string ends, ReadBlobRange(file, 0, small ? file.size : kEndBytes));
  if (!small) {
    NJ_ASSIGN_OR_RETURN(const auto tail, ReadBlobRange(file, file.size - kEndBytes, file.size));
    ends += tail;
  }
  contents = HashBytes(ends, file.size);
  start = HashBytes(std::string_view(ends).substr(0, kEndBytes), HashBytes(file.url));
  return absl::OkStatus();
}

// For each of `hashes`, whether some night lists it. Only the smaller side is put in a table.
template <typename Hashes>
std::vector<bool> FindListed(const pb::InputHistory& history, const pb::TrainedNight& night,
                             Hashes hashes) {
  absl::flat_hash_map<uint64_t, bool> listed;
  for (const uint64_t hash : hashes(night)) listed[hash] = false;
  for (const pb::TrainedNight& earlier : history.nights()) {
    for (const uint64_t hash : hashes(earlier)) {
      if (const auto found = listed.find(hash); found != listed.end()) found->second = true;
    }
  }
  std::vector<bool> result;
  for (const uint64_t hash : hashes(night)) result.push_back(listed[hash]);
  return result;
}

}  // namespace

absl::StatusOr<pb::TrainedNight> FingerprintFiles(std::span<const BlobInfo> files) {
  std::vector<uint64_t> contents(files.size());
  std::vector<uint64_t> starts(files.size());
  const auto url = [&](size_t i) -> std::string_view { return files[i].url; };
  NJ_RETURN_IF_ERROR(ForEachUrlInParallel(
      files.size(), url, [&](size_t i) { return Fingerprint(files[i], contents[i], starts[i]); }));
  pb::TrainedNight night;
  night.set_digest(std::reduce(contents.begin(), contents.end()));
  night.mutable_contents()->Add(contents.begin(), contents.end());
  night.mutable_starts()->Add(starts.begin(), starts.end());
  return night;
}

Overlap FindOverlap(const pb::InputHistory& history, const pb::TrainedNight& night) {
  const bool same_night =
      std::ranges::count(history.nights(), night.digest(), &pb::TrainedNight::digest) > 0;
  const auto contents = FindListed(
      history, night, [](const auto& of) -> auto& { return of.contents(); });
  const auto starts = FindListed(
      history, night, [](const auto& of) -> auto& { return of.starts(); });
  Overlap overlap;
  for (size_t i = 0; i < contents.size(); ++i) {
    if (same_night || contents[i]) {
      overlap.repeated.push_back(i);
    } else if (starts[i]) {
      overlap.changed.push_back(i);
    }
  }
  overlap.whole = !contents.empty() && overlap.repeated.size() == contents.size();
  return overlap;
}

void AddNight(pb::TrainedNight night, pb::InputHistory& history, size_t most_listed) {
  size_t listed = night.contents_size();
  for (int i = history.nights_size() - 1; i >= 0; --i) {
    pb::TrainedNight& earlier = *history.mutable_nights(i);
    listed += earlier.contents_size();
    if (listed <= most_listed) continue;
    earlier.clear_contents();
    earlier.clear_starts();
  }
  *history.add_nights() = std::move(night);
}

absl::StatusOr<pb::InputHistory> ReadInputHistory(const std::string& model,
                                                  const Manifest& manifest) {
  pb::InputHistory history;
  if (manifest.inputs_checksum == 0) return history;
  const std::string url = InputHistoryUrl(FolderOf(model), manifest.job());
  NJ_ASSIGN_OR_RETURN(const std::string bytes, ReadBlob(url));
  if (HashBytes(bytes) == manifest.inputs_checksum && history.ParseFromString(bytes)) {
    return history;
  }
  return absl::DataLossError(url + ", the list of files that the model holds, is damaged");
}

absl::Status WriteInputHistory(const pb::InputHistory& history, pb::JobSpec& job) {
  const std::string bytes = history.SerializeAsString();
  job.mutable_inputs()->set_history_checksum(HashBytes(bytes));
  return WriteBlob(InputHistoryUrl(job.out(), job), bytes);
}

}  // namespace nightjar
