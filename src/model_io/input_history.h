// Which files a model has been trained on, over all its nights. overlap.h compares a night with it.
#pragma once

#include "model_io/manifest.h"
#include "protocol/input_history.pb.h"

namespace nightjar {

// The newest nights list this many files, in 50 bytes each. Older ones are known only as a whole.
constexpr size_t kMostListedFiles = 4'000'000;
constexpr int kMostSketchedNights = 100;  // A night's sketches take 32 KiB.

void AddNight(pb::TrainedNight night, pb::InputHistory& history,
              size_t most_listed = kMostListedFiles);

// Empty for a model that predates histories. NotFound if the model was copied without its history.
absl::StatusOr<pb::InputHistory> ReadInputHistory(const std::string& model,
                                                  const Manifest& manifest);

// What the job last stored with WriteInputHistory. Its own night is the last.
absl::StatusOr<pb::InputHistory> ReadOwnHistory(const pb::JobSpec& job);

// Stores the history of the job's future model, and notes that in job.inputs.
absl::Status WriteInputHistory(const pb::InputHistory& history, pb::JobSpec& job);

}  // namespace nightjar
