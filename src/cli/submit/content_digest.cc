#include "cli/submit/content_digest.h"

#include <sys/stat.h>
#include <xxhash.h>

#include <algorithm>

#include "data/input/read/tallying_reader.h"
#include "io/blob/parallel.h"
#include "registry/model_io/fingerprint.h"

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

struct RowsDigest {
  uint64_t value = 0;    // As in TrainedNight.file_digests.
  uint64_t damaged = 0;  // Records that are no part of it.
};

absl::StatusOr<RowsDigest> DigestRowsOf(const BlobInfo& file, const pb::InputSpec& spec) {
  constexpr uint64_t kNoSample = 1;
  constexpr uint64_t kRecords = 1024;
  TallyingReader reader(spec, WholeFiles({&file, 1}), kNoSample);
  Tallies tallies;
  uint64_t damaged = 0;
  for (Rows rows;; rows.clear()) {
    NJ_ASSIGN_OR_RETURN(const uint64_t records, reader.Read(kRecords, rows, tallies));
    if (records == 0) break;
    damaged += rows.skipped;
  }
  pb::TrainedNight night;
  InputPrints(tallies, {&file, 1}, kNoSample, 1, spec).StoreIn(night);
  return RowsDigest{night.file_digests(0), damaged};
}

// On S3, a file's version is itself a digest.
bool IsProvenByVersion(const BlobInfo& file) { return file.url.starts_with("s3://"); }

// It is never 0.
absl::StatusOr<uint64_t> DigestBytesOf(const BlobInfo& file) {
  constexpr uint64_t kBlockBytes = 1 << 20;
  if (file.size == 0) return 1;
  NJ_ASSIGN_OR_RETURN(const auto reader, OpenBlob(file));
  uint64_t digest = 0;
  for (std::string block(std::min(file.size, kBlockBytes), '\0');;) {
    NJ_ASSIGN_OR_RETURN(const size_t count, ReadFully(*reader, block));
    if (count == 0) return digest | 1;
    digest = XXH3_64bits_withSeed(block.data(), count, digest);
  }
}

// The digests with which a file has been trained.
struct TrainedDigests {
  std::vector<uint64_t> of_rows;
  std::vector<uint64_t> of_bytes;

  absl::StatusOr<bool> Lack(const BlobInfo& file, const pb::InputSpec& spec) const {
    if (!of_bytes.empty()) {
      NJ_ASSIGN_OR_RETURN(const uint64_t digest, DigestBytesOf(file));
      if (std::ranges::count(of_bytes, digest) > 0) return false;
    }
    if (of_rows.empty()) return !of_bytes.empty();
    NJ_ASSIGN_OR_RETURN(const RowsDigest digest, DigestRowsOf(file, spec));
    return std::ranges::count(of_rows, digest.value) == 0;
  }
};

}  // namespace

absl::StatusOr<std::vector<uint64_t>> DigestBytes(std::span<const BlobInfo> files) {
  constexpr uint64_t kLeastCost = 64 << 10;  // Opening a file takes as long as reading this much.
  uint64_t left = uint64_t{256} << 20;
  std::vector<size_t> chosen;
  for (size_t i = 0; i < files.size(); ++i) {
    const uint64_t cost = std::max(files[i].size, kLeastCost);
    if (cost > left || IsProvenByVersion(files[i])) continue;
    left -= cost;
    chosen.push_back(i);
  }
  std::vector<uint64_t> digests(chosen.empty() ? 0 : chosen.back() + 1);
  NJ_RETURN_IF_ERROR(ForEachInParallel(chosen.size(), [&](size_t i) -> absl::Status {
    NJ_ASSIGN_OR_RETURN(digests[chosen[i]], DigestBytesOf(files[chosen[i]]));
    return absl::OkStatus();
  }));
  return digests;
}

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
    if (!IsProvenByVersion(input.files[i])) indexes[IdentifyFile(input.files[i])] = i;
  }
  std::vector<TrainedDigests> trained(input.files.size());
  const uint64_t columns = RowHasher(input.spec).columns_digest();
  for (const pb::TrainedNight* night : nights) {
    for (int i = 0; i < night->files_size(); ++i) {
      const auto found = indexes.find(night->files(i));
      if (found == indexes.end()) continue;
      TrainedDigests& digests = trained[found->second];
      // With other columns or types, the same rows have other digests.
      if (i < night->file_digests_size() && night->rows().columns() == columns) {
        digests.of_rows.push_back(night->file_digests(i));
      }
      if (i < night->byte_digests_size() && night->byte_digests(i) != 0) {
        digests.of_bytes.push_back(night->byte_digests(i));
      }
    }
  }
  std::vector<uint8_t> differs(trained.size());
  NJ_RETURN_IF_ERROR(ForEachInParallel(trained.size(), [&](size_t i) -> absl::Status {
    NJ_ASSIGN_OR_RETURN(differs[i], trained[i].Lack(input.files[i], input.spec));
    return absl::OkStatus();
  }));
  std::vector<size_t> changed;
  for (size_t i = 0; i < trained.size(); ++i) {
    if (differs[i] != 0) changed.push_back(i);
  }
  return changed;
}

absl::StatusOr<bool> HasTrainedRows(const NightList& nights, const InputSurvey& input) {
  absl::flat_hash_map<uint64_t, std::vector<uint64_t>> by_place;
  const uint64_t columns = RowHasher(input.spec).columns_digest();
  for (const pb::TrainedNight* night : nights) {
    if (night->rows().columns() != columns) continue;
    for (int i = 0; i < std::min(night->files_size(), night->file_digests_size()); ++i) {
      by_place[PlaceOfFile(night->files(i))].push_back(night->file_digests(i));
    }
  }
  const auto place = [](const BlobInfo& file) { return PlaceOfFile(IdentifyFile(file)); };
  const auto is_known = [&](const BlobInfo& file) { return by_place.contains(place(file)); };
  if (!std::ranges::all_of(input.files, is_known)) return false;
  for (const BlobInfo& file : input.files) {
    NJ_ASSIGN_OR_RETURN(const RowsDigest digest, DigestRowsOf(file, input.spec));
    // The file may have grown by lines that cannot be read.
    if (digest.damaged > 0 || std::ranges::count(by_place.at(place(file)), digest.value) == 0)
      return false;
  }
  return !input.files.empty();
}

}  // namespace nightjar
