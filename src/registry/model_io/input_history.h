// Which nights a model has been trained on, and their files.
#pragma once

#include <map>

#include "data/input/plan/survey.h"
#include "io/blob/blob.h"
#include "job/input_history.pb.h"
#include "registry/model_io/manifest.h"

namespace nightjar {

// The newest nights list this many files, in 16 bytes each. Older ones are known only as a whole.
constexpr size_t kMostListedFiles = 4'000'000;
// A night's sample takes up to 1 MiB for a week, then 64 KiB, and after 100 jobs 2 KiB.
constexpr int kFullySampledNights = 8;
constexpr int kWellSampledNights = 100;

// A hash of the file's place, size and stamp, for TrainedNight.files. Its upper half is of the
// place.
uint64_t IdentifyFile(const BlobInfo& file);
inline uint64_t PlaceOfFile(uint64_t identity) { return identity >> 32; }

// Whether an option of `train` says only where the model comes from or goes.
bool IsAboutPublishing(const std::string& option);
// For TrainedNight.settings. Leaves out the options that do not change what is learnt from the
// files. `parent` is the job of the model to start from, or empty.
uint64_t DigestSettings(const std::map<std::string, std::string>& options,
                        const std::string& parent);

void AddNight(pb::TrainedNight night, pb::InputHistory& history,
              size_t most_listed = kMostListedFiles);

using NightList = std::vector<const pb::TrainedNight*>;
NightList NightsOf(const pb::InputHistory& history);

// Files are given by their indexes.
struct KnownFiles {
  bool all = false;              // The nights have every one of the files, untouched since.
  std::vector<size_t> some;      // Those that they have, and that hold rows.
  std::vector<size_t> changed;   // Others that the same nights read, with another size or stamp.
  std::vector<size_t> by_stamp;  // Those known only by place, size and stamp, which prove nothing.
  std::vector<size_t> unproven;  // Those whose contents cannot be shown to be the same.

  bool any() const { return all || !some.empty() || !changed.empty() || !unproven.empty(); }
};
// Goes by each file's place, size and stamp, and reads none.
KnownFiles FindKnownFiles(const NightList& nights, std::span<const BlobInfo> files);

// Those of the `chosen` files at whose place one of the nights read a file.
std::vector<size_t> AtKnownPlaces(const NightList& nights, std::span<const BlobInfo> files,
                                  std::vector<size_t> chosen);

// Tells the user that `model` has rows of some files or, if none is known, of the whole.
std::string DescribeOverlap(const std::string& model, std::span<const BlobInfo> files,
                            const KnownFiles& known);
// Whether the error has that description.
bool SaysOverlap(const absl::Status& error);

// Empty for a model that predates histories. NotFound if the model was copied without its history.
absl::StatusOr<pb::InputHistory> ReadInputHistory(const std::string& model,
                                                  const Manifest& manifest);

// Likewise, for the model in `out` that a job is to replace. A list that is lost or damaged counts
// as empty only if the model has no later night to lose, or if the user `waives` that check.
absl::StatusOr<pb::InputHistory> ReadHistoryToReplace(const std::string& out, const Manifest& model,
                                                      bool waives);

// What the job last stored with WriteInputHistory. Its own night is the last. `checksum` receives
// that of the stored bytes, which differs from ChecksumOf if an earlier release wrote other fields.
absl::StatusOr<pb::InputHistory> ReadOwnHistory(const pb::JobSpec& job,
                                                uint64_t* checksum = nullptr);

// Stores the history of the job's future model.
absl::Status WriteInputHistory(const pb::InputHistory& history, const pb::JobSpec& job);
// For InputSummary.history_checksum.
uint64_t ChecksumOf(const pb::InputHistory& history);

}  // namespace nightjar
