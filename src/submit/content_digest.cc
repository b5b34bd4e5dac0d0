#include "submit/content_digest.h"

#include <sys/stat.h>
#include <xxhash.h>

#include <algorithm>

#include "blob/parallel.h"
#include "input/read/tallying_reader.h"
#include "model_io/fingerprint.h"

namespace nightjar {
namespace {

constexpr size_t kMostDigestedFiles = 64;
constexpr uint64_t kDigestedBlockBytes = 4096;

absl::StatusOr<std::string> SampleBytes(const BlobInfo& file, bool is_first) {
  const uint64_t length = std::min(file.size, kDigestedBlockBytes);
  std::string bytes;
  if (!IsRemoteUrl(file.url)) {
    for (const uint64_t begin : {uint64_t{0}, (file.size - length) / 2, file.size - length}) {
      NJ_ASSIGN_OR_RETURN(const std::string block, ReadBlobRange(file, begin, begin + length));
      bytes += block;
    }
  } else if (is_first && IsWebUrl(file.url)) {
    // Planning has fetched these bytes anyway. On S3, a file's version is itself a digest.
    NJ_ASSIGN_OR_RETURN(const auto reader, OpenBlob(file, 0, length));
    bytes.resize(length);
    NJ_RETURN_IF_ERROR(ReadFully(*reader, bytes).status());
  }
  return bytes;
}

// As in TrainedNight.file_digests.
absl::StatusOr<uint64_t> DigestRowsOf(const BlobInfo& file, const pb::InputSpec& spec) {
  constexpr uint64_t kNoSample = 1;
  constexpr uint64_t kRecords = 1024;
  TallyingReader reader(spec, WholeFiles({&file, 1}), kNoSample);
  Tallies tallies;
  for (Rows rows;; rows.clear()) {
    NJ_ASSIGN_OR_RETURN(const uint64_t records, reader.Read(kRecords, rows, tallies));
    if (records == 0) break;
  }
  pb::TrainedNight night;
  InputPrints(tallies, {&file, 1}, kNoSample, 1, spec).StoreIn(night);
  return night.file_digests(0);
}

}  // namespace

absl::StatusOr<uint64_t> DigestContent(std::span<const BlobInfo> files) {
  std::vector<uint64_t> digests(std::min(files.size(), kMostDigestedFiles));
  NJ_RETURN_IF_ERROR(ForEachInParallel(digests.size(), [&](size_t i) -> absl::Status {
    const BlobInfo& file = files[i * files.size() / digests.size()];
    NJ_ASSIGN_OR_RETURN(const std::string bytes, SampleBytes(file, i == 0));
    digests[i] = XXH3_64bits(bytes.data(), bytes.size());
    return absl::OkStatus();
  }));
  return XXH3_64bits(digests.data(), digests.size() * sizeof(uint64_t)) | 1;
}

uint64_t DigestInodes(std::span<const BlobInfo> files) {
  std::vector<std::array<uint64_t, 3>> inodes(files.size());
  const absl::Status found = ForEachInBatches(files.size(), [&](size_t i) {
    struct stat status {};
    if (IsRemoteUrl(files[i].url) || stat(files[i].url.c_str(), &status) != 0) {
      return absl::NotFoundError(files[i].url);
    }
    inodes[i] = {status.st_ino, static_cast<uint64_t>(status.st_ctim.tv_sec),
                 static_cast<uint64_t>(status.st_ctim.tv_nsec)};
    return absl::OkStatus();
  });
  return found.ok() ? XXH3_64bits(inodes.data(), inodes.size() * sizeof inodes[0]) | 1 : 0;
}

absl::StatusOr<std::vector<size_t>> FindChangedFiles(const NightList& nights,
                                                     const InputSurvey& input) {
  const uint64_t inodes = DigestInodes(input.files);
  if (inodes != 0 && std::ranges::count(nights, inodes, &pb::TrainedNight::inodes) > 0) {
    return std::vector<size_t>();
  }
  absl::flat_hash_map<uint64_t, size_t> indexes;
  for (size_t i = 0; i < input.files.size(); ++i) {
    // On S3, a file's version is itself a digest.
    if (!input.files[i].url.starts_with("s3://")) indexes[IdentifyFile(input.files[i])] = i;
  }
  std::vector<std::vector<uint64_t>> trained(input.files.size());
  const uint64_t columns = RowHasher(input.spec).columns_digest();
  for (const pb::TrainedNight* night : nights) {
    // With other columns or types, the same rows have other digests.
    if (night->rows().columns() != columns) continue;
    for (int i = 0; i < std::min(night->files_size(), night->file_digests_size()); ++i) {
      const auto found = indexes.find(night->files(i));
      if (found != indexes.end()) trained[found->second].push_back(night->file_digests(i));
    }
  }
  std::vector<uint64_t> digests(trained.size());
  NJ_RETURN_IF_ERROR(ForEachInParallel(trained.size(), [&](size_t i) -> absl::Status {
    if (trained[i].empty()) return absl::OkStatus();
    NJ_ASSIGN_OR_RETURN(digests[i], DigestRowsOf(input.files[i], input.spec));
    return absl::OkStatus();
  }));
  std::vector<size_t> changed;
  for (size_t i = 0; i < trained.size(); ++i) {
    if (!trained[i].empty() && std::ranges::count(trained[i], digests[i]) == 0)
      changed.push_back(i);
  }
  return changed;
}

}  // namespace nightjar
