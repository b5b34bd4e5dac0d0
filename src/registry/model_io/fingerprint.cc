#include "registry/model_io/fingerprint.h"

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include <cmath>

#include "base/numbers.h"
#include "data/input/read/tallying_reader.h"

namespace nightjar {
namespace {

// It takes about 25 sampled rows to show a repeat, so a night of more files needs more of them.
constexpr uint64_t kSampledRowsOfAFile = 256;
constexpr uint64_t kFewestSampledRows = 16'384;
constexpr uint64_t kMostSampledRows = 65'536;
constexpr uint64_t kSampledClicks = 256;
constexpr uint64_t kMostRowsForClicks = 64;  // Times the sample, in case clicks are underestimated.
constexpr size_t kMostStoredClicks = 1024;
constexpr uint64_t kMostListedTimes = 3;
constexpr int kLeastVariety = 16;    // Bits, which takes about 20 different rows.
constexpr double kFewRows = 0.005;   // Fewer are a log's ordinary duplicates.
constexpr double kFewTotals = 0.05;  // Fewer may be ratings that users have given again.
constexpr double kManyRows = 0.2;
constexpr double kTellingClicks = 10;
constexpr double kMostRows = 2.0 / 3;  // Even a copy lacks the runs that span two of its pieces.
constexpr double kNearlyAllRows = 0.9;

std::span<const uint64_t> HashesOf(const pb::Fingerprint& print) {
  return {print.sample().data(), static_cast<size_t>(print.sample_size())};
}

// Whether two nights with other columns or weights have as many rows, and the same clicks in the
// columns that they share.
bool DifferOnlyInColumns(const pb::Fingerprint& a, const pb::Fingerprint& b) {
  bool compared = false;
  for (int i = 0; i < a.column_seeds_size() && !IsHashedAlike(a, b); ++i) {
    const auto j =
        std::ranges::find(b.column_seeds(), a.column_seeds(i)) - b.column_seeds().begin();
    if (j == b.column_seeds_size()) continue;
    if (a.column_digests(i) != b.column_digests(static_cast<int>(j))) return false;
    compared = true;
  }
  return compared;
}

// How many different rows a file needs, so that no file of the night is likely to equal another by
// chance. That takes rows which all recur, so few are enough where recurring rows are rare.
int VarietyBeyondChance(const std::map<uint64_t, uint64_t>& sampled, size_t files) {
  constexpr double kNightsPerAccident = 100;
  double rows = 1;  // As if one more had been seen, and recurred.
  double recurring = 1;
  for (const auto& [hash, count] : sampled) {
    if ((hash & kRunBit) != 0) continue;
    rows += static_cast<double>(count);
    recurring += count > 1 ? static_cast<double>(count) : 0;
  }
  int variety = 2;  // The sample may have missed one very common row.
  while (variety < kLeastVariety &&
         std::pow(recurring / rows, variety) * static_cast<double>(files) * kNightsPerAccident >
             1) {
    ++variety;
  }
  return variety;
}

// How many hashes of a sample came once, and twice.
struct HashCounts {
  double once = 0;
  double clicked_once = 0;
  double twice = 0;

  void Add(uint64_t hash, int times, double sign) {
    if (times == 1) once += sign;
    if (times == 1 && (hash & kClickedBit) != 0) clicked_once += sign;
    if (times == 2) twice += sign;
  }
};

struct CommonHashes {
  HashCounts here;  // These two count the hashes that the other side lacks.
  HashCounts there;
  HashCounts both;  // Those that each side has once.

  double BeyondChance() const { return both.once - 2 * std::sqrt(here.twice * there.twice); }

  // The share of the smaller set's rows that the other has too, beyond those that recur by chance.
  // journal/repeated-nights.md derives the rule.
  double ShareBeyondChance() const {
    // A row that comes twice by chance is as likely to fall on one side as on both, so at most
    // 2 sqrt(twice here x twice there) are expected on both. The root of a count varies by 0.5.
    const double most_by_chance =
        2 * (std::sqrt(here.twice) + 1.5) * (std::sqrt(there.twice) + 1.5);
    if (std::sqrt(both.once) < std::sqrt(most_by_chance) + 2.5) return 0;
    return BeyondChance() / (both.once + std::min(here.once, there.once));
  }

