// A row's hash changes with the columns, their types and --weight. So to compare a night with those
// before such a change, `train` reads its files once more, in the way that those nights were read.
#pragma once

#include "registry/model_io/fingerprint.h"
#include "registry/model_io/input_history.h"

namespace nightjar {

// In place of TrainedNight.input, once the user has accepted that the night cannot be compared.
inline constexpr char kGivenUp[] = "-";

// Lets an earlier model's `spec` read a split of `input`, which may have another writer.
void AdaptToFiles(const InputSurvey& input, pb::InputSpec& spec);
void AdaptToFiles(const InputSurvey& input, pb::Split& split);

// Reads all of `input`. An error that is not transient means that the files do not suit `spec`.
absl::StatusOr<InputPrints> PrintsUnder(pb::InputSpec spec, const InputSurvey& input);

// Stores the parent's spec with its night, the last of `history`, if tonight's hashes differ.
void NoteChangeOfColumns(const pb::InputSpec& parent, const pb::InputSpec& tonight,
                         pb::InputHistory& history);

struct AcrossColumns {
  // Why the input cannot be compared with the nights that were read under `spec`.
  struct Obstacle {
    std::string reason;
    pb::InputSpec spec;
    std::vector<std::string> columns;  // Those of `spec` that some file lacks.
  };
  KnownFiles known;  // Those of the input's files whose rows an earlier night had.
  std::vector<Obstacle> obstacles;
};
// Compares the input with `model`'s nights before each change. It gives up a spec that is an
// obstacle, so that the user has to accept that only once. Unless it `may_read`, each spec is one.
// Blocks on storage.
absl::StatusOr<AcrossColumns> CompareAcrossColumns(const InputSurvey& input,
                                                   const std::string& model, bool may_read,
                                                   pb::InputHistory& history);

}  // namespace nightjar
