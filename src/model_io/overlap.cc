#include "model_io/overlap.h"

#include <absl/container/flat_hash_map.h>

#include <set>

#define XXH_INLINE_ALL
#include <xxhash.h>

#include "blob/parallel.h"
#include "input/row_hashes.h"
#include "model_io/row_prints.h"
#include "model_io/stored_prints.h"

namespace nightjar {
namespace {

// A rerun reads this much, in about a minute, to be sure that files were only compressed anew.
constexpr uint64_t kMostVerifiedBytes = uint64_t{16} << 30;
constexpr uint64_t kSlightBytes =
    256;  // A smaller file that was not read may hold just a few rows.

using Night = pb::TrainedNight;
using Hashes = const google::protobuf::RepeatedField<uint64_t>& (Night::*)() const;

// A file's entry in a list that the night may lack.
uint64_t At(const google::protobuf::RepeatedField<uint64_t>& list, size_t index) {
  return std::cmp_less(index, list.size()) ? list[static_cast<int>(index)] : 0;
}

// For each of the night's hashes of one kind, whether some night lists it. Only the smaller side is
// put in a table.
std::vector<bool> FindListed(const pb::InputHistory& history, const Night& night, Hashes hashes) {
  absl::flat_hash_map<uint64_t, bool> listed;
  for (const uint64_t hash : (night.*hashes)()) listed[hash] = false;
  for (const Night& earlier : history.nights()) {
    for (const uint64_t hash : (earlier.*hashes)()) {
      if (const auto found = listed.find(hash); found != listed.end()) found->second = true;
    }
  }
  std::vector<bool> result;
  for (const uint64_t hash : (night.*hashes)()) result.push_back(hash != 0 && listed[hash]);
  result.resize(night.contents_size());
  return result;
}

// The latest of the history's files that have some head.
struct Twin {
  const Night* night = nullptr;
  int index = 0;
  bool common = false;  // Different files have had this head, so a writer puts it in them all.
};

absl::flat_hash_map<uint64_t, Twin> FindTwins(const pb::InputHistory& history, const Night& night) {
  absl::flat_hash_map<uint64_t, Twin> twins;
  for (const uint64_t head : night.heads()) {
    if (const auto [twin, is_new] = twins.try_emplace(head); !is_new) twin->second.common = true;
  }
  twins.erase(0);
  for (const Night& earlier : history.nights()) {
    for (int i = 0; i < earlier.heads_size(); ++i) {
      const auto found = twins.find(earlier.heads(i));
      if (found == twins.end()) continue;
      Twin& twin = found->second;
      const bool differs =
          twin.night != nullptr && twin.night->contents(twin.index) != earlier.contents(i);
      twin = {&earlier, i, twin.common || differs};
    }
  }
  absl::erase_if(twins, [](const auto& entry) { return entry.second.night == nullptr; });
  return twins;
}

enum class Match : uint8_t { kNone, kRepeated, kChanged, kAlike, kRewritten };

absl::StatusOr<Match> MatchTwin(const NightFiles& night, int index, const Twin& twin) {
  const Night& earlier = *twin.night;
  const bool known = earlier.bodies(twin.index) != 0;
  if (known && night.hashes.bodies(index) != 0) {
    if (night.hashes.rows(index) <= earlier.rows(twin.index)) {
      // The first piece of a file that was cut up, unless the sketches are there to tell.
      const bool sketched = !earlier.run_sketch().empty() && !night.hashes.run_sketch().empty();
      const bool shorter = 3 * night.hashes.rows(index) < 2 * earlier.rows(twin.index);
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
    const Twin& twin = twins.at(night.hashes.heads(index));
    NJ_ASSIGN_OR_RETURN(const bool same, HasSameText(night.files[index], *twin.night, twin.index));
    if (same) matches[index] = Match::kRepeated;
    return absl::OkStatus();
  });
}

// A correction can miss every block that was compared, so a file that was written again is a repeat
// only if a hash of all of it says so.
absl::Status DoubtRewritten(const pb::InputHistory& history, const NightFiles& night,
                            const std::vector<bool>& same_rows, std::vector<Match>& matches) {
  std::vector<Rewritten> doubts = FindRewritten(history, night.hashes, night.files);
  std::erase_if(doubts, [&](const Rewritten& file) {
    return same_rows[file.index] || matches[file.index] != Match::kRepeated;
  });
  const bool may_be_rerun =
      std::ranges::all_of(matches, [](Match match) { return match == Match::kRepeated; });
  uint64_t bytes = 0;
  for (const Rewritten& file : doubts) {
    matches[file.index] = Match::kRewritten;
    bytes += night.files[file.index].size;
  }
  if (!may_be_rerun || bytes > kMostVerifiedBytes) return absl::OkStatus();
  return ForEachInParallel(doubts.size(), [&](size_t place) -> absl::Status {
    const auto [index, trailer] = doubts[place];
    NJ_ASSIGN_OR_RETURN(const bool same, IsVouchedFor(night.files[index], trailer));
    if (same) matches[index] = Match::kRepeated;
    return absl::OkStatus();
  });
}

bool HasNoRows(const NightFiles& night, size_t index) {
  if (At(night.hashes.rows(), index) > 0) return false;
  if (At(night.hashes.bodies(), index) != 0) return true;
  const absl::StatusOr<InputSurvey> alone = SurveyInput({night.files[index].url}, night.spec);
  return alone.ok() && alone->estimated_rows == 0;
}

// Quiet hours have no rows, or the same few by chance, and must not stop a night of larger files.
void DropQuietHours(const NightFiles& night, std::vector<size_t>& repeated) {
  const Night& hashes = night.hashes;
  const auto is_slight = [&](size_t i) {
    if (At(hashes.bodies(), i) == 0) return night.files[i].size < kSlightBytes;
    return At(hashes.heads(), i) == 0;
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
    if (with_rows >= kEnoughWithRows && At(hashes.bodies(), i) == 0) return false;
    const bool empty = HasNoRows(night, i);
    with_rows += empty ? 0 : 1;
    return empty;
  });
}

// Files at even steps come again if the night is renamed. Those whose names have the lowest hashes
// come again if any part of it is moved or compressed. And x.gz beside x may well be a copy.
std::vector<BlobInfo> SampleFiles(const std::vector<BlobInfo>& files) {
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
  std::vector<BlobInfo> sample;
  sample.reserve(chosen.size());
  for (const size_t index : chosen) sample.push_back(files[index]);
  return sample;
}

}  // namespace

