#include "cli/submit/content_digest.h"

#include <absl/container/flat_hash_set.h>
#include <sys/stat.h>
#include <xxhash.h>

#include <algorithm>

#include "data/input/encode/raw_numbers.h"
#include "data/input/read/tallying_reader.h"
#include "io/blob/parallel.h"
#include "registry/model_io/file_details.h"
#include "registry/model_io/fingerprint.h"
#include "registry/model_io/id_prints.h"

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

// What a night has recorded of the rows of its file `index`, and of their ids and their details
// if `spec` reads the same.
uint64_t RecordedDigest(const pb::TrainedNight& night, int index, const pb::InputSpec& spec) {
  const bool has_ids = HasSameIds(night, spec) && index < night.ids().file_digests_size();
  const bool has_details = night.detail_columns() == DetailHasher(spec).columns_digest();
  return night.file_digests(index) + (has_ids ? night.ids().file_digests(index) : 0) +
         (has_details ? DetailsOfFile(night, index) : 0);
}

struct RowsDigest {
  // As RecordedDigest gives them: without ids, and with either hash.
  std::array<uint64_t, 3> values;
  uint64_t damaged = 0;  // Records that are no part of them.
  uint64_t details = 0;  // What RecordedDigest may add to any.
  uint64_t rows = 0;

  bool IsAmong(const std::vector<uint64_t>& recorded) const {
    const auto equals = [&](uint64_t one, uint64_t value) {
      return one == value || one == value + details;
    };
    return std::ranges::find_first_of(recorded, values, equals) != recorded.end();
  }
};

absl::StatusOr<RowsDigest> DigestRowsOf(const BlobInfo& file, const pb::InputSpec& spec) {
  constexpr uint64_t kNoSample = 1;
  pb::InputSummary bounds;
  bounds.set_sample_bound(kNoSample);
  bounds.set_id_hashes(pb::InputSummary::BOTH);
  TallyingReader reader(spec, WholeFiles({&file, 1}), bounds);
  Tallies tallies;
  NJ_ASSIGN_OR_RETURN(const uint64_t records, reader.ReadToEnd(tallies));
  const InputPrints prints(tallies, {&file, 1}, kNoSample, 1, spec);
  pb::TrainedNight night;
  prints.StoreIn(night);
  const uint64_t of_rows = night.file_digests(0);
  const auto with_ids = [&](IdTally tally) {
    IdPrints(tallies, {&file, 1}, kNoSample, 1, tally).StoreIn(*night.mutable_ids());
    return of_rows + night.ids().file_digests(0);
  };
  return RowsDigest{{of_rows, with_ids(IdTally::kOwn), with_ids(IdTally::kFirstHash)},
                    records - prints.rows(),
                    static_cast<uint64_t>(tallies.TotalsOf(DetailFileKey(FileKey(file.url))).sum),
                    prints.rows()};
}

// On S3, a file's version is itself a digest.
bool IsProvenByVersion(const BlobInfo& file) { return file.url.starts_with("s3://"); }

using Inode = std::array<uint64_t, 3>;  // Its number and time of change. All 0 for a remote file.

std::vector<Inode> InodesOf(std::span<const BlobInfo> files) {
  std::vector<Inode> inodes(files.size());
  ForEachInBatches(files.size(), [&](size_t i) {
    struct stat status {};
    if (!IsRemoteUrl(files[i].url) && stat(files[i].url.c_str(), &status) == 0) {
      inodes[i] = {status.st_ino, static_cast<uint64_t>(status.st_ctim.tv_sec),
                   static_cast<uint64_t>(status.st_ctim.tv_nsec)};
    }
    return absl::OkStatus();
  }).IgnoreError();
  return inodes;
}

uint64_t DigestOfInodes(const std::vector<Inode>& inodes) {
  if (std::ranges::count(inodes, Inode{}) > 0) return 0;
  return XXH3_64bits(inodes.data(), inodes.size() * sizeof(Inode)) | 1;
}

// The way to read `spec` that gives the details which the night's workers read.
std::optional<pb::InputSpec> WithDetailsOf(const pb::TrainedNight& night, const pb::InputSpec& spec,
                                           const pb::ModuleSpec& module) {
  if (!HasFileDetails(night)) return std::nullopt;
  for (const pb::InputSpec& way :
       {WithLabelsOf(module, spec), WithLabelsOf(module, WithRawNumbers(spec)), spec}) {
    if (DetailHasher(way).columns_digest() == night.detail_columns()) return way;
  }
  return std::nullopt;
}

enum class FileMatch : uint8_t {
  kRepeated,  // A night has trained it.
  kChanged,   // It has since grown, or been corrected.
  kUnproven,  // It looks the same, but a correction would not show.
};

