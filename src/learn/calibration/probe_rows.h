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

// A column that is new to the probe is empty in its rows. Items do not say which list they are of,
// so all go when a column does.
Rows UnpackProbe(const pb::ProbeRows& probe, const pb::InputSpec& input);

}  // namespace nightjar