  double ClicksOfSmaller() const {
    return both.clicked_once + std::min(here.clicked_once, there.clicked_once);
  }
};

// The part of a fingerprint's sample that is of one kind, rows or runs, and below a bound.
class HashSample {
 public:
  HashSample(std::span<const uint64_t> sample, uint64_t kind, uint64_t bound) {
    for (const uint64_t hash : sample) {
      if (hash < bound && (hash & kRunBit) == kind) ++times_[hash];
    }
    for (const auto& [hash, times] : times_) counts_.Add(hash, times, 1);
  }

  // It takes time in proportion to this sample.
  CommonHashes CompareWith(const HashSample& other) const {
    CommonHashes common{.here = counts_, .there = other.counts_};
    for (const auto& [hash, times] : times_) {
      const auto found = other.times_.find(hash);
      if (found == other.times_.end()) continue;
      common.here.Add(hash, times, -1);
      common.there.Add(hash, found->second, -1);
      if (times == 1 && found->second == 1) common.both.Add(hash, 1, 1);
    }
    return common;
  }

  // The share beyond chance, or 0 if the clicks do not bear it out.
  double SharedWith(const HashSample& other) const {
    const CommonHashes common = CompareWith(other);
    const double share = common.ShareBeyondChance();
    const double clicks = common.both.clicked_once;
    // A log with a row for each user has the same unclicked rows every night, but other clicks.
    // So may a part of any log, and a small part shows the difference only with enough clicks.
    if (share < kManyRows && clicks < kTellingClicks) return 0;
    return clicks + 1 >= share * common.ClicksOfSmaller() / 2 ? share : 0;
  }

  // Tells a log of returning users from a repeated one. A user who sees the same ad every day gives
  // the same row in both nights, but clicks on some days only. So many such rows have a click here
  // and none there, and many the reverse. A repeated row keeps its label, and a correction changes
  // labels mostly in one direction.
  bool LabelsFlipBothWays(const HashSample& other) const {
    std::array<double, 2> flipped{};  // By the label here.
    double clicked_in_both = 0;
    for (const auto& [hash, times] : times_) {
      if (!IsAlone(hash)) continue;
      if (other.IsAlone(hash ^ kClickedBit)) ++flipped[hash & kClickedBit];
      if ((hash & kClickedBit) != 0 && other.IsAlone(hash)) ++clicked_in_both;
    }
    const double by_chance = 2 * std::sqrt(MixedPairs() * other.MixedPairs());
    return 2 * std::ranges::min(flipped) >
           clicked_in_both / 2 + by_chance + 3 * std::sqrt(by_chance + 1);
  }

  double once() const { return counts_.once; }

  bool IsWithin(const HashSample& other) const {
    return std::ranges::all_of(
        times_, [&](const auto& entry) { return entry.second <= other.TimesOf(entry.first); });
  }

 private:
  int TimesOf(uint64_t hash) const {
    const auto found = times_.find(hash);
    return found == times_.end() ? 0 : found->second;
  }
  bool IsAlone(uint64_t hash) const {
    return TimesOf(hash) == 1 && TimesOf(hash ^ kClickedBit) == 0;
  }

  // The rows that came twice, once with each label.
  double MixedPairs() const {
    return static_cast<double>(std::ranges::count_if(times_, [&](const auto& entry) {
      return entry.second == 1 && (entry.first & kClickedBit) != 0 &&
             TimesOf(entry.first ^ kClickedBit) == 1;
    }));
  }

  absl::flat_hash_map<uint64_t, int> times_;
  HashCounts counts_;
};

// Single rows show an overlap in any order. Runs show one where rows are of few kinds.
struct RowsAndRuns {
  RowsAndRuns(std::span<const uint64_t> sample, uint64_t bound)
      : rows(sample, 0, bound), runs(sample, kRunBit, bound) {}

