// The check `uncompared`: a night is refused if a repeat of the series' rows could go unnoticed.
#pragma once

#include "registry/model_io/input_history.h"

namespace nightjar {

// In place of TrainedNight.input, once the user has accepted that the night cannot be compared.
inline constexpr char kGivenUp[] = "-";

struct Obstacle {
  std::string reason;
  pb::InputSpec spec;                // That of the nights which cannot be compared.
  std::vector<std::string> columns;  // Those of `spec` that some file lacks, if that is the cause.
  std::string
      read_error;  // Follows `reason` in a refusal. It may quote a value, so is not published.
};

// Whether the night had input, and an earlier release kept no fingerprint of it.
bool LacksFingerprint(const pb::TrainedNight& night);

// Why `input` cannot be compared with the nights of `model`, or later nights with it. `parent` is
// that model's spec, or null on a series' first night. Reads no input.
//
// It notes in `history` that the user has accepted what it returns, so that an objection to earlier
// nights is raised only once. The history of a refused job is not stored.
absl::StatusOr<std::vector<Obstacle>> FindUncomparedNights(const InputSurvey& input,
                                                           const std::string& model,
                                                           const pb::InputSpec* parent,
                                                           pb::InputHistory& history);

// For a series that takes --id because its new rows were taken for repeats. The nights without
// these ids would go on objecting, so this leaves only their whole files and nights to be
// recognized.
void ForgetSamplesWithoutIds(const pb::InputSpec& spec, pb::InputHistory& history);

}  // namespace nightjar
