#include "registry/model_io/input_history.h"

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>
#include <absl/strings/match.h>
#include <absl/strings/str_cat.h>
#include <absl/strings/str_join.h>

#define XXH_INLINE_ALL
#include <xxhash.h>

#include "registry/model_io/checked_file.h"
#include "registry/model_io/job_files.h"
#include "registry/model_io/redaction.h"
#include "registry/model_io/upgrade/upgrade.h"

namespace nightjar {
namespace {

constexpr char kHoldsRowsOf[] = " already holds rows of ";

uint64_t HashBytes(std::string_view bytes, uint64_t seed = 0) {
  return XXH3_64bits_withSeed(bytes.data(), bytes.size(), seed);
}

absl::Status ReadList(const std::string& url, const char* what,
                      absl::FunctionRef<bool(const std::string&)> accept) {
  absl::Status status = ReadChecked(url, accept).status();
  if (!absl::IsDataLoss(status)) return status;
  return absl::DataLossError(absl::StrCat(url, ", the list of files ", what, ", is damaged"));
}

// For a Fingerprint or RowIds.
void ThinHashes(auto& print, int hashes) {
  if (print.sample_size() <= hashes) return;
  print.set_bound(print.sample(hashes));
  print.mutable_sample()->Truncate(hashes);
}

void ThinSample(pb::TrainedNight& night, int hashes) {
  pb::Fingerprint& print = *night.mutable_rows();
  if (print.keys_size() > hashes) {
    print.set_key_bound(print.keys(hashes));
    print.mutable_keys()->Truncate(hashes);
  }
  ThinHashes(print, hashes);
  if (night.has_ids()) ThinHashes(*night.mutable_ids(), hashes);
}

}  // namespace

uint64_t IdentifyFile(const BlobInfo& file) {
  const uint64_t place = HashBytes(PublicUrl(file.url));
  return place << 32 | HashBytes(file.version, place + file.size) >> 32;
}

bool IsAboutPublishing(const std::string& option) {
  return option == "out" || option == "init" || option == "no-publish";
}

uint64_t DigestSettings(const std::map<std::string, std::string>& options,
                        const std::string& parent) {
  std::string text = parent;
  for (const auto& [name, value] : options) {
    const bool is_about_checks = name == "accept" || name == "may-be-empty" || name == "id";
    if (IsAboutPublishing(name) || name == "data" || is_about_checks) continue;
    absl::StrAppend(&text, "\n", name, "=", value);
  }
  return HashBytes(text);
}

void AddNight(pb::TrainedNight night, pb::InputHistory& history, size_t most_listed) {
  history.DiscardUnknownFields();
  size_t listed = night.files_size();
  for (int i = history.nights_size() - 1; i >= 0; --i) {
    pb::TrainedNight& earlier = *history.mutable_nights(i);
    const int age = history.nights_size() - i;
    if (age >= kFullySampledNights) ThinSample(earlier, 8192);
    if (age >= kWellSampledNights) {
      ThinSample(earlier, 256);
      earlier.mutable_rows()->clear_click_bound();
      earlier.mutable_rows()->clear_clicks();
      if (!earlier.input().empty()) earlier.set_is_input_given_up(true);
    }
    listed += earlier.files_size();
    if (listed <= most_listed) continue;
    earlier.clear_files();
    earlier.clear_file_digests();
    earlier.clear_bare_digests();
    earlier.clear_file_inodes();
    earlier.clear_file_rows();
    earlier.clear_damaged_lines();
    earlier.clear_detail_digests();
    if (earlier.has_ids()) earlier.mutable_ids()->clear_file_digests();
  }
  *history.add_nights() = std::move(night);
}

NightList NightsOf(const pb::InputHistory& history) {
  return {history.nights().pointer_begin(), history.nights().pointer_end()};
}

KnownFiles FindKnownFiles(const NightList& nights, std::span<const BlobInfo> files) {
  enum class Match : uint8_t { kNone, kWithoutRows, kWithRows };
  absl::flat_hash_map<uint64_t, size_t> indexes;
  for (size_t i = 0; i < files.size(); ++i) indexes[IdentifyFile(files[i])] = i;
  std::vector<Match> matches(files.size());
  NightList overlapping;
  for (const pb::TrainedNight* night : nights) {
    for (int i = 0; i < night->files_size(); ++i) {
      const auto found = indexes.find(night->files(i));
      if (found == indexes.end()) continue;
      const bool empty = i < night->file_digests_size() && night->file_digests(i) == 0;
      matches[found->second] = empty ? Match::kWithoutRows : Match::kWithRows;
      if (!empty && (overlapping.empty() || overlapping.back() != night))
        overlapping.push_back(night);
    }
  }
  KnownFiles known;
  std::vector<size_t> unknown;
  for (size_t i = 0; i < files.size(); ++i) {
    (matches[i] == Match::kNone ? unknown : known.by_stamp).push_back(i);
    if (matches[i] == Match::kWithRows) known.some.push_back(i);
  }
  known.all = !files.empty() && unknown.empty();
  known.changed = AtKnownPlaces(overlapping, files, std::move(unknown));
  return known;
}

std::vector<size_t> AtKnownPlaces(const NightList& nights, std::span<const BlobInfo> files,
                                  std::vector<size_t> chosen) {
  absl::flat_hash_set<uint64_t> places;
  for (const pb::TrainedNight* night : nights) {
    for (const uint64_t file : night->files()) places.insert(PlaceOfFile(file));
  }
  std::erase_if(chosen,
                [&](size_t i) { return !places.contains(PlaceOfFile(IdentifyFile(files[i]))); });
  return chosen;
}

std::string DescribeOverlap(const std::string& model, std::span<const BlobInfo> files,
                            const KnownFiles& known) {
  constexpr size_t kFilesToName = 5;
  const bool lacks_proof = known.changed.empty() && !known.unproven.empty();
  const std::span named = lacks_proof             ? known.unproven
                          : known.changed.empty() ? known.some
                                                  : known.changed;
  std::vector<std::string> names;
  for (const size_t index : named.first(std::min(named.size(), kFilesToName))) {
    names.push_back(PublicUrl(files[index].url));
  }
  if (named.size() > names.size()) {
    names.push_back(absl::StrCat("and ", named.size() - names.size(), " more"));
  }
  std::string what = absl::StrCat(named.size(), " of these ", files.size(), " files: ");
  if (!known.changed.empty()) what = "this input, of which these files have changed since: ";
  if (lacks_proof) {
    what =
        "this input, but nothing proves that these files are unchanged, as their rows cannot be "
        "compared with those that were trained: ";
  }
  if (named.empty()) what = "this input, which came in other files, order or columns";
  return absl::StrCat(
      "the model in ", model, kHoldsRowsOf, what, absl::StrJoin(names, ", "),
      ". Leave those rows out, or train on them twice with --accept overlap. If a night was "
      "corrected, `nightjar replay` trains it again from the version before it");
}

bool SaysOverlap(const absl::Status& error) {
  return absl::StrContains(error.message(), kHoldsRowsOf);
}

absl::StatusOr<pb::InputHistory> ReadInputHistory(const std::string& model,
                                                  const Manifest& manifest) {
  pb::InputHistory history;
  if (manifest.inputs_checksum == 0) return history;
  const std::string url = InputHistoryUrl(FolderOf(model), manifest.job());
  const absl::Status status = ReadList(url, "that the model holds", [&](const std::string& bytes) {
    return FileChecksum(bytes) == manifest.inputs_checksum && history.ParseFromString(bytes);
  });
  if (absl::IsNotFound(status)) {
    return absl::NotFoundError(url + ", the list of files that the model holds, is missing");
  }
  NJ_RETURN_IF_ERROR(status);
  return history;
}

absl::StatusOr<pb::InputHistory> ReadHistoryToReplace(const std::string& out, const Manifest& model,
                                                      bool waives) {
  absl::StatusOr<pb::InputHistory> history = ReadInputHistory(out, model);
  if (!absl::IsDataLoss(history.status()) && !absl::IsNotFound(history.status())) return history;
  if (waives || model.parent_job.empty()) return pb::InputHistory();
  return absl::DataLossError(absl::StrCat(history.status().message(),
                                          ". Roll the model back, or replace it with --fresh"));
}

absl::StatusOr<pb::InputHistory> ReadOwnHistory(const pb::JobSpec& job, uint64_t* checksum) {
  const std::string url = InputHistoryUrl(job.out(), job);
  pb::InputHistory history;
  NJ_RETURN_IF_ERROR(ReadList(url, "for the new model", [&](const std::string& bytes) {
    if (checksum != nullptr) *checksum = FileChecksum(bytes);
    const std::optional<std::string> body = Unsealed(bytes);
    return (body || upgrade::IsOldJob(job)) && history.ParseFromString(body.value_or(bytes)) &&
           !history.nights().empty() && history.nights().rbegin()->job() == job.id();
  }));
  return history;
}

// The list is sealed, since no version vouches for it while its job runs.
absl::Status WriteInputHistory(const pb::InputHistory& history, const pb::JobSpec& job) {
  return WriteChecked(InputHistoryUrl(job.out(), job), Sealed(SerializeRedacted(history)));
}

uint64_t ChecksumOf(const pb::InputHistory& history) {
  return FileChecksum(Sealed(SerializeRedacted(history)));
}

}  // namespace nightjar
