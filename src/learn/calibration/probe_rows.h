// How the rows of a probe are stored in its level table.
#pragma once

#include "job/job.pb.h"
#include "job/level_table.pb.h"
#include "nightjar/rows.h"

namespace nightjar {

// Appends a row of `from` to `to`, without its label.
void CopyProbeRow(const Rows& from, size_t row, Rows& to);

// About how many bytes a row of `sample` takes in a probe.
size_t BytesOfProbeRow(const pb::InputSpec& input, const Rows& sample);

// Replaces the probe's rows. It rounds the numbers of vectors, and cuts very long lists.
void PackProbe(const Rows& rows, const pb::InputSpec& input, pb::ProbeRows& probe);

// False if the input has gained a list or a vector, or lost a list. A model moves part of its level
// into such entries, so the probe's rows would no longer score as real ones do.
bool HasSameEntries(const pb::ProbeRows& probe, const pb::InputSpec& input);

// A column that is new to the probe is empty in its rows.
Rows UnpackProbe(const pb::ProbeRows& probe, const pb::InputSpec& input);

}  // namespace nightjar
