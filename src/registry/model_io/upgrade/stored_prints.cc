#include "registry/model_io/upgrade/stored_prints.h"

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>
#include <isa-l/crc.h>

#include <map>

#define XXH_INLINE_ALL
#include <xxhash.h>

#include "data/input/archive/decompress.h"
#include "io/blob/parallel.h"

namespace nightjar::upgrade {
namespace {

// Longer than the header of a wide table, which many files share.
constexpr uint64_t kEndBytes = 16 << 10;
constexpr uint64_t kComparedBlockBytes = 64 << 10;

uint64_t HashBytes(std::string_view bytes, uint64_t seed = 0) {
  return XXH3_64bits_withSeed(bytes.data(), bytes.size(), seed);
}

// Objects with one ETag have the same contents, and are not appended to. A copy may get another
// ETag, as under KMS, and is then known by its rows.
bool IsKnownByTag(const BlobInfo& file) {
  return file.url.starts_with("s3://") && !file.version.empty();
}

uint64_t BlocksInMiddle(const BlobInfo& file) {
  if (IsKnownByTag(file) || file.size <= 2 * kEndBytes) return 0;
  return (file.size - 2 * kEndBytes - 1) / kComparedBlockBytes + 1;
}

// Hashes every `stride`th block between the ends of each file in `chosen`. A file's `contents` pick
// its first block, so that files of fewer blocks than that get their share too.
absl::StatusOr<std::vector<uint64_t>> HashMiddles(std::span<const BlobInfo> files,
                                                  const pb::TrainedNight& night,
                                                  std::span<const size_t> chosen, uint64_t stride) {
  struct Block {
    size_t place;  // In `chosen`.
    uint64_t begin;
    uint64_t hash = 0;
  };
  std::vector<Block> blocks;
  for (size_t place = 0; place < chosen.size(); ++place) {
    const uint64_t first = night.old_ends(static_cast<int>(chosen[place])) % stride;
    for (uint64_t i = first; i < BlocksInMiddle(files[chosen[place]]); i += stride) {
      blocks.push_back({place, kEndBytes + i * kComparedBlockBytes});
    }
  }
  const auto file_of = [&](size_t i) -> const BlobInfo& { return files[chosen[blocks[i].place]]; };
  const auto url = [&](size_t i) -> std::string_view { return file_of(i).url; };
  NJ_RETURN_IF_ERROR(ForEachUrlInParallel(blocks.size(), url, [&](size_t i) -> absl::Status {
    const uint64_t begin = blocks[i].begin;
    NJ_ASSIGN_OR_RETURN(const auto bytes,
                        ReadBlobRange(file_of(i), begin, begin + kComparedBlockBytes));
    blocks[i].hash = HashBytes(bytes, begin);
    return absl::OkStatus();
  }));
  std::vector<uint64_t> middles(chosen.size());
  for (const Block& block : blocks) middles[block.place] += block.hash;
  return middles;
}

absl::Status Fingerprint(const BlobInfo& file, uint64_t& contents, uint64_t& start,
                         uint64_t& trailer) {
  if (IsKnownByTag(file)) {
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
  if (ends.size() >= sizeof trailer) {
    std::memcpy(&trailer, &ends[ends.size() - sizeof trailer], sizeof trailer);
  }
  start = HashBytes(std::string_view(ends).substr(0, kEndBytes), HashBytes(file.url));
  return absl::OkStatus();
}

struct TextPrint {
  uint64_t size = 0;
  uint32_t gzip_checksum = 0;
  uint32_t zstd_checksum = 0;
  uint64_t contents = 0;
  std::vector<uint64_t> blocks;

  bool Matches(uint64_t trailer) const {
    return trailer == (size << 32 | gzip_checksum) || trailer >> 32 == zstd_checksum;
  }
};

absl::StatusOr<TextPrint> ReadTextPrint(BlobReader& reader) {
  uint32_t gzip_checksum = 0;
  XXH64_state_t zstd_checksum;
  XXH64_reset(&zstd_checksum, 0);
  uint64_t size = 0;
  std::string head;
  std::string tail;
  std::vector<uint64_t> blocks;
  for (std::string block(kEndBytes, '\0');; block.resize(kComparedBlockBytes)) {
    NJ_ASSIGN_OR_RETURN(const size_t count, ReadFully(reader, block));
    if (count == 0) break;
    const std::string_view bytes(block.data(), count);
    gzip_checksum = crc32_gzip_refl(gzip_checksum, reinterpret_cast<uint8_t*>(block.data()), count);
    XXH64_update(&zstd_checksum, bytes.data(), count);
    if (size == 0) {
      head = bytes;
    } else {
      blocks.push_back(HashBytes(bytes, size));
      tail += bytes.substr(count - std::min(count, kEndBytes));
      tail.erase(0, tail.size() - std::min(tail.size(), kEndBytes));
    }
    size += count;
  }
  return TextPrint{size, gzip_checksum, static_cast<uint32_t>(XXH64_digest(&zstd_checksum)),
                   HashBytes(head + tail, size), std::move(blocks)};
}

}  // namespace

absl::StatusOr<pb::TrainedNight> FingerprintFiles(std::span<const BlobInfo> files,
                                                  uint64_t most_bytes) {
  std::vector<uint64_t> contents(files.size());
  std::vector<uint64_t> starts(files.size());
  std::vector<uint64_t> trailers(files.size());
  const auto url = [&](size_t i) -> std::string_view { return files[i].url; };
  NJ_RETURN_IF_ERROR(ForEachUrlInParallel(files.size(), url, [&](size_t i) {
    return Fingerprint(files[i], contents[i], starts[i], trailers[i]);
  }));
  pb::TrainedNight night;
  night.set_old_digest(std::reduce(contents.begin(), contents.end()));
  night.mutable_old_ends()->Add(contents.begin(), contents.end());
  night.mutable_old_starts()->Add(starts.begin(), starts.end());
  night.mutable_old_trailers()->Add(trailers.begin(), trailers.end());

  uint64_t middle_bytes = 0;
  for (const BlobInfo& file : files) middle_bytes += BlocksInMiddle(file) > 0 ? file.size : 0;
  night.set_old_stride(middle_bytes / most_bytes + 1);
  std::vector<size_t> all(files.size());
  std::iota(all.begin(), all.end(), 0);
  NJ_ASSIGN_OR_RETURN(const auto middles, HashMiddles(files, night, all, night.old_stride()));
  night.mutable_old_middles()->Add(middles.begin(), middles.end());
  return night;
}

absl::StatusOr<std::vector<size_t>> FindEdited(const NightList& nights,
                                               const pb::TrainedNight& night,
                                               std::span<const BlobInfo> files) {
  absl::flat_hash_set<uint64_t> wanted(night.old_ends().begin(), night.old_ends().end());
  enum State : uint8_t { kUnknown, kEdited, kSame };
  std::vector<State> states(files.size(), kUnknown);
  for (const pb::TrainedNight* listed : nights) {
    const pb::TrainedNight& earlier = *listed;
    absl::flat_hash_map<uint64_t, std::vector<uint64_t>> middles_by_contents;
    for (int i = 0; i < std::min(earlier.old_ends_size(), earlier.old_middles_size()); ++i) {
      if (!wanted.contains(earlier.old_ends(i))) continue;
      middles_by_contents[earlier.old_ends(i)].push_back(earlier.old_middles(i));
    }
    if (middles_by_contents.empty() || earlier.old_stride() == 0) continue;
    std::vector<size_t> chosen;
    std::vector<uint64_t> middles;
    for (int i = 0; i < night.old_ends_size(); ++i) {
      if (states[i] == kSame || !middles_by_contents.contains(night.old_ends(i))) continue;
      chosen.push_back(i);
      middles.push_back(night.old_middles(i));
    }
    if (earlier.old_stride() !=
        night.old_stride()) {  // The file came with more files then, or fewer.
      NJ_ASSIGN_OR_RETURN(middles, HashMiddles(files, night, chosen, earlier.old_stride()));
    }
    for (size_t place = 0; place < chosen.size(); ++place) {
      const auto& known = middles_by_contents[night.old_ends(static_cast<int>(chosen[place]))];
      states[chosen[place]] = std::ranges::count(known, middles[place]) > 0 ? kSame : kEdited;
    }
  }
  std::vector<size_t> edited;
  for (size_t i = 0; i < states.size(); ++i) {
    if (states[i] == kEdited) edited.push_back(i);
  }
  return edited;
}

std::vector<Unproven> FindUnproven(const NightList& nights, const pb::TrainedNight& night,
                                   std::span<const BlobInfo> files) {
  absl::flat_hash_map<uint64_t, std::vector<int>> by_ends;
  for (int i = 0; i < night.old_ends_size(); ++i) {
    if (BlocksInMiddle(files[i]) > 0) by_ends[night.old_ends(i)].push_back(i);
  }
  std::map<size_t, uint64_t> trailers;
  std::vector<bool> proven(files.size());
  for (const pb::TrainedNight* earlier : nights) {
    for (int i = 0; i < earlier->old_ends_size(); ++i) {
      const auto found = by_ends.find(earlier->old_ends(i));
      if (found == by_ends.end()) continue;
      for (const int index : found->second) {
        if (earlier->old_stride() == 1) proven[index] = true;
        trailers[index] = i < earlier->old_trailers_size() ? earlier->old_trailers(i) : 0;
      }
    }
  }
  std::erase_if(trailers, [&](const auto& entry) { return proven[entry.first]; });
  std::vector<Unproven> unproven;
  unproven.reserve(trailers.size());
  for (const auto& [index, trailer] : trailers) unproven.push_back({index, trailer});
  return unproven;
}

absl::StatusOr<bool> MatchesArchiveChecksum(const BlobInfo& file, uint64_t trailer) {
  if (trailer == 0) return false;
  absl::StatusOr<TextStream> text = OpenText(file, UINT64_MAX);
  if (IsParquetRefusal(text.status())) return false;
  NJ_RETURN_IF_ERROR(text.status());
  if (!text->compressed) return false;
  NJ_ASSIGN_OR_RETURN(const TextPrint print, ReadTextPrint(*text->reader));
  return print.Matches(trailer);
}

absl::StatusOr<bool> HasSameText(const BlobInfo& file, const pb::TrainedNight& earlier, int index) {
  if (earlier.old_stride() == 0 || index >= earlier.old_trailers_size()) return false;
  if (earlier.old_trailers(index) == 0) return false;
  absl::StatusOr<TextStream> text = OpenText(file, UINT64_MAX);
  if (IsParquetRefusal(text.status())) return false;
  NJ_RETURN_IF_ERROR(text.status());
  NJ_ASSIGN_OR_RETURN(const TextPrint print, ReadTextPrint(*text->reader));
  if (print.Matches(earlier.old_trailers(index))) return true;
  if (earlier.old_stride() != 1) return false;  // A correction may lie between its blocks.
  const auto blocks = std::span(print.blocks).first(BlocksInMiddle({.size = print.size}));
  const uint64_t middle = std::reduce(blocks.begin(), blocks.end());
  return print.contents == earlier.old_ends(index) && middle == earlier.old_middles(index);
}

}  // namespace nightjar::upgrade
