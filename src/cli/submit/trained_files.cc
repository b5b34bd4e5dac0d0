#include "cli/submit/trained_files.h"

#include "base/percent.h"
#include "io/blob/final_slash.h"
#include "io/os/logins.h"
#include "registry/gate/uncompared.h"

namespace nightjar {
namespace {

// The URL itself, and then each folder above it.
std::vector<std::string> StartsOf(const std::string& url) {
  std::vector<std::string> starts{url};
  for (size_t end = url.size(); end > 0 && (end = url.rfind('/', end - 1)) != url.npos;) {
    starts.push_back(url.substr(0, end));
  }
  return starts;
}

}  // namespace

std::string FixedStartOf(const std::string& path) {
  const size_t wildcard = path.find_first_of("*?[{");
  return wildcard == path.npos ? WithoutFinalSlash(path)
                               : path.substr(0, path.rfind('/', wildcard));
}

TrainedFiles::TrainedFiles(const pb::InputHistory& history, const pb::JobSpec& model)
    : history_(history), model_(model) {
  for (int index = 0; index < history.nights_size(); ++index) {
    const pb::TrainedNight& night = history.nights(index);
    jobs_.insert(night.job());
    for (int file = 0; file < night.files_size(); ++file) {
      by_place_[PlaceOfFile(night.files(file))].push_back({index, file});
    }
    for (const std::string& path : night.data()) {
      const std::string start = FixedStartOf(path);
      starts_.emplace(index, start.substr(0, start.find_last_not_of('/') + 1));
      if (night.files().empty()) unlisted_.insert(WithoutFinalSlash(path));
      if (IsWebUrl(path)) web_paths_[PercentDecoded(start)] = start;
    }
  }
}

bool TrainedFiles::HasItsStamp(const BlobInfo& file) const {
  return !RecordsWithStampOf(file).empty() || IsOfUnlistedNight(file);
}

bool TrainedFiles::HasUntouched(const BlobInfo& file, uint32_t inode) const {
  const auto has_inode = [&](const Record& record) {
    const auto& inodes = history_.nights(record.night).file_inodes();
    return record.file >= inodes.size() || inodes[record.file] == inode;
  };
  return std::ranges::any_of(RecordsWithStampOf(file), has_inode) || IsOfUnlistedNight(file);
}

absl::StatusOr<FileComparison> TrainedFiles::Compare(const BlobInfo& file) const {
  return CompareWith(RecordsInPlaceOf(file), file);
}

absl::StatusOr<bool> TrainedFiles::HadRenamed(const BlobInfo& file,
                                              std::span<const std::string_view> gone) const {
  if (IsRemoteUrl(file.url)) return false;
  BlobInfo former = file;
  for (const std::string_view path : gone) {
    former.url = path;
    if (!by_place_.contains(PlaceOfFile(IdentifyFile(former)))) continue;
    const std::vector<Record> records = RecordsWithStampOf(former);
    if (records.empty()) continue;
    NJ_ASSIGN_OR_RETURN(const FileComparison found, CompareWith(records, file));
    if (found.kind == FileComparison::kSame) return true;
  }
  return false;
}

// A night's files begin with its path as the user wrote that, such as logs/date=2027-01-08, where a
// web server's index has date%3D2027-01-08.
std::vector<BlobInfo> TrainedFiles::SpellingsOf(const BlobInfo& file) const {
  std::vector<BlobInfo> spellings{file};
  if (web_paths_.empty()) return spellings;
  for (const std::string& start : StartsOf(file.url)) {
    const auto path = web_paths_.find(PercentDecoded(start));
    if (path == web_paths_.end() || path->second == start) continue;
    spellings.push_back({path->second + file.url.substr(start.size()), file.size, file.version});
  }
  return spellings;
}

std::vector<TrainedFiles::Record> TrainedFiles::RecordsWithStampOf(const BlobInfo& file) const {
  std::vector<Record> records;
  for (const BlobInfo& spelt : SpellingsOf(file)) {
    const uint64_t identity = IdentifyFile(spelt);
    const auto found = by_place_.find(PlaceOfFile(identity));
    if (found == by_place_.end()) continue;
    for (const Record& record : found->second) {
      if (history_.nights(record.night).files(record.file) == identity) records.push_back(record);
    }
  }
  return records;
}

// A place is a hash of 32 bits, and two of a year's files may well share one. So a night's paths
// must also lead to the file.
std::vector<TrainedFiles::Record> TrainedFiles::RecordsInPlaceOf(const BlobInfo& file) const {
  std::vector<Record> records;
  for (const BlobInfo& spelt : SpellingsOf(file)) {
    const auto found = by_place_.find(PlaceOfFile(IdentifyFile(spelt)));
    if (found == by_place_.end()) continue;
    const std::vector<std::string> starts = StartsOf(PublicUrl(spelt.url));
    for (const Record& record : found->second) {
      const pb::TrainedNight& night = history_.nights(record.night);
      const auto is_of_night = [&](const std::string& start) {
        return starts_.contains(std::pair(record.night, start));
      };
      const bool had_no_rows =
          record.file < night.file_digests_size() && night.file_digests(record.file) == 0;
      if (!had_no_rows && (night.data().empty() || std::ranges::any_of(starts, is_of_night))) {
        records.push_back(record);
      }
    }
  }
  return records;
}

// A night that is too old to list its files is taken to have had all that its paths name.
bool TrainedFiles::IsOfUnlistedNight(const BlobInfo& file) const {
  const auto is_unlisted = [&](const std::string& path) { return unlisted_.contains(path); };
  return !unlisted_.empty() && std::ranges::any_of(SpellingsOf(file), [&](const BlobInfo& spelt) {
    return std::ranges::any_of(StartsOf(spelt.url), is_unlisted);
  });
}

// The last night before each change of the columns has the spec of the nights up to it.
pb::InputSpec TrainedFiles::SpecOfNight(int night) const {
  for (; night < history_.nights_size(); ++night) {
    const std::string& stored = history_.nights(night).input();
    pb::InputSpec spec;
    if (!stored.empty() && stored != kGivenUp && spec.ParseFromString(stored)) return spec;
  }
  return model_.input();
}

// After --accept overlap, several nights have had a file in one place, and it may equal any.
absl::StatusOr<FileComparison> TrainedFiles::CompareWith(std::span<const Record> records,
                                                         const BlobInfo& file) const {
  FileComparison found;
  for (const auto& [night, index] : records) {
    NJ_ASSIGN_OR_RETURN(found, CompareWithTrained(file, history_.nights(night), index,
                                                  SpecOfNight(night), model_.module()));
    if (found.kind == FileComparison::kSame) break;
  }
  return found;
}

}  // namespace nightjar