// What the nights recorded about one of tonight's files.
struct TrainedFile {
  bool untouched = false;   // Its inode or ETag proves it.
  bool comparable = false;  // Some digest was made with tonight's columns and types.
  std::vector<uint64_t> digests;

  absl::StatusOr<FileMatch> Match(const BlobInfo& file, const pb::InputSpec& spec) const {
    if (untouched) return FileMatch::kRepeated;
    if (digests.empty()) return FileMatch::kUnproven;
    NJ_ASSIGN_OR_RETURN(const RowsDigest digest, DigestRowsOf(file, WithFurtherLabels(spec)));
    if (digest.IsAmong(digests)) return FileMatch::kRepeated;
    return comparable ? FileMatch::kChanged : FileMatch::kUnproven;
  }
};

std::vector<TrainedFile> FindTrainedFiles(const NightList& nights, const InputSurvey& input) {
  const std::vector<Inode> inodes = InodesOf(input.files);
  const uint64_t of_all = DigestOfInodes(inodes);
  // A night that no longer lists its files still has this digest.
  const bool all_untouched =
      of_all != 0 && std::ranges::count(nights, of_all, &pb::TrainedNight::inodes) > 0;
  std::vector<TrainedFile> trained(input.files.size());
  absl::flat_hash_map<uint64_t, size_t> indexes;
  for (size_t i = 0; i < input.files.size(); ++i) {
    trained[i].untouched = all_untouched || IsProvenByVersion(input.files[i]);
    indexes[IdentifyFile(input.files[i])] = i;
  }
  const pb::Fingerprint tonight = EmptyPrint(input.spec);
  const pb::InputSpec spec = WithFurtherLabels(input.spec);
  for (const pb::TrainedNight* night : nights) {
    std::vector<size_t> own;
    std::vector<Inode> own_inodes;
    for (int i = 0; i < night->files_size(); ++i) {
      const auto found = indexes.find(night->files(i));
      if (found == indexes.end()) continue;
      own.push_back(found->second);
      own_inodes.push_back(inodes[found->second]);
      if (i >= night->file_digests_size()) continue;
      trained[found->second].digests.push_back(RecordedDigest(*night, i, spec));
      trained[found->second].comparable |= IsHashedAlike(night->rows(), tonight);
    }
    if (night->inodes() == 0 || night->inodes() != DigestOfInodes(own_inodes)) continue;
    for (const size_t index : own) trained[index].untouched = true;
  }
  return trained;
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

absl::StatusOr<uint64_t> DigestBytes(const BlobInfo& file) {
  NJ_ASSIGN_OR_RETURN(const auto reader, OpenBlob(file));
  std::string block(1 << 20, '\0');
  for (uint64_t digest = 0;;) {
    NJ_ASSIGN_OR_RETURN(const size_t length, ReadFully(*reader, block));
    if (length == 0) return digest;
    digest = XXH3_64bits_withSeed(block.data(), length, digest);
  }
}

uint64_t DigestInodes(std::span<const BlobInfo> files) { return DigestOfInodes(InodesOf(files)); }

std::vector<uint32_t> StampInodes(std::span<const BlobInfo> files) {
  std::vector<uint32_t> stamps;
  for (const Inode& inode : InodesOf(files)) stamps.push_back(DigestOfInodes({inode}));
  return stamps;
}

absl::StatusOr<FileComparison> CompareWithTrained(const BlobInfo& file,
                                                  const pb::TrainedNight& night, int index,
                                                  pb::InputSpec spec,
                                                  const pb::ModuleSpec& module) {
  const auto unknown = [](std::string doubt) {
    return FileComparison{FileComparison::kUnknown, std::move(doubt)};
  };
  if (index >= night.file_digests_size()) return unknown("an earlier release recorded no rows");
  const bool is_own_spec = IsHashedAlike(night.rows(), EmptyPrint(spec));
  if (!is_own_spec) {
    // An empty column adds nothing to a row's hash, so later columns may well be lacking.
    for (pb::ColumnEncoding& encoding : *spec.mutable_encodings()) encoding.set_optional(true);
  }
  if (!HasSameIds(night, spec)) spec.clear_id();
  const std::optional<pb::InputSpec> exact = WithDetailsOf(night, spec, module);
  const pb::InputSpec read = exact.value_or(WithLabelsOf(module, spec));
  const absl::StatusOr<RowsDigest> digest = DigestRowsOf(file, read);
  if (IsTransient(digest.status())) return digest.status();
  if (absl::IsDataLoss(digest.status())) return FileComparison{FileComparison::kChanged};
  if (!digest.ok()) return unknown(std::string(digest.status().message()));
  if (!digest->IsAmong({RecordedDigest(night, index, read)})) {
    return is_own_spec ? FileComparison{FileComparison::kChanged}
                       : unknown("the columns of the series have changed");
  }
  // The file may have grown by lines that cannot be read.
  if (digest->damaged > DamagedLinesOfFile(night, index)) {
    return HasFileDetails(night) ? FileComparison{FileComparison::kChanged}
                                 : unknown("an earlier release did not count their damaged lines");
  }
  const bool has_labels = std::ranges::any_of(read.encodings(), &pb::ColumnEncoding::raw_number);
  if (!exact && HasFileDetails(night)) return unknown("the labels of the series have changed");
  if (!exact && has_labels) return unknown("an earlier release recorded only their first label");
  return FileComparison{FileComparison::kSame};
}

absl::StatusOr<bool> IsCompactionOfTrained(std::span<const BlobInfo> files,
                                           const pb::InputHistory& history,
                                           const pb::JobSpec& model) {
  // A number of rows, and the sum of their hashes and details. Those of several files add up.
  using Totals = std::pair<uint64_t, uint64_t>;
  const auto add = [](Totals& totals, uint64_t rows, uint64_t digest, uint64_t details) {
    totals = {totals.first + rows, totals.second + digest - DigestOfRows(rows, 0) + details};
  };
  pb::InputSpec spec = WithLabelsOf(model.module(), WithNumbersOf(model.module(), model.input()));
  spec.clear_id();
  Totals wanted;
  for (const BlobInfo& file : files) {
    NJ_ASSIGN_OR_RETURN(const RowsDigest digest, DigestRowsOf(file, spec));
    if (digest.damaged > 0) return false;
    add(wanted, digest.rows, digest.values[0], digest.details);
  }
  std::multimap<std::string_view, std::pair<const pb::TrainedNight*, int>> by_name;
  for (const pb::TrainedNight& night : history.nights()) {
    for (int i = 0; i < night.file_rows_size() && !night.data().empty(); ++i) {
      by_name.emplace(night.data(night.data_size() == night.files_size() ? i : 0),
                      std::pair(&night, i));
    }
  }
  Totals so_far;
  absl::flat_hash_set<Totals> earlier{so_far};
  for (const auto& [name, record] : by_name) {
    const auto [night, i] = record;
    add(so_far, night->file_rows(i), night->file_digests(i), DetailsOfFile(*night, i));
    if (earlier.contains(Totals(so_far.first - wanted.first, so_far.second - wanted.second)))
      return true;
    earlier.insert(so_far);
  }
  return false;
}

absl::Status ProveUnchanged(const NightList& nights, const InputSurvey& input, KnownFiles& known) {
  const std::vector<TrainedFile> trained = FindTrainedFiles(nights, input);
  const std::vector<size_t> chosen = std::exchange(known.by_stamp, {});
  std::vector<FileMatch> matches(chosen.size());
  NJ_RETURN_IF_ERROR(ForEachInParallel(chosen.size(), [&](size_t i) -> absl::Status {
    NJ_ASSIGN_OR_RETURN(matches[i], trained[chosen[i]].Match(input.files[chosen[i]], input.spec));
    return absl::OkStatus();
  }));
  for (size_t i = 0; i < chosen.size(); ++i) {
    if (matches[i] == FileMatch::kChanged) known.changed.push_back(chosen[i]);
    if (matches[i] == FileMatch::kUnproven) known.unproven.push_back(chosen[i]);
    known.all &= matches[i] == FileMatch::kRepeated;
  }
  return absl::OkStatus();
}

absl::StatusOr<bool> HasTrainedRows(const NightList& nights, const InputSurvey& input) {
  const pb::InputSpec spec = WithFurtherLabels(input.spec);
  absl::flat_hash_map<uint64_t, std::vector<uint64_t>> by_place;
  const uint64_t columns = RowHasher(input.spec).columns_digest();
  for (const pb::TrainedNight* night : nights) {
    if (night->rows().columns() != columns) continue;
    for (int i = 0; i < std::min(night->files_size(), night->file_digests_size()); ++i) {
      by_place[PlaceOfFile(night->files(i))].push_back(RecordedDigest(*night, i, spec));
    }
  }
  const auto place = [](const BlobInfo& file) { return PlaceOfFile(IdentifyFile(file)); };
  const auto is_known = [&](const BlobInfo& file) { return by_place.contains(place(file)); };
  if (!std::ranges::all_of(input.files, is_known)) return false;
  for (const BlobInfo& file : input.files) {
    NJ_ASSIGN_OR_RETURN(const RowsDigest digest, DigestRowsOf(file, spec));
    // The file may have grown by lines that cannot be read.
    if (digest.damaged > 0 || !digest.IsAmong(by_place.at(place(file)))) return false;
  }
  return !input.files.empty();
}

}  // namespace nightjar
