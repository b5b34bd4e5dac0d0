// A row's hash changes with the columns, their types and --weight. So to compare a night with those
// before such a change, `train` reads its files once more, in the way that those nights were read.
#pragma once

#include "registry/gate/uncompared.h"
#include "registry/model_io/fingerprint.h"
#include "registry/model_io/input_history.h"

namespace nightjar {

// Lets an earlier model's `spec` read a split of `input`, which may have another writer.
void AdaptToFiles(const InputSurvey& input, pb::InputSpec& spec);
void AdaptToFiles(const InputSurvey& input, pb::Split& split);

// Stores the parent's spec with its night, the last of `history`, if tonight's hashes differ.
void NoteChangeOfColumns(const pb::InputSpec& parent, const pb::InputSpec& tonight,
                         pb::InputHistory& history);

// The rows that a model of this `spec` and history has had. Reads all of the input, as that model
// did. Files that cannot be read so are no copies of its own.
absl::StatusOr<InputPrints::Shared> FindRowsOfModel(const InputSurvey& input,
                                                    const pb::InputSpec& spec,
                                                    const pb::InputHistory& history);

struct AcrossColumns {
  std::optional<KnownFiles> known;  // Set if an earlier night had some of the input's rows.
  std::vector<Obstacle> obstacles;
};
// Compares the input with `model`'s nights before each change, except those that have the same
// --id. It gives up a spec that is an obstacle, so that the user has to accept that only once.
// Unless it `may_read`, each spec is one. Blocks on storage.
absl::StatusOr<AcrossColumns> CompareAcrossColumns(const InputSurvey& input,
                                                   const std::string& model, bool may_read,
                                                   pb::InputHistory& history);

}  // namespace nightjar