  bool Shares(const RowsAndRuns& other, double least_of_rows, double least_of_runs) const {
    return rows.SharedWith(other.rows) >= least_of_rows ||
           runs.SharedWith(other.runs) >= least_of_runs;
  }

  HashSample rows;
  HashSample runs;
};

// Where clicks are rare, a sample of all rows has too few of them to tell a repeat from a log with
// a row for each user. Such nights list more of their clicks.
class RareClicks {
 public:
  RareClicks(const pb::Fingerprint& tonight, const pb::Fingerprint& earlier)
      : bound_(std::min(tonight.click_bound(), earlier.click_bound())),
        earlier_({earlier.clicks().data(), static_cast<size_t>(earlier.clicks_size())}, 0, bound_),
        whole_(Compare({tonight.clicks().data(), static_cast<size_t>(tonight.clicks_size())})) {}

  // Whether the nights have far fewer clicks in common than this share of rows would bring.
  bool Deny(double share) const {
    return share > kManyRows / 2 && whole_.both.once + 2 < share * whole_.ClicksOfSmaller() / 4;
  }

  // Whether most of a file's clicks are the earlier night's.
  bool Confirm(std::span<const uint64_t> clicks) const {
    const CommonHashes common = Compare(clicks);
    return common.both.once >= std::max(3.0, common.ClicksOfSmaller() / 2);
  }

 private:
  CommonHashes Compare(std::span<const uint64_t> clicks) const {
    return HashSample(clicks, 0, bound_).CompareWith(earlier_);
  }

