#include "registry/gate/partitions.h"

#include <absl/container/flat_hash_set.h>
#include <absl/strings/str_cat.h>
#include <absl/time/time.h>
#include <mntent.h>

#include <filesystem>

#include "data/input/encode/column_names.h"
#include "data/input/encode/feature_hash.h"
#include "data/input/plan/listing.h"
#include "registry/model_io/upgrade/upgrade.h"

namespace nightjar {
namespace {

constexpr uint64_t kRowsOfASteadyPartition = 100;  // A smaller one may be empty by chance.

using FolderHashes = std::vector<uint64_t>;  // As in Partition.folders.

uint64_t KeyOfFolder(uint64_t folder) { return folder >> 32; }

// Files outside any key=value folder are listed too, so that only an older night lists nothing.
bool IsNoFolder(const pb::Partition& partition) { return partition.folders().empty(); }

uint64_t HashFolder(std::string_view key, std::string_view value) {
  return HashText(0, key) << 32 | HashText(0, value) >> 32;
}

FolderHashes HashFolders(std::string_view url) {
  const FolderValues folders(url);
  FolderHashes hashes;
  for (size_t i = 0; i < folders.keys.size(); ++i) {
    hashes.push_back(HashFolder(folders.keys[i], folders.values[i]));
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

bool IsWithin(const FolderHashes& folders, const pb::Partition& partition) {
  const auto has = [&](uint64_t one) { return std::ranges::count(partition.folders(), one) > 0; };
  return std::ranges::all_of(folders, has);
}

// Nothing if no partition of the night lies within all of `folders`.
std::optional<uint64_t> RowsWithin(const FolderHashes& folders, const pb::TrainedNight& night) {
  std::optional<uint64_t> rows;
  for (const pb::Partition& partition : night.partitions()) {
    if (IsWithin(folders, partition)) rows = rows.value_or(0) + partition.rows();
  }
  return rows;
}

// For each of the dates before `day`, which is one of the folders of `url`, how many days earlier
// it is. Empty if that folder names no date.
std::map<uint64_t, int> AgesOfEarlierDays(std::string_view url, uint64_t day) {
  constexpr int kMostDays = 400;
  const FolderValues folders(url);
  std::map<uint64_t, int> ages;
  for (size_t i = 0; i < folders.keys.size(); ++i) {
    if (HashFolder(folders.keys[i], folders.values[i]) != day) continue;
    std::string text(folders.values[i]);
    const bool is_bare = text.size() == 8;
    if (is_bare) text.insert(6, "-").insert(4, "-");
    absl::CivilDay date;
    if (!absl::ParseCivilTime(text, &date)) continue;
    for (int age = 1; age <= kMostDays; ++age) {
      text = absl::FormatCivilTime(date - age);
      if (is_bare) std::erase(text, '-');
      ages[HashFolder(folders.keys[i], text)] = age;
    }
  }
  return ages;
}

// Drops a partition's only empty day in a week or more, unless that foretells an empty `day`: it
// was the latest, as when a region has closed, or lies whole weeks or a month back.
void DropLoneEmptyDay(std::string_view url, uint64_t day, std::map<uint64_t, uint64_t>& by_day) {
  constexpr int kWeek = 7;
  const auto is_empty = [](const auto& entry) { return entry.second == 0; };
  if (by_day.size() < kWeek || std::ranges::count_if(by_day, is_empty) != 1) return;
  const std::map<uint64_t, int> ages = AgesOfEarlierDays(url, day);
  const auto gap = std::ranges::find_if(by_day, is_empty);
  if (!ages.contains(gap->first)) return;
  const int age = ages.at(gap->first);
  const bool has_reopened = std::ranges::any_of(by_day, [&](const auto& entry) {
    return ages.contains(entry.first) && ages.at(entry.first) < age;
  });
  const bool is_monthly = age >= 28 && age <= 31;
  if (has_reopened && age % kWeek != 0 && !is_monthly) by_day.erase(gap);
}

// The folders that name a day which has rows tonight, and had none in `night`. That is one of
// `folders`, or three of them such as year=2027/month=02/day=01. Empty if there is no such day.
FolderHashes FindNewDay(std::string_view url, const FolderHashes& folders,
                        const pb::TrainedNight& tonight, const pb::TrainedNight& night) {
  const auto is_new = [&](const FolderHashes& day) {
    return RowsWithin(day, tonight) > 0U && RowsWithin(day, night).value_or(0) == 0;
  };
  const Names values = FolderValues(url).values;
  const FolderHashes all = HashFolders(url);
  for (size_t i = 0; i + 2 < all.size(); ++i) {
    absl::CivilDay date;
    const std::string text = absl::StrCat(values[i], "-", values[i + 1], "-", values[i + 2]);
    if (values[i].size() != 4 || !absl::ParseCivilTime(text, &date)) continue;
    FolderHashes day = {all[i], all[i + 1], all[i + 2]};
    const auto lasts = [&](uint64_t folder) { return std::ranges::count(folders, folder) > 0; };
    if (std::ranges::all_of(day, lasts) && is_new(day)) return day;
  }
  for (const uint64_t folder : folders) {
    if (is_new({folder})) return {folder};
  }
  return {};
}

// The sum of the partition's folders that have the keys of `day`. Nothing if it lacks one.
std::optional<uint64_t> DayOfPartition(const pb::Partition& partition, const FolderHashes& day) {
  uint64_t sum = 0;
  for (const uint64_t folder : day) {
    const auto own = std::ranges::find(partition.folders(), KeyOfFolder(folder), KeyOfFolder);
    if (own == partition.folders().end()) return std::nullopt;
    sum += *own;
  }
  return sum;
}

// By DayOfPartition.
std::map<uint64_t, uint64_t> RowsByDay(const FolderHashes& folders, const FolderHashes& day,
                                       const pb::TrainedNight& night) {
  std::map<uint64_t, uint64_t> rows;
  for (const pb::Partition& partition : night.partitions()) {
    const std::optional<uint64_t> own = DayOfPartition(partition, day);
    if (own && IsWithin(folders, partition)) rows[*own] += partition.rows();
  }
  return rows;
}

// For dt=4/region=north with `day` as dt=4: north's fewest rows on any of the night's days that had
// rows at all. A region that is empty on Sundays, or has closed, so has none.
uint64_t RowsOfSiblings(std::string_view url, FolderHashes folders, const FolderHashes& day,
                        const pb::TrainedNight& tonight, const pb::TrainedNight& night) {
  constexpr uint64_t kTimesAStrayDay = 20;
  for (const uint64_t folder : day) std::erase(folders, folder);
  std::map<uint64_t, uint64_t> by_day = RowsByDay(folders, day, night);
  const std::map<uint64_t, uint64_t> totals = RowsByDay({}, day, night);
  const std::map<uint64_t, uint64_t> totals_tonight = RowsByDay({}, day, tonight);
  const uint64_t today = RowsWithin(day, tonight).value_or(0);
  // A day such as dt=1970-01-01 stays far smaller than the new one. One that had only begun grows.
  const auto is_stray = [&](uint64_t one) {
    return totals_tonight.contains(one) &&
           kTimesAStrayDay * std::max(totals.at(one), totals_tonight.at(one)) < today;
  };
  std::erase_if(by_day, [&](const auto& entry) {
    return totals.at(entry.first) == 0 ||
           (entry.second < kRowsOfASteadyPartition && is_stray(entry.first));
  });
  if (day.size() == 1) DropLoneEmptyDay(url, day[0], by_day);
  std::optional<uint64_t> fewest;
  for (const auto& [one, rows] : by_day) fewest = std::min(rows, fewest.value_or(rows));
  return fewest.value_or(0);
}

// Where this machine has mounted something, or is meant to.
std::set<std::string> ListMountPoints() {
  std::set<std::string> folders;
  for (const char* table : {"/etc/fstab", "/proc/self/mounts"}) {
    const std::unique_ptr<FILE, int (*)(FILE*)> file(setmntent(table, "re"), endmntent);
    std::array<char, 4 * size_t{PATH_MAX}> text{};
    for (mntent entry{};
         file && getmntent_r(file.get(), &entry, text.data(), text.size()) != nullptr;) {
      folders.insert(JoinUrl(entry.mnt_dir, ""));
    }
  }
  return folders;
}

bool IsAmong(const std::set<std::string>& mount_points, const std::string& folder) {
  if (IsRemoteUrl(folder)) return false;
  std::error_code error;
  const std::string real = std::filesystem::canonical(folder, error);
  return mount_points.contains(folder) || (!error && mount_points.contains(JoinUrl(real, "")));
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
    if (std::ranges::all_of(night.partitions(), IsNoFolder)) continue;
    const absl::flat_hash_set<uint64_t> lasting = LastingKeys(night, tonight);
    const auto passes = [&](uint64_t folder) { return !lasting.contains(KeyOfFolder(folder)); };
    std::erase_if(unknown, [&](const std::string& url) {
      FolderHashes folders = HashFolders(url);
      if (folders.empty()) return true;
      const bool ends_in_a_time = passes(folders.back());
      std::erase_if(folders, passes);
      // In a rolling window or a growing table, the date lasts too, but has gained a value.
      const FolderHashes day = FindNewDay(url, folders, tonight, night);
      const std::optional<uint64_t> rows = day.empty()
                                               ? RowsWithin(folders, night)
                                               : RowsOfSiblings(url, folders, day, tonight, night);
      // Beside today's rows, region=north/dt=TOMORROW says nothing about that region.
      if (!rows || (ends_in_a_time && RowsWithin(folders, tonight) > 0U)) return false;
      if (*rows >= kRowsOfASteadyPartition) emptied.push_back(url);
      return true;
    });
  }
  // Hive makes no mount points.
  const std::set<std::string> mount_points = ListMountPoints();
  std::ranges::copy_if(unknown, std::back_inserter(emptied),
                       [&](const std::string& url) { return IsAmong(mount_points, url); });
  return emptied;
}

void RecordHeldOutPartitions(const InputSurvey& eval, pb::TrainedNight& night) {
  pb::TrainedNight held_out;
  RecordPartitions(eval, held_out);
  night.mutable_held_out_partitions()->Swap(held_out.mutable_partitions());
}

std::vector<std::string> FindEmptiedHeldOutPartitions(const InputSurvey& eval,
                                                      const pb::InputHistory& history) {
  pb::InputHistory held_out;
  for (const pb::TrainedNight& night : history.nights()) {
    *held_out.add_nights()->mutable_partitions() = night.held_out_partitions();
  }
  return FindEmptiedPartitions(eval, held_out);
}

absl::StatusOr<bool> SupplyPartitions(const InputSurvey& tonight, pb::InputHistory& history) {
  if (history.nights().empty()) return true;
  pb::TrainedNight& last = *history.mutable_nights()->rbegin();
  if (!last.partitions().empty() || upgrade::ListedFiles(last) == 0) return true;
  InputSurvey then;
  const absl::StatusOr<std::vector<BlobInfo>> listed =
      ListInput({last.data().begin(), last.data().end()}, Repeats::kAllowed, &then.empty_files,
                nullptr, &then.empty_partitions);
  if (IsTransient(listed.status())) return listed.status();
  if (!listed.ok() || last.files().empty()) return false;
  absl::flat_hash_set<uint64_t> places;
  for (const uint64_t file : last.files()) places.insert(PlaceOfFile(file));
  for (const BlobInfo& file : *listed) {
    if (places.erase(PlaceOfFile(IdentifyFile(file))) == 0) continue;
    then.files.push_back(file);
    then.bytes += file.size;
  }
  if (!places.empty()) return false;
  then.estimated_rows =
      std::llround(static_cast<double>(then.bytes) * static_cast<double>(tonight.estimated_rows) /
                   static_cast<double>(std::max<uint64_t>(tonight.bytes, 1)));
  RecordPartitions(then, last);
  return true;
}

}  // namespace nightjar
