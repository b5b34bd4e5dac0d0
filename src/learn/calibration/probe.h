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

// In fewer rows, what a job learns about those very rows passes for a change of the level.
constexpr size_t kFewestProbeRows = 64;

// The weighted mean label, kept away from 0 and 1. The sample must have a row.
double RateOfSample(const Rows& sample);

// How far the margins of a probe's rows lie above those that would give it the click rate `rate`.
double LevelOfProbe(std::span<const float> margins, double rate);

// How many rows like those of `sample` a new probe gets, in a job with so many `outputs`.
size_t RowsOfNewProbe(const pb::InputSpec& input, const Rows& sample, size_t outputs);

// Gives the probe the input's columns, and replaces `share` of its rows with rows of `sample`. An
// empty probe gets all its rows, as does one whose lists or vectors are no longer the input's.
// Unless `share` is 0, a probe whose size does not suit the rows is resized. `job` is the job's
// number in its table.
void RenewProbe(const pb::InputSpec& input, const Rows& sample, size_t outputs, double share,
                uint32_t job, pb::ProbeRows& probe);

// `score` gives rows their margins, and gets about `most_rows` at a time.
pb::LevelSums ScoreProbe(const pb::JobSpec& job, size_t most_rows,
                         absl::FunctionRef<std::span<const float>(const Rows&)> score);

}  // namespace nightjar
