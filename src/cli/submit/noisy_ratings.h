// A small night of `mf` gets up to ten epochs, which its factors need. But ratings that are mostly
// noise, as play counts are, are then learnt by heart, and the model can end worse than their mean.
// Only held-out ratings tell the two cases apart. See journal/noisy-ratings.md.
#pragma once

#include <optional>

#include "data/input/plan/survey.h"
#include "registry/model_io/manifest.h"

namespace nightjar {

// For a job with the default epochs. Trains most of tonight's ratings in this process, and returns
// 1 or 2 if so many epochs predict the rest clearly better. Returns nothing if no such trial is
// due, or if it fails: the job itself then meets the cause, and reports it.
std::optional<uint32_t> FewerEpochsForNoise(const InputSurvey& tonight, const Manifest* parent,
                                            const pb::JobSpec& job);

}  // namespace nightjar
