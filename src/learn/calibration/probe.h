// The *probe* is a few hundred rows that a series keeps, and that every job scores after training.
//
// Its level is the zero from which all cells' levels are counted, so a cell stays valid however
// the weights move later. Scored under each weekday or hour in turn, it also shows the effect that
// gradients have given that value, in any kind of model.
#pragma once

#include <absl/functional/function_ref.h>

#include <span>

#include "job/job.pb.h"
#include "job/level_table.pb.h"
#include "nightjar/rows.h"

namespace nightjar {

// The probe of a PyTorch module holds whole rows, which may have so many entries on average.
constexpr size_t kMostMeanEntriesOfModule = 4096;

// Gives the probe the job's columns, and replaces `share` of its rows with rows of `sample`. An
// empty probe gets all its rows. `number` is the job's in its table.
void RenewProbe(const pb::JobSpec& job, const Rows& sample, double share, uint32_t number,
                pb::ProbeRows& probe);

// `score` gives rows their margins, and gets about `most_rows` at a time.
pb::LevelSums ScoreProbe(const pb::JobSpec& job, size_t most_rows,
                         absl::FunctionRef<std::span<const float>(const Rows&)> score);

}  // namespace nightjar
