#include "registry/gate/partitions.h"

#include <absl/container/flat_hash_set.h>

#include "data/input/encode/column_names.h"
#include "data/input/encode/feature_hash.h"

namespace nightjar {
namespace {

constexpr uint64_t kRowsOfASteadyPartition = 100;  // A smaller one may be empty by chance.

using FolderHashes = std::vector<uint64_t>;  // As in Partition.folders.

uint64_t KeyOfFolder(uint64_t folder) { return folder >> 32; }

FolderHashes HashFolders(std::string_view url) {
  const FolderValues folders(url);
  FolderHashes hashes;
  for (size_t i = 0; i < folders.keys.size(); ++i) {
    hashes.push_back(HashText(0, folders.keys[i]) << 32 | HashText(0, folders.values[i]) >> 32);
  }
  return hashes;
}

// The keys that have some value in both nights, as a region has, and a daily job's date has not.
absl::flat_hash_set<uint64_t> LastingKeys(const pb::TrainedNight& a, const pb::TrainedNight& b) {
  absl::flat_hash_set<uint64_t> folders;
  for (const pb::Partition& partition : a.partitions()) {
    folders.insert(partition.folders().begin(), partition.folders().end());
  }
  absl::flat_hash_set<uint64_t> keys;
  for (const pb::Partition& partition : b.partitions()) {
    for (const uint64_t folder : partition.folders()) {
      if (folders.contains(folder)) keys.insert(KeyOfFolder(folder));
    }
  }
  return keys;
}

// Nothing if no partition of the night lies within all of `folders`.
std::optional<uint64_t> RowsWithin(const FolderHashes& folders, const pb::TrainedNight& night) {
  std::optional<uint64_t> rows;
  for (const pb::Partition& partition : night.partitions()) {
    const auto has = [&](uint64_t one) { return std::ranges::count(partition.folders(), one) > 0; };
    if (std::ranges::all_of(folders, has)) rows = rows.value_or(0) + partition.rows();
  }
  return rows;
}

}  // namespace

void RecordPartitions(const InputSurvey& input, pb::TrainedNight& night) {
  std::map<FolderHashes, double> shares;
  for (const std::string& folder : input.empty_partitions) shares[HashFolders(folder)] = 0;
  for (const BlobInfo& file : input.empty_files) shares[HashFolders(file.url)] = 0;
  for (const BlobInfo& file : input.files) {
    shares[HashFolders(file.url)] +=
        static_cast<double>(file.size) / static_cast<double>(input.bytes);
  }
  shares.erase(FolderHashes());
  for (const auto& [folders, share] : shares) {
    pb::Partition& partition = *night.add_partitions();
    partition.mutable_folders()->Add(folders.begin(), folders.end());
    partition.set_rows(std::llround(share * static_cast<double>(input.estimated_rows)));
  }
}

std::vector<std::string> FindEmptiedPartitions(const InputSurvey& input,
                                               const pb::InputHistory& history) {
  std::vector<std::string> unknown = input.empty_partitions;
  std::vector<std::string> emptied;
  if (unknown.empty()) return emptied;
  pb::TrainedNight tonight;
  RecordPartitions(input, tonight);
  for (int i = history.nights_size() - 1; i >= 0; --i) {
    const pb::TrainedNight& night = history.nights(i);
    if (night.partitions().empty()) continue;
    const absl::flat_hash_set<uint64_t> lasting = LastingKeys(night, tonight);
    const auto passes = [&](uint64_t folder) { return !lasting.contains(KeyOfFolder(folder)); };
    std::erase_if(unknown, [&](const std::string& url) {
      FolderHashes folders = HashFolders(url);
      if (folders.empty()) return true;
      const bool ends_in_a_time = passes(folders.back());
      std::erase_if(folders, passes);
      const std::optional<uint64_t> rows = RowsWithin(folders, night);
      // Beside today's rows, region=north/dt=TOMORROW says nothing about that region.
      if (!rows || (ends_in_a_time && RowsWithin(folders, tonight) > 0U)) return false;
      if (*rows >= kRowsOfASteadyPartition) emptied.push_back(url);
      return true;
    });
  }
  return emptied;
}

}  // namespace nightjar