std::string_view BareName(std::string_view url) {
  url.remove_prefix(url.rfind('/') + 1);
  for (const std::string_view extension : {".gz", ".gzip", ".zst", ".zstd"}) {
    if (url.ends_with(extension)) return url.substr(0, url.size() - extension.size());
  }
  return url;
}

absl::StatusOr<NightFiles> NightFiles::Read(const InputSurvey& survey, uint64_t most_bytes) {
  if (survey.files.size() > kMostFilesRead) return Skim(SampleFiles(survey.files), survey.spec);
  const bool is_parquet = !survey.texts.empty() && survey.texts[0].storage == FileText::kParquet;
  const uint64_t bytes = survey.text_bytes() * (is_parquet ? RowHashes::kParquetCost : 1);
  NJ_ASSIGN_OR_RETURN(Night hashes, FingerprintFiles(survey.files, most_bytes));
  const auto whole_bytes = bytes <= most_bytes ? std::optional(bytes) : std::nullopt;
  NJ_RETURN_IF_ERROR(FingerprintRows(survey.files, survey.spec, whole_bytes, hashes));
  return NightFiles{survey.files, survey.spec, std::move(hashes)};
}

absl::StatusOr<NightFiles> NightFiles::Skim(std::vector<BlobInfo> files,
                                            const pb::InputSpec& spec) {
  NJ_ASSIGN_OR_RETURN(Night hashes, FingerprintFiles(files, /*most_bytes=*/1));
  NJ_RETURN_IF_ERROR(FingerprintRows(files, spec, std::nullopt, hashes));
  hashes.clear_digest();
  hashes.clear_all_rows();
  hashes.clear_stride();
  return NightFiles{std::move(files), spec, std::move(hashes)};
}

absl::StatusOr<NightFiles> NightFiles::ReadStored(std::vector<BlobInfo> files,
                                                  const pb::InputSpec& spec) {
  NJ_ASSIGN_OR_RETURN(Night hashes, FingerprintFiles(files));
  hashes.clear_trailers();
  return NightFiles{std::move(files), spec, std::move(hashes)};
}

std::vector<size_t> Overlap::Files() const {
  std::vector<size_t> files = repeated;
  files.insert(files.end(), changed.begin(), changed.end());
  files.insert(files.end(), alike.begin(), alike.end());
  files.insert(files.end(), rewritten.begin(), rewritten.end());
  std::ranges::sort(files);
  return files;
}

