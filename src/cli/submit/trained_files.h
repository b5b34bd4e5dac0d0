// What a model's list of inputs says about the files that are in a growing folder now.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include "cli/submit/content_digest.h"

namespace nightjar {

// Its const methods are thread-safe. `inode` is a file's entry from StampInodes.
class TrainedFiles {
 public:
  // The arguments must outlive this.
  TrainedFiles(const pb::InputHistory& history, const pb::JobSpec& model);

  // Whether the model has had a file of this place, size and time.
  bool HasItsStamp(const BlobInfo& file) const;
  // Whether, too, nothing has happened to the file's inode since.
  bool HasUntouched(const BlobInfo& file, uint32_t inode) const;
  // Whether the model has learnt from any file in this one's place.
  bool HasOneInPlaceOf(const BlobInfo& file) const { return !RecordsInPlaceOf(file).empty(); }
  bool HasJob(const std::string& job) const { return jobs_.contains(job); }

  // Reads a file that HasOneInPlaceOf. Fails only if storage is out of reach.
  absl::StatusOr<FileComparison> Compare(const BlobInfo& file) const;

  // Whether the model has had this local file at one of the paths in `gone`. A rename keeps the
  // size and the time, which tells it from a file whose few kinds of rows are equal by chance.
  absl::StatusOr<bool> HadRenamed(const BlobInfo& file,
                                  std::span<const std::string_view> gone) const;

 private:
  struct Record {
    int night;
    int file;
  };

  std::vector<BlobInfo> SpellingsOf(const BlobInfo& file) const;
  std::vector<Record> RecordsWithStampOf(const BlobInfo& file) const;
  std::vector<Record> RecordsInPlaceOf(const BlobInfo& file) const;
  bool IsOfUnlistedNight(const BlobInfo& file) const;
  pb::InputSpec SpecOfNight(int night) const;
  absl::StatusOr<FileComparison> CompareWith(std::span<const Record> records,
                                             const BlobInfo& file) const;

  const pb::InputHistory& history_;
  const pb::JobSpec& model_;
  absl::flat_hash_map<uint64_t, std::vector<Record>> by_place_;
  // Each night with what the files of each of its paths begin with.
  absl::flat_hash_set<std::pair<int, std::string>> starts_;
  absl::flat_hash_set<std::string> unlisted_;
  absl::flat_hash_set<std::string_view> jobs_;
  absl::flat_hash_map<std::string, std::string> web_paths_;  // By their text without escapes.
};

// What every file of a path or a pattern begins with.
std::string FixedStartOf(const std::string& path);

}  // namespace nightjar
