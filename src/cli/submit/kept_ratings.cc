#include "cli/submit/kept_ratings.h"

#include <absl/container/flat_hash_map.h>
#include <absl/strings/str_cat.h>

#include <set>

#include "base/bytes.h"
#include "data/input/plan/listing.h"
#include "data/input/read/file_text.h"
#include "data/input/read/split_reader.h"
#include "registry/model_io/checked_file.h"
#include "registry/model_io/input_history.h"
#include "registry/model_io/swap_file.h"

namespace nightjar {
namespace {

// Each copy is named after its night's job. The underscore hides the folder from listings of data.
std::string FolderOfCopies(const std::string& model) {
  return JoinUrl(FolderOf(model), "_ratings");
}

absl::Status WriteCopy(const KeptRatings& ratings, const std::string& url) {
  return WriteBlob(url, Sealed(AsBytes<KeptRating>(ratings)));
}

absl::StatusOr<KeptRatings> ReadCopy(const std::string& url) {
  NJ_ASSIGN_OR_RETURN(const std::string bytes, ReadSealed(url));
  const std::span<const KeptRating> ratings = AsSpan<KeptRating>(bytes);
  return KeptRatings(ratings.begin(), ratings.end());
}

// It swaps the copy, since a plain write could undo what another `forget` has done meanwhile.
absl::Status ForgetInCopy(const std::string& url, const absl::flat_hash_set<Feature>& features) {
  for (bool is_swapped = false; !is_swapped;) {
    absl::StatusOr<KeptRatings> copy = ReadCopy(url);
    if (absl::IsDataLoss(copy.status()) || absl::IsNotFound(copy.status())) return RemoveBlob(url);
    NJ_RETURN_IF_ERROR(copy.status());
    const std::string seen = Sealed(AsBytes<KeptRating>(*copy));
    for (KeptRating& kept : *copy) {
      if (features.contains(kept.user) || features.contains(kept.item)) kept = {};
    }
    const std::string rest = Sealed(AsBytes<KeptRating>(*copy));
    if (rest == seen) break;
    NJ_RETURN_IF_ERROR(
        SwapFile(url, rest, [&](const auto& contents) { return is_swapped = contents == seen; }));
  }
  return absl::OkStatus();
}

// In the order of their training. Each must have its place, size and stamp of then.
absl::StatusOr<std::vector<BlobInfo>> FindFilesOfNight(const pb::TrainedNight& night) {
  absl::flat_hash_map<uint64_t, BlobInfo> known;
  for (const std::string& path : night.data()) {
    const absl::StatusOr<std::vector<BlobInfo>> there = ListUnjudged({path});
    if (IsTransient(there.status())) return there.status();
    for (const BlobInfo& file : there.value_or(std::vector<BlobInfo>())) {
      known[IdentifyFile(file)] = file;
    }
  }
  std::vector<BlobInfo> files;
  for (const uint64_t identity : night.files()) {
    if (known.contains(identity)) files.push_back(known[identity]);
  }
  if (!files.empty() && std::ssize(files) == night.files_size()) return files;
  return absl::NotFoundError(absl::StrCat(
      "a file of ", night.data().empty() ? "a night" : night.data(0), " is gone or has changed"));
}

absl::StatusOr<KeptRatings> ReadRatings(std::span<const BlobInfo> files, const pb::JobSpec& job) {
  constexpr uint64_t kAtOnce = 512;
  SplitReader reader(job.input(), WholeFiles(files));
  KeptRatings ratings;
  Rows rows;
  for (uint64_t read = kAtOnce; read == kAtOnce; rows.clear()) {
    NJ_ASSIGN_OR_RETURN(read, reader.Read(kAtOnce, rows));
    for (size_t row = 0; row < rows.size(); ++row) {
      ratings.push_back({rows.columns[0][row], rows.columns[1][row], rows.labels[row],
                         rows.weights.empty() ? 1 : rows.weights[row]});
    }
  }
  return ratings;
}

}  // namespace

absl::StatusOr<KeptRatings> ReadRatingsOfNight(const pb::TrainedNight& night,
                                               const pb::JobSpec& job) {
  for (const std::string& model : {job.out(), job.init()}) {
    absl::StatusOr<KeptRatings> copy = ReadCopy(JoinUrl(FolderOfCopies(model), night.job()));
    if (copy.ok() || IsTransient(copy.status())) return copy;
  }
  if (job.series().forgotten_at() != 0) {
    return absl::NotFoundError("a night has no copy, and its files may hold forgotten ratings");
  }
  NJ_ASSIGN_OR_RETURN(const std::vector<BlobInfo> files, FindFilesOfNight(night));
  return ReadRatings(files, job);
}

absl::Status KeepRatings(const pb::InputHistory& history, std::span<const BlobInfo> tonight,
                         const std::set<std::string>& spared, const pb::JobSpec& job) {
  const std::string folder = FolderOfCopies(job.out());
  NJ_ASSIGN_OR_RETURN(const std::vector<std::string> present, ListNames(folder));
  std::set<std::string> wanted = spared;
  wanted.insert(job.id());
  for (const pb::TrainedNight& night : history.nights()) {
    wanted.insert(night.job());
    if (std::ranges::count(present, night.job()) > 0) continue;
    const absl::StatusOr<KeptRatings> rows = ReadRatingsOfNight(night, job);
    if (absl::IsNotFound(rows.status())) return RemoveKeptRatings(spared, job.out());
    NJ_RETURN_IF_ERROR(rows.status());
    NJ_RETURN_IF_ERROR(WriteCopy(*rows, JoinUrl(folder, night.job())));
  }
  NJ_ASSIGN_OR_RETURN(const KeptRatings rows, ReadRatings(tonight, job));
  NJ_RETURN_IF_ERROR(WriteCopy(rows, JoinUrl(folder, job.id())));
  return RemoveKeptRatings(wanted, job.out());
}

absl::Status RemoveKeptRatings(const std::set<std::string>& spared, const std::string& model) {
  const std::string folder = FolderOfCopies(model);
  NJ_ASSIGN_OR_RETURN(const std::vector<std::string> names, ListNames(folder));
  for (const std::string& name : names) {
    if (!spared.contains(name)) NJ_RETURN_IF_ERROR(RemoveDraft(JoinUrl(folder, name)));
  }
  return absl::OkStatus();
}

absl::Status ForgetKeptRatings(const std::string& model,
                               const absl::flat_hash_set<Feature>& features) {
  const std::string folder = FolderOfCopies(model);
  NJ_ASSIGN_OR_RETURN(const std::vector<std::string> names, ListNames(folder));
  for (const std::string& name : names) {
    const std::string url = JoinUrl(folder, name);  // A draft may hold them too.
    NJ_RETURN_IF_ERROR(IsHiddenName(name) ? RemoveDraft(url) : ForgetInCopy(url, features));
  }
  if (names.empty() || !IsWebUrl(folder)) return absl::OkStatus();
  // On a web server, SwapFile keeps its drafts in a folder that listings omit.
  absl::Status removed = RemoveWebFolder(JoinUrl(folder, ".drafts"));
  return IsTransient(removed) ? removed : absl::OkStatus();
}

}  // namespace nightjar