absl::StatusOr<Overlap> FindOverlap(const pb::InputHistory& history, const NightFiles& night) {
  const Night& hashes = night.hashes;
  const bool same_night = std::ranges::any_of(history.nights(), [&](const Night& earlier) {
    return (hashes.digest() != 0 && earlier.digest() == hashes.digest()) ||
           (hashes.all_rows() != 0 && earlier.all_rows() == hashes.all_rows());
  });
  const std::vector<bool> bodies = FindListed(history, hashes, &Night::bodies);
  const std::vector<bool> contents = FindListed(history, hashes, &Night::contents);
  const std::vector<bool> starts = FindListed(history, hashes, &Night::starts);
  const auto twins = FindTwins(history, hashes);
  std::vector<Match> matches(night.files.size());
  for (int i = 0; i < std::ssize(matches); ++i) {
    const bool empty = At(hashes.rows(), i) == 0 && At(hashes.bodies(), i) != 0;
    if (same_night || bodies[i] || contents[i] || empty) {
      matches[i] = Match::kRepeated;
    } else if (starts[i]) {
      matches[i] = Match::kChanged;
    } else if (const auto twin = twins.find(At(hashes.heads(), i)); twin != twins.end()) {
      NJ_ASSIGN_OR_RETURN(matches[i], MatchTwin(night, i, twin->second));
    }
  }
  if (hashes.stride() != 0) {  // A sample only shows whether to look further.
    NJ_ASSIGN_OR_RETURN(const std::vector<size_t> edited, FindEdited(history, hashes, night.files));
    for (const size_t index : edited) {
      if (!bodies[index]) matches[index] = Match::kChanged;
    }
    NJ_RETURN_IF_ERROR(Verify(night, twins, matches));
    NJ_RETURN_IF_ERROR(DoubtRewritten(history, night, bodies, matches));
  }

  Overlap overlap;
  for (size_t i = 0; i < matches.size(); ++i) {
    if (matches[i] == Match::kRepeated) overlap.repeated.push_back(i);
    if (matches[i] == Match::kChanged) overlap.changed.push_back(i);
    if (matches[i] == Match::kAlike) overlap.alike.push_back(i);
    if (matches[i] == Match::kRewritten) overlap.rewritten.push_back(i);
  }
  const bool all_repeated = overlap.repeated.size() == matches.size();
  DropQuietHours(night, overlap.repeated);
  // An export that wrote only headers is no rerun of the last one that did.
  overlap.whole = all_repeated && !overlap.repeated.empty();
  overlap.regrouped = std::ranges::any_of(
      history.nights(), [&](const Night& earlier) { return SharesRows(earlier, hashes); });
  return overlap;
}

absl::StatusOr<std::optional<FilePair>> FindCopy(const NightFiles& night) {
  // Every pair of a few files with one head is compared. Many have it from their writer.
  constexpr size_t kMostWithOneHead = 8;
  const Night& hashes = night.hashes;
  std::vector<FilePair> pairs;
  const auto add_pairs = [&](Hashes kind, size_t most_in_group, auto wanted) {
    std::vector<std::pair<uint64_t, size_t>> keys;
    for (int i = 0; i < (hashes.*kind)().size(); ++i) {
      if ((hashes.*kind)()[i] != 0 && wanted(i)) keys.emplace_back((hashes.*kind)()[i], i);
    }
    std::ranges::sort(keys);
    for (size_t begin = 0, end = 0; begin < keys.size(); begin = end) {
      while (end < keys.size() && keys[end].first == keys[begin].first) ++end;
      const size_t last = end - begin <= most_in_group ? end : std::min(begin + 2, end);
      for (size_t a = begin; a < last; ++a) {
        for (size_t b = a + 1; b < last; ++b) pairs.emplace_back(keys[a].second, keys[b].second);
      }
    }
  };
  add_pairs(&Night::bodies, 2, [&](int i) { return At(hashes.heads(), i) != 0; });
  add_pairs(&Night::contents, 2, [&](int i) {
    return At(hashes.bodies(), i) == 0 && night.files[i].size >= kSlightBytes;
  });
  add_pairs(&Night::heads, kMostWithOneHead, [](int) { return true; });
  for (const auto& [a, b] : pairs) {
    const absl::StatusOr<bool> copy = IsCopy(night.files[a], night.files[b], night.spec);
    if (IsTransient(copy.status())) return copy.status();
    if (copy.value_or(false)) return FilePair(a, b);
  }
  return std::nullopt;
}

}  // namespace nightjar
