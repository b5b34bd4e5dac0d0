#include "registry/model_io/upgrade/overlap.h"

#include <absl/container/flat_hash_map.h>

#include <set>

#define XXH_INLINE_ALL
#include <xxhash.h>

#include "io/blob/parallel.h"
#include "registry/model_io/upgrade/row_hashes.h"
#include "registry/model_io/upgrade/row_prints.h"
#include "registry/model_io/upgrade/stored_prints.h"

namespace nightjar::upgrade {
namespace {

// A rerun reads this much, in about a minute, to be sure that files were only compressed anew.
constexpr uint64_t kMostVerifiedBytes = uint64_t{16} << 30;
constexpr uint64_t kSlightBytes =
    256;  // A smaller file that was not read may hold just a few rows.

// Of more files than this, only a sample has its rows read.
constexpr size_t kMostFilesRead = 1000;

using Match = FileMatch;
using Night = pb::TrainedNight;

// Some files and their hashes.
struct NightFiles {
  std::span<const BlobInfo> files;
  const pb::InputSpec& spec;
  Night hashes;
};

using Hashes = const google::protobuf::RepeatedField<uint64_t>& (Night::*)() const;

// A file's entry in a list that the night may lack.
uint64_t At(const google::protobuf::RepeatedField<uint64_t>& list, size_t index) {
  return std::cmp_less(index, list.size()) ? list[static_cast<int>(index)] : 0;
}

// For each of the night's hashes of one kind, whether some night lists it. Only the smaller side is
// put in a table.
std::vector<bool> FindListed(const NightList& nights, const Night& night, Hashes hashes) {
  absl::flat_hash_map<uint64_t, bool> listed;
  for (const uint64_t hash : (night.*hashes)()) listed[hash] = false;
  for (const Night* one : nights) {
    const Night& earlier = *one;
    for (const uint64_t hash : (earlier.*hashes)()) {
      if (const auto found = listed.find(hash); found != listed.end()) found->second = true;
    }
  }
  std::vector<bool> result;
  for (const uint64_t hash : (night.*hashes)()) result.push_back(hash != 0 && listed[hash]);
  result.resize(night.old_ends_size());
  return result;
}

// For each file, whether one with its name and first bytes was trained. Those bytes may hold only a
// header, or one column of Parquet, so they count for nothing where the first rows differ.
std::vector<bool> FindSameStarts(const NightList& nights, const Night& night) {
  absl::flat_hash_map<uint64_t, size_t> indexes;
  for (int i = 0; i < night.old_starts_size(); ++i) indexes[night.old_starts(i)] = i;
  std::vector<bool> result(night.old_ends_size());
  for (const Night* earlier : nights) {
    for (int i = 0; i < earlier->old_starts_size(); ++i) {
      const auto found = indexes.find(earlier->old_starts(i));
      if (found == indexes.end()) continue;
      const uint64_t head = At(night.old_heads(), found->second);
      const uint64_t before = At(earlier->old_heads(), i);
      // The head of a very short file is all of it, and changes as it grows.
      const bool can_tell = head != 0 && before != 0 && before != At(earlier->old_bodies(), i);
      if (!can_tell || head == before) result[found->second] = true;
    }
  }
  return result;
}

// The latest of the history's files that have some head.
struct Twin {
  const Night* night = nullptr;
  int index = 0;
  bool common = false;  // Different files have had this head, so a writer puts it in them all.
};

absl::flat_hash_map<uint64_t, Twin> FindTwins(const NightList& nights, const Night& night) {
  absl::flat_hash_map<uint64_t, Twin> twins;
  for (const uint64_t head : night.old_heads()) {
    if (const auto [twin, is_new] = twins.try_emplace(head); !is_new) twin->second.common = true;
  }
  twins.erase(0);
  for (const Night* one : nights) {
    const Night& earlier = *one;
    for (int i = 0; i < earlier.old_heads_size(); ++i) {
      const auto found = twins.find(earlier.old_heads(i));
      if (found == twins.end()) continue;
      Twin& twin = found->second;
      const bool differs =
          twin.night != nullptr && twin.night->old_ends(twin.index) != earlier.old_ends(i);
      twin = {&earlier, i, twin.common || differs};
    }
  }
  absl::erase_if(twins, [](const auto& entry) { return entry.second.night == nullptr; });
  return twins;
}

absl::StatusOr<Match> MatchTwin(const NightFiles& night, int index, const Twin& twin) {
  const Night& earlier = *twin.night;
  const bool known = earlier.old_bodies(twin.index) != 0;
  if (known && night.hashes.old_bodies(index) != 0) {
    if (night.hashes.old_rows(index) <= earlier.old_rows(twin.index)) {
      // The first piece of a file that was cut up, unless the sketches are there to tell.
      const bool sketched =
          !earlier.old_run_sketch().empty() && !night.hashes.old_run_sketch().empty();
      const bool shorter = 3 * night.hashes.old_rows(index) < 2 * earlier.old_rows(twin.index);
      return shorter && !sketched && !twin.common ? Match::kAlike : Match::kNone;
    }
    NJ_ASSIGN_OR_RETURN(const bool grown,
                        Extends(night.files[index], night.spec, earlier, twin.index));
    return grown ? Match::kChanged : Match::kNone;
  }
  return twin.common ? Match::kNone : Match::kAlike;
}

// Settles the files that are alike, if they may be all that keeps the night from being a rerun.
absl::Status Verify(const NightFiles& night, const absl::flat_hash_map<uint64_t, Twin>& twins,
                    std::vector<Match>& matches) {
  std::vector<int> alike;
  uint64_t bytes = 0;
  for (int i = 0; i < std::ssize(matches); ++i) {
    if (matches[i] == Match::kRepeated) continue;
    if (matches[i] != Match::kAlike) return absl::OkStatus();
    alike.push_back(i);
    bytes += night.files[i].size;
  }
  if (bytes > kMostVerifiedBytes) return absl::OkStatus();
  return ForEachInParallel(alike.size(), [&](size_t place) -> absl::Status {
    const int index = alike[place];
    const Twin& twin = twins.at(night.hashes.old_heads(index));
    NJ_ASSIGN_OR_RETURN(const bool same, HasSameText(night.files[index], *twin.night, twin.index));
    if (same) matches[index] = Match::kRepeated;
    return absl::OkStatus();
  });
}

// A correction can miss every block that was compared, so a file is a repeat
// only if a hash of all of it says so.
absl::Status DemandProof(const NightList& nights, const NightFiles& night,
                         const std::vector<bool>& same_rows, std::vector<Match>& matches) {
  std::vector<Unproven> doubts = FindUnproven(nights, night.hashes, night.files);
  std::erase_if(doubts, [&](const Unproven& file) {
    return same_rows[file.index] || matches[file.index] != Match::kRepeated;
  });
  const bool may_be_rerun =
      std::ranges::all_of(matches, [](Match match) { return match == Match::kRepeated; });
  uint64_t bytes = 0;
  for (const Unproven& file : doubts) {
    matches[file.index] = Match::kUnproven;
    bytes += night.files[file.index].size;
  }
  if (!may_be_rerun || bytes > kMostVerifiedBytes) return absl::OkStatus();
  return ForEachInParallel(doubts.size(), [&](size_t place) -> absl::Status {
    const auto [index, trailer] = doubts[place];
    NJ_ASSIGN_OR_RETURN(const bool same, MatchesArchiveChecksum(night.files[index], trailer));
    if (same) matches[index] = Match::kRepeated;
    return absl::OkStatus();
  });
}

bool HasNoRows(const NightFiles& night, size_t index) {
  if (At(night.hashes.old_rows(), index) > 0) return false;
  if (At(night.hashes.old_bodies(), index) != 0) return true;
  const absl::StatusOr<InputSurvey> alone =
      SurveyInput({night.files[index].url}, night.spec, Labels::kRequired, {.cheap_sample = true});
  return alone.ok() && alone->estimated_rows == 0;
}

// Quiet hours have no rows, or the same few by chance, and must not stop a night of larger files.
void MarkQuietHours(const NightFiles& night, std::vector<Match>& matches) {
  std::vector<size_t> repeated;
  for (size_t i = 0; i < matches.size(); ++i) {
    if (matches[i] != Match::kRepeated) continue;
    repeated.push_back(i);
    matches[i] = Match::kQuiet;
  }
  const Night& hashes = night.hashes;
  const auto is_slight = [&](size_t i) {
    if (At(hashes.old_bodies(), i) == 0) return night.files[i].size < kSlightBytes;
    return At(hashes.old_heads(), i) == 0;
  };
  uint64_t slight_bytes = 0;
  for (const size_t index : repeated)
    slight_bytes += is_slight(index) ? night.files[index].size : 0;
  uint64_t other_bytes = 0;
  for (size_t i = 0; i < night.files.size(); ++i)
    other_bytes += is_slight(i) ? 0 : night.files[i].size;
  if (100 * slight_bytes < other_bytes) std::erase_if(repeated, is_slight);

  // Files that were not read are looked into, but only as far as a refusal would name them.
  constexpr int kEnoughWithRows = 8;
  int with_rows = 0;
  std::erase_if(repeated, [&](size_t i) {
    if (with_rows >= kEnoughWithRows && At(hashes.old_bodies(), i) == 0) return false;
    const bool empty = HasNoRows(night, i);
    with_rows += empty ? 0 : 1;
    return empty;
  });
  for (const size_t index : repeated) matches[index] = Match::kRepeated;
}

// A file's name without its folder, or an archive's extension.
std::string_view BareName(std::string_view url) {
  url.remove_prefix(url.rfind('/') + 1);
  for (const std::string_view extension : {".gz", ".gzip", ".zst", ".zstd"}) {
    if (url.ends_with(extension)) return url.substr(0, url.size() - extension.size());
  }
  return url;
}

// Files at even steps come again if the night is renamed. Those whose names have the lowest hashes
// come again if any part of it is moved or compressed. And x.gz beside x may well be a copy.
std::vector<size_t> SampleFiles(const std::vector<BlobInfo>& files) {
  constexpr size_t kOfEachKind = 128;
  std::set<size_t> chosen;
  std::vector<std::pair<uint64_t, size_t>> names;
  for (size_t i = 0; i < files.size(); ++i) {
    const std::string_view name = BareName(files[i].url);
    names.emplace_back(XXH3_64bits(name.data(), name.size()), i);
    const std::string_view path(files[i].url.data(), name.data() + name.size());
    if (i > 0 && chosen.size() < kOfEachKind && names[i - 1].first == names[i].first &&
        files[i - 1].url.starts_with(path)) {
      chosen.insert({i - 1, i});
    }
  }
  std::ranges::nth_element(names, names.begin() + kOfEachKind);
  for (size_t i = 0; i < kOfEachKind; ++i) {
    chosen.insert({names[i].second, i * (files.size() - 1) / (kOfEachKind - 1)});
  }
  return {chosen.begin(), chosen.end()};
}

absl::StatusOr<Overlap> Compare(const NightList& nights, const NightFiles& night) {
  const Night& hashes = night.hashes;
  const bool is_sample = hashes.old_stride() == 0;
  Overlap overlap{.files = std::vector<Match>(night.files.size())};
  for (const Night* earlier : nights) {
    overlap.same_night |=
        (hashes.old_digest() != 0 && earlier->old_digest() == hashes.old_digest()) ||
        (hashes.old_all_rows() != 0 && earlier->old_all_rows() == hashes.old_all_rows());
    overlap.regrouped |= SharesRows(*earlier, hashes);
  }
  const std::vector<bool> bodies = FindListed(nights, hashes, &Night::old_bodies);
  const std::vector<bool> ends = FindListed(nights, hashes, &Night::old_ends);
  const std::vector<bool> starts = FindSameStarts(nights, hashes);
  const auto twins = FindTwins(nights, hashes);
  std::vector<Match>& matches = overlap.files;
  for (int i = 0; i < std::ssize(matches); ++i) {
    const bool empty = At(hashes.old_rows(), i) == 0 && At(hashes.old_bodies(), i) != 0;
    if (overlap.same_night || bodies[i] || ends[i] || empty) {
      matches[i] = Match::kRepeated;
    } else if (starts[i]) {
      matches[i] = Match::kChanged;
    } else if (const auto twin = twins.find(At(hashes.old_heads(), i)); twin != twins.end()) {
      NJ_ASSIGN_OR_RETURN(matches[i], MatchTwin(night, i, twin->second));
    }
  }
  if (!is_sample) {
    NJ_ASSIGN_OR_RETURN(const std::vector<size_t> edited, FindEdited(nights, hashes, night.files));
    for (const size_t index : edited) {
      if (!bodies[index]) matches[index] = Match::kChanged;
    }
    NJ_RETURN_IF_ERROR(Verify(night, twins, matches));
    NJ_RETURN_IF_ERROR(DemandProof(nights, night, bodies, matches));
  }
  MarkQuietHours(night, matches);
  return overlap;
}

// Reads no middles, which FindEdited does for the files that need it.
absl::StatusOr<NightFiles> ReadEnds(std::span<const BlobInfo> files, const pb::InputSpec& spec) {
  NJ_ASSIGN_OR_RETURN(Night hashes, FingerprintFiles(files, /*most_bytes=*/1));
  return NightFiles{files, spec, std::move(hashes)};
}

// Adds to `overlap` what the first rows of some of the files show.
absl::Status CompareSample(const NightList& nights, const InputSurvey& input, Overlap& overlap) {
  const std::vector<size_t> chosen = SampleFiles(input.files);
  std::vector<BlobInfo> files;
  files.reserve(chosen.size());
  for (const size_t index : chosen) files.push_back(input.files[index]);
  NJ_ASSIGN_OR_RETURN(NightFiles sample, ReadEnds(files, input.spec));
  NJ_RETURN_IF_ERROR(FingerprintRows(files, input.spec, std::nullopt, sample.hashes));
  sample.hashes.clear_old_digest();
  sample.hashes.clear_old_all_rows();
  sample.hashes.clear_old_stride();
  NJ_ASSIGN_OR_RETURN(const Overlap sampled, Compare(nights, sample));
  overlap.regrouped = sampled.regrouped;
  for (size_t i = 0; i < chosen.size(); ++i) {
    const bool is_known = sampled.files[i] != Match::kNone && sampled.files[i] != Match::kQuiet;
    Match& match = overlap.files[chosen[i]];
    if (is_known && match == Match::kNone) match = Match::kAlike;
  }
  return absl::OkStatus();
}

}  // namespace

absl::StatusOr<Overlap> FindOverlap(const NightList& nights, const InputSurvey& input) {
  const auto is_old = [](const Night* night) {
    return night->old_digest() != 0 || !night->old_ends().empty();
  };
  if (std::ranges::none_of(nights, is_old)) {
    return Overlap{.files = std::vector<Match>(input.files.size())};
  }
  NJ_ASSIGN_OR_RETURN(NightFiles night, ReadEnds(input.files, input.spec));
  if (input.files.size() > kMostFilesRead) {
    NJ_ASSIGN_OR_RETURN(Overlap overlap, Compare(nights, night));
    NJ_RETURN_IF_ERROR(CompareSample(nights, input, overlap));
    return overlap;
  }
  const bool is_parquet = !input.texts.empty() && input.texts[0].storage == FileText::kParquet;
  const uint64_t text_bytes = input.texts.empty() ? input.bytes : input.text_bytes();
  const uint64_t cost = text_bytes * (is_parquet ? RowHashes::kParquetCost : 1);
  const auto whole_bytes = cost <= kMostComparedBytes ? std::optional(cost) : std::nullopt;
  NJ_RETURN_IF_ERROR(FingerprintRows(input.files, input.spec, whole_bytes, night.hashes));
  return Compare(nights, night);
}

absl::StatusOr<std::optional<FilePair>> FindCopy(const Night& night, const InputSurvey& input) {
  absl::flat_hash_map<uint64_t, size_t> firsts;
  for (size_t i = 0; i < input.files.size(); ++i) {
    if (input.files[i].size < kSlightBytes) continue;
    const size_t first = firsts.try_emplace(At(night.old_ends(), i), i).first->second;
    if (first == i) continue;
    const absl::StatusOr<bool> copy = IsCopy(input.files[first], input.files[i], input.spec);
    if (IsTransient(copy.status())) return copy.status();
    if (copy.value_or(false)) return FilePair(first, i);
  }
  return std::nullopt;
}

}  // namespace nightjar::upgrade