  uint64_t bound_;
  HashSample earlier_;
  CommonHashes whole_;
};

// Totals that come every night by design, such as each page's, bring a key back with another
// outcome much of the time. A repeated row keeps its outcome. So each key that has changed accounts
// for some that have not: a few, or more where unrelated rows often agree too. This returns the
// share of the `kept` ones that is left over. It is 0 if all rows have one outcome.
double UnexplainedShare(const pb::Fingerprint& night, double kept, double changed) {
  constexpr double kFewestKeptPerChanged = 3;
  constexpr double kTimesChance = 10;
  std::map<uint64_t, double> outcomes;
  for (const uint64_t key : night.keys()) ++outcomes[key & kOutcomeBits];
  if (kept <= 0 || outcomes.size() < 2) return 0;
  double agree = 0;
  for (const auto& [outcome, rows] : outcomes) agree += std::pow(rows / night.keys_size(), 2);
  const double each = std::max(kFewestKeptPerChanged, kTimesChance * agree / (1 - agree));
  return std::max(0.0, 1 - each * (std::max(changed, 0.0) + 1) / kept);
}

// Compares two samples of keys, in the bits of `mask`.
CommonHashes CompareKeys(const pb::Fingerprint& a, const pb::Fingerprint& b, uint64_t mask) {
  const auto sample = [&](const pb::Fingerprint& print) {
    std::vector<uint64_t> hashes;
    for (const uint64_t key : print.keys()) hashes.push_back(key & mask);
    return HashSample(hashes, 0, std::min(a.key_bound(), b.key_bound()));
  };
  return sample(a).CompareWith(sample(b));
}

// Of the equal totals that two nights share beyond chance. 0 if either has no sample of keys.
double UnexplainedShare(const pb::Fingerprint& a, const pb::Fingerprint& b) {
  const auto compare = [&](uint64_t mask) { return CompareKeys(a, b, mask).BeyondChance(); };
  const double kept = compare(UINT64_MAX);
  return UnexplainedShare(a, kept, compare(~kOutcomeBits) - kept);
}

// Of the equal totals within one night.
double UnexplainedShare(const pb::Fingerprint& night) {
  double kept = 0;
  double changed = 0;
  for (int i = 1; i < night.keys_size(); ++i) {
    const uint64_t difference = night.keys(i - 1) ^ night.keys(i);
    if (difference <= kOutcomeBits) ++(difference == 0 ? kept : changed);
  }
  return UnexplainedShare(night, kept, changed);
}

// The share of totals that must be equal, for the unexplained ones to make up `least`.
double LeastOfTotals(double least, double unexplained) {
  return least < kNearlyAllRows * unexplained ? least / unexplained : kNearlyAllRows;
}

// Lists hashes in order, and returns the bound below which that list is complete.
uint64_t ListHashes(const std::map<uint64_t, uint64_t>& counts, uint64_t bound, size_t most,
                    google::protobuf::RepeatedField<uint64_t>& list) {
  for (const auto& [hash, count] : counts) {
    if (std::cmp_greater_equal(list.size(), most)) return hash;
    for (uint64_t i = 0; i < std::min(count, kMostListedTimes); ++i) list.Add(hash);
  }
  return bound;
}

}  // namespace

uint64_t DigestOfRows(uint64_t rows, uint64_t sum) { return rows == 0 ? 0 : Mix64(rows) + sum; }

uint64_t SampleBound(uint64_t wanted, uint64_t rows) {
  return rows <= wanted ? UINT64_MAX : UINT64_MAX / rows * wanted;
}

pb::InputSummary SampleBoundsOf(const InputSurvey& train) {
  pb::InputSummary summary;
  const uint64_t sampled = std::clamp<uint64_t>(kSampledRowsOfAFile * train.files.size(),
                                                kFewestSampledRows, kMostSampledRows);
  summary.set_sample_bound(SampleBound(sampled, train.estimated_rows));
  const auto clicks = std::ranges::count_if(train.sample.labels, [](float y) { return y > 0; });
  const uint64_t with_enough_clicks =
      std::min(kSampledClicks * train.sample.size() / (clicks + 1), kMostRowsForClicks * sampled);
  if (with_enough_clicks > sampled && !train.sorted_by_label) {
    summary.set_click_bound(SampleBound(with_enough_clicks, train.estimated_rows));
  }
  return summary;
}

pb::Fingerprint EmptyPrint(const pb::InputSpec& spec) {
  pb::Fingerprint print;
  print.set_columns(RowHasher(spec).columns_digest());
  print.set_weighted(!spec.weight().empty() || !spec.trials().empty());
  return print;
}

bool IsHashedAlike(const pb::Fingerprint& print, const pb::Fingerprint& other) {
  const bool both_say = print.has_weighted() && other.has_weighted();
  return print.columns() == other.columns() && (!both_say || print.weighted() == other.weighted());
}

InputPrints::InputPrints(const Tallies& tallies, std::span<const BlobInfo> files, uint64_t bound,
                         uint32_t epochs, const pb::InputSpec& spec, uint64_t click_bound)
    : totals_(RowsAreTotals(spec)), whole_(EmptyPrint(spec)), files_(files.size()) {
  absl::flat_hash_map<uint64_t, size_t> indexes;
  for (size_t i = 0; i < files.size(); ++i) indexes[FileKey(files[i].url)] = i;
  uint64_t sum = 0;
  std::vector<int> varieties(files.size());
  std::map<uint64_t, uint64_t> sampled;
  std::map<uint64_t, uint64_t> clicks;
  std::map<uint64_t, uint64_t> keys;
  for (const Tally& tally : tallies.Sorted()) {
    // Rounded up, since a new attempt does not see the runs that began before its first row.
    const uint64_t count = (tally.count + epochs - 1) / epochs;
    if (tally.file == kKeyedRows) keys[tally.hash] = count;
    const auto index = indexes.find(tally.file);
    if (index == indexes.end()) continue;
    File& file = files_[index->second];
    if (tally.hash < click_bound && (tally.hash & (kRunBit | kClickedBit)) == kClickedBit) {
      file.clicks.insert(file.clicks.end(), std::min(count, kMostListedTimes), tally.hash);
      clicks[tally.hash] += count;
      if (tally.hash >= bound) continue;
    }
    if (tally.hash != 0) {
      file.sample.insert(file.sample.end(), std::min(count, kMostListedTimes), tally.hash);
      sampled[tally.hash] += count;
      continue;
    }
    const auto file_sum = static_cast<uint64_t>(tally.sum / epochs);
    file.digest = DigestOfRows(count, file_sum);
    const Tally bare = tallies.TotalsOf(BareFileKey(tally.file));
    file.bare_digest = bare.count == tally.count
                           ? DigestOfRows(count, static_cast<uint64_t>(bare.sum / epochs))
                           : file.digest;
    varieties[index->second] = std::popcount(tally.variety);
    rows_ += count;
    sum += file_sum;
  }
  const int enough = totals_ ? kLeastVariety : VarietyBeyondChance(sampled, files.size());
  for (size_t i = 0; i < files.size(); ++i) files_[i].varied = varieties[i] >= enough;
  whole_.set_digest(DigestOfRows(rows_, sum));
  const RowHasher hasher(spec);
  for (const auto& [seed, column] : hasher.summed()) {
    const __uint128_t clicks = tallies.TotalsOf(seed).sum;
    if (clicks == 0) continue;
    whole_.add_column_seeds(seed);
    whole_.add_column_digests(DigestOfRows(rows_, static_cast<uint64_t>(clicks / epochs)));
  }
  whole_.set_bound(ListHashes(sampled, bound, kMostStoredHashes, *whole_.mutable_sample()));
  whole_.set_click_bound(
      ListHashes(clicks, click_bound, kMostStoredClicks, *whole_.mutable_clicks()));
  if (!keys.empty())
    whole_.set_key_bound(ListHashes(keys, bound, kFewestSampledRows, *whole_.mutable_keys()));
}

void InputPrints::StoreIn(pb::TrainedNight& night) const {
  *night.mutable_rows() = whole_;
  night.set_row_count(rows_);
  night.clear_file_digests();
  for (const File& file : files_) night.add_file_digests(file.digest);
  night.clear_bare_digests();
  for (const File& file : files_) night.add_bare_digests(file.bare_digest);
  if (std::ranges::equal(night.bare_digests(), night.file_digests())) night.clear_bare_digests();
}

InputPrints::Shared InputPrints::FindIn(std::span<const pb::TrainedNight* const> nights,
                                        Least least) const {
  const double least_share = least == Least::kFew && !totals_ ? kFewRows : kManyRows;
  Shared shared;
  if (rows_ == 0) return shared;
  absl::flat_hash_map<uint64_t, bool> listed;
  for (const File& file : files_) listed[file.digest] = false;
  // Of nights with other columns. With the same ones, another folder makes other rows.
  absl::flat_hash_set<uint64_t> listed_bare;
  // Files that equal an earlier one, but for the key=value folders that it lay in.
  absl::flat_hash_set<uint64_t> stripped;
  std::vector<bool> overlaps(files_.size());
  for (const pb::TrainedNight* night : nights) {
    shared.all |= night->rows().digest() == whole_.digest();
    const auto note = [&](uint64_t digest) {
      if (const auto found = listed.find(digest); found != listed.end()) found->second = true;
    };
    std::ranges::for_each(night->file_digests(), note);
    note(night->rows().digest());  // Its files may have been joined.
    for (const uint64_t digest : night->bare_digests()) {
      if (listed.contains(digest)) stripped.insert(digest);
    }
    if (night->rows().columns() != whole_.columns()) {
      listed_bare.insert(night->file_digests().begin(), night->file_digests().end());
      listed_bare.insert(night->bare_digests().begin(), night->bare_digests().end());
    }
    shared.regrouped |= DifferOnlyInColumns(whole_, night->rows());
    if (night->rows().sample().empty()) continue;
    const uint64_t bound = std::min(whole_.bound(), night->rows().bound());
    const RowsAndRuns earlier(HashesOf(night->rows()), bound);
    const RowsAndRuns tonight(HashesOf(whole_), bound);
    if (tonight.rows.LabelsFlipBothWays(earlier.rows)) continue;
    double least_of_rows = least_share;
    if (totals_ && least == Least::kFew) least_of_rows = kFewTotals;
    if (totals_) {
      least_of_rows = LeastOfTotals(least_of_rows, UnexplainedShare(whole_, night->rows()));
    }
    const auto shares = [&](const RowsAndRuns& part) {
      return part.Shares(earlier, least_of_rows, least_share);
    };
    const RareClicks clicks(whole_, night->rows());
    const bool denied = clicks.Deny(tonight.rows.CompareWith(earlier.rows).ShareBeyondChance());
    shared.regrouped |= !denied && shares(tonight);
    for (size_t i = 0; i < files_.size(); ++i) {
      if (denied && !clicks.Confirm(files_[i].clicks)) continue;
      if (files_[i].sample.size() >= kLeastVariety && shares({files_[i].sample, bound}))
        overlaps[i] = true;
    }
  }
  listed[0] = true;
  shared.all |= std::ranges::all_of(files_, [&](const File& file) { return listed[file.digest]; });
  for (size_t i = 0; i < files_.size(); ++i) {
    const File& file = files_[i];
    const bool is_listed = listed[file.digest] || stripped.contains(file.digest) ||
                           listed_bare.contains(file.bare_digest);
    const bool equal = file.digest != 0 && (shared.all || (file.varied && is_listed));
    if (equal || overlaps[i]) shared.files.push_back(i);
    if (!equal && overlaps[i]) shared.partly.push_back(i);
  }
  return shared;
}

bool KeepsAllRows(const pb::TrainedNight& later, const pb::TrainedNight& earlier) {
  if (later.rows().digest() != 0 && later.rows().digest() == earlier.rows().digest()) return true;
  const uint64_t bound = std::min(later.rows().bound(), earlier.rows().bound());
  const RowsAndRuns now(HashesOf(later.rows()), bound);
  const RowsAndRuns before(HashesOf(earlier.rows()), bound);
  // Where rows are of few kinds, any night has all of another's by chance.
  return before.rows.IsWithin(now.rows) && before.Shares(now, kMostRows, kMostRows);
}

bool InputPrints::SharesMostKeys(const pb::TrainedNight& night) const {
  const auto has_first_outcome = [&](uint64_t key) {
    return ((key ^ whole_.keys(0)) & kOutcomeBits) == 0;
  };
  // Where all rows have one outcome, as in a list of who played what, no test could do better.
  if (std::ranges::all_of(whole_.keys(), has_first_outcome)) return false;
  const CommonHashes common = CompareKeys(whole_, night.rows(), ~kOutcomeBits);
  return common.both.once >= kLeastVariety &&
         common.both.once > std::min(common.here.once, common.there.once);
}

bool InputPrints::NearlyEquals(const pb::TrainedNight& night) const {
  const uint64_t bound = std::min(whole_.bound(), night.rows().bound());
  const HashSample ours(HashesOf(whole_), 0, bound);
  const HashSample theirs(HashesOf(night.rows()), 0, bound);
  const double shared = ours.SharedWith(theirs) * std::min(ours.once(), theirs.once());
  return shared > kNearlyAllRows * std::max(ours.once(), theirs.once());
}

std::optional<std::pair<size_t, size_t>> InputPrints::FindCopy() const {
  absl::flat_hash_map<uint64_t, size_t> by_digest;
  for (size_t i = 0; i < files_.size(); ++i) {
    if (!files_[i].varied) continue;
    const auto [first, is_new] = by_digest.try_emplace(files_[i].digest, i);
    if (!is_new) return std::pair(first->second, i);
  }
  const double least_of_rows =
      totals_ ? LeastOfTotals(kMostRows, UnexplainedShare(whole_)) : kMostRows;
  // Each file is compared with those that were the first to have many of its hashes.
  absl::flat_hash_map<uint64_t, size_t> by_hash;
  for (size_t i = 0; i < files_.size(); ++i) {
    std::map<size_t, int> in_common;
    for (const uint64_t hash : files_[i].sample) {
      ++in_common[by_hash.try_emplace(hash, i).first->second];
    }
    for (const auto& [other, hashes] : in_common) {
      if (other == i || hashes < kLeastVariety) continue;
      const RowsAndRuns theirs(files_[other].sample, UINT64_MAX);
      if (RowsAndRuns(files_[i].sample, UINT64_MAX).Shares(theirs, least_of_rows, kMostRows)) {
        return std::pair(other, i);
      }
    }
  }
  return std::nullopt;
}

}  // namespace nightjar
