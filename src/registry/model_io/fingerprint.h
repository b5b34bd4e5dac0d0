// Finds rows that two inputs share, from the tallies that workers made while reading them.
#pragma once

#include "data/input/plan/survey.h"
#include "io/blob/blob.h"
#include "job/input_history.pb.h"
#include "job/job.pb.h"
#include "job/tallies.h"

namespace nightjar {

constexpr size_t kMostStoredHashes = 1 << 18;  // Of a night, in case its rows were underestimated.

// Of so many rows, whose hashes have this sum. 0 for no rows.
uint64_t DigestOfRows(uint64_t rows, uint64_t sum);

// The bound below which about `wanted` of so many rows hash.
uint64_t SampleBound(uint64_t wanted, uint64_t rows);

// A summary with only the bounds below which workers sample this input's rows and clicks.
pb::InputSummary SampleBoundsOf(const InputSurvey& train);

// Whether a row has the hash in `print` that it has in `other`. Another set of columns,
// another type or the addition of weights changes the hashes.
bool IsHashedAlike(const pb::Fingerprint& print, const pb::Fingerprint& other);
// A fingerprint without rows, for IsHashedAlike.
pb::Fingerprint EmptyPrint(const pb::InputSpec& spec);

// Whether `later` is known to have every row of `earlier`, as when a file has grown.
bool KeepsAllRows(const pb::TrainedNight& later, const pb::TrainedNight& earlier);

// The fingerprints of an input and of each of its files, which are named by their indexes.
class InputPrints {
 public:
  // `tallies` cover each row of `files` `epochs` times.
  InputPrints(const Tallies& tallies, std::span<const BlobInfo> files, uint64_t bound,
              uint32_t epochs, const pb::InputSpec& spec, uint64_t click_bound = 0);

  uint64_t rows() const { return rows_; }
  // Sets the night's fingerprint and the digests of its files.
  void StoreIn(pb::TrainedNight& night) const;

  struct Shared {
    bool all = false;            // The nights have every row of this input.
    bool regrouped = false;      // One has many of them, whichever files or columns they have now.
    std::vector<size_t> files;   // Those of which a night has many rows, or all.
    std::vector<size_t> partly;  // Those of them that equal no file of any night.
    bool any() const { return all || regrouped || !files.empty(); }
  };
  enum class Least : uint8_t { kFew, kAFifth };  // Of the smaller of two sets of rows, to count.
  Shared FindIn(std::span<const pb::TrainedNight* const> nights, Least least = Least::kFew) const;

  // For ratings and totals: whether most of these rows have the features of one of the night's,
  // with any outcome. Many then equal that night's by chance, which can hide a repeat.
  bool SharesMostKeys(const pb::TrainedNight& night) const;

  // Whether this and the night have nearly the same rows, as after a correction.
  bool NearlyEquals(const pb::TrainedNight& night) const;

  // Two files, of which one has most of the rows of the other.
  std::optional<std::pair<size_t, size_t>> FindCopy() const;

 private:
  struct File {
    uint64_t digest = 0;
    uint64_t bare_digest = 0;  // As in TrainedNight.bare_digests.
    bool varied = false;  // Its rows are of so many kinds that no other file equals it by chance.
    std::vector<uint64_t> sample;
    std::vector<uint64_t> clicks;  // As in Fingerprint.clicks.
  };

  uint64_t rows_ = 0;
  bool totals_;  // See RowsAreTotals.
  pb::Fingerprint whole_;
  std::vector<File> files_;
};

}  // namespace nightjar
